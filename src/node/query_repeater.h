#pragma once

#include <cstdint>
#include <optional>

#include "base/key_range.h"
#include "base/task.h"
#include "control/control_client.h"
#include "node/local_replica.h"

namespace buftree {

// Has this node's queries routed again when they, or their rows, are lost.
class QueryRepeater {
 public:
  QueryRepeater(Runtime& runtime, ControlClient& client, LocalReplica& local);

  // Returns once the control log has the repetition of the stream's open queries, or of all
  // streams' if `stream_id` is unset. That replaces all of their rows and queries that the node
  // held at the call. Until it returns, the caller must report their rounds as unanswered.
  Task<> RepeatQueries(std::optional<uint64_t> stream_id);

  // The same for all streams' queries of `ranges` in the rounds [first_round, last_round].
  Task<> RepeatRanges(RangeSet ranges, uint64_t first_round, uint64_t last_round);

  // The calls of RepeatQueries, each of which follows a failed read of the disk.
  uint64_t loss_count() const { return loss_count_; }

 private:
  Task<> ProposeUntilApplied(wire::Command command);
  Task<> RepeatSpilledQueries();

  Runtime& runtime_;
  ControlClient& client_;
  LocalReplica& local_;
  uint64_t loss_count_ = 0;
  TaskScope scope_;
};

}  // namespace buftree
