#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "control/control_state.h"
#include "coordinator/balancing/node_loads.h"

namespace buftree {

// Assigns a series of shards to replica sets, so that they load all nodes alike. Between equally
// loaded nodes it prefers the one that stores less.
class ReplicaChooser {
 public:
  ReplicaChooser(const ControlState& state, const NodeLoads& loads);

  size_t node_count() const { return candidates_.size(); }
  size_t host_count() const { return host_count_; }

  // Returns the replicas for a shard with `weight` of the traffic, the query node first, or nothing
  // if too few hosts can take data.
  std::optional<std::vector<NodeId>> ChooseReplicas(double weight);

 private:
  struct Candidate {
    NodeId node = 0;
    size_t host_index = 0;
    NodeId group = 0;
    double capacity = 1;
    // Of the shards for which it is the query node, and of the others.
    double query_weight = 0;
    double copy_weight = 0;
    // Of its copies, by query node. Many partners spread the repair after a loss.
    std::map<NodeId, double> shared_weights;
  };

  // A candidate's query weight, its copy weight and its index in `candidates_`.
  using Rank = std::tuple<double, double, size_t>;

  size_t ChooseQueryNode(double weight) const;
  // Chooses among `indexes`. `replicas` has the indexes chosen so far.
  std::optional<size_t> ChooseCopy(std::span<const size_t> indexes,
                                   std::span<const size_t> replicas, double weight) const;
  void AddWeights(size_t index, double query_weight, double copy_weight);

  const uint32_t replication_factor_;
  size_t host_count_ = 0;
  std::vector<Candidate> candidates_;
  std::vector<size_t> all_indexes_;
  std::map<NodeId, std::vector<size_t>> indexes_by_group_;
  // Nearly all nodes have the same capacity.
  std::map<double, std::set<Rank>> ranks_by_capacity_;
};

}  // namespace buftree
