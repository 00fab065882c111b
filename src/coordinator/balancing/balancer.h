#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/task.h"
#include "control/control_state.h"
#include "coordinator/admission/repair_pacer.h"
#include "coordinator/balancing/level_estimator.h"
#include "coordinator/balancing/move_planner.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/health/process_monitor.h"
#include "coordinator/sequencing/sequencer.h"
#include "net/rpc.h"

namespace buftree {

// Starts the moves that RepairPlanner and LevelPlanner choose, and removes what they leave behind.
// It keeps no state about them, so a new active coordinator simply continues.
class Balancer {
 public:
  Balancer(Rpc& rpc, const ControlState& state, const ProcessMonitor& monitor, Sequencer& sequencer,
           const CoordinatorOptions& options)
      : rpc_(rpc), state_(state), monitor_(monitor), sequencer_(sequencer), options_(options) {}

  // Never returns.
  Task<> Run();

  // While this holds, no optional copy starts: no levelling, and no change of the layout.
  bool is_restoring_copies() const { return is_restoring_copies_; }

  Task<> StartMove(Move move);
  // Asks one of `nodes` as wire::SelectRanges describes. Returns no range if none answers.
  Task<RangeSet> SelectRanges(std::vector<NodeId> nodes, std::vector<KeyRange> candidates,
                              uint64_t byte_count, bool selects_any_size, CallTimeouts timeouts);

 private:
  void RemoveRetiredReplicas(std::vector<wire::Command>& commands) const;
  void ReplaceHolders(std::vector<wire::Command>& commands);
  void PaceCommits();
  std::vector<Move> PlanMoves();

  Rpc& rpc_;
  const ControlState& state_;
  const ProcessMonitor& monitor_;
  Sequencer& sequencer_;
  const CoordinatorOptions& options_;
  RepairPacer repair_pacer_;
  bool is_restoring_copies_ = false;
  // The highest holder_change_index of a node when every segment last had its copies.
  uint64_t checked_holder_change_index_ = 0;
  LevelEstimator level_estimator_;
  // Until when a node is not the source of a kind of levelling.
  std::map<std::pair<Move::Kind, NodeId>, Time> retry_times_;
};

}  // namespace buftree
