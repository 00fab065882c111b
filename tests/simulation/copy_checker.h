#pragma once

#include <cstdint>
#include <set>

#include "base/status.h"
#include "control/control_state.h"

namespace buftree {

// Checks each entry of the control log: a batch is committed with copies on replication_factor
// hosts whose nodes are neither down nor draining, and a draining node that is empty stays so.
class CopyChecker {
 public:
  // `state` is the result of the entry after that of the previous call.
  Status CheckEntry(const ControlState& state);

 private:
  Status CheckNewBatch(const ControlState& state, uint64_t sequence) const;

  // As of the previous entry.
  uint64_t last_sequence_ = 0;
  uint64_t last_copy_number_ = 0;
  std::set<NodeId> lasting_nodes_;
  std::set<NodeId> emptied_nodes_;
};

}  // namespace buftree
