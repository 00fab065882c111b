#include "gateway/uploader.h"

#include <algorithm>
#include <utility>

#include "control/transitions.h"

namespace buftree {
namespace {

// A table takes new splitters from a batch only while it is smaller than this per node.
constexpr uint64_t kSmallTableBytesPerNode = kMiB;
constexpr size_t kSamplesPerSegment = 8192;
constexpr size_t kMaxSampleBytes = 512 * kKiB;
// A commit that waits holds several copies of its samples.
constexpr size_t kMaxSamplingUploads = 3;

// Several decoded segments must fit in a holder's cache, or each transfer decodes its segment
// again. A small node has less than its proportional share of memory for that.
size_t ComputeSegmentBytes(size_t node_memory_bytes) {
  return node_memory_bytes / (node_memory_bytes < 256 * kMiB ? 128 : 64);
}

wire::BatchId ToWire(const BatchId& id) {
  wire::BatchId result;
  result.set_session(id.session);
  result.set_attempt(id.attempt);
  result.set_counter(id.counter);
  result.set_forget_below(id.forget_below);
  return result;
}

}  // namespace

void Uploader::Upload::AddSamples(std::vector<std::string> samples) {
  for (std::string& sample : samples) {
    if (offered_sample_count++ % sample_stride != 0) continue;
    sample_bytes += sample.size();
    key_samples.push_back(std::move(sample));
    if (sample_bytes <= kMaxSampleBytes) continue;
    std::vector<std::string> kept_samples;
    sample_bytes = 0;
    for (size_t index = 0; index < key_samples.size(); index += 2) {
      sample_bytes += kept_samples.emplace_back(std::move(key_samples[index])).size();
    }
    key_samples = std::move(kept_samples);
    sample_stride *= 2;
  }
}

Task<Result<UploadInfo>> Uploader::BeginUpload(TableInfo table) {
  UploadInfo info{.table = std::move(table)};
  BUFTREE_CO_ASSIGN(info.id, co_await link_.AllocateId());
  const ControlState& state = link_.state();
  info.unreachable_ranges =
      state.directory->GetUnreachableRanges().Intersect(RangeSet(GetTableRange(info.table.id)));
  const wire::TableRecord* record = state.FindTable(info.table.id);
  if (record != nullptr &&
      record->committed_bytes() < kSmallTableBytesPerNode * state.nodes.size() &&
      sampling_ids_.size() < kMaxSamplingUploads) {
    sampling_ids_.insert(info.id);
    info.sample_count = kSamplesPerSegment;
  }
  for (const auto& [id, node] : state.nodes) {
    info.segment_bytes =
        std::min(info.segment_bytes, ComputeSegmentBytes(node.process().memory_bytes()));
  }
  wire::CommitBatch& commit = uploads_[info.id].commit;
  commit.set_table_id(info.table.id);
  *commit.mutable_avoided_ranges() = ToWire(info.unreachable_ranges);
  co_return info;
}

Task<Status> Uploader::StoreSegment(uint64_t upload_id, Segment segment) {
  Upload& upload = uploads_.at(upload_id);
  const int index = upload.commit.segments_size();
  if (static_cast<size_t>(index) == kMaxBatchSegments) {
    co_return Status::Invalid("the batch is larger than the limit of ", kMaxBatchSegments,
                              " segments; submit it as several batches");
  }
  if (segment.has_inserts && !link_.state().HasDiskSpace(segment.packed_bytes)) {
    co_return MakeRefusal(kLowDiskSpaceMessage);
  }
  wire::SegmentRecord& record = *upload.commit.add_segments();
  record.set_holds_queries(segment.holds_queries);
  record.set_packed_bytes(segment.packed_bytes);
  record.set_end_op_index(segment.end_op_index);
  if (segment.has_inserts) upload.commit.set_has_inserts(true);
  if (!segment.holds_queries) upload.AddSamples(std::move(segment.key_samples));

  wire::StoreSegment request;
  request.set_upload_id(upload_id);
  request.set_index(index);
  request.set_holds_queries(segment.holds_queries);
  request.set_has_inserts(segment.has_inserts);
  BUFTREE_CO_ASSIGN(const auto holders,
                    co_await writer_.WriteSegment(request, std::move(segment.contents)));
  for (const auto& holder : holders) {
    record.add_holders(holder.node());
    uint64_t& incarnation =
        upload.holder_incarnations.try_emplace(holder.node(), holder.incarnation()).first->second;
    incarnation = std::min(incarnation, holder.incarnation());
  }
  co_return Status::OK();
}

Task<Result<uint64_t>> Uploader::CommitBatch(uint64_t upload_id, BatchId batch_id,
                                             BatchSummary summary) {
  Upload upload = std::move(uploads_.extract(upload_id).mapped());
  wire::Propose proposal;
  for (std::string& sample : upload.key_samples) proposal.add_key_samples(std::move(sample));
  wire::ClientRequest& request = *proposal.mutable_command()->mutable_client_request();
  request.set_id(upload_id);
  wire::CommitBatch& commit = *request.mutable_commit_batch() = std::move(upload.commit);
  *commit.mutable_id() = ToWire(batch_id);
  commit.set_operation_count(summary.operation_count);
  commit.set_digest(summary.digest);
  commit.set_has_queries(summary.has_queries);
  if (summary.touches_unreachable_ranges) commit.clear_avoided_ranges();
  for (const auto& [node, incarnation] : upload.holder_incarnations) {
    auto* holder = commit.add_holders();
    holder->set_node(node);
    holder->set_incarnation(incarnation);
  }
  const auto outcome = co_await link_.Execute(std::move(proposal), std::move(summary.is_cancelled));
  EndUpload(upload_id);
  co_return outcome.Map([](const wire::Outcome& value) { return value.sequence(); });
}

void Uploader::EndUpload(uint64_t upload_id) {
  uploads_.erase(upload_id);
  sampling_ids_.erase(upload_id);
  link_.ReleaseId(upload_id);
}

Task<Status> Uploader::AbortUpload(uint64_t upload_id, BatchId batch_id) {
  EndUpload(upload_id);
  if (batch_id.session.empty()) co_return Status::OK();
  wire::ClientRequest request;
  *request.mutable_abort_batch() = ToWire(batch_id);
  co_return (co_await link_.Execute(std::move(request))).status();
}

}  // namespace buftree
