#pragma once

#include <cstdint>
#include <deque>

#include "control/commands.pb.h"
#include "control/control_state.h"
#include "coordinator/health/process_monitor.h"

namespace buftree {

// Bounds the memory of the nodes' range tombstones. A node cannot wait for that memory, because the
// horizon that frees it needs further rounds. So batches are refused while any node is above its
// limit, and only one full batch of range deletions at a time is missing from the nodes' reports.
class TombstoneAdmission {
 public:
  enum class Decision : uint8_t { kFits, kMustWait, kExceedsMemory };

  TombstoneAdmission(const ControlState& state, const ProcessMonitor& monitor)
      : state_(state), monitor_(monitor) {}

  // A recovery may have lowered the stamps since the last term of this coordinator.
  void StartTerm();
  // Call before each entry is built.
  void StartEntry();
  Decision CheckBatch(const wire::CommitBatch& commit);
  // For a batch of the next entry.
  void AddBatch(const wire::CommitBatch& commit);

 private:
  struct UnreportedBatch {
    uint64_t range_deletion_count = 0;
    // The cluster's next_stamp after the entry with the batch.
    uint64_t end_stamp = UINT64_MAX;
  };

  const ControlState& state_;
  const ProcessMonitor& monitor_;
  std::deque<UnreportedBatch> batches_;
  uint64_t unreported_count_ = 0;
};

}  // namespace buftree
