#include "gateway/urgency.h"

#include <algorithm>
#include <ranges>
#include <string>
#include <string_view>

#include "base/data_scale.h"

namespace buftree {
namespace {

// The limits are fractions of the smallest node's memory, up to this much.
constexpr size_t kMaxCountedMemoryBytes = 64 * kMiB;
// 64 KiB of queries are about 1,500 lookups with keys of 28 bytes.
constexpr size_t kSmallBatchDivisor = 1024;
// Any number of queries of a table that has had 8 MiB of updates need few reads.
constexpr size_t kSmallTableDivisor = 8;
// The list is part of the batch's record in the control state.
constexpr size_t kMaxListedQueryBytes = 2 * kKiB;
constexpr ptrdiff_t kMaxListedRangeCount = 16;

}  // namespace

void UrgencyClassifier::AddSegment(const Segment& segment) {
  query_bytes_ += segment.packed_bytes;
  if (query_bytes_ > kMaxListedQueryBytes) queried_ranges_.reset();
  if (!queried_ranges_) return;
  std::string packed;
  const Status status = DecodeSegment(ViewBytes(segment.contents), 0, packed);
  if (status.ok()) {
    for (const Entry query : EntryRange(packed)) {
      const std::string key(query.key);
      queried_ranges_->Add({key, query.kind == EntryKind::kRange
                                     ? std::string(DecodeRangeValue(query.value).upper)
                                     : key + '\0'});
    }
  }
  if (!status.ok() || std::ranges::distance(*queried_ranges_) > kMaxListedRangeCount) {
    queried_ranges_.reset();
  }
}

void UrgencyClassifier::ClassifyBatch(const ControlState& state,
                                      std::optional<Duration> result_deadline,
                                      wire::CommitBatch& commit) const {
  const wire::TableRecord* table = state.FindTable(commit.table_id());
  if (table == nullptr || query_bytes_ == 0) return;
  size_t memory_bytes = kMaxCountedMemoryBytes;
  for (const wire::NodeRecord& node : std::views::values(state.nodes)) {
    if (node.mode() == wire::NODE_MODE_REMOVED) continue;
    memory_bytes = std::min<size_t>(memory_bytes, node.process().memory_bytes());
  }
  memory_bytes = ScaleDataBytes(memory_bytes);
  if (!result_deadline && query_bytes_ > memory_bytes / kSmallBatchDivisor &&
      table->committed_bytes() > memory_bytes / kSmallTableDivisor) {
    return;
  }
  wire::Urgency& urgency = *commit.mutable_urgency();
  if (result_deadline) urgency.set_result_deadline(std::max(*result_deadline, Duration(1)).count());
  if (queried_ranges_) *urgency.mutable_queried_ranges() = ToWire(*queried_ranges_);
}

}  // namespace buftree
