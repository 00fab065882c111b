#pragma once

#include <vector>

#include "base/task.h"
#include "control/control_replica.h"
#include "coordinator/health/process_monitor.h"
#include "coordinator/sequencing/sequencer.h"
#include "net/rpc.h"

namespace buftree {

// Calls the nodes that are about to get their first replicas. A node opens the connections for its
// reports, rounds and backfills itself, so none of those shows that its port is reachable.
class InboundProber {
 public:
  InboundProber(Rpc& rpc, ControlReplica& replica, ProcessMonitor& monitor,
                const Sequencer& sequencer)
      : rpc_(rpc), replica_(replica), monitor_(monitor), sequencer_(sequencer) {}

  Task<> Run();

 private:
  std::vector<NodeId> ListUnprobedNodes() const;
  Task<> ProbeNode(NodeId node, bool logs_failure);

  Rpc& rpc_;
  ControlReplica& replica_;
  ProcessMonitor& monitor_;
  const Sequencer& sequencer_;
};

}  // namespace buftree
