#include "coordinator/balancing/level_planner.h"

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <numeric>
#include <ranges>
#include <utility>
#include "control/handover_transitions.h"

namespace buftree {
namespace {

// Two nodes are levelled when they differ by more than this fraction of the mean. The coarse values
// apply while a burst, a hot range or another move needs the same nodes.
constexpr double kFineImbalance = 0.05;
constexpr double kCoarseStoredImbalance = 1.0 / 3;
constexpr double kCoarseQueriedImbalance = 1.0 / 4;
// After a loss every sweep is late, and the longest one sets the rate.
constexpr double kQueriedImbalanceAfterLoss = 1.0 / 12;
// A node with more than this multiple of its share of the traffic is about to lose shards.
constexpr double kMaxTargetTrafficLevel = 1.05;
// Admission keeps the backlog of ordinary batches at half this many full rounds.
constexpr uint64_t kBurstRounds = 16;
// Keeps a plan linear in the number of nodes.
constexpr size_t kMaxTargetsPerSource = 16;

double GetCapacity(Move::Kind kind, const NodeLoad& load) {
  return kind == Move::Kind::kQueries ? std::min(load.capacity, load.sweep_capacity)
                                      : load.capacity;
}

}  // namespace

LevelPlanner::LevelPlanner(const ControlState& state, const NodeLoads& loads,
                           const NodeLevels& levels, const TrafficMonitor& traffic,
                           const CoordinatorOptions& options)
    : state_(state), loads_(loads), levels_(levels), traffic_(traffic), options_(options) {
  for (const auto& [node, load] : loads) {
    if (!state.IsDown(node) && !load.sheds_queries) continue;
    for (const size_t index : load.shard_indexes) {
      substitutes_.insert_range(GetLastingNodes(state.directory->GetShard(index)));
    }
  }
}

bool LevelPlanner::IsSubstitute(Move::Kind kind, NodeId node) const {
  return kind == Move::Kind::kQueries && substitutes_.contains(node);
}

ByteBounds LevelPlanner::GetLevel(Move::Kind kind, NodeId node) const {
  const NodeLevel& level = levels_.at(node);
  const ByteBounds& bytes = kind == Move::Kind::kReplica ? level.stored : level.queried;
  const double capacity = GetCapacity(kind, loads_.at(node));
  // The noise of merges takes minutes to average out, and the current cycle reads it too.
  return {(IsSubstitute(kind, node) ? bytes.upper : bytes.lower) / capacity,
          bytes.upper / capacity};
}

std::optional<LevelPlanner::Thresholds> LevelPlanner::ComputeThresholds(Move::Kind kind) const {
  const bool moves_data = kind == Move::Kind::kReplica;
  // During a rolling restart, stored bytes differ mostly by unmerged replays.
  if (moves_data && state_.cluster.has_query_handover()) return std::nullopt;
  Thresholds fractions = {kFineImbalance,
                          moves_data ? kCoarseStoredImbalance : kCoarseQueriedImbalance};
  double total_bytes = 0;
  double total_capacity = 0;
  for (const auto& [node, load] : loads_) {
    // A slow node may be joining until it has shed its load.
    if (!state_.IsUp(node) && (load.capacity == 1 || state_.IsDown(node))) {
      if (load.shard_indexes.empty() &&
          (load.needs_replacement || HasPassedRepairDelay(state_, options_, node))) {
        continue;
      }
      // Moving queries copies nothing, so it does not wait for the repair delay.
      if (!moves_data && state_.IsDown(node)) continue;
      // The log grows until the repair ends, and every backfill holds the horizon.
      if (!IsLost(state_, options_, node) || !load.is_stable) return std::nullopt;
    } else if (state_.IsActiveAndNotDown(node)) {
      if (!levels_.contains(node)) return std::nullopt;
      total_bytes +=
          static_cast<double>(moves_data ? load.usage.stored_bytes() : load.usage.queried_bytes());
      total_capacity += GetCapacity(kind, load);
    }
  }
  if (total_capacity == 0) return std::nullopt;
  const uint64_t backlog_bytes =
      state_.cluster.committed_bytes() - state_.GetPlannedBytes(state_.cluster.closed_round());
  if (backlog_bytes > kBurstRounds * options_.round_bytes_per_node * loads_.size()) {
    fractions.fine = fractions.coarse;
  }
  const auto get_bytes = [&](double fraction) {
    return std::max(static_cast<double>(options_.min_move_bytes),
                    fraction * total_bytes / total_capacity);
  };
  return Thresholds{get_bytes(fractions.fine), get_bytes(fractions.coarse),
                    get_bytes(kQueriedImbalanceAfterLoss)};
}

bool LevelPlanner::AllowsFineMove(NodeId source, NodeId target) const {
  return loads_.at(source).is_stable && loads_.at(target).is_stable &&
         traffic_.GetLevel(target) <= std::max(kMaxTargetTrafficLevel, traffic_.GetLevel(source));
}

std::optional<Move> LevelPlanner::PlanMove(Move::Kind kind, NodeId source, NodeId target,
                                           Thresholds thresholds) const {
  const double difference = GetLevel(kind, source).lower - GetLevel(kind, target).upper;
  double threshold = AllowsFineMove(source, target) ? thresholds.fine : thresholds.coarse;
  if (IsSubstitute(kind, source)) threshold = thresholds.substitute;
  if (difference <= threshold) return std::nullopt;
  const NodeLoad& load = loads_.at(source);
  Move move{kind, source, target, source};
  move.candidates = FindCandidates(state_, load, move, IsStable);
  if (move.candidates.empty()) return std::nullopt;
  move.byte_count = static_cast<uint64_t>(
      difference / (1 / GetCapacity(kind, load) + 1 / GetCapacity(kind, loads_.at(target))));
  if (kind == Move::Kind::kReplica) {
    move.byte_count = std::min(move.byte_count, GetMaxMoveBytes(load, options_));
  }
  return move;
}

std::vector<NodeId> LevelPlanner::ListQueryTargets(NodeId source,
                                                   const RankedNodes& targets) const {
  RankedNodes partners;
  for (const size_t index : loads_.at(source).shard_indexes) {
    for (const NodeId node : GetLastingNodes(state_.directory->GetShard(index))) {
      if (!levels_.contains(node)) continue;
      const std::pair rank(GetLevel(Move::Kind::kQueries, node).upper, node);
      if (targets.contains(rank)) partners.insert(rank);
    }
  }
  return {std::from_range, std::views::values(partners)};
}

std::map<NodeId, double> LevelPlanner::ComputeGroupLevels() const {
  std::map<NodeId, double> byte_counts;
  std::map<NodeId, double> capacities;
  for (const auto& [node, level] : levels_) {
    byte_counts[GetGroupId(state_, node)] += std::midpoint(level.stored.lower, level.stored.upper);
    capacities[GetGroupId(state_, node)] += loads_.at(node).capacity;
  }
  for (auto& [group, byte_count] : byte_counts) byte_count /= capacities.at(group);
  return byte_counts;
}

std::vector<Move> LevelPlanner::PlanMoves(Move::Kind kind, size_t max_count,
                                          const std::set<NodeId>& excluded_sources) const {
  const std::optional<Thresholds> thresholds = ComputeThresholds(kind);
  if (!thresholds) return {};
  const bool moves_data = kind == Move::Kind::kReplica;
  RankedNodes sources;
  RankedNodes targets;
  std::map<NodeId, RankedNodes> targets_by_group;
  for (const auto& [node, level] : levels_) {
    const NodeLoad& load = loads_.at(node);
    if (!level.is_current || (moves_data ? load.incoming_count > 0 : load.sheds_queries)) continue;
    if (!level.is_oscillating && !excluded_sources.contains(node)) {
      sources.emplace(GetLevel(kind, node).lower, node);
    }
    if (!load.is_target || level.is_lagging || IsHandingOverQueries(state_, node)) continue;
    targets.emplace(GetLevel(kind, node).upper, node);
    targets_by_group[GetGroupId(state_, node)].emplace(GetLevel(kind, node).upper, node);
  }
  const auto remove_node = [&](NodeId node) {
    const ByteBounds level = GetLevel(kind, node);
    sources.erase({level.lower, node});
    targets.erase({level.upper, node});
    targets_by_group[GetGroupId(state_, node)].erase({level.upper, node});
  };
  // The updates of a shard with replicas in two groups are relayed twice, so a replica leaves its
  // group only if the groups differ.
  const std::map<NodeId, double> group_levels = ComputeGroupLevels();
  const auto list_replica_targets = [&](NodeId source) {
    const NodeId group = GetGroupId(state_, source);
    const auto take_lowest = std::views::values | std::views::take(kMaxTargetsPerSource);
    std::vector<NodeId> nodes(std::from_range, targets_by_group[group] | take_lowest);
    std::ranges::copy_if(targets | take_lowest, std::back_inserter(nodes), [&](NodeId node) {
      return group_levels.at(group) - group_levels.at(GetGroupId(state_, node)) > thresholds->fine;
    });
    return nodes;
  };

  std::vector<Move> moves;
  while (moves.size() < max_count && !sources.empty() && !targets.empty() &&
         sources.rbegin()->first - targets.begin()->first > thresholds->fine) {
    const NodeId source = sources.rbegin()->second;
    remove_node(source);
    for (const NodeId target :
         moves_data ? list_replica_targets(source) : ListQueryTargets(source, targets)) {
      std::optional<Move> move = PlanMove(kind, source, target, *thresholds);
      if (!move) continue;
      moves.push_back(*std::move(move));
      remove_node(target);
      break;
    }
  }
  return moves;
}

}  // namespace buftree
