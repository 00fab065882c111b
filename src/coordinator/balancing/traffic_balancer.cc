#include "coordinator/balancing/traffic_balancer.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <string_view>
#include <utility>

#include <spdlog/spdlog.h>

#include "block/entry.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;

constexpr Duration kNonSevereInterval = milliseconds(2000);
// Every move costs every process several commands. The other overloads are reported again.
constexpr int kMaxMovesPerInterval = 16;
// Other shards move off a node whose excess is this fraction of cooling_bytes_per_node. The
// overload is reported again when its excess has doubled.
constexpr double kMovedExcessDivisor = 64;
// A range with more than this multiple of a node's share is severe. If that has lasted for
// kLastingBatchCount batches, the range is spread at a smaller fraction.
constexpr double kMaxMildLoad = 2;
constexpr size_t kLastingBatchCount = 6;
constexpr double kSevereRangeDivisor = 128;
// A range that follows the spreading of another within this fraction of a cooling period may pass
// as quickly, before the backfills of a scattering end. So it is severe from one node's share on.
constexpr double kSuccessionDivisor = 4;
constexpr Duration kCoolingInterval = milliseconds(1000);
// After this long, the horizon is probably held by an abandoned export or result, which expires
// only after 10 minutes or an hour.
constexpr Duration kHorizonStallTimeout = std::chrono::seconds(30);
// Commits wait for a measurement. Without one, a burst goes to the old replicas.
constexpr CallTimeouts kMeasureTimeouts = {milliseconds(100), milliseconds(1000)};
// A range is striped once the excess that it has caused is this fraction of the bytes to copy.
constexpr double kCopyBytesPerExcessByte = 16;
// Results wait for the copy, so no node's part of it exceeds this many rounds' bytes. Unstriping
// is never urgent, and takes smaller steps.
constexpr uint64_t kMaxCopyRounds = 256;
constexpr uint64_t kUnstripingRounds = 16;
// A mild range with more is scattered instead, for which no result waits.
constexpr uint64_t kMaxMildCopyRounds = 32;
// This share of the traffic in one shard is a table that has outgrown its placement. Stripes would
// hash most of that table, so its old owners take more.
constexpr double kOutgrownShare = 0.6;
constexpr double kMaxScatteredOutgrownLoad = 24;
// Beyond this many stripes, the striping with the least traffic is removed although it is warm.
constexpr size_t kMaxStripesPerNode = 24;
constexpr size_t kMinStripeLimit = 512;
constexpr size_t kMaxPendingChanges = 1024;
// One table's pin can keep that many unsettled. These further ones are for the tables with few.
constexpr size_t kReservedChanges = 128;
constexpr size_t kReservedChangesPerTable = 32;
// A layout change cannot be refused once it has begun, and keeps the old records until it has
// settled. So it copies at most this fraction of what inserts may still add.
constexpr uint64_t kCopySpaceDivisor = 4;

uint64_t GetMaxCopyBytes(const ControlState& state, uint64_t byte_limit) {
  if (!state.HasDiskSpace(0)) return 0;
  const uint64_t space_bytes = state.cluster.insert_limit_bytes() - state.cluster.committed_bytes();
  return std::min(byte_limit, space_bytes / kCopySpaceDivisor);
}

// A change could not copy damaged keys, and would hold the horizon until they are repaired.
bool HasDamagedKeys(const ControlState& state, const KeyRange& range) {
  const RangeSet& damaged_ranges = state.directory->GetDamagedRanges();
  return !damaged_ranges.IsEmpty() &&
         !damaged_ranges.Intersect(state.GetLayout()->GetStoredRanges(range)).IsEmpty();
}

// Returns whether the table of `key` may have another unsettled layout change.
bool IsBelowChangeLimit(const ControlState& state, std::string_view key) {
  if (state.layout_changes.size() < kMaxPendingChanges) return true;
  const size_t table_change_count = std::ranges::count(
      state.layout_changes, GetTableId(key),
      [](const auto& change) { return GetTableId(change.striping().range().lower()); });
  return state.layout_changes.size() < kMaxPendingChanges + kReservedChanges &&
         table_change_count < kReservedChangesPerTable;
}

}  // namespace

ReplicaChooser TrafficBalancer::MakeChooser() const {
  return {state_, ComputeNodeLoads(state_, processes_)};
}

Task<> TrafficBalancer::HandleOverloads() {
  int move_credit = 0;
  for (Time non_severe_time = runtime_.GetTime();;) {
    co_await sequencer_.WaitForSevereOverload(non_severe_time - runtime_.GetTime());
    const bool includes_non_severe = runtime_.GetTime() >= non_severe_time;
    if (includes_non_severe) {
      non_severe_time = runtime_.GetTime() + kNonSevereInterval;
      move_credit = kMaxMovesPerInterval;
    }
    auto overloads = traffic_.TakeOverloads(includes_non_severe);
    std::ranges::stable_sort(overloads, std::greater(), &TrafficMonitor::Overload::excess);
    sequencer_.SetCommitsPaused(false);
    if (!sequencer_.is_active()) continue;
    const NodeLoads loads = ComputeNodeLoads(state_, processes_);
    traffic_.SetCapacities(loads);
    if (overloads.empty() || options_.hot_range_policy == HotRangePolicy::kNone) continue;
    if (balancer_.is_restoring_copies()) continue;

    // A repair shifts the traffic by itself, and needs the disks.
    const bool may_move = std::ranges::all_of(loads, [&](const auto& entry) {
      return state_.CanTakeData(entry.first) || entry.second.shard_indexes.empty();
    });
    const auto cooling_bytes = static_cast<double>(options_.cooling_bytes_per_node);
    TrafficPlanner planner(state_, traffic_);
    RangeSet hot_ranges;
    std::vector<Task<>> spreads;
    std::vector<Task<>> moves;
    for (const TrafficMonitor::Overload& overload : overloads) {
      std::vector<HotRange> node_ranges;
      if (overload.is_severe) node_ranges = planner.FindHotRanges(overload);
      for (HotRange& hot_range : node_ranges) {
        if (!IsWorthSpreading(hot_range) ||
            hot_ranges.Overlaps(hot_range.range.lower, hot_range.range.upper)) {
          continue;
        }
        hot_ranges.Add(hot_range.range);
        spreads.push_back(SpreadRange(std::move(hot_range), overload));
      }
      if (node_ranges.empty() && may_move && move_credit > 0 &&
          overload.excess >= cooling_bytes / kMovedExcessDivisor) {
        --move_credit;
        std::optional<Move> move = planner.PlanTrafficMove(overload.node, loads);
        if (!move) continue;
        move->byte_count = GetMaxMoveBytes(loads.at(overload.node), options_);
        moves.push_back(balancer_.StartMove(*std::move(move)));
      }
    }
    if (!spreads.empty()) {
      sequencer_.SetCommitsPaused(true);
      co_await AwaitAll(runtime_, std::move(spreads));
      sequencer_.SetCommitsPaused(false);
    }
    for (Task<>& move : moves) scope_.Spawn(std::move(move));
  }
}

bool TrafficBalancer::CanChangeLayout() const {
  // Results and exports wait for the copies, which must still find holders after the loss of a
  // host.
  return MakeChooser().host_count() > state_.cluster.replication_factor() && state_.HasDiskSpace(0);
}

bool TrafficBalancer::IsSevere(const HotRange& hot_range) const {
  return hot_range.node_load > (traffic_.position() < succession_end_position_ ? 1 : kMaxMildLoad);
}

bool TrafficBalancer::IsWorthSpreading(const HotRange& hot_range) const {
  const bool is_urgent = IsSevere(hot_range) && hot_range.batch_count >= kLastingBatchCount;
  return hot_range.node_weight >= static_cast<double>(options_.cooling_bytes_per_node) /
                                      (is_urgent ? kSevereRangeDivisor : kHotRangeDivisor);
}

bool TrafficBalancer::IsBurst(const HotRange& hot_range) const {
  return hot_range.max_batch_weight >=
         static_cast<double>(options_.cooling_bytes_per_node) / kHotRangeDivisor;
}

bool TrafficBalancer::PrefersStriping(const HotRange& hot_range) const {
  if (options_.hot_range_policy != HotRangePolicy::kMixed) {
    return AllowsStriping(options_.hot_range_policy);
  }
  // After a scattering, the old replicas would still apply all of a burst.
  if (hot_range.striping || hot_range.is_moving || IsBurst(hot_range)) return true;
  // Scattering copies while the old owners still take the traffic.
  return hot_range.load_share < kOutgrownShare
             ? IsSevere(hot_range)
             : hot_range.load_share * static_cast<double>(state_.nodes.size()) >
                   kMaxScatteredOutgrownLoad;
}

Task<> TrafficBalancer::SpreadRange(HotRange hot_range, TrafficMonitor::Overload overload) {
  const bool is_mild = hot_range.node_load <= kMaxMildLoad && !IsBurst(hot_range);
  const auto max_bytes = static_cast<double>(GetMaxCopyBytes(
      state_, (is_mild ? kMaxMildCopyRounds : kMaxCopyRounds) * options_.round_bytes_per_node));
  const double byte_limit = std::min(kCopyBytesPerExcessByte * overload.excess, max_bytes);
  bool stripes = PrefersStriping(hot_range) && CanChangeLayout() &&
                 IsBelowChangeLimit(state_, hot_range.range.lower) &&
                 !HasDamagedKeys(state_, hot_range.range);
  if (stripes) {
    const auto limited =
        co_await LimitRange(hot_range.stored_range, static_cast<uint64_t>(byte_limit));
    if (!limited) co_return;
    stripes = *limited == hot_range.stored_range;
    const KeyRange sampled_range = hot_range.max_batch_span;
    if (!stripes && IsBurst(hot_range) && !hot_range.striping && hot_range.range != sampled_range) {
      hot_range.range = hot_range.stored_range = sampled_range;
      std::erase_if(hot_range.samples,
                    [&](const KeySample& sample) { return !sampled_range.Contains(sample.key); });
      if (hot_range.samples.empty()) co_return;
      co_await SpreadRange(std::move(hot_range), overload);
      co_return;
    }
    // The overload is reported again when its excess has doubled.
    if (!stripes && byte_limit < max_bytes) co_return;
  }

  ReplicaChooser chooser = MakeChooser();
  if (chooser.node_count() <= state_.cluster.replication_factor()) co_return;
  std::vector<wire::Command> commands;
  if (stripes) {
    const uint32_t stripe_count = ChooseStripeCount(hot_range.load_share, chooser.node_count());
    const uint32_t hashed_bits =
        ChooseHashedBits(hot_range.samples, options_.round_bytes_per_node, hot_range.is_open_ended);
    if (hot_range.striping && stripe_count < hot_range.striping->stripe_count() * 3 / 2 &&
        hashed_bits < hot_range.striping->hashed_bits() + 3) {
      co_return;
    }
    if (auto command = MakeLayoutChange(hot_range.range, stripe_count, hashed_bits, 1, chooser)) {
      commands.push_back(*std::move(command));
      spdlog::info("striping a range with {:.1f}% of the traffic over {} stripes, by {} key bits",
                   100 * hot_range.load_share, stripe_count, hashed_bits);
    }
  } else if (!hot_range.striping && IsStable(state_.directory->GetShard(
                                        state_.directory->FindShard(hot_range.range.lower)))) {
    commands = PlanScattering(hot_range, chooser);
    spdlog::info("scattering a range with {:.1f}% of the traffic over {} shards",
                 100 * hot_range.load_share, commands.size());
  }
  if (commands.empty()) co_return;
  const std::vector<NodeId> source_nodes = GetLastingNodes(
      state_.directory->GetShard(state_.directory->FindShard(hot_range.stored_range.lower)));
  co_await sequencer_.ProposeAll(std::move(commands));
  succession_end_position_ =
      traffic_.position() + static_cast<double>(options_.cooling_bytes_per_node) *
                                static_cast<double>(chooser.node_count()) / kSuccessionDivisor;
  traffic_.ResetShardCounts(hot_range.stored_range);
  for (const NodeId node : source_nodes) {
    traffic_.AdjustLevel(node, std::min(1 - traffic_.GetLevel(node), 0.0));
  }
}

Task<std::optional<KeyRange>> TrafficBalancer::LimitRange(KeyRange stored_range,
                                                          uint64_t byte_count) {
  const Directory& directory = *state_.directory;
  const std::vector<NodeId> nodes =
      GetCompleteNodes(directory.GetShard(directory.FindShard(stored_range.lower)));
  const RangeSet ranges = co_await balancer_.SelectRanges(nodes, {std::move(stored_range)},
                                                          byte_count, true, kMeasureTimeouts);
  if (ranges.IsEmpty()) co_return std::nullopt;
  co_return *ranges.begin();
}

std::optional<wire::Striping> TrafficBalancer::ChooseColdStriping(bool is_horizon_stalled) const {
  // Other copies are not awaited: a hot range that keeps moving always has one.
  const auto is_merging = [&](const wire::LayoutChange& change) {
    return change.striping().stripe_count() <= 1 && !state_.IsReady(change);
  };
  if (std::ranges::any_of(state_.layout_changes, is_merging)) return std::nullopt;
  // The other half is left for hot ranges.
  const bool may_merge_unsettled = state_.layout_changes.size() < kMaxPendingChanges / 2;
  const bool includes_unsettled = is_horizon_stalled && may_merge_unsettled;
  const std::shared_ptr<const Layout> layout = state_.GetLayout();
  size_t stripe_count = 0;
  const wire::Striping* coldest = nullptr;
  const auto get_traffic_rank = [&](const wire::Striping& striping) {
    return std::pair(!traffic_.cold_striping_ids().contains(striping.id()),
                     traffic_.GetStripingWeight(striping.id()) / striping.stripe_count());
  };
  for (const wire::Striping& striping : layout->stripings()) {
    const wire::LayoutChange* change = state_.FindLayoutChange(striping.id());
    // Stripes that cannot be merged must not displace the warm ones of other tables.
    if (change == nullptr || may_merge_unsettled) stripe_count += striping.stripe_count();
    const bool is_eligible = change == nullptr || (includes_unsettled && state_.IsReady(*change) &&
                                                   striping.stripe_count() > 1);
    if (is_eligible && IsBelowChangeLimit(state_, striping.range().lower()) &&
        !HasDamagedKeys(state_, FromWire(striping.range())) &&
        (coldest == nullptr || get_traffic_rank(striping) < get_traffic_rank(*coldest))) {
      coldest = &striping;
    }
  }
  const bool exceeds_stripe_limit =
      stripe_count > std::max(kMinStripeLimit, kMaxStripesPerNode * state_.nodes.size());
  if (coldest == nullptr || (get_traffic_rank(*coldest).first && !exceeds_stripe_limit))
    return std::nullopt;
  return *coldest;
}

Task<> TrafficBalancer::UnstripeRanges() {
  uint64_t horizon = 0;
  for (Time horizon_time = runtime_.GetTime();;) {
    co_await Sleep(runtime_, kCoolingInterval);
    if (std::exchange(horizon, state_.cluster.horizon()) != state_.cluster.horizon()) {
      horizon_time = runtime_.GetTime();
    }
    if (!sequencer_.is_active() || balancer_.is_restoring_copies() || !CanChangeLayout()) continue;
    const auto striping =
        ChooseColdStriping(runtime_.GetTime() - horizon_time >= kHorizonStallTimeout);
    if (!striping) continue;
    // Each stripe is a uniform sample of the interval.
    const auto stored_range = co_await LimitRange(
        GetStoredRange(*striping, 0, FromWire(striping->range())),
        GetMaxCopyBytes(state_, kUnstripingRounds * options_.round_bytes_per_node) /
                striping->stripe_count() +
            1);
    if (!stored_range) continue;
    ReplicaChooser chooser = MakeChooser();
    // The unstriped keys are free only once the change that striped them has settled. Until then
    // the records go to a single stripe, which is unstriped later.
    const bool is_settled = state_.FindLayoutChange(striping->id()) == nullptr;
    const KeyRange range = GetTableKeys(*stored_range).Intersect(FromWire(striping->range()));
    auto command = MakeLayoutChange(range, is_settled ? 0 : 1,
                                    is_settled ? 0 : striping->hashed_bits(), 1, chooser);
    if (!command) continue;
    spdlog::info("unstriping part of striping {}", striping->id());
    co_await sequencer_.ProposeAll({*std::move(command)});
  }
}

}  // namespace buftree
