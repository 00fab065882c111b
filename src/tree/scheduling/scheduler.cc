#include "tree/scheduling/scheduler.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <optional>
#include <utility>

namespace buftree::tree {
namespace {

using Seconds = std::chrono::duration<double>;

// journal/tree-scheduler.md has the measurements behind these constants.

// A leaf-parent is due when a merge would absorb this weight per leaf byte that it rewrites. Every
// cycle reads the buffers of swept keys again, whereas the others cost only space. Their ratio
// rises with the swept fraction of the tree, so that the tree as a whole writes about as much.
constexpr double kSweptMergeRatio = 0.8;
constexpr double kUnsweptMergeRatio = 1.2;
constexpr double kUnsweptRatioIncrease = 1.3;
// Once a cycle of the sweep takes this fraction of the deadline, the disk is worth more than space.
// The ratios then grow with the cycle, and reach these factors at the second fraction; see
// journal/merges-at-the-write-cap.md.
constexpr double kBusyCycleFraction = 0.6;
constexpr double kSaturatedCycleFraction = 0.85;
constexpr double kMaxSweptRatioFactor = 3;
constexpr double kMaxUnsweptRatioFactor = 1.5;
// Buffers that are all due must fit in the free disk space and their own, but the ratios fall no
// further than this.
constexpr double kShortSpaceRatio = 0.5;
// Where merges free little space, as with new keys, smaller buffers are worth fewer writes. The
// cheapest ratio grows with the inverse square root of the freed fraction, which is at least this.
constexpr double kMinReclaimedFraction = 0.25;
// A merge that takes this fraction of the deadline can make a sweep late that is not yet behind.
constexpr double kLongMergeFraction = 0.05;
// A load is a fraction of the weight at which a leaf-parent is due. No leaf merge is early by more.
constexpr double kMinMergeLoad = 0.1;
// Merges that keep up hold the mean load at 0.5. From this mean on, the tree has a debt of 1. It
// has the same with this multiple of the slice limit.
constexpr double kDebtLoad = 0.8;
constexpr double kDebtFullness = 1.5;
constexpr double kMaxDebt = 4.0 / 3;
// Merges that keep up have a debt of 0.5 / kDebtLoad, which is below this.
constexpr double kMaxYieldingDebt = 0.8;
// A leaf-parent is due once range tombstones have deleted this fraction of its leaves.
constexpr double kRangeDeletedFraction = 0.25;
// An idle tree merges from this ratio, or from this many slices.
constexpr double kIdleRatio = 1.0 / 16;
constexpr size_t kIdleSliceCount = 3;

// The sweep pauses so as to answer at this fraction of the deadline, for at most kMaxPauseFactor
// times the duration of a pass.
constexpr double kPacedDeadlineFraction = 0.9;
constexpr int kMaxPauseFactor = 3;
// A query of a sparse pass costs as much as these bytes of a dense one; see
// journal/sparse-passes.md.
constexpr double kSweptBytesPerProbe = 40'000;
// It allows for this much more work than in the latest cycle, which may have had fewer merges.
constexpr double kWorkMargin = 0.3;
// Updates are limited so that a cycle takes this fraction of the deadline. A result also waits
// for one pass.
constexpr double kMaxCycleFraction = 0.95;
// The limit and its floor fall by this many percent for each percent by which the cycle exceeds
// that. Both rise by less, because the cost of more updates shows only cycles later; see
// journal/overload.md.
constexpr double kLateLimitExponent = 2;
constexpr double kLateFloorExponent = 0.7;
constexpr double kEarlyLimitExponent = 0.5;
// For the floor, a higher debt than this counts as a late cycle.
constexpr double kMaxSustainedDebt = 0.8;
// A cycle that defers merges is shorter than the next one, which has to run them. So the debt above
// the first value adds to the cycle's load, times the second; see journal/commit-pacing.md.
constexpr double kMinDeferredDebt = 0.5;
constexpr double kCycleLoadPerDebt = 1.5;
// Below this fraction of the deadline, updates are not limited.
constexpr double kUnlimitedCycleFraction = 0.6;
// Even if no limit on updates can meet the deadline, a cycle admits this many per record.
constexpr double kMinTurnover = 0.25;

double GetRewriteBytes(const TreeState& state, const NodeState& node) {
  return std::max(node.leaf_bytes - node.deleted_bytes, 0.0) + state.extent_bytes;
}

double GetReclaimedFraction(const TreeState& state) {
  return std::clamp(state.reclaimed_fraction, kMinReclaimedFraction, 1.0);
}

double ComputeRatioFactor(const TreeState& state, bool is_swept) {
  const double cycle_fraction = Seconds(state.peak_cycle_duration) / state.result_deadline;
  const double position =
      (cycle_fraction - kBusyCycleFraction) / (kSaturatedCycleFraction - kBusyCycleFraction);
  return std::lerp(1, is_swept ? kMaxSweptRatioFactor : kMaxUnsweptRatioFactor,
                   std::clamp(position, 0.0, 1.0));
}

double GetDueWeight(const TreeState& state, const NodeState& node, double ratio_factor) {
  const double swept_fraction = state.swept_bytes / std::max(state.stored_bytes, 1.0);
  const double ratio =
      (node.is_swept ? kSweptMergeRatio
                     : kUnsweptMergeRatio + (kUnsweptRatioIncrease * swept_fraction)) *
      ratio_factor / std::sqrt(GetReclaimedFraction(state));
  const double usable_bytes = state.available_bytes + state.stored_bytes - state.leaf_bytes;
  const double max_ratio =
      std::max(usable_bytes / std::max(state.leaf_bytes, 1.0), kShortSpaceRatio);
  return GetRewriteBytes(state, node) * std::min(ratio, max_ratio);
}

double GetDueWeight(const TreeState& state, const NodeState& node) {
  return GetDueWeight(state, node, ComputeRatioFactor(state, node.is_swept));
}

double GetLoad(const TreeState& state, const NodeState& node) {
  return (node.mergeable_weight / GetDueWeight(state, node)) +
         (node.range_deleted_bytes / kRangeDeletedFraction / GetRewriteBytes(state, node));
}

// A buffer that is full of slices goes into the leaves from this load on, and else into one run.
// Per buffered byte, the first writes 1 / (load * ratio) bytes, and the second 1 + 1 / ratio in the
// end.
double ComputeFullBufferLoad(const TreeState& state, const NodeState& node) {
  return 1 / (1 + (GetDueWeight(state, node) / GetRewriteBytes(state, node)));
}

// Returns the load from which the swept leaf-parents, or the others, are merged now. That is 1,
// unless merging them in the order of their loads, at an even pace, would leave one overdue. After
// a bulk load, all would otherwise be due at once.
double ComputeDueLoad(const TreeState& state, bool is_swept) {
  std::vector<std::pair<double, double>> loads_and_bytes;
  double total_bytes = 0;
  for (const NodeState& node : state.nodes) {
    if (!node.is_leaf_parent || node.is_swept != is_swept) continue;
    loads_and_bytes.emplace_back(GetLoad(state, node), GetRewriteBytes(state, node));
    total_bytes += loads_and_bytes.back().second;
  }
  std::ranges::sort(loads_and_bytes, std::greater());
  double due_load = 1;
  double preceding_bytes = 0;
  for (const auto& [load, bytes] : loads_and_bytes) {
    const double added_load = (1 - kMinMergeLoad) * preceding_bytes / total_bytes;
    if (load + added_load >= 1) due_load = std::min(due_load, load);
    preceding_bytes += bytes;
  }
  return due_load;
}

std::optional<MergeJob> EvaluateNode(const TreeState& state, size_t index, double due_load) {
  using enum MergeJob::Kind;
  const NodeState& node = state.nodes[index];
  const bool is_full = node.fullness >= 1;
  if (node.is_leaf_parent) {
    const double load = GetLoad(state, node);
    // The number of slices is a hard limit, so it ranks above any load.
    const double urgency = 1 + (is_full ? node.fullness : load / (1 + load));
    if (load >= (is_full ? ComputeFullBufferLoad(state, node) : due_load)) {
      return MergeJob{index, kOldSlicesIntoLeaves, urgency};
    }
    if (is_full && node.weight >= GetDueWeight(state, node)) {
      return MergeJob{index, kAllSlicesIntoLeaves, urgency};
    }
    const double weight = node.weight + node.range_deleted_bytes;
    const bool frees_needed_space =
        state.is_space_low && (node.has_mergeable_tombstones || node.range_deleted_bytes > 0);
    if (state.is_idle && (frees_needed_space || weight > kIdleRatio * node.leaf_bytes)) {
      return MergeJob{index, kAllSlicesIntoLeaves,
                      0.5 + (0.4 * weight / (weight + node.leaf_bytes))};
    }
  }
  if (is_full) return MergeJob{index, kSmallSlicesIntoRun, 1 + node.fullness};
  if (state.is_idle && node.slice_count >= kIdleSliceCount) {
    return MergeJob{index, kSmallSlicesIntoRun, node.fullness / 2};
  }
  return std::nullopt;
}

// A pause only lets more queries share the reads. It is not worth its delay if probing for each
// query is cheap, or costs less than reading everything once per deadline.
bool ShouldAnswerAtOnce(const TreeState& state) {
  if (state.cheap_query_rate == 0) return false;
  const double break_even_rate =
      state.stored_bytes / kSweptBytesPerProbe / Seconds(state.result_deadline).count();
  return state.query_rate <= std::max(state.cheap_query_rate, break_even_rate);
}

// Swept leaf-parents wait for the sweep, whose merges need no reads, unless there is a debt or its
// passes must be short.
std::vector<MergeJob> ListMerges(const TreeState& state, bool has_debt) {
  const double max_load = has_debt ? kDebtLoad : std::numeric_limits<double>::infinity();
  const double unswept_load = std::min(ComputeDueLoad(state, false), max_load);
  const double swept_load =
      ShouldAnswerAtOnce(state) ? std::min(ComputeDueLoad(state, true), max_load) : max_load;
  std::vector<MergeJob> merges;
  for (size_t index = 0; index < state.nodes.size(); ++index) {
    const double due_load = state.nodes[index].is_swept ? swept_load : unswept_load;
    if (const auto merge = EvaluateNode(state, index, due_load)) merges.push_back(*merge);
  }
  std::ranges::stable_sort(merges, std::greater(), &MergeJob::urgency);
  return merges;
}

double ComputeDebt(const TreeState& state) {
  double weight = 0;
  // Without this, one flush would put a small tree into debt.
  double due_weight = 4 * state.update_bytes;
  double fullness = 0;
  for (const NodeState& node : state.nodes) {
    fullness = std::max(fullness, node.fullness);
    if (!node.is_leaf_parent) continue;
    weight += node.mergeable_weight;
    due_weight += GetDueWeight(state, node);
  }
  return std::max(weight / due_weight / kDebtLoad, fullness / kDebtFullness);
}

// The rate falls continuously from no limit to 0, and equals that of the merges halfway.
double ComputeMergeLimit(const TreeState& state, double debt) {
  if (debt <= 1) return kUnlimitedRate;
  return state.merge_speed / state.entry_bytes * std::max(kMaxDebt - debt, 0.0) / (debt - 1);
}

// The next cycle reads what is stored now, and on average half of the updates of a cycle.
Seconds PredictCycle(const TreeState& state) {
  const SweepState& sweep = state.sweep;
  const Seconds cycle = sweep.cycle_duration;
  if (state.cycle_bytes == 0 || sweep.dense_bytes == 0) return cycle;
  const double added_bytes = sweep.update_rate * state.entry_bytes * cycle.count() / 2;
  const double next_bytes = state.cycle_bytes * (1 + (added_bytes / state.stored_bytes));
  return cycle + (sweep.dense_duration * ((next_bytes / sweep.dense_bytes) - 1));
}

double CorrectRate(double rate, double load, double late_exponent) {
  return rate / std::pow(load, load > 1 ? late_exponent : kEarlyLimitExponent);
}

// Corrects the rate of the latest cycle by the margin that the next one leaves. The merge debt,
// and waiting queries that will be late, show an overload before a whole cycle does. A smaller
// correction of the sustained rate is the floor, since one late cycle is no lack of capacity.
double ComputeSweepLimit(const TreeState& state, double cycle_load, double merge_debt,
                         Seconds result_delay) {
  if (cycle_load < kUnlimitedCycleFraction / kMaxCycleFraction) return kUnlimitedRate;
  const double query_load =
      result_delay > state.result_deadline ? result_delay / state.result_deadline : 0;
  const double deferred_load = kCycleLoadPerDebt * std::max(merge_debt - kMinDeferredDebt, 0.0);
  return std::max(
      {CorrectRate(state.sweep.update_rate, std::max(cycle_load + deferred_load, query_load),
                   kLateLimitExponent),
       CorrectRate(state.sustained_update_rate,
                   std::max({cycle_load, merge_debt / kMaxSustainedDebt, query_load}),
                   kLateFloorExponent),
       kMinTurnover * state.record_count / Seconds(state.sweep.cycle_duration).count()});
}

struct Pace {
  Seconds pause;
  Seconds result_delay{0};

  bool IsBehind() const { return pause < Seconds::zero(); }
};

// Each batch of queries spreads its slack evenly over the passes that it still needs.
Pace ComputePace(const TreeState& state) {
  const SweepState& sweep = state.sweep;
  Seconds cycle = sweep.cycle_duration;
  if (sweep.is_first_cycle) {
    double passed_fraction = 1.0 / 16;
    for (const QueryProgress& batch : state.batches) {
      passed_fraction = std::max(passed_fraction, 1 - batch.remaining_fraction);
    }
    cycle /= passed_fraction;
  }
  Pace pace{.pause = kMaxPauseFactor * sweep.pass_duration};
  for (const auto& [arrival_time, remaining_fraction, round_start_time] : state.batches) {
    const Seconds work = cycle * remaining_fraction;
    const Seconds delay = sweep.pass_end_time - arrival_time + work;
    const Seconds earlier_wait = arrival_time - std::min(arrival_time, round_start_time);
    const Seconds slack = (state.result_deadline * kPacedDeadlineFraction) - earlier_wait - delay -
                          (kWorkMargin * work);
    pace.pause = std::min(
        pace.pause, work > sweep.pass_duration ? slack * (sweep.pass_duration / work) : slack);
    pace.result_delay = std::max(pace.result_delay, delay);
  }
  if (sweep.is_first_cycle && !pace.IsBehind()) pace.pause *= state.phase;
  return pace;
}

// If every pass merged, all would wait for their writes and leave read bandwidth unused.
bool MustLeavePassToReads(const TreeState& state) {
  return state.merge_count + 1 >= state.max_pass_count;
}

// One pass is reserved for the sweep. Beside sparse passes, whose reads would queue behind theirs,
// merges that keep up take only a quarter.
size_t GetMaxMergePassCount(const TreeState& state, double debt) {
  const bool yields = ShouldAnswerAtOnce(state) && state.query_rate >= 1 && debt < kMaxYieldingDebt;
  return yields ? (state.max_pass_count + 3) / 4 : state.max_pass_count - 1;
}

}  // namespace

Schedule PlanJobs(const TreeState& state) {
  const Pace pace = ComputePace(state);
  Schedule schedule{.merge_debt = ComputeDebt(state),
                    .is_sweep_late = pace.result_delay > state.result_deadline};
  schedule.merge_limit = ComputeMergeLimit(state, schedule.merge_debt);
  schedule.cycle_load = PredictCycle(state) / state.result_deadline / kMaxCycleFraction;
  schedule.sweep_limit =
      ComputeSweepLimit(state, schedule.cycle_load, schedule.merge_debt, pace.result_delay);
  if (state.merge_pass_count < GetMaxMergePassCount(state, schedule.merge_debt) &&
      !MustLeavePassToReads(state)) {
    schedule.merges = ListMerges(state, schedule.merge_debt >= 1);
  }
  if (!state.is_idle && !pace.IsBehind() && !state.is_query_memory_full &&
      !ShouldAnswerAtOnce(state)) {
    schedule.pass_time =
        state.sweep_pass_count != 0
            ? Time::max()
            : state.sweep.pass_end_time + std::chrono::duration_cast<Duration>(pace.pause);
  }
  return schedule;
}

bool ShouldMergeInPass(const TreeState& state, size_t node_index) {
  if (ShouldAnswerAtOnce(state)) return false;
  const NodeState& node = state.nodes[node_index];
  const double load = GetLoad(state, node);
  // A buffer that would be full before the next pass needs a merge with reads of its own.
  if (node.fullness >= 0.8) return load >= ComputeFullBufferLoad(state, node);
  // A second merge stops the reads for as long as it writes. That does not pay while merges mostly
  // write new keys, as after a bulk load. Otherwise a leaf-parent with appends must get its turn
  // too.
  const Seconds duration(node.mergeable_weight / state.merge_speed);
  if (MustLeavePassToReads(state) &&
      (duration > kLongMergeFraction * state.result_deadline || ComputePace(state).IsBehind())) {
    const double fraction = GetReclaimedFraction(state);
    return load * fraction >=
           1 + ((1 - fraction) * node.added_bytes / GetRewriteBytes(state, node));
  }
  // This merge uses writes that would be idle, so it does not wait for the ratio of a busy disk.
  return node.mergeable_weight >= GetDueWeight(state, node, /*ratio_factor=*/1) ||
         load >= ComputeDueLoad(state, true);
}

}  // namespace buftree::tree
