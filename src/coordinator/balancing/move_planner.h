#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "control/commands.pb.h"
#include "control/control_state.h"
#include "coordinator/balancing/node_loads.h"
#include "coordinator/coordinator_options.h"

namespace buftree {

// Gives `to` a role of `from` in about `byte_count` bytes of `candidates`, as measured by `source`.
struct Move {
  enum class Kind : uint8_t {
    kRepair,   // Replaces a replica that is lost, stalled or draining.
    kReplica,  // Replaces a replica.
    kTraffic,  // Replaces a replica, however few bytes it has.
    kQueries,  // Exchanges the order of two replicas, which copies nothing.
  };

  Kind kind = Kind::kReplica;
  NodeId from = 0;
  NodeId to = 0;
  NodeId source = 0;
  std::vector<KeyRange> candidates;
  uint64_t byte_count = 0;
};

// Returns the replicas of `shard` after `move`, or nothing if the move does not apply to it.
std::optional<std::vector<NodeId>> ApplyMove(const ControlState& state, const wire::Shard& shard,
                                             const Move& move);

wire::Command MakeSetReplicas(const KeyRange& range, const std::vector<NodeId>& nodes);

// Returns the commands that move the queries of the nodes that shed them to other replicas.
std::vector<wire::Command> MoveQueriesOffSlowNodes(const ControlState& state,
                                                   const NodeLoads& loads);

uint64_t GetMaxMoveBytes(const NodeLoad& source, const CoordinatorOptions& options);

// Returns whether `node` has been in its current state for the repair delay.
bool HasPassedRepairDelay(const ControlState& state, const CoordinatorOptions& options,
                          NodeId node);
// Returns whether `node` has been down for the repair delay.
bool IsLost(const ControlState& state, const CoordinatorOptions& options, NodeId node);

// Returns the ranges of the shards of `source` that are eligible and to which `move` applies.
std::vector<KeyRange> FindCandidates(const ControlState& state, const NodeLoad& source,
                                     const Move& move,
                                     const std::function<bool(const wire::Shard&)>& is_eligible);

// Chooses the moves that replace lost, stalled, suspended and draining replicas. The shards that
// lack a copy come first, and do not wait for the copies of others. Valid until the control state
// changes.
class RepairPlanner {
 public:
  RepairPlanner(const ControlState& state, NodeLoads loads, const CoordinatorOptions& options);

  std::vector<Move> PlanRepairs();
  // Whether PlanRepairs has found a repair, even one that must wait for another.
  bool needs_repair() const { return needs_repair_; }
  // Whether PlanRepairs has found a missing copy that is being made, or can be.
  bool is_restoring_copies() const { return is_restoring_copies_; }

 private:
  // A target's incoming repairs and copies, its stored bytes over its capacity, and its id.
  using TargetRank = std::tuple<int, int, double, NodeId>;

  TargetRank GetRank(NodeId node) const;
  // Plans for the shards that lack a copy, or for the others.
  std::vector<Move> PlanMoves(bool lacks_copies);
  // Returns a repair without target and candidates for each leaving replica, if there is a source.
  std::vector<Move> FindRepairs(const wire::Shard& shard) const;
  std::optional<NodeId> ChooseTarget(const wire::Shard& shard, Move move) const;
  void AddIncomingCopy(NodeId node);

  const ControlState& state_;
  NodeLoads loads_;
  const CoordinatorOptions& options_;
  std::set<TargetRank> targets_;
  std::map<NodeId, std::set<TargetRank>> targets_by_group_;
  bool needs_repair_ = false;
  bool is_restoring_copies_ = false;
};

}  // namespace buftree
