#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "base/key_range.h"
#include "base/task.h"
#include "control/calls.pb.h"
#include "node/local_replica.h"
#include "node/query_repeater.h"

namespace buftree {

// A miss has no row, so a node's answered round is the only evidence that its queries have run.
// This lets the node report a round as answered only if
//   - every key of the round's items has a query node,
//   - the node has taken every part of its slices, and
//   - it has kept a complete copy of their keys until it has delivered their rows.
// Otherwise it holds the report back until the control log has the repetition of those queries. It
// does not rely on the transitions to do that. See journal/result-completeness.md.
class QueryAuditor {
 public:
  QueryAuditor(Runtime& runtime, LocalReplica& local, QueryRepeater& repeater);

  // Called before the node takes the queries of `round`.
  void RecordRound(const Round& round);
  // The node has not taken some queries of `ranges` in `round`.
  void RecordSkip(uint64_t round, const RangeSet& ranges);
  // The tree discards the waiting queries of `ranges`.
  void RecordDrop(const RangeSet& ranges);

  // Removes from `report` the progress that lacks the evidence. Every report passes through this
  // after all else has lowered its answered round.
  void VerifyProgress(wire::ProcessReport& report);

 private:
  // The node may have undelivered queries of these keys, from the rounds up to `last_round`.
  struct Assignment {
    uint64_t last_round = 0;
    std::shared_ptr<const RangeSet> ranges;
  };

  struct Loss {
    RangeSet ranges;
    uint64_t first_round = UINT64_MAX;
    uint64_t last_round = 0;
  };

  void RemoveAssignedRanges(const RangeSet& ranges);
  void AddLoss(const RangeSet& ranges, uint64_t first_round, uint64_t last_round);
  Task<> RepeatLostQueries();

  LocalReplica& local_;
  const ControlState& state_;
  QueryRepeater& repeater_;
  // Disjoint, and by ascending last_round.
  std::deque<Assignment> assignments_;
  // The node has a complete copy of all assigned keys in this version.
  std::shared_ptr<const Directory> verified_directory_;
  // A verified report has had all results up to this round as delivered.
  uint64_t delivered_round_ = 0;
  // Not yet passed to the repeater.
  std::optional<Loss> loss_;
  bool is_repeating_ = false;
  Notifier loss_added_;
  TaskScope scope_;
};

}  // namespace buftree
