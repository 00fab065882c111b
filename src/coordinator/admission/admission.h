#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/runtime.h"
#include "control/commands.pb.h"
#include "control/control_state.h"
#include "coordinator/admission/backlog_limit.h"
#include "coordinator/admission/commit_pacer.h"
#include "coordinator/admission/repair_pacer.h"

namespace buftree {

// What the nodes' reports and the options imply for admission.
struct AdmissionLimits {
  // The byte limit of a round.
  uint64_t round_bytes = 0;
  // For a coordinator's state, and for the view of any node or gateway.
  uint64_t control_state_bytes = 0;
  uint64_t view_bytes = UINT64_MAX;
  // The lowest applied round of the nodes that are up.
  uint64_t slowest_round = 0;
  Duration result_deadline = Duration::max();
  // As in the entry that is being built.
  uint64_t insert_limit_bytes = UINT64_MAX;
  // Of the nodes that are up and report one.
  std::vector<SustainableRate> sustainable_rates;
};

// Holds commits back for four reasons.
//
// The batch has updates, and they would exceed the rate at which some node's sweep keeps its
// deadline; see CommitPacer.
//
// The backlog, the committed operations that no closed round includes, is over its limit: the bytes
// that the nodes apply in a tenth of the result deadline; see BacklogLimit. While commits
// wait and results are late, the backlog begins at the slowest node. A batch that is large next to
// the limit does not shut the other clients out. It raises the limit by its own size, and that
// allowance shrinks at an eighth of the pace at which the backlog drains.
//
// The control state, or some process's view of it, is near its limit. Batches with queries wait
// first, so that unconfirmed results alone do not stop updates.
//
// A batch has inserts, and a repair needs the disk space; see RepairPacer.
class Admission {
 public:
  // Call before each entry is built.
  void Update(const ControlState& state, uint64_t closed_round, const AdmissionLimits& limits,
              Time now);

  void SetRepairLimits(std::optional<RepairLimits> limits) { repair_limits_ = limits; }
  bool paces_inserts() const { return repair_limits_.has_value(); }

  // Returns whether `commit` may proceed now, and if so counts it.
  bool AdmitBatch(const wire::CommitBatch& commit);
  // Decides and records a wait as AdmitBatch does, but counts nothing as admitted.
  bool CanAdmitBatch(const wire::CommitBatch& commit);
  // Returns whether the record of the admitted `commit` may list its queried ranges, and if so
  // counts them. The lists only speed results up, so they must not make later commits wait.
  bool AdmitQueriedRanges(const wire::CommitBatch& commit);

  uint64_t backlog_bytes() const { return backlog_bytes_; }
  uint64_t limit_bytes() const {
    return backlog_limit_.GetLimitBytes() + allowance_bytes_ + burst_allowance_bytes_;
  }
  uint64_t control_state_bytes() const { return control_state_bytes_; }
  uint64_t view_bytes() const { return view_bytes_; }
  uint64_t view_limit_bytes() const { return view_limit_bytes_; }
  uint64_t control_state_limit_bytes() const { return control_state_limit_bytes_; }
  // The time since the oldest round that is not answered was planned.
  Duration result_delay() const { return result_delay_; }

  // Records that a commit waits for `reason`, and returns false.
  bool Defer(std::string_view reason);
  // Returns "sweep", "backlog", "control_state", "repair", "disk_space" or "range_deletions" if a
  // commit has recently waited for that reason, and else "none".
  std::string_view GetWaitReason() const;

 private:
  void UpdateBacklog(const ControlState& state, uint64_t closed_round,
                     const AdmissionLimits& limits);
  void UpdateResultDelay(const ControlState& state);
  bool WaitsForRepair(uint64_t update_bytes) const;

  Time now_{};
  std::optional<Time> backlog_wait_time_;
  // The planned bytes of the round at which the backlog begins.
  uint64_t applied_bytes_ = 0;
  uint64_t backlog_bytes_ = 0;
  BacklogLimit backlog_limit_;
  // These raise the limit for a while: after a takeover or a change of rule, and for large batches.
  uint64_t allowance_bytes_ = 0;
  uint64_t burst_allowance_bytes_ = 0;

  // Large batches have credit of their own, so that their overdraft delays no other batch.
  CommitPacer pacer_;
  CommitPacer large_batch_pacer_;

  // Some rounds that are not answered, each with the time by which it was planned.
  std::deque<std::pair<uint64_t, Time>> plan_times_;
  Duration result_delay_{};

  uint64_t control_state_bytes_ = 0;
  uint64_t control_state_limit_bytes_ = 0;
  uint64_t view_bytes_ = 0;
  uint64_t view_limit_bytes_ = 0;
  uint64_t queried_range_count_ = 0;
  Time next_estimate_time_{};

  std::optional<RepairLimits> repair_limits_;
  uint64_t committed_bytes_ = 0;
  uint64_t insert_limit_bytes_ = 0;

  std::string_view wait_reason_ = "none";
  Time wait_time_{};
};

}  // namespace buftree
