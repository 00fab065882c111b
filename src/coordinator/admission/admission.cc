#include "coordinator/admission/admission.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "control/control_timeouts.h"
#include "control/state_size.h"
#include "control/transitions.h"

namespace buftree {
namespace {

// The backlog may take this fraction of the result deadline, and at least this many control
// intervals. That exceeds the latency of a window of rounds in a large cluster with slow hosts,
// which smaller rounds do not shorten. With less, the rounds and the limit would shrink each other.
constexpr int kBacklogDeadlineDivisor = 10;
constexpr int kMinBacklogControlIntervals = 100;
constexpr Duration kMinBacklogDuration = std::chrono::milliseconds(500);
constexpr Duration kOverloadLifetime = std::chrono::seconds(10);
// The allowance for a large batch shrinks by this fraction of the applied bytes. Other clients may
// commit the rest, so a flood at most of the cluster's rate goes on without waiting.
constexpr uint64_t kBurstDecayDivisor = 8;
constexpr Duration kSampleInterval = std::chrono::milliseconds(250);
constexpr Duration kWaitReasonLifetime = std::chrono::seconds(2);
constexpr double kQueryStateFraction = 0.9;
// The queried ranges of all batches take at most this fraction of the control state's limit.
constexpr uint64_t kQueriedRangeStateDivisor = 16;

uint64_t SubtractOrZero(uint64_t left, uint64_t right) { return left - std::min(left, right); }

Duration GetBacklogDuration(const ControlState& state, Duration result_deadline) {
  return std::max({result_deadline / kBacklogDeadlineDivisor,
                   kMinBacklogControlIntervals * GetControlInterval(state), kMinBacklogDuration});
}

}  // namespace

void Admission::Update(const ControlState& state, uint64_t closed_round,
                       const AdmissionLimits& limits, Time now) {
  now_ = now;
  committed_bytes_ = state.cluster.committed_bytes();
  insert_limit_bytes_ = limits.insert_limit_bytes;
  UpdateBacklog(state, closed_round, limits);
  const size_t up_count = std::ranges::count(std::views::values(state.nodes), wire::NODE_STATE_UP,
                                             &wire::NodeRecord::state);
  for (CommitPacer* pacer : {&pacer_, &large_batch_pacer_}) {
    pacer->Update(limits.sustainable_rates, up_count, limits.result_deadline, now);
  }
  UpdateResultDelay(state);
  control_state_limit_bytes_ = limits.control_state_bytes;
  view_limit_bytes_ = limits.view_bytes;
  if (now >= next_estimate_time_) {
    // Waiting does not release client records. They exceed their quotas only after an upgrade or a
    // reduction of the memory, which must not stop all commits.
    const StateSize size = EstimateStateSize(state);
    view_bytes_ = size.view_bytes;
    control_state_bytes_ = size.total_bytes + std::min(EstimateClientRecordBytes(state),
                                                       limits.control_state_bytes / 2);
    queried_range_count_ = 0;
    for (const wire::BatchRecord& batch : std::views::values(state.batches)) {
      queried_range_count_ += batch.urgency().queried_ranges_size();
    }
    next_estimate_time_ = now + 4 * kSampleInterval;
  }
}

void Admission::UpdateBacklog(const ControlState& state, uint64_t closed_round,
                              const AdmissionLimits& limits) {
  const bool is_first_update = backlog_limit_.GetLimitBytes() == 0;
  const bool is_overloaded = backlog_wait_time_ && now_ - *backlog_wait_time_ < kOverloadLifetime &&
                             result_delay_ > limits.result_deadline;
  const uint64_t applied_bytes = state.GetPlannedBytes(
      is_overloaded ? std::min(closed_round, limits.slowest_round) : closed_round);
  const uint64_t drained_bytes =
      is_first_update ? 0 : SubtractOrZero(applied_bytes, applied_bytes_);
  allowance_bytes_ = SubtractOrZero(allowance_bytes_, drained_bytes / 2);
  burst_allowance_bytes_ =
      SubtractOrZero(burst_allowance_bytes_, drained_bytes / kBurstDecayDivisor);
  // A stricter rule takes effect gradually, so that the acknowledgements do not pause.
  allowance_bytes_ += SubtractOrZero(applied_bytes_, applied_bytes);
  applied_bytes_ = applied_bytes;
  backlog_limit_.Update(drained_bytes, backlog_bytes_, limits.round_bytes,
                        GetBacklogDuration(state, limits.result_deadline), now_);
  backlog_bytes_ = state.cluster.committed_bytes() - applied_bytes + CountNewQueryBytes(state);
  if (is_first_update) allowance_bytes_ = backlog_bytes_;
  allowance_bytes_ = std::min(allowance_bytes_, backlog_bytes_);
  burst_allowance_bytes_ = std::min(burst_allowance_bytes_, backlog_bytes_ - allowance_bytes_);
}

void Admission::UpdateResultDelay(const ControlState& state) {
  if (plan_times_.empty() || (now_ - plan_times_.back().second >= kSampleInterval &&
                              plan_times_.back().first < state.cluster.planned_round())) {
    plan_times_.emplace_back(state.cluster.planned_round(), now_);
  }
  while (!plan_times_.empty() && plan_times_.front().first <= state.cluster.answered_round()) {
    plan_times_.pop_front();
  }
  result_delay_ = plan_times_.empty() ? Duration::zero() : now_ - plan_times_.front().second;
}

bool Admission::CanAdmitBatch(const wire::CommitBatch& commit) {
  const uint64_t update_bytes = CountUpdateBytes(commit.segments());
  const bool is_large = update_bytes > backlog_limit_.GetLargeBatchBytes();
  // A few queries add next to nothing to the backlog. The control state limits their number.
  const bool is_negligible = update_bytes == 0 && !commit.urgency().queried_ranges().empty();
  if (!is_negligible &&
      backlog_bytes_ > (is_large ? backlog_limit_.GetLimitBytes() : limit_bytes())) {
    backlog_wait_time_ = now_;
    return Defer("backlog");
  }
  const CommitPacer& pacer = is_large ? large_batch_pacer_ : pacer_;
  if (update_bytes > 0 && !pacer.HasCredit()) return Defer("sweep");
  const auto exceeds_limit = [&](uint64_t bytes, uint64_t limit_bytes) {
    return static_cast<double>(bytes) >
           (commit.has_queries() ? kQueryStateFraction : 1) * static_cast<double>(limit_bytes);
  };
  if (exceeds_limit(control_state_bytes_, control_state_limit_bytes_) ||
      exceeds_limit(view_bytes_, view_limit_bytes_)) {
    return Defer("control_state");
  }
  if (commit.has_inserts() && WaitsForRepair(update_bytes)) return Defer("repair");
  return true;
}

bool Admission::AdmitBatch(const wire::CommitBatch& commit) {
  if (!CanAdmitBatch(commit)) return false;
  const uint64_t update_bytes = CountUpdateBytes(commit.segments());
  const bool is_large = update_bytes > backlog_limit_.GetLargeBatchBytes();
  (is_large ? large_batch_pacer_ : pacer_).ConsumeCredit(update_bytes);
  committed_bytes_ += update_bytes;
  backlog_bytes_ += update_bytes;
  if (is_large) burst_allowance_bytes_ += update_bytes;
  // Until the next estimate, assumes that the batch gets a subscription and a round of its own.
  const uint64_t state_bytes = EstimateBatchBytes(commit, commit.has_queries() ? 1 : 0) +
                               kRoundBytes + kRoundItemBytes * commit.segments_size();
  control_state_bytes_ += state_bytes;
  view_bytes_ += state_bytes;
  return true;
}

bool Admission::AdmitQueriedRanges(const wire::CommitBatch& commit) {
  const uint64_t range_count = queried_range_count_ + commit.urgency().queried_ranges_size();
  if (range_count * kQueriedRangeBytes > control_state_limit_bytes_ / kQueriedRangeStateDivisor) {
    return false;
  }
  queried_range_count_ = range_count;
  return true;
}

bool Admission::WaitsForRepair(uint64_t update_bytes) const {
  const uint64_t end_bytes = committed_bytes_ + update_bytes;
  // The retained log may take the insert limit below the committed bytes. The end of the repair
  // frees it, so such a batch waits instead of being refused.
  return repair_limits_ &&
         (committed_bytes_ >= repair_limits_->paced_bytes ||
          end_bytes > repair_limits_->max_bytes || end_bytes >= insert_limit_bytes_);
}

bool Admission::Defer(std::string_view reason) {
  wait_reason_ = reason;
  wait_time_ = now_;
  return false;
}

std::string_view Admission::GetWaitReason() const {
  return now_ - wait_time_ < kWaitReasonLifetime ? wait_reason_ : "none";
}

}  // namespace buftree
