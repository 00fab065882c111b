#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/task.h"
#include "control/purge.pb.h"
#include "log/segment_log.h"
#include "net/rpc.h"
#include "node/local_replica.h"
#include "node/result_spool.h"
#include "node/round_applier.h"

namespace buftree {

// Removes a table's deleted and replaced versions from the node's tree, log and spool, and waits
// for the end of the copies that are set aside. After a restart, the next call starts again.
class TablePurger {
 public:
  TablePurger(Rpc& rpc, LocalReplica& local, const RoundApplier& applier, SegmentLog& log,
              const ResultSpool& spool);

 private:
  struct Step {
    const char* description = "";
    bool is_blocked = false;
  };
  struct Purge {
    Stamp requested_stamp = 0;
    Stamp completed_stamp = 0;
    Step step;
    // Replaces `step` while the tree is purged.
    std::optional<PurgeStep> tree_step;
  };

  static Step DescribeStep(PurgeStep step);

  Task<Reply<wire::PurgeNode>> ServePurge(wire::Purge request);
  Task<> RunPurges(uint32_t table_id, Purge& purge);
  Task<> WaitUntil(std::function<bool()> is_done);
  // Returns once nothing in the cluster reads or copies the table below `end_stamp`.
  Task<> WaitForHorizon(uint32_t table_id, Stamp end_stamp);

  Runtime& runtime_;
  LocalReplica& local_;
  const ControlState& state_;
  const RoundApplier& applier_;
  SegmentLog& log_;
  const ResultSpool& spool_;
  std::map<uint32_t, Purge> purges_by_table_;
  TaskScope scope_;
};

}  // namespace buftree
