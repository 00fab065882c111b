#include "coordinator/log_retention.h"

#include <ranges>

namespace buftree {
namespace {

// A batch or a round takes about 400 bytes of the control state, and so do the references of a
// round's directory to this many shards.
constexpr size_t kShardsPerRecord = 25;
constexpr size_t kMaxRetainedRecords = 4096;

bool IsRetentionCheap(const ControlState& state) {
  const size_t record_count =
      state.batches.size() + state.rounds.size() * (1 + state.directory->size() / kShardsPerRecord);
  return record_count <= kMaxRetainedRecords &&
         state.HasDiskSpace(state.cluster.committed_bytes() - state.cluster.durable_bytes());
}

}  // namespace

bool KeepsLogForFormerDirectory(const ControlState& state, uint64_t durable_round) {
  for (const wire::NodeRecord& record : std::views::values(state.nodes)) {
    for (const wire::FormerDirectory& former : record.former_directories()) {
      if (former.last_round() < state.cluster.durable_round()) continue;
      const bool has_backfill = state.directory->GetBackfillStart().round != kSuspendedBackfill;
      if (durable_round <= former.last_round() || (has_backfill && IsRetentionCheap(state))) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace buftree
