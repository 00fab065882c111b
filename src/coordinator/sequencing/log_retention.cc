#include "coordinator/sequencing/log_retention.h"

#include "control/holder_set.h"

namespace buftree {
namespace {

// A batch or a round takes about kRecordBytes of the control state, and so do the references of a
// round's directory to kShardsPerRecord shards.
constexpr size_t kRecordBytes = 400;
constexpr size_t kShardsPerRecord = 25;
constexpr size_t kMaxRetainedRecords = 4096;

bool IsRetentionCheap(const ControlState& state) {
  const size_t record_count =
      state.batches.size() + state.rounds.size() * (1 + state.directory->size() / kShardsPerRecord);
  const uint64_t byte_count = state.cluster.committed_bytes() - state.cluster.durable_bytes();
  return record_count <= kMaxRetainedRecords &&
         record_count * kRecordBytes <= state.cluster.state_limit_bytes() / 2 &&
         (byte_count == 0 || state.HasDiskSpace(byte_count));
}

// The second condition covers suspended backfills.
bool IsRefillUnfinished(const ControlState& state, NodeId node) {
  return state.directory->GetBackfillStart().round != kSuspendedBackfill ||
         state.directory->HasIncompleteReplicas(node);
}

}  // namespace

bool NeedsLogWhileDown(const ControlState& state, NodeId node) {
  // With one copy, batches may commit although too few hosts run for the node to leave the set.
  return state.directory->HasReplicas(node) ||
         (IsInHolderSet(state.nodes.at(node)) && state.cluster.replication_factor() > 1);
}

bool KeepsLogForFormerDirectory(const ControlState& state, uint64_t durable_round) {
  for (const auto& [node, record] : state.nodes) {
    for (const wire::FormerDirectory& former : record.former_directories()) {
      if (former.last_round() < state.cluster.durable_round()) continue;
      if (durable_round <= former.last_round() ||
          (IsRefillUnfinished(state, node) && IsRetentionCheap(state))) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace buftree
