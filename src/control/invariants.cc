#include "control/invariants.h"

#include <algorithm>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "control/horizon.h"

namespace buftree {
namespace {

Status CheckReplica(const ControlState& state, const wire::Shard& shard,
                    const wire::Replica& replica) {
  const NodeId node = replica.node();
  if (state.FindNode(node) == nullptr) return Status::Invalid("node ", node, " does not exist");
  if (FindReplica(shard, node) != &replica) {
    return Status::Invalid("node ", node, " has two replicas");
  }
  if (!IsComplete(replica) && replica.backfill_stamp() < GetCommonHorizon(state)) {
    return Status::Invalid("the backfill of node ", node, " reads at stamp ",
                           replica.backfill_stamp(), ", below the horizon ",
                           GetCommonHorizon(state));
  }
  return Status::OK();
}

Status CheckCopies(const ControlState& state, const wire::Shard& shard) {
  const std::vector<NodeId> nodes = GetLastingNodes(shard);
  if (nodes.size() != state.cluster.replication_factor()) {
    return Status::Invalid(nodes.size(), " replicas are not retiring, but replication_factor is ",
                           state.cluster.replication_factor());
  }
  for (size_t index = 1; index < nodes.size(); ++index) {
    if (state.SharesHost(nodes[index], std::span(nodes).first(index))) {
      return Status::Invalid("node ", nodes[index], " shares its host with another replica");
    }
  }
  if (std::ranges::none_of(shard.replicas(), IsComplete)) {
    return Status::Invalid("no replica is complete");
  }
  return Status::OK();
}

Status CheckQueryNode(const ControlState& state, const wire::Shard& shard) {
  const auto can_answer = [&](const wire::Replica& replica) {
    return IsComplete(replica) && state.IsUp(replica.node());
  };
  if (!shard.has_query_node()) {
    return std::ranges::none_of(shard.replicas(), can_answer)
               ? Status::OK()
               : Status::Invalid("there is no query node, although a complete replica is up");
  }
  const wire::Replica* replica = FindReplica(shard, shard.query_node());
  if (replica != nullptr && can_answer(*replica)) return Status::OK();
  return Status::Invalid("query node ", shard.query_node(), " is not up with a complete replica");
}

Status CheckShard(const ControlState& state, size_t index) {
  const Directory& directory = *state.directory;
  const wire::Shard& shard = directory.GetShard(index);
  const std::string_view upper =
      index + 1 < directory.size() ? directory.GetShard(index + 1).lower() : kEndKey;
  if (shard.lower() >= upper ||
      (index > 0 && directory.GetShard(index - 1).lower() >= shard.lower())) {
    return Status::Invalid("its lower bound is out of order");
  }
  for (const wire::Replica& replica : shard.replicas()) {
    ARROW_RETURN_NOT_OK(CheckReplica(state, shard, replica));
  }
  if (!shard.replicas().empty()) ARROW_RETURN_NOT_OK(CheckCopies(state, shard));
  return CheckQueryNode(state, shard);
}

}  // namespace

Status CheckHorizon(const ControlState& state, uint64_t previous_horizon) {
  if (state.cluster.horizon() < previous_horizon) {
    return Status::Invalid("the horizon fell from ", previous_horizon, " to ",
                           state.cluster.horizon());
  }
  const auto check_stamp = [](uint64_t horizon, uint64_t stamp, std::string_view name) {
    return horizon <= stamp
               ? Status::OK()
               : Status::Invalid("the horizon ", horizon, " is above ", name, " at stamp ", stamp);
  };
  const uint64_t common_horizon = GetCommonHorizon(state);
  ARROW_RETURN_NOT_OK(
      check_stamp(common_horizon, state.cluster.planned_stamp(), "the next planned update"));
  ARROW_RETURN_NOT_OK(
      check_stamp(common_horizon, state.history.front().end_stamp(), "an exportable sequence"));
  for (const auto& [table_id, sequences] : state.open_sequences_by_table) {
    ARROW_RETURN_NOT_OK(check_stamp(GetTableHorizon(state, table_id),
                                    state.batches.at(*sequences.begin()).first_stamp(),
                                    "a batch with open results"));
  }
  for (const auto& [id, pin] : state.exports) {
    ARROW_RETURN_NOT_OK(
        check_stamp(GetTableHorizon(state, pin.table_id()), pin.end_stamp(), "an export"));
    if (IsInGap(state, pin.table_id(), pin.end_stamp())) {
      return Status::Invalid("an export pins the released stamp ", pin.end_stamp());
    }
  }
  return Status::OK();
}

Status CheckShards(const ControlState& state, const KeyRange& range) {
  const Directory& directory = *state.directory;
  if (directory.size() == 0 || !directory.GetShard(0).lower().empty()) {
    return Status::Invalid("no shard covers the lowest keys");
  }
  for (const size_t index : directory.FindShards(range)) {
    if (const Status status = CheckShard(state, index); !status.ok()) {
      return status.WithMessage("shard ", index, " of ", directory.size(), ": ", status.message());
    }
  }
  return Status::OK();
}

void EnforceInvariants(ControlState& state, uint64_t previous_horizon) {
  Status status = CheckHorizon(state, previous_horizon);
  for (const KeyRange& range : state.directory->TakeEditedRanges()) {
    status &= CheckShards(state, range);
  }
  if (status.ok()) return;
  status.Abort("control log entry " + std::to_string(state.cluster.index()) +
               " violates an invariant");
}

}  // namespace buftree
