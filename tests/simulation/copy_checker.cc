#include "simulation/copy_checker.h"

#include <algorithm>
#include <string>

namespace buftree {

Status CopyChecker::CheckNewBatch(const ControlState& state, uint64_t sequence) const {
  const wire::BatchRecord* batch = state.FindBatch(sequence);
  if (batch == nullptr) return Status::OK();
  for (const wire::SegmentRecord& segment : batch->segments()) {
    std::set<std::string> hosts;
    for (const NodeId holder : segment.holders()) {
      // Another command of the entry may have changed the node, before or after the commit.
      if (lasting_nodes_.contains(holder) || state.IsActiveAndNotDown(holder)) {
        hosts.insert(state.nodes.at(holder).process().host());
      }
    }
    const uint32_t data_count = std::max(segment.data_fragment_count(), 1U);
    if (hosts.size() < data_count + state.cluster.replication_factor() - 1) {
      return Status::Invalid("sequence ", sequence, " is committed with copies on ", hosts.size(),
                             " hosts");
    }
  }
  return Status::OK();
}

Status CopyChecker::CheckEntry(const ControlState& state) {
  Status status;
  while (last_sequence_ < state.cluster.last_sequence()) {
    status &= CheckNewBatch(state, ++last_sequence_);
  }
  while (last_copy_number_ < state.cluster.last_copy_number()) {
    status &= CheckNewBatch(state, kCopySequenceBase + ++last_copy_number_);
  }
  lasting_nodes_.clear();
  for (const auto& [node, record] : state.nodes) {
    if (state.IsActiveAndNotDown(node)) lasting_nodes_.insert(node);
    if (record.mode() == wire::NODE_MODE_ACTIVE) {
      emptied_nodes_.erase(node);
    } else if (!state.directory->HasReplicas(node)) {
      emptied_nodes_.insert(node);
    } else if (emptied_nodes_.erase(node) == 1) {
      status &= Status::Invalid("drained node ", node, " has a new replica");
    }
  }
  return status;
}

}  // namespace buftree
