#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "base/task.h"
#include "tree/merger.h"
#include "tree/query_buffer.h"
#include "tree/query_join.h"
#include "tree/version_store.h"

namespace buftree::tree {

// Answers the waiting queries by walking the key space in a circle. Each pass covers one
// leaf-parent, and also carries out its leaf merge if it reads most of it and that merge pays.
class Sweeper {
 public:
  Sweeper(TreeContext& context, VersionStore& store, Merger& merger, QueryBuffer& queries);

  // These cover the queries that the sweep has taken, and their results.
  void DropRange(const KeyRange& range);
  void DiscardQueries();
  std::optional<uint64_t> GetOldestRound() const;

  std::optional<ResultChunk> TakeResults();

 private:
  struct Pass {
    uint64_t round;
    Time arrival_time;
    RangeSet dropped_ranges;  // Since the pass began.
    bool is_damaged = false;
    bool is_discarded = false;
  };

  struct PendingResult {
    ResultChunk chunk;
    uint64_t round;
  };

  Task<> RunSweeps();
  KeyRange FindPassRange(const std::string& key) const;
  Task<> SweepRange(KeyRange range);
  // Ends `merge`, which may be null.
  Task<> JoinQueries(QueryBatch batch, ReadPlan plan, Merge* merge);
  void PublishOutput(QueryJoin::Output output);
  bool HasOutputSpace() const;
  Duration ComputeSlack(double deadline_fraction) const;
  Task<> PaceSweep(Duration pass_duration);

  TreeContext& context_;
  VersionStore& store_;
  Merger& merger_;
  QueryBuffer& queries_;
  std::optional<Pass> pass_;
  std::deque<PendingResult> results_;
  size_t result_bytes_ = 0;
  // The time that the passes of the current and of the previous cycle took, without pauses.
  Duration cycle_duration_{0};
  Duration previous_cycle_duration_{0};
  TaskScope scope_;
};

}  // namespace buftree::tree
