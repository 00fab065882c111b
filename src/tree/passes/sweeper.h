#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "base/busy_timer.h"
#include "base/task.h"
#include "tree/passes/merger.h"
#include "tree/passes/query_join.h"
#include "tree/queries/query_buffer.h"
#include "tree/scheduling/sweep_meter.h"
#include "tree/storage/version_store.h"

namespace buftree::tree {

// Answers the waiting queries by walking the key space in a circle. Each pass covers one
// leaf-parent, and also carries out its leaf merge if it reads most of it and that merge pays.
// Passes start in key order, and several may run at once.
class Sweeper {
 public:
  // Returns whether a pass that reads the whole of a range should merge it.
  using IsMergeDue = std::function<bool(const KeyRange&)>;
  // Returns the merge for such a pass to carry out, or null.
  using BeginMerge = std::function<Merge*(const KeyRange&)>;

  Sweeper(TreeContext& context, VersionStore& store, Merger& merger, QueryBuffer& queries,
          IsMergeDue is_merge_due, BeginMerge begin_merge);

  // Starts the next pass. Returns false if no query waits for one.
  bool StartPass();

  const SweepMeter& meter() const { return meter_; }
  void RecordUpdates(size_t update_count) { meter_.RecordUpdates(update_count); }
  const BusyTimer& output_wait_timer() const { return output_wait_timer_; }

  // These cover the queries that the sweep has taken, and their results.
  void DropRange(const KeyRange& range);
  void DiscardQueries();
  std::optional<uint64_t> GetOldestRound() const;
  uint64_t EstimateQueryCount() const;

  // See BufferTree.
  uint64_t query_loss_count() const { return query_loss_count_; }
  void ReleaseLostQueries(uint64_t loss_count);

  void SetFilter(QuerySuspensionPolicy filter);
  std::optional<ResultChunk> TakeResults();

 private:
  struct Pass {
    uint64_t round;
    Time arrival_time;
    uint64_t query_count;
    RangeSet dropped_ranges;  // Since the pass began.
    bool is_blocked = false;
    // From the previous pass over these keys, and then from the latest join of this one.
    std::unique_ptr<DeletedSpan>& span;
    bool is_discarded = false;
  };

  struct PendingResult {
    ResultChunk chunk;
    uint64_t round;
  };

  KeyRange FindPassRange(const std::string& key) const;
  Task<> RunPass(KeyRange range);
  // These three return QueryJoin::overflow_key.
  Task<std::optional<std::string>> SweepRange(KeyRange range, bool takes_only_returned,
                                              SweepMeter::PassRecord& record,
                                              std::unique_ptr<DeletedSpan>& span);
  // Runs one join for each frozen snapshot that the batch may need, and one for the current runs.
  Task<std::optional<std::string>> AnswerBatch(Pass& pass, QueryBatch batch, ReadPlan plan);
  // Answers the queries with `stamps`. Ends `merge`, which may be null.
  Task<std::optional<std::string>> JoinQueries(const Pass& pass, QueryBatch batch, ReadPlan plan,
                                               StampInterval stamps, Merge* merge);
  void RecordQueryLoss(const Pass& pass, const Status& reason);
  void PublishOutput(const Pass& pass, QueryJoin::Output output);
  bool HasOutputSpace() const;
  Task<bool> WaitForOutputSpace(Duration timeout);

  TreeContext& context_;
  VersionStore& store_;
  Merger& merger_;
  QueryBuffer& queries_;
  IsMergeDue is_merge_due_;
  BeginMerge begin_merge_;
  SweepMeter meter_;
  // Where the latest pass that has started ends.
  std::string position_;
  // Null if it is empty. Workers share it.
  std::shared_ptr<const QuerySuspensionPolicy> filter_;
  std::list<Pass> passes_;
  std::deque<PendingResult> results_;
  size_t result_bytes_ = 0;
  uint64_t query_loss_count_ = 0;
  // The lowest round of the lost queries that have not been released.
  std::optional<uint64_t> lost_round_;
  BusyTimer output_wait_timer_;
  TaskScope scope_;
};

}  // namespace buftree::tree
