#include "coordinator/balancing/replica_chooser.h"

#include <algorithm>
#include <ranges>
#include <string_view>

namespace buftree {

ReplicaChooser::ReplicaChooser(const ControlState& state, const NodeLoads& loads)
    : replication_factor_(state.cluster.replication_factor()) {
  std::map<std::string_view, size_t> host_indexes;
  for (const auto& [node, load] : loads) {
    if (!state.CanTakeData(node) || load.is_disk_space_low) continue;
    const auto host =
        host_indexes.try_emplace(state.nodes.at(node).process().host(), host_indexes.size()).first;
    candidates_.push_back({node, host->second, GetGroupId(state, node), load.capacity});
  }
  host_count_ = host_indexes.size();
  std::ranges::stable_sort(candidates_, {}, [&](const Candidate& candidate) {
    return loads.at(candidate.node).usage.stored_bytes();
  });
  for (size_t index = 0; index < candidates_.size(); ++index) {
    all_indexes_.push_back(index);
    indexes_by_group_[candidates_[index].group].push_back(index);
    ranks_by_capacity_[candidates_[index].capacity].emplace(0, 0, index);
  }
}

std::optional<std::vector<NodeId>> ReplicaChooser::ChooseReplicas(double weight) {
  if (candidates_.empty()) return std::nullopt;
  std::vector<size_t> replicas = {ChooseQueryNode(weight)};
  AddWeights(replicas.front(), weight, 0);
  const Candidate& first = candidates_[replicas.front()];
  std::vector<NodeId> nodes = {first.node};
  while (replicas.size() < replication_factor_) {
    // A holder sends the shard's updates once to each group that has a replica.
    std::optional<size_t> copy = ChooseCopy(indexes_by_group_.at(first.group), replicas, weight);
    if (!copy) copy = ChooseCopy(all_indexes_, replicas, weight);
    if (!copy) return std::nullopt;
    AddWeights(*copy, 0, weight);
    candidates_[*copy].shared_weights[first.node] += weight;
    replicas.push_back(*copy);
    nodes.push_back(candidates_[*copy].node);
  }
  return nodes;
}

size_t ReplicaChooser::ChooseQueryNode(double weight) const {
  const auto get_best_rank = [weight](const auto& entry) {
    const auto [query_weight, copy_weight, index] = *entry.second.begin();
    return Rank((query_weight + weight) / entry.first, copy_weight, index);
  };
  return std::get<size_t>(
      std::ranges::min(ranks_by_capacity_ | std::views::transform(get_best_rank)));
}

void ReplicaChooser::AddWeights(size_t index, double query_weight, double copy_weight) {
  Candidate& candidate = candidates_[index];
  std::set<Rank>& ranks = ranks_by_capacity_.at(candidate.capacity);
  ranks.erase({candidate.query_weight, candidate.copy_weight, index});
  candidate.query_weight += query_weight;
  candidate.copy_weight += copy_weight;
  ranks.emplace(candidate.query_weight, candidate.copy_weight, index);
}

std::optional<size_t> ReplicaChooser::ChooseCopy(std::span<const size_t> indexes,
                                                 std::span<const size_t> replicas,
                                                 double weight) const {
  const NodeId first_node = candidates_[replicas.front()].node;
  const auto get_host = [this](size_t index) { return candidates_[index].host_index; };
  std::optional<size_t> best_index;
  std::tuple<double, double, bool> best_cost;
  for (const size_t index : indexes) {
    if (std::ranges::contains(replicas, get_host(index), get_host)) continue;
    const Candidate& candidate = candidates_[index];
    const auto shared = candidate.shared_weights.find(first_node);
    const double shared_weight = shared == candidate.shared_weights.end() ? 0 : shared->second;
    // A node's copies are spread, so that no survivor gets most of its queries. The penalty is at
    // most `weight`, and the smallest pieces come last, so the totals stay level.
    const double copy_weight = candidate.copy_weight + weight + std::min(shared_weight, weight);
    // Taking the next candidate after the query node leaves none without a partner at the end.
    const std::tuple cost(copy_weight / candidate.capacity, shared_weight,
                          index < replicas.front());
    if (!best_index || cost < best_cost) {
      best_index = index;
      best_cost = cost;
    }
  }
  return best_index;
}

}  // namespace buftree
