#include "control/proposal_samples.h"

#include <algorithm>
#include <string>
#include <utility>

namespace buftree {

void ThinSamples(wire::Propose& proposal, bool selects_queries, int min_count) {
  const auto segment_count = static_cast<int>(
      std::ranges::count(proposal.command().client_request().commit_batch().segments(),
                         selects_queries, &wire::SegmentRecord::holds_queries));
  auto& samples =
      selects_queries ? *proposal.mutable_query_samples() : *proposal.mutable_key_samples();
  const int max_count = std::max({1, min_count, kSparseSamplesPerSegment * segment_count});
  if (samples.size() <= max_count) return;
  const int stride = (samples.size() - 1) / max_count + 1;
  // DeleteSubrange would keep the array.
  google::protobuf::RepeatedPtrField<std::string> kept_samples;
  for (int index = stride / 2; index < samples.size(); index += stride) {
    kept_samples.Add(std::move(samples[index]));
  }
  samples.Swap(&kept_samples);
}

size_t EstimateSampleBytes(const wire::Propose& proposal) {
  return proposal.key_samples().SpaceUsedExcludingSelfLong() +
         proposal.query_samples().SpaceUsedExcludingSelfLong();
}

}  // namespace buftree
