#include "coordinator/move_planner.h"

#include <algorithm>
#include <utility>

namespace buftree {
namespace {

// A source serves one repair at a time: more scans would only divide its read-ahead, and shorten
// its disk requests.
constexpr int kMaxRepairsPerTarget = 2;
// One move takes at most this fraction of its source's bytes. A backfill holds the horizon back,
// and small moves spread a repair over all survivors.
constexpr uint64_t kMoveDivisor = 8;
constexpr size_t kMaxCandidates = 256;

}  // namespace

std::optional<std::vector<NodeId>> ApplyMove(const ControlState& state, const wire::Shard& shard,
                                             const Move& move) {
  std::vector<NodeId> nodes = GetLastingNodes(shard);
  auto position = std::ranges::find(nodes, move.from);
  if (position == nodes.end() || !state.CanTakeData(move.to) || move.from == move.to) {
    return std::nullopt;
  }
  if (move.kind == Move::Kind::kQueries) {
    const auto other = std::ranges::find(nodes, move.to);
    if (position != nodes.begin() || other == nodes.end()) return std::nullopt;
    std::iter_swap(position, other);
    return nodes;
  }
  position = nodes.erase(position);
  if (state.SharesHost(move.to, nodes)) return std::nullopt;
  nodes.insert(position, move.to);
  return nodes;
}

bool IsLost(const ControlState& state, const CoordinatorOptions& options, NodeId node) {
  return state.IsDown(node) &&
         Duration(state.cluster.time() - state.nodes.at(node).state_time()) >= options.repair_delay;
}

wire::Command MakeSetReplicas(const KeyRange& range, const std::vector<NodeId>& nodes) {
  wire::Command command;
  *command.mutable_set_replicas()->mutable_range() = ToWire(range);
  command.mutable_set_replicas()->mutable_nodes()->Assign(nodes.begin(), nodes.end());
  return command;
}

uint64_t GetMaxMoveBytes(const NodeLoad& source, const CoordinatorOptions& options) {
  return std::max(options.min_move_bytes, source.usage.stored_bytes() / kMoveDivisor);
}

std::vector<KeyRange> FindCandidates(const ControlState& state, const NodeLoad& source,
                                     const Move& move,
                                     const std::function<bool(const wire::Shard&)>& is_eligible) {
  std::vector<KeyRange> ranges;
  for (const size_t index : source.shard_indexes) {
    const wire::Shard& shard = state.directory->GetShard(index);
    if (is_eligible(shard) && ApplyMove(state, shard, move)) {
      ranges.push_back(state.directory->GetRange(index));
    }
    if (ranges.size() == kMaxCandidates) break;
  }
  return ranges;
}

RepairPlanner::RepairPlanner(const ControlState& state, NodeLoads loads,
                             const CoordinatorOptions& options)
    : state_(state), loads_(std::move(loads)), options_(options) {
  for (const auto& [node, load] : loads_) {
    if (!load.is_target) continue;
    targets_.insert(GetRank(node));
    targets_by_group_[GetGroupId(state_, node)].insert(GetRank(node));
  }
}

RepairPlanner::TargetRank RepairPlanner::GetRank(NodeId node) const {
  const NodeLoad& load = loads_.at(node);
  return {load.incoming_repair_count, load.incoming_count,
          static_cast<double>(load.usage.stored_bytes()) / load.capacity, node};
}

void RepairPlanner::AddIncomingCopy(NodeId node) {
  const TargetRank previous_rank = GetRank(node);
  ++loads_.at(node).incoming_count;
  ++loads_.at(node).incoming_repair_count;
  for (auto* targets : {&targets_, &targets_by_group_[GetGroupId(state_, node)]}) {
    if (targets->erase(previous_rank) == 1) targets->insert(GetRank(node));
  }
}

std::optional<Move> RepairPlanner::FindRepair(const wire::Shard& shard) const {
  const auto leaving = std::ranges::find_if(shard.replicas(), [&](const wire::Replica& replica) {
    return !replica.is_retiring() &&
           (IsLost(state_, options_, replica.node()) || IsSuspended(replica) ||
            state_.nodes.at(replica.node()).mode() != wire::NODE_MODE_ACTIVE);
  });
  if (leaving == shard.replicas().end()) return std::nullopt;
  Move move{Move::Kind::kRepair, leaving->node()};
  std::vector<NodeId> sources = GetCopySources(shard);
  std::erase_if(sources, [&](NodeId node) { return !state_.IsUp(node); });
  if (sources.empty()) return std::nullopt;
  // The replica that is replaced will be retiring, and so the last choice.
  move.source = sources.front() == move.from && sources.size() > 1 ? sources[1] : sources.front();
  return move;
}

std::optional<NodeId> RepairPlanner::ChooseTarget(const wire::Shard& shard, Move move) const {
  // A retiring replica needs no copy.
  std::set<TargetRank> replicas;
  for (const wire::Replica& replica : shard.replicas()) replicas.insert(GetRank(replica.node()));
  const auto group = targets_by_group_.find(GetGroupId(state_, move.source));
  for (const auto* targets :
       {&std::as_const(replicas), group != targets_by_group_.end() ? &group->second : &targets_,
        &targets_}) {
    for (const TargetRank& rank : *targets) {
      move.to = std::get<NodeId>(rank);
      if (ApplyMove(state_, shard, move)) return move.to;
    }
  }
  return std::nullopt;
}

std::vector<Move> RepairPlanner::PlanRepairs() {
  std::vector<Move> moves = PlanMoves(true);
  is_restoring_copies_ = needs_repair_ || std::ranges::any_of(loads_, [](const auto& entry) {
                           return entry.second.incoming_repair_count > 0;
                         });
  needs_repair_ = is_restoring_copies_;
  return is_restoring_copies_ ? moves : PlanMoves(false);
}

std::vector<Move> RepairPlanner::PlanMoves(bool lacks_copies) {
  const auto outgoing_count =
      lacks_copies ? &NodeLoad::outgoing_repair_count : &NodeLoad::outgoing_count;
  const auto incoming_count =
      lacks_copies ? &NodeLoad::incoming_repair_count : &NodeLoad::incoming_count;
  const auto find_repair = [&](const wire::Shard& shard) {
    std::optional<Move> move = FindRepair(shard);
    return move && (state_.CountMissingCopies(shard) > 0) == lacks_copies ? move : std::nullopt;
  };
  std::vector<Move> moves;
  for (const auto& shard : state_.directory->shards()) {
    std::optional<Move> move = find_repair(*shard);
    if (!move || (needs_repair_ && loads_.at(move->source).*outgoing_count > 0)) continue;
    const std::optional<NodeId> target = ChooseTarget(*shard, *move);
    if (!target) continue;
    needs_repair_ = true;
    if (loads_.at(move->source).*outgoing_count > 0 ||
        loads_.at(*target).*incoming_count >= kMaxRepairsPerTarget) {
      continue;
    }
    move->to = *target;
    move->byte_count = GetMaxMoveBytes(loads_.at(move->source), options_);
    move->candidates =
        FindCandidates(state_, loads_.at(move->source), *move, [&](const wire::Shard& other) {
          const std::optional<Move> repair = find_repair(other);
          return repair && repair->from == move->from && repair->source == move->source;
        });
    ++(loads_.at(move->source).*outgoing_count);
    AddIncomingCopy(move->to);
    moves.push_back(*std::move(move));
  }
  return moves;
}

}  // namespace buftree
