#include "coordinator/admission/tombstone_admission.h"

#include <algorithm>
#include <ranges>

#include "block/range_tombstone.h"

namespace buftree {

void TombstoneAdmission::StartTerm() {
  batches_.clear();
  unreported_count_ = 0;
}

void TombstoneAdmission::StartEntry() {
  for (UnreportedBatch& batch : batches_ | std::views::reverse) {
    if (batch.end_stamp != UINT64_MAX) return;
    batch.end_stamp = state_.cluster.next_stamp();
  }
}

TombstoneAdmission::Decision TombstoneAdmission::CheckBatch(const wire::CommitBatch& commit) {
  if (commit.range_deletion_count() == 0) return Decision::kFits;
  uint64_t reported_stamp = state_.cluster.next_stamp();
  for (const NodeId node : state_.nodes | std::views::keys) {
    const wire::ProcessReport* report = monitor_.FindReport(wire::ROLE_NODE, node);
    if (report == nullptr || !state_.IsUp(node)) continue;
    if (report->exceeds_tombstone_memory()) return Decision::kExceedsMemory;
    reported_stamp = std::min(reported_stamp, report->applied_stamp());
  }
  for (; !batches_.empty() && batches_.front().end_stamp <= reported_stamp; batches_.pop_front()) {
    unreported_count_ -= batches_.front().range_deletion_count;
  }
  return batches_.empty() ||
                 unreported_count_ + commit.range_deletion_count() <= kMaxRangeDeletionCount
             ? Decision::kFits
             : Decision::kMustWait;
}

void TombstoneAdmission::AddBatch(const wire::CommitBatch& commit) {
  if (commit.range_deletion_count() == 0) return;
  batches_.push_back({commit.range_deletion_count()});
  unreported_count_ += commit.range_deletion_count();
}

}  // namespace buftree
