#include "coordinator/balancer.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

#include "control/transitions.h"

namespace buftree {
namespace {

constexpr Duration kPlanInterval = std::chrono::milliseconds(250);
constexpr Duration kSelectTimeout = std::chrono::seconds(1);
constexpr int kMaxRepairsPerNode = 2;
// One move takes at most this fraction of its source's bytes. A backfill holds the horizon back,
// and small moves spread a repair over all survivors.
constexpr uint64_t kMoveDivisor = 8;
// Two nodes are levelled when they differ by more than this fraction of the mean.
constexpr uint64_t kImbalanceDivisor = 3;
constexpr size_t kMaxCandidates = 256;

// Returns the nodes of the replicas that are not retiring, with `to` in the position of `from`.
std::vector<NodeId> ReplaceNode(const wire::Shard& shard, NodeId from, NodeId to) {
  std::vector<NodeId> nodes;
  for (const wire::Replica& replica : shard.replicas()) {
    if (!replica.is_retiring()) nodes.push_back(replica.node() == from ? to : replica.node());
  }
  return nodes;
}

}  // namespace

Task<> Balancer::Run() {
  while (true) {
    co_await Sleep(rpc_.runtime(), kPlanInterval);
    if (!sequencer_.is_active()) continue;
    co_await ProposeCommands(PlanCleanup());
    std::vector<Move> moves = PlanRepairs();
    if (moves.empty()) moves = PlanLevelling();
    std::vector<Task<>> tasks;
    tasks.reserve(moves.size());
    for (Move& move : moves) tasks.push_back(StartMove(std::move(move)));
    co_await AwaitAll(rpc_.runtime(), std::move(tasks));
  }
}

bool Balancer::IsLost(NodeId node) const {
  return state_.IsDown(node) &&
         Duration(state_.cluster.time() - state_.nodes.at(node).state_time()) >=
             options_.repair_delay;
}

uint64_t Balancer::GetStoredBytes(NodeId node) const {
  const wire::ProcessReport* report = monitor_.FindReport(wire::ROLE_NODE, node);
  return report != nullptr ? report->stored_bytes() : 0;
}

std::map<NodeId, int> Balancer::CountBackfills() const {
  std::map<NodeId, int> counts;
  for (const auto& shard : state_.directory->shards()) {
    for (const wire::Replica& replica : shard->replicas()) {
      if (!IsComplete(replica)) ++counts[replica.node()];
    }
  }
  return counts;
}

bool Balancer::CanReplace(const wire::Shard& shard, NodeId from, NodeId to) const {
  const wire::Replica* replaced = FindReplica(shard, from);
  if (replaced == nullptr || replaced->is_retiring() || !state_.IsUp(to)) return false;
  std::vector<NodeId> others = ReplaceNode(shard, from, from);
  std::erase(others, from);
  return from != to && !state_.SharesHost(to, others);
}

std::vector<wire::Command> Balancer::PlanCleanup() const {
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
  std::vector<wire::Command> commands;
  for (const NodeId node : retired_nodes) {
    auto* command = commands.emplace_back().mutable_remove_retired_replicas();
    command->set_node(node);
    command->set_incarnation(state_.nodes.at(node).incarnation());
    command->set_delivered_round(monitor_.GetDeliveredRound(node));
  }

  std::set<NodeId> lost_holders;
  const auto is_lost = [this](const auto& entry) { return IsLost(entry.first); };
  if (std::ranges::none_of(state_.nodes, is_lost)) return commands;
  for (const auto& [sequence, batch] : state_.batches) {
    for (const wire::SegmentRecord& segment : batch.segments()) {
      if (!state_.LacksHolders(batch, segment)) continue;
      for (const NodeId holder : segment.holders()) {
        if (IsLost(holder)) lost_holders.insert(holder);
      }
    }
  }
  for (const NodeId node : lost_holders) {
    commands.emplace_back().mutable_replace_holder()->set_node(node);
  }
  return commands;
}

std::optional<NodeId> Balancer::ChooseRepairTarget(const wire::Shard& shard, NodeId from,
                                                   std::map<NodeId, int>& backfill_counts) const {
  std::optional<NodeId> best_node;
  std::tuple<bool, bool, int, uint64_t> best_cost;
  for (const auto& [node, record] : state_.nodes) {
    if (!CanReplace(shard, from, node)) continue;
    const bool needs_copy = FindReplica(shard, node) == nullptr;
    const wire::ProcessReport* report = monitor_.FindReport(wire::ROLE_NODE, node);
    if (needs_copy && (report == nullptr || report->is_disk_space_low())) continue;
    const bool is_in_other_group =
        state_.cluster.group_size() != 0 && !state_.GetGroup(shard.query_node()).Contains(node);
    const std::tuple cost(needs_copy, is_in_other_group, backfill_counts[node],
                          GetStoredBytes(node));
    if (!best_node || cost < best_cost) {
      best_node = node;
      best_cost = cost;
    }
  }
  if (!best_node || backfill_counts[*best_node] >= kMaxRepairsPerNode) return std::nullopt;
  ++backfill_counts[*best_node];
  return best_node;
}

std::vector<Balancer::Move> Balancer::PlanRepairs() const {
  std::vector<Move> moves;
  std::map<NodeId, int> backfill_counts = CountBackfills();
  for (const size_t index : state_.directory->FindShards()) {
    const wire::Shard& shard = state_.directory->GetShard(index);
    const auto lost = std::ranges::find_if(shard.replicas(), [&](const wire::Replica& replica) {
      return !replica.is_retiring() && IsLost(replica.node());
    });
    if (lost == shard.replicas().end() || !shard.has_query_node()) continue;
    if (const auto target = ChooseRepairTarget(shard, lost->node(), backfill_counts)) {
      moves.push_back({
          .from = lost->node(),
          .to = *target,
          .source = shard.query_node(),
          .candidates = {state_.directory->GetRange(index)},
          .byte_count =
              std::max(options_.min_move_bytes, GetStoredBytes(shard.query_node()) / kMoveDivisor),
      });
    }
  }
  return moves;
}

std::vector<KeyRange> Balancer::FindMovableShards(NodeId from, NodeId to) const {
  std::vector<KeyRange> ranges;
  for (const KeyRange& range : state_.directory->GetRanges(Directory::Duty::kReplica, {from})) {
    for (const size_t index : state_.directory->FindShards(range)) {
      const wire::Shard& shard = state_.directory->GetShard(index);
      if (ranges.size() < kMaxCandidates && IsStable(shard) && CanReplace(shard, from, to)) {
        ranges.push_back(state_.directory->GetRange(index));
      }
    }
  }
  return ranges;
}

std::vector<Balancer::Move> Balancer::PlanLevelling() const {
  const std::map<NodeId, int> backfill_counts = CountBackfills();
  std::vector<std::pair<uint64_t, NodeId>> loads;
  uint64_t total_bytes = 0;
  for (const auto& [node, record] : state_.nodes) {
    if (IsLost(node)) continue;
    // Stored bytes are not comparable while a node is away.
    if (!state_.IsUp(node) || monitor_.FindReport(wire::ROLE_NODE, node) == nullptr) return {};
    total_bytes += GetStoredBytes(node);
    if (!backfill_counts.contains(node)) loads.emplace_back(GetStoredBytes(node), node);
  }
  if (loads.empty()) return {};
  std::ranges::sort(loads);
  const uint64_t mean_bytes = total_bytes / (loads.size() + backfill_counts.size());
  const uint64_t min_difference = std::max(options_.min_move_bytes, mean_bytes / kImbalanceDivisor);

  std::vector<Move> moves;
  while (!loads.empty()) {
    const auto [heavy_bytes, heavy_node] = loads.back();
    loads.pop_back();
    for (auto light = loads.begin();
         light != loads.end() && heavy_bytes - light->first > min_difference; ++light) {
      std::vector<KeyRange> candidates = FindMovableShards(heavy_node, light->second);
      if (candidates.empty() ||
          monitor_.FindReport(wire::ROLE_NODE, light->second)->is_disk_space_low()) {
        continue;
      }
      const uint64_t max_bytes = std::max(options_.min_move_bytes, heavy_bytes / kMoveDivisor);
      moves.push_back({heavy_node, light->second, heavy_node, std::move(candidates),
                       std::min((heavy_bytes - light->first) / 2, max_bytes)});
      loads.erase(light);
      break;
    }
  }
  return moves;
}

Task<> Balancer::StartMove(Move move) {
  wire::SelectRanges request;
  for (const KeyRange& range : move.candidates) *request.add_candidates() = ToWire(range);
  request.set_byte_count(move.byte_count);
  request.set_is_repair(move.source != move.from);
  const auto response =
      co_await rpc_.Call(state_.nodes.at(move.source).process().address(), request, kSelectTimeout);
  if (!response.ok()) co_return;

  std::vector<wire::Command> commands;
  for (const KeyRange& range : FromWire(response->body.ranges())) {
    for (const size_t index : state_.directory->FindShards(range)) {
      const wire::Shard& shard = state_.directory->GetShard(index);
      if (!CanReplace(shard, move.from, move.to)) continue;
      wire::SetReplicas* command = commands.emplace_back().mutable_set_replicas();
      *command->mutable_range() = ToWire(state_.directory->GetRange(index).Intersect(range));
      for (const NodeId node : ReplaceNode(shard, move.from, move.to)) command->add_nodes(node);
    }
  }
  if (commands.empty()) co_return;
  spdlog::info("moving {} shards of up to {} bytes from node {} to node {}", commands.size(),
               move.byte_count, move.from, move.to);
  co_await ProposeCommands(std::move(commands));
}

Task<> Balancer::ProposeCommands(std::vector<wire::Command> commands) {
  // A command that is not applied is planned again.
  const auto propose = [](Sequencer& sequencer, wire::Command command) -> Task<> {
    std::ignore = co_await sequencer.Propose(std::move(command));
  };
  std::vector<Task<>> tasks;
  tasks.reserve(commands.size());
  for (wire::Command& command : commands) tasks.push_back(propose(sequencer_, std::move(command)));
  co_await AwaitAll(rpc_.runtime(), std::move(tasks));
}

}  // namespace buftree
