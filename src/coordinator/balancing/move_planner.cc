#include "coordinator/balancing/move_planner.h"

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

bool HasPassedRepairDelay(const ControlState& state, const CoordinatorOptions& options,
                          NodeId node) {
  return Duration(state.cluster.time() - state.nodes.at(node).state_time()) >= options.repair_delay;
}

bool IsLost(const ControlState& state, const CoordinatorOptions& options, NodeId node) {
  return state.IsDown(node) && HasPassedRepairDelay(state, options, node);
}

wire::Command MakeSetReplicas(const KeyRange& range, const std::vector<NodeId>& nodes) {
  wire::Command command;
  *command.mutable_set_replicas()->mutable_range() = ToWire(range);
  command.mutable_set_replicas()->mutable_nodes()->Assign(nodes.begin(), nodes.end());
  return command;
}

std::vector<wire::Command> MoveQueriesOffSlowNodes(const ControlState& state,
                                                   const NodeLoads& loads) {
  std::vector<wire::Command> commands;
  for (const auto& [slow_node, load] : loads) {
    if (!load.sheds_queries) continue;
    for (const size_t index : load.shard_indexes) {
      const wire::Shard& shard = state.directory->GetShard(index);
      std::vector<NodeId> nodes = GetLastingNodes(shard);
      const auto substitute = std::ranges::find_if(nodes, [&](NodeId node) {
        return !loads.at(node).sheds_queries && loads.at(node).is_target;
      });
      if (substitute == nodes.end() || nodes.front() != slow_node) continue;
      std::iter_swap(nodes.begin(), substitute);
      commands.push_back(MakeSetReplicas(state.directory->GetRange(index), nodes));
    }
  }
  return commands;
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

std::vector<Move> RepairPlanner::FindRepairs(const wire::Shard& shard) const {
  std::vector<Move> moves;
  for (const wire::Replica& replica : shard.replicas()) {
    const bool is_leaving = IsLost(state_, options_, replica.node()) || IsSuspended(replica) ||
                            loads_.at(replica.node()).needs_replacement ||
                            state_.nodes.at(replica.node()).mode() != wire::NODE_MODE_ACTIVE;
    if (replica.is_retiring() || !is_leaving) continue;
    std::vector<NodeId> sources = GetCopySources(shard);
    std::erase_if(sources, [&](NodeId node) { return !state_.IsUp(node); });
    if (sources.empty()) break;
    Move& move = moves.emplace_back(Move::Kind::kRepair, replica.node());
    // The replica that is replaced will be retiring, and so the last choice.
    move.source = sources.front() == move.from && sources.size() > 1 ? sources[1] : sources.front();
  }
  return moves;
}

std::optional<NodeId> RepairPlanner::ChooseTarget(const wire::Shard& shard, Move move) const {
  // A retiring replica needs no copy.
  std::set<TargetRank> replicas;
  for (const wire::Replica& replica : shard.replicas()) {
    if (IsSuspended(replica) || loads_.at(replica.node()).needs_replacement) continue;
    replicas.insert(GetRank(replica.node()));
  }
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
  const auto find_repairs = [&](const wire::Shard& shard) {
    std::vector<Move> repairs = FindRepairs(shard);
    if (!repairs.empty() && (state_.CountMissingCopies(shard) > 0) != lacks_copies) repairs.clear();
    return repairs;
  };
  // A leaving replica without a target must not block the shard's other ones.
  const auto choose_repair = [&](const wire::Shard& shard) -> std::optional<Move> {
    for (Move& move : find_repairs(shard)) {
      if (needs_repair_ && loads_.at(move.source).*outgoing_count > 0) break;
      if (const std::optional<NodeId> target = ChooseTarget(shard, move)) {
        move.to = *target;
        return std::move(move);
      }
    }
    return std::nullopt;
  };
  std::vector<Move> moves;
  for (const auto& shard : state_.directory->shards()) {
    std::optional<Move> move = choose_repair(*shard);
    if (!move) continue;
    needs_repair_ = true;
    if (loads_.at(move->source).*outgoing_count > 0 ||
        loads_.at(move->to).*incoming_count >= kMaxRepairsPerTarget) {
      continue;
    }
    move->byte_count = GetMaxMoveBytes(loads_.at(move->source), options_);
    move->candidates =
        FindCandidates(state_, loads_.at(move->source), *move, [&](const wire::Shard& other) {
          return std::ranges::any_of(find_repairs(other), [&](const Move& repair) {
            return repair.from == move->from && repair.source == move->source;
          });
        });
    ++(loads_.at(move->source).*outgoing_count);
    AddIncomingCopy(move->to);
    moves.push_back(*std::move(move));
  }
  return moves;
}

}  // namespace buftree
