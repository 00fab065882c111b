#include "coordinator/balancing/balancer.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <utility>

#include <spdlog/spdlog.h>

#include "control/copies.h"
#include "control/transitions.h"
#include "coordinator/balancing/level_planner.h"

namespace buftree {
namespace {

constexpr Duration kPlanInterval = std::chrono::milliseconds(250);
// Every move costs every process several commands. Repairs are not limited.
constexpr size_t kMaxLevellingMovesPerPlan = 2;
// A node is no source for this long after its shards could not be cut as planned, and after its
// queries have moved, which no copy paces.
constexpr Duration kSourceRetryDelay = std::chrono::seconds(2);
// A copy has the old versions that its source has merged away but keeps for the horizon. Until its
// node has done the same, that node seems too large, and passing the excess on would never end.
constexpr Duration kCopySettlingDelay = std::chrono::seconds(20);
constexpr Duration kSelectTimeout = std::chrono::seconds(1);

}  // namespace

Task<> Balancer::Run() {
  while (true) {
    co_await Sleep(rpc_.runtime(), kPlanInterval);
    if (!sequencer_.is_active()) continue;
    PaceCommits();
    std::vector<wire::Command> commands;
    RemoveRetiredReplicas(commands);
    ReplaceHolders(commands);
    if (std::ranges::any_of(std::views::keys(state_.nodes),
                            [this](NodeId node) { return monitor_.ShedsQueries(node); })) {
      commands.append_range(MoveQueriesOffSlowNodes(state_, ComputeNodeLoads(state_, monitor_)));
    }
    co_await sequencer_.ProposeAll(std::move(commands));
    std::vector<Task<>> tasks;
    for (Move& move : PlanMoves()) {
      tasks.push_back(StartMove(std::move(move)));
    }
    co_await AwaitAll(rpc_.runtime(), std::move(tasks));
  }
}

void Balancer::RemoveRetiredReplicas(std::vector<wire::Command>& commands) const {
  std::set<NodeId> retired_nodes;
  for (const auto& shard : state_.directory->shards()) {
    for (const wire::Replica& replica : shard->replicas()) {
      const NodeId node = replica.node();
      if (replica.is_retiring() &&
          CanRemoveReplica(state_, *shard, node, monitor_.GetDeliveredRound(node))) {
        retired_nodes.insert(node);
      }
    }
  }
  for (const NodeId node : retired_nodes) {
    auto* command = commands.emplace_back().mutable_remove_retired_replicas();
    command->set_node(node);
    command->set_incarnation(state_.nodes.at(node).incarnation());
    command->set_delivered_round(monitor_.GetDeliveredRound(node));
  }
}

void Balancer::ReplaceHolders(std::vector<wire::Command>& commands) {
  std::set<NodeId> leaving_nodes;
  uint64_t holder_change_index = 0;
  for (const auto& [node, record] : state_.nodes) {
    holder_change_index = std::max(holder_change_index, record.holder_change_index());
    if (record.mode() != wire::NODE_MODE_ACTIVE || IsLost(state_, options_, node)) {
      leaving_nodes.insert(node);
    }
  }
  // A commit has its holders on different hosts, and only a registration changes a node's host.
  if (leaving_nodes.empty() && holder_change_index == checked_holder_change_index_) return;
  const NodeFilter is_staying = [&](NodeId node) { return !leaving_nodes.contains(node); };
  std::set<NodeId> replaced_nodes;
  for (const auto& [sequence, batch] : state_.batches) {
    for (const wire::SegmentRecord& segment : batch.segments()) {
      if (!state_.IsSegmentLive(batch, segment) ||
          CountMissingCopies(state_, segment, is_staying) == 0) {
        continue;
      }
      // If none is leaving, two of them share a host.
      const auto leaving = std::ranges::find_if_not(segment.holders(), is_staying);
      replaced_nodes.insert(leaving != segment.holders().end() ? *leaving : segment.holders(0));
    }
  }
  checked_holder_change_index_ = replaced_nodes.empty() ? holder_change_index : 0;
  for (const NodeId node : replaced_nodes) {
    commands.emplace_back().mutable_replace_holder()->set_node(node);
  }
}

void Balancer::PaceCommits() {
  std::map<NodeId, RepairProgress> progress;
  for (const auto& [node, record] : state_.nodes) {
    const wire::ProcessReport* report = monitor_.FindReport(wire::ROLE_NODE, node);
    if (report == nullptr || state_.IsDown(node)) continue;
    RepairProgress& counts = progress[node];
    const wire::NodeUsage& usage = report->usage();
    counts.unrepaired_bytes = usage.unrepaired_bytes();
    counts.backfilled_bytes = usage.backfilled_bytes();
  }
  sequencer_.admission().SetRepairLimits(
      repair_pacer_.ComputeLimits(state_.cluster, progress, rpc_.runtime().GetTime()));
}

std::vector<Move> Balancer::PlanMoves() {
  const NodeLoads loads = ComputeNodeLoads(state_, monitor_);
  const NodeLevels levels = level_estimator_.EstimateLevels(state_, loads, options_.round_window);
  RepairPlanner repair_planner(state_, loads, options_);
  std::vector<Move> moves = repair_planner.PlanRepairs();
  is_restoring_copies_ = repair_planner.is_restoring_copies();
  if (!moves.empty()) return moves;

  const Time now = rpc_.runtime().GetTime();
  std::erase_if(retry_times_, [now](const auto& entry) { return entry.second <= now; });
  const LevelPlanner planner(state_, loads, levels, sequencer_.traffic(), options_);
  // A replica takes its queries along, so those are levelled last.
  for (const Move::Kind kind : {Move::Kind::kReplica, Move::Kind::kQueries}) {
    if (kind == Move::Kind::kReplica && repair_planner.needs_repair()) continue;
    // Such a node would lose its other shards, and be left empty when the range is striped.
    std::set<NodeId> excluded_sources = sequencer_.traffic().FindNodesWithHotRanges(now);
    for (const auto& [excluded_kind, node] : std::views::keys(retry_times_)) {
      if (excluded_kind == kind) excluded_sources.insert(node);
    }
    moves = planner.PlanMoves(kind, kMaxLevellingMovesPerPlan, excluded_sources);
    if (!moves.empty()) break;
  }
  return moves;
}

Task<RangeSet> Balancer::SelectRanges(std::vector<NodeId> nodes, std::vector<KeyRange> candidates,
                                      uint64_t byte_count, bool selects_any_size,
                                      CallTimeouts timeouts) {
  wire::SelectRanges request;
  for (const KeyRange& range : candidates) *request.add_candidates() = ToWire(range);
  request.set_byte_count(byte_count);
  request.set_selects_any_size(selects_any_size);
  const auto response = co_await rpc_.CallAny(state_.GetAddresses(nodes), request, timeouts);
  co_return response.ok() ? FromWire(response->body.ranges()) : RangeSet();
}

Task<> Balancer::StartMove(Move move) {
  const bool selects_any_size =
      move.kind == Move::Kind::kRepair || move.kind == Move::Kind::kTraffic;
  const RangeSet ranges = co_await SelectRanges({move.source}, move.candidates, move.byte_count,
                                                selects_any_size, {kSelectTimeout, kSelectTimeout});
  std::vector<wire::Command> commands;
  for (const KeyRange& range : ranges) {
    for (const size_t index : state_.directory->FindShards(range)) {
      if (const auto nodes = ApplyMove(state_, state_.directory->GetShard(index), move)) {
        commands.push_back(
            MakeSetReplicas(state_.directory->GetRange(index).Intersect(range), *nodes));
      }
    }
  }
  if (commands.empty() || move.kind == Move::Kind::kQueries) {
    retry_times_[{move.kind, move.from}] = rpc_.runtime().GetTime() + kSourceRetryDelay;
  }
  if (commands.empty()) co_return;
  if (move.kind == Move::Kind::kReplica) {
    retry_times_[{move.kind, move.to}] = rpc_.runtime().GetTime() + kCopySettlingDelay;
  }
  spdlog::info("moving {}{} shards of up to {} bytes from node {} to node {}",
               move.kind == Move::Kind::kQueries ? "the queries of " : "", commands.size(),
               move.byte_count, move.from, move.to);
  co_await sequencer_.ProposeAll(std::move(commands));
}

}  // namespace buftree
