#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "base/busy_timer.h"
#include "base/task.h"
#include "base/token_bucket.h"
#include "tree/passes/merger.h"
#include "tree/passes/snapshot_compactor.h"
#include "tree/passes/sweeper.h"
#include "tree/queries/query_buffer.h"
#include "tree/scheduling/scheduler.h"
#include "tree/scheduling/sustained_rate.h"

namespace buftree::tree {

// The loop around the scheduler: builds the TreeState, plans, and starts merges and passes.
class Dispatcher {
 public:
  // Keeps the references.
  Dispatcher(TreeContext& context, VersionStore& store, Merger& merger, const QueryBuffer& queries,
             Sweeper& sweeper);

  // The credit limits updates and copies while there is a merge debt.
  bool HasCredit() const { return credit_.IsAvailable(context_.runtime.GetTime()); }
  void ConsumeCredit(size_t entry_count);
  double GetMergeDebt() const { return schedule_.merge_debt; }
  bool HasMergeDebt() const { return GetMergeDebt() >= 1; }
  PacingStatistics GetStatistics() const;

  // Has the next notification renew the plan, for the inputs that depend on time.
  void RecordTick() { ++tick_count_; }

  // Returns once the caller may start a merge of `ranges`, which then precedes the planned ones.
  Task<> WaitForMergePass(RangeSet ranges);

  // See Sweeper::IsMergeDue and Sweeper::BeginMerge.
  bool IsPassMergeDue(const KeyRange& range);
  Merge* BeginPassMerge(const KeyRange& range);

 private:
  // The plan stays valid while these are unchanged.
  using Inputs = std::tuple<uint64_t, uint64_t, uint64_t, size_t, size_t, size_t, bool>;

  Inputs GetInputs() const;
  bool IsSwept(const TreeNode& node) const;
  // Returns the stamp below which a leaf merge of `node` would combine versions.
  Stamp GetEndStamp(const TreeNode& node) const;
  bool IsTombstoneMemoryLow() const;
  // Returns the stamp below which that merge takes the slices and applies the range tombstones.
  Stamp GetInputEndStamp(const TreeNode& node) const;
  double GetRangeDeletedBytes(const TreeNode& node, Stamp unbuffered_stamp);
  void UpdateNodes();
  void UpdateState();
  void UpdateSchedule();
  Task<> RunJobs();
  // Returns whether it has started a job.
  bool StartJob();
  bool StartSnapshotCompaction();
  size_t CountMergePasses() const {
    return merger_.pass_count() + (compactor_.is_running() ? 1 : 0);
  }
  std::optional<MergePlan> PlanMerge() const;
  void RecordMergedStamps(const MergePlan& plan);
  void WatchCredit();
  Task<> NotifyWhenCreditReturns();

  TreeContext& context_;
  VersionStore& store_;
  Merger& merger_;
  const QueryBuffer& queries_;
  Sweeper& sweeper_;
  SnapshotCompactor compactor_{context_, store_};
  uint64_t compaction_tick_count_ = 0;
  TreeState state_;
  Time state_time_{0};
  // In the order of `state_.nodes`, and valid while the store has `change_count_`.
  std::vector<const TreeNode*> nodes_;
  uint64_t change_count_ = UINT64_MAX;
  uint64_t tick_count_ = 0;
  uint64_t measured_event_count_ = UINT64_MAX;
  Schedule schedule_;
  // The most urgent of the schedule's merges that can start.
  std::optional<MergePlan> next_merge_;
  // For each key, the `end_stamp` of its latest leaf merge since the tree was opened.
  Horizon merged_stamps_;
  // By the lower key of a leaf-parent. They are renewed with each tick and each merge.
  std::map<std::string, double> range_deleted_bytes_;
  std::tuple<uint64_t, size_t> range_deletion_inputs_;
  size_t pass_waiter_count_ = 0;
  SustainedRate sustained_rate_;
  TokenBucket credit_;
  bool is_waiting_for_credit_ = false;
  BusyTimer credit_wait_timer_;
  TaskScope scope_;
};

}  // namespace buftree::tree
