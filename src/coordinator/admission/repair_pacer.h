#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/runtime.h"
#include "control/control_state.h"

namespace buftree {

// From a node's counters.
struct RepairProgress {
  // Stored bytes of which the node must supply a copy, because another replica is down.
  uint64_t unrepaired_bytes = 0;
  // Packed bytes that the node's backfills have received since it started.
  uint64_t backfilled_bytes = 0;
};

// Bounds on the cluster's committed_bytes, for batches with inserts.
struct RepairLimits {
  // A batch must begin below this.
  uint64_t paced_bytes = 0;
  // A batch must end below this, which leaves space for the remaining copies.
  uint64_t max_bytes = 0;
};

// Makes the repair of a lost host end before the disks are full. The log is retained until then,
// so every commit takes disk space that the repair's copies may need. It does no I/O, and time is
// an input.
//
// The space for the remaining copies is reserved. Inserts may use half of the other free space at
// once. Beyond that, copying a fraction of what remains admits the same fraction of the free space.
class RepairPacer {
 public:
  // `progress` has the nodes that are not down. Returns nothing unless a repair is making progress,
  // or has just ended.
  std::optional<RepairLimits> ComputeLimits(const wire::ClusterRecord& cluster,
                                            const std::map<NodeId, RepairProgress>& progress,
                                            Time now);

 private:
  std::map<NodeId, uint64_t> backfilled_bytes_;
  std::optional<Time> progress_time_;
  std::optional<uint64_t> paced_bytes_;
  uint64_t max_remaining_bytes_ = 0;
};

}  // namespace buftree
