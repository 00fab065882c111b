#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/task.h"
#include "control/control_state.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/process_monitor.h"
#include "coordinator/sequencer.h"
#include "net/rpc.h"

namespace buftree {

// Decides the backfills: it replaces the replicas and segment holders on lost nodes, and otherwise
// levels stored bytes. It keeps no state, so a new active coordinator simply continues.
class Balancer {
 public:
  Balancer(Rpc& rpc, const ControlState& state, const ProcessMonitor& monitor, Sequencer& sequencer,
           const CoordinatorOptions& options)
      : rpc_(rpc), state_(state), monitor_(monitor), sequencer_(sequencer), options_(options) {}

  // Never returns.
  Task<> Run();

 private:
  // Replaces `from` by `to` in about `byte_count` bytes of `candidates`, as measured by `source`.
  struct Move {
    NodeId from = 0;
    NodeId to = 0;
    NodeId source = 0;
    std::vector<KeyRange> candidates;
    uint64_t byte_count = 0;
  };

  bool IsLost(NodeId node) const;
  uint64_t GetStoredBytes(NodeId node) const;
  // Returns, for each node, the number of shards that it is copying.
  std::map<NodeId, int> CountBackfills() const;
  bool CanReplace(const wire::Shard& shard, NodeId from, NodeId to) const;

  std::vector<wire::Command> PlanCleanup() const;
  std::vector<Move> PlanRepairs() const;
  std::optional<NodeId> ChooseRepairTarget(const wire::Shard& shard, NodeId from,
                                           std::map<NodeId, int>& backfill_counts) const;
  std::vector<Move> PlanLevelling() const;
  std::vector<KeyRange> FindMovableShards(NodeId from, NodeId to) const;

  Task<> StartMove(Move move);
  Task<> ProposeCommands(std::vector<wire::Command> commands);

  Rpc& rpc_;
  const ControlState& state_;
  const ProcessMonitor& monitor_;
  Sequencer& sequencer_;
  const CoordinatorOptions& options_;
};

}  // namespace buftree
