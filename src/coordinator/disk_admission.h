#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "control/calls.pb.h"
#include "control/control_state.h"
#include "coordinator/process_monitor.h"

namespace buftree {

// Returns the cluster's committed_bytes up to which every disk has space for an even share of the
// updates. Nodes that share a file system divide its space.
uint64_t ComputeInsertLimit(const ControlState& state, const ProcessMonitor& monitor);

// Admits inserts by the disks that will receive them, however their keys are spread. A committed
// batch cannot be refused any more, and a node that cannot store its part stops the rounds.
class DiskAdmission {
 public:
  // Packed bytes by node.
  using Shares = std::map<NodeId, uint64_t>;

  enum class Verdict : uint8_t {
    kFits,
    // It may fit once the earlier batches are in the nodes' trees.
    kMustWait,
    kTooLarge,
  };

  DiskAdmission(const ControlState& state, const ProcessMonitor& monitor)
      : state_(state), monitor_(monitor) {}

  // From the key samples of a commit. Empty unless MayFillOneDisk.
  Shares EstimateShares(const wire::Propose& request) const;
  Verdict CheckShares(const Shares& shares) const;
  // For a batch of the next entry.
  void AddShares(const Shares& shares);
  // Call before each entry is built.
  void ForgetFlushedShares();

 private:
  struct Share {
    // The cluster's committed_bytes after the entry with the batch.
    uint64_t end_bytes = UINT64_MAX;
    uint64_t byte_count = 0;
  };
  struct UnflushedShares {
    std::deque<Share> shares;
    uint64_t byte_count = 0;
  };

  const ControlState& state_;
  const ProcessMonitor& monitor_;
  std::map<NodeId, UnflushedShares> unflushed_;
};

}  // namespace buftree
