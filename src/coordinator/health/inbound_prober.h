#pragma once

#include <cstdint>
#include <set>

#include "base/task.h"
#include "control/control_replica.h"
#include "coordinator/health/process_monitor.h"
#include "coordinator/sequencing/sequencer.h"
#include "net/rpc.h"

namespace buftree {

// Calls each node after its registration, and all nodes in turn. A node opens the connections for
// its reports, rounds and backfills itself, so none of those shows that its port is reachable.
class InboundProber {
 public:
  InboundProber(Rpc& rpc, ControlReplica& replica, ProcessMonitor& monitor,
                const Sequencer& sequencer)
      : rpc_(rpc),
        replica_(replica),
        monitor_(monitor),
        sequencer_(sequencer),
        scope_(rpc.runtime()) {}

  Task<> Run();

 private:
  Task<> ProbeNodesInTurn();
  void StartProbing(const wire::NodeRecord& record);
  // Ends early if the node goes down or registers again, or this coordinator is deposed.
  Task<> ProbeUntilAnswered(NodeId node, uint64_t incarnation);

  Rpc& rpc_;
  ControlReplica& replica_;
  ProcessMonitor& monitor_;
  const Sequencer& sequencer_;
  // Those for which ProbeUntilAnswered is running.
  std::set<uint64_t> pending_incarnations_;
  TaskScope scope_;
};

}  // namespace buftree
