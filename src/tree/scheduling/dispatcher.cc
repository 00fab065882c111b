#include "tree/scheduling/dispatcher.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "tree/scheduling/deletion_estimate.h"

namespace buftree::tree {
namespace {

// Updates arrive in rounds, so unused credit lasts this long.
constexpr Duration kBurstTime = std::chrono::seconds(2);
// The speed of a sweep that takes less of the deadline delays no result.
constexpr int kMinMeasuredCycleDivisor = 4;
// The merge ratios take two deadlines to fall from their maximum. If they fell with the cycle, the
// buffers of a flood would become a merge debt as soon as its queries end.
constexpr int kPeakCycleDecayDivisor = 8;

uint64_t ComputeSweepSpeed(const TreeState& state) {
  const std::chrono::duration<double> duration = state.sweep.dense_duration;
  if (kMinMeasuredCycleDivisor * duration <= state.result_deadline) return 0;
  return static_cast<uint64_t>(state.sweep.dense_bytes / duration.count());
}

// Returns the fraction of the leaves that a merge would drop. Their last merge had `merged_stamp`.
double EstimatePurgedFraction(const TreeNode& node, Stamp merged_stamp, Stamp purge_stamp) {
  if (node.leaves.obsolete_count == 0) return 0;
  const double obsolete_fraction =
      static_cast<double>(node.leaves.obsolete_count) / node.leaves.entry_count;
  if (node.max_obsolete_stamp < purge_stamp) return obsolete_fraction;
  const Stamp first_stamp = std::max(merged_stamp, node.leaves.min_stamp);
  if (purge_stamp <= first_stamp) return 0;
  // A merge that leaves obsolete versions must be repeated, so it has to halve the leaves.
  const double fraction =
      obsolete_fraction * (purge_stamp - first_stamp) / (node.max_obsolete_stamp - first_stamp);
  return fraction > 0.5 ? fraction : 0;
}

// Slices from `end_stamp` on are not mergeable: the leaves would have to keep what those overwrite.
NodeState DescribeNode(const TreeNode& node, Stamp end_stamp, double purged_fraction,
                       const TreeLimits& limits) {
  NodeState state{.is_leaf_parent = node.IsLeafParent(),
                  .leaf_bytes = static_cast<double>(node.leaves.bytes)};
  for (const Slice& slice : node.buffer) {
    if (slice.summary.bytes == 0) continue;
    ++state.slice_count;
    state.weight += slice.weight;
    // A tombstone removes a record, and every second put is assumed to add one.
    const double tombstone_fraction =
        static_cast<double>(slice.summary.obsolete_count) / slice.summary.entry_count;
    const double deleted_fraction = tombstone_fraction - ((1 - tombstone_fraction) / 2);
    if (deleted_fraction > 0) state.tombstone_bytes += static_cast<double>(slice.summary.bytes);
    if (slice.summary.min_stamp >= end_stamp) continue;
    state.mergeable_weight += slice.weight;
    state.deleted_bytes += slice.weight * deleted_fraction;
    state.has_mergeable_tombstones |= deleted_fraction > 0;
  }
  state.mergeable_weight += state.leaf_bytes * purged_fraction;
  state.weight = std::max(state.weight, state.mergeable_weight);
  state.added_bytes = std::max(-state.deleted_bytes, 0.0);
  state.deleted_bytes = std::max(state.deleted_bytes, 0.0);
  state.fullness =
      static_cast<double>(state.slice_count) /
      (node.IsLeafParent() ? limits.leaf_parent_slice_count : limits.internal_slice_count);
  return state;
}

double EstimateBytes(const VersionStore& store, const RangeSet& ranges) {
  uint64_t byte_count = 0;
  for (const KeyRange& range : ranges) byte_count += store.EstimateBytes(range);
  return static_cast<double>(byte_count);
}

}  // namespace

Dispatcher::Dispatcher(TreeContext& context, VersionStore& store, Merger& merger,
                       const QueryBuffer& queries, Sweeper& sweeper)
    : context_(context),
      store_(store),
      merger_(merger),
      queries_(queries),
      sweeper_(sweeper),
      state_{.result_deadline = context.options.result_deadline,
             .update_bytes = static_cast<double>(context.limits.update_bytes),
             .extent_bytes = static_cast<double>(context.limits.extent_bytes),
             .cheap_query_rate = context.limits.cheap_query_rate,
             .phase = static_cast<double>(context.runtime.GenerateRandom() >> 11) * 0x1p-53,
             .max_pass_count = context.limits.pass_count},
      sustained_rate_(context.options.result_deadline),
      scope_(context.runtime) {
  scope_.Spawn(RunJobs());
}

void Dispatcher::ConsumeCredit(size_t entry_count) {
  if (!credit_.IsLimited()) return;
  credit_.Consume(entry_count, context_.runtime.GetTime());
  WatchCredit();
}

void Dispatcher::WatchCredit() {
  if (!HasCredit() && !is_waiting_for_credit_) scope_.Spawn(NotifyWhenCreditReturns());
}

Task<> Dispatcher::NotifyWhenCreditReturns() {
  is_waiting_for_credit_ = true;
  credit_wait_timer_.BeginInterval(context_.runtime.GetTime());
  while (!HasCredit()) {
    co_await Sleep(context_.runtime, credit_.GetWaitTime(context_.runtime.GetTime()));
  }
  credit_wait_timer_.EndInterval(context_.runtime.GetTime());
  is_waiting_for_credit_ = false;
  context_.NotifyChange();
}

PacingStatistics Dispatcher::GetStatistics() const {
  const Time now = context_.runtime.GetTime();
  double tombstone_bytes = 0;
  for (const NodeState& node : state_.nodes) tombstone_bytes += node.tombstone_bytes;
  const auto to_limit = [](double rate) {
    return rate != kUnlimitedRate ? std::optional(rate) : std::nullopt;
  };
  return {.merge_limit = to_limit(schedule_.merge_limit),
          .sweep_limit = to_limit(schedule_.sweep_limit),
          .update_count = sweeper_.meter().update_count(),
          .cycle_duration = state_.sweep.cycle_duration,
          .swept_bytes_per_second = ComputeSweepSpeed(state_),
          .swept_bytes = static_cast<uint64_t>(state_.swept_bytes),
          .tombstone_bytes = static_cast<uint64_t>(tombstone_bytes),
          .credit_wait = credit_wait_timer_.GetTotal(now),
          .result_wait = sweeper_.output_wait_timer().GetTotal(now)};
}

Dispatcher::Inputs Dispatcher::GetInputs() const {
  return {store_.change_count(),
          tick_count_,
          sweeper_.meter().finished_count(),
          sweeper_.meter().running_count(),
          merger_.merge_count(),
          CountMergePasses(),
          queries_.CanAddQueries()};
}

bool Dispatcher::IsSwept(const TreeNode& node) const {
  return RangeSet(node.range).Subtract(store_.swept_ranges()).IsEmpty();
}

Stamp Dispatcher::GetEndStamp(const TreeNode& node) const {
  // Passing the horizon costs space, and saves only the sweep's reads. But a merge that respects it
  // would undo the earlier ones that passed it.
  return store_.swept_ranges().Overlaps(node.range.lower, node.range.upper) ||
                 store_.generations().GetEndStamp(node.range) != 0
             ? store_.GetMergeStamp(node.range)
             : store_.GetHorizon(node.range);
}

bool Dispatcher::IsTombstoneMemoryLow() const {
  return store_.tombstones().memory_bytes() > context_.limits.tombstone_bytes / 2;
}

Stamp Dispatcher::GetInputEndStamp(const TreeNode& node) const {
  const Stamp end_stamp = GetEndStamp(node);
  const Stamp complete_stamp = store_.GetCompleteStamp(node.range);
  // All tables share that memory, so it does not wait for the horizon of one.
  return complete_stamp > end_stamp && IsTombstoneMemoryLow() &&
                 store_.tombstones().Overlaps(node.range, complete_stamp)
             ? complete_stamp
             : end_stamp;
}

double Dispatcher::GetRangeDeletedBytes(const TreeNode& node, Stamp unbuffered_stamp) {
  if (!node.IsLeafParent() || store_.tombstones().IsEmpty()) return 0;
  const auto [estimate, is_new] = range_deleted_bytes_.try_emplace(node.range.lower);
  double& bytes = estimate->second;
  if (!is_new) return bytes;
  bytes =
      EstimateRangeDeletedBytes(store_, node, std::min(GetInputEndStamp(node), unbuffered_stamp));
  // Only a merge frees their memory, however little they delete.
  if (bytes > 0 && IsTombstoneMemoryLow()) {
    bytes += static_cast<double>(node.leaves.bytes + context_.limits.extent_bytes);
  }
  return bytes;
}

void Dispatcher::UpdateNodes() {
  if (const std::tuple inputs(tick_count_, merger_.merge_count());
      std::exchange(range_deletion_inputs_, inputs) != inputs && !range_deleted_bytes_.empty()) {
    range_deleted_bytes_.clear();
    change_count_ = UINT64_MAX;
  }
  if (std::exchange(change_count_, store_.change_count()) == store_.change_count()) return;

  const Stamp unbuffered_stamp = store_.GetMinUnbufferedStamp();
  nodes_.clear();
  state_.nodes.clear();
  ExtentSummary leaves;
  ExtentSummary updates;
  store_.nodes().VisitNodes([&](const TreeNode& node) {
    const Stamp end_stamp = GetEndStamp(node);
    const double purged_fraction = EstimatePurgedFraction(
        node, merged_stamps_.GetMaxStamp(node.range), std::min(end_stamp, unbuffered_stamp));
    state_.nodes.push_back(DescribeNode(node, end_stamp, purged_fraction, context_.limits));
    state_.nodes.back().is_swept = IsSwept(node);
    state_.nodes.back().range_deleted_bytes = GetRangeDeletedBytes(node, unbuffered_stamp);
    for (const Slice& slice : node.buffer) updates.Add(slice.summary);
    leaves.Add(node.leaves);
    nodes_.push_back(&node);
  });
  state_.leaf_bytes = leaves.bytes;
  state_.record_count =
      std::max<uint64_t>(leaves.entry_count - std::min(leaves.entry_count, leaves.obsolete_count),
                         context_.limits.min_record_count);
  if (updates.entry_count != 0) {
    state_.entry_bytes = static_cast<double>(updates.bytes) / updates.entry_count;
  }
}

void Dispatcher::UpdateState() {
  const SweepMeter& meter = sweeper_.meter();
  // These visit every extent, so they are renewed only with each pass and each tick.
  const uint64_t event_count = meter.finished_count() + tick_count_;
  if (std::exchange(measured_event_count_, event_count) != event_count) {
    state_.update_bytes = static_cast<double>(context_.GetUpdateBytes());
    state_.batches = queries_.ListProgress();
    state_.available_bytes =
        context_.file_system.GetDiskSpace().ValueOr(DiskSpace()).available_bytes;
    state_.stored_bytes = store_.EstimateBytes({});
    state_.swept_bytes = EstimateBytes(store_, store_.swept_ranges());
    state_.cycle_bytes = EstimateBytes(store_, meter.CollectDenseRanges());
  }
  const Time now = context_.runtime.GetTime();
  state_.sweep = meter.GetState(now);
  const Duration elapsed = now - std::exchange(state_time_, now);
  state_.peak_cycle_duration =
      std::max(std::min(state_.sweep.cycle_duration, state_.result_deadline),
               state_.peak_cycle_duration - (elapsed / kPeakCycleDecayDivisor));
  state_.reclaimed_fraction = merger_.reclaimed_fraction();
  state_.merge_speed = merger_.merge_speed();
  state_.is_idle = context_.is_idle && !context_.has_open_repairs;
  state_.is_space_low = context_.is_space_low;
  state_.is_query_memory_full = !queries_.CanAddQueries();
  state_.query_rate = queries_.EstimateArrivalRate();
  state_.sweep_pass_count = meter.running_count();
  state_.merge_pass_count = CountMergePasses();
  state_.merge_count = merger_.merge_count();
  UpdateNodes();
}

void Dispatcher::UpdateSchedule() {
  const auto previous_admission = std::pair(HasCredit(), HasMergeDebt());
  UpdateState();
  schedule_ = PlanJobs(state_);
  next_merge_ = PlanMerge();
  context_.is_sweep_late = schedule_.is_sweep_late;
  const Time now = context_.runtime.GetTime();
  sustained_rate_.AddSample(state_.sweep.update_rate, schedule_.cycle_load, now);
  state_.sustained_update_rate = sustained_rate_.rate();
  credit_.SetRate(schedule_.merge_limit, kBurstTime, now);
  WatchCredit();
  if (std::pair(HasCredit(), HasMergeDebt()) != previous_admission) context_.NotifyChange();
}

Task<> Dispatcher::RunJobs() {
  for (std::optional<Inputs> planned_inputs;;) {
    const Time now = context_.runtime.GetTime();
    if (const Inputs inputs = GetInputs(); std::exchange(planned_inputs, inputs) != inputs) {
      UpdateSchedule();
    }
    if (StartJob()) continue;
    const bool has_timeout = now < schedule_.pass_time && schedule_.pass_time != Time::max();
    co_await context_.changed.Wait(has_timeout ? schedule_.pass_time - now : Notifier::kNoTimeout);
  }
}

bool Dispatcher::StartJob() {
  if (state_.sweep_pass_count + state_.merge_pass_count >= state_.max_pass_count) return false;
  const bool is_merge_first =
      (pass_waiter_count_ != 0 || (next_merge_ && !next_merge_->is_optional)) &&
      state_.sweep_pass_count != 0;
  if (!is_merge_first && context_.runtime.GetTime() >= schedule_.pass_time &&
      sweeper_.StartPass()) {
    return true;
  }
  if (pass_waiter_count_ != 0) return false;
  if (!next_merge_) return StartSnapshotCompaction();
  RecordMergedStamps(*next_merge_);
  merger_.StartMerge(*std::exchange(next_merge_, std::nullopt));
  return true;
}

bool Dispatcher::StartSnapshotCompaction() {
  // Beside a merge, it could take the last pass from the sweep.
  return state_.merge_pass_count == 0 && !context_.is_sweep_late && !context_.has_open_repairs &&
         std::exchange(compaction_tick_count_, tick_count_) != tick_count_ &&
         compactor_.StartPass();
}

Task<> Dispatcher::WaitForMergePass(RangeSet ranges) {
  ++pass_waiter_count_;
  co_await context_.changed.WaitUntil([&] {
    // One pass is reserved for the sweep.
    const size_t sweep_pass_count = std::max<size_t>(sweeper_.meter().running_count(), 1);
    return sweep_pass_count + CountMergePasses() < state_.max_pass_count &&
           merger_.busy_ranges().Intersect(ranges).IsEmpty();
  });
  --pass_waiter_count_;
  // It may overlap `ranges`.
  next_merge_.reset();
  context_.NotifyChange();
}

void Dispatcher::RecordMergedStamps(const MergePlan& plan) {
  if (!plan.is_leaf_merge) return;
  std::vector<RangeHorizon> stamps;
  for (const KeyRange& range : plan.ranges) stamps.push_back({range, plan.end_stamp});
  merged_stamps_ = merged_stamps_.Raise(Horizon(0, std::move(stamps)));
}

std::optional<MergePlan> Dispatcher::PlanMerge() const {
  using enum MergeJob::Kind;
  for (const MergeJob& job : schedule_.merges) {
    const TreeNode& node = *nodes_[job.node_index];
    std::optional<MergePlan> plan =
        job.kind == kSmallSlicesIntoRun
            ? PlanBufferMerge(store_, merger_.busy_ranges(), node)
            : PlanLeafMerge(store_, merger_.busy_ranges(), node.range,
                            job.kind == kOldSlicesIntoLeaves ? GetInputEndStamp(node) : kMaxStamp);
    if (!plan) continue;
    plan->end_stamp = GetEndStamp(node);
    if (plan->is_leaf_merge) OmitUnchangedLeaves(store_, node.range, GetInputEndStamp(node), *plan);
    plan->is_optional = job.IsOptional();
    return plan;
  }
  return std::nullopt;
}

bool Dispatcher::IsPassMergeDue(const KeyRange& range) {
  const TreeNode& node = store_.nodes().FindLeafParent(range.lower);
  if (node.range != range || store_.damaged_ranges().Overlaps(range.lower, range.upper)) {
    return false;
  }
  UpdateState();
  return ShouldMergeInPass(state_, std::ranges::find(nodes_, &node) - nodes_.begin());
}

Merge* Dispatcher::BeginPassMerge(const KeyRange& range) {
  if (!IsPassMergeDue(range)) return nullptr;
  const TreeNode& node = store_.nodes().FindLeafParent(range.lower);
  std::optional<MergePlan> plan =
      PlanLeafMerge(store_, merger_.busy_ranges(), range, GetInputEndStamp(node));
  if (!plan) return nullptr;
  plan->end_stamp = GetEndStamp(node);
  // It may overlap this one.
  next_merge_.reset();
  RecordMergedStamps(*plan);
  return &merger_.BeginMerge(std::move(*plan));
}

}  // namespace buftree::tree
