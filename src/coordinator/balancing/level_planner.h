#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "control/control_state.h"
#include "coordinator/balancing/level_estimator.h"
#include "coordinator/balancing/move_planner.h"
#include "coordinator/balancing/node_loads.h"
#include "coordinator/balancing/traffic_monitor.h"
#include "coordinator/coordinator_options.h"

namespace buftree {

// Chooses moves from the nodes that certainly hold more bytes to those that certainly hold fewer.
// Valid until the control state changes. docs/internals/architecture.md has the rules.
class LevelPlanner {
 public:
  LevelPlanner(const ControlState& state, const NodeLoads& loads, const NodeLevels& levels,
               const TrafficMonitor& traffic, const CoordinatorOptions& options);

  // Returns up to `max_count` moves between distinct nodes, from the fullest nodes that are not in
  // `excluded_sources`. `kind` is kReplica to level stored bytes, or kQueries to level the bytes
  // that sweeps read.
  std::vector<Move> PlanMoves(Move::Kind kind, size_t max_count,
                              const std::set<NodeId>& excluded_sources) const;

 private:
  using RankedNodes = std::set<std::pair<double, NodeId>>;

  // The differences between two nodes from which they are levelled, in bytes per unit of capacity.
  struct Thresholds {
    double fine = 0;
    double coarse = 0;
    double substitute = 0;
  };

  // Returns whether queries are being levelled, and `node` is in `substitutes_`.
  bool IsSubstitute(Move::Kind kind, NodeId node) const;
  // Returns the node's bytes over its capacity.
  ByteBounds GetLevel(Move::Kind kind, NodeId node) const;
  // Returns nothing while bytes are not comparable.
  std::optional<Thresholds> ComputeThresholds(Move::Kind kind) const;
  // Returns each routing group's stored bytes over its capacity.
  std::map<NodeId, double> ComputeGroupLevels() const;
  // Returns those of `targets` that have a shard in common with `source`, in the same order.
  std::vector<NodeId> ListQueryTargets(NodeId source, const RankedNodes& targets) const;
  bool AllowsFineMove(NodeId source, NodeId target) const;
  std::optional<Move> PlanMove(Move::Kind kind, NodeId source, NodeId target,
                               Thresholds thresholds) const;

  const ControlState& state_;
  const NodeLoads& loads_;
  const NodeLevels& levels_;
  const TrafficMonitor& traffic_;
  const CoordinatorOptions& options_;
  // The nodes that have a shard in common with a node that is down or has a slow disk.
  std::set<NodeId> substitutes_;
};

}  // namespace buftree
