#include "tree/passes/scrubber.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <optional>
#include <ranges>
#include <string>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

#include "tree/storage/granule_verifier.h"

namespace buftree::tree {
namespace {

// These stand for the extents of all generations and frozen snapshots, which follow the last run.
constexpr RunId kGenerationsRunId = UINT64_MAX - 1;
constexpr RunId kFrozenRunId = UINT64_MAX;
constexpr int kStepsPerInterval = 64;
constexpr Duration kMaxStepInterval = std::chrono::seconds(10);
// The first delay leaves time to report the damage, so that another replica replaces the blocks.
constexpr Duration kMinRetryDelay = std::chrono::seconds(5);
constexpr Duration kMaxRetryDelay = std::chrono::minutes(2);

// The start verifies this many of the extents that were written last.
constexpr size_t kCheckedExtentCount = 4;
// Without write numbers, only their stamps suggest which those are.
constexpr size_t kCheckedUnnumberedExtentCount = 16;

struct Damage {
  RangeSet ranges;
  Status reason;
};

Damage FindDamage(const Extent& extent, IoPriority priority) {
  const ExtentIndex& index = extent.index();
  const IoTag tag(priority, IoPurpose::kScrub);
  AlignedBuffer buffer;
  const Result<std::string_view> bytes = extent.ReadFromDisk(0, index.summary.bytes, tag, buffer);
  Damage damage;
  for (size_t granule = 0; granule < index.granules.size(); ++granule) {
    const uint32_t begin = index.GetBeginOffset(granule);
    const uint32_t end = index.granules[granule].end_offset;
    // After a failed read of the extent, single reads tell which granules are affected.
    const Result<std::string_view> granule_bytes =
        bytes.ok() ? bytes->substr(begin, end - begin)
                   : extent.ReadFromDisk(begin, end, tag, buffer);
    const Status status = granule_bytes.ok() ? VerifyGranule(extent, granule, *granule_bytes)
                                             : granule_bytes.status();
    if (status.ok()) continue;
    damage.ranges.Add(index.GetGranuleRange(granule));
    damage.reason = status;
  }
  return damage;
}

// Returns the keys of the granules that do not end within the first `file_bytes` of the data file.
Damage FindTruncation(const Extent& extent, uint64_t file_bytes) {
  const ExtentIndex& index = extent.index();
  const auto first = std::ranges::partition_point(index.granules, [&](const Granule& granule) {
    return RoundUpToIoAlignment(extent.offset() + granule.end_offset) <= file_bytes;
  });
  if (first == index.granules.end()) return {};
  return {
      RangeSet({std::string(index.GetLowerKey(first - index.granules.begin())), index.range.upper}),
      MakeCorruption("the data file is truncated to ", file_bytes, " bytes")};
}

void RecordDamage(VersionStore& store, const Damage& damage, uint64_t drop_count) {
  store.AddDamage(damage.ranges, damage.reason, drop_count);
}

// Returns the parts within `range` of the extents of all runs, generations and frozen snapshots.
ExtentList CollectExtents(const VersionStore& store, const KeyRange& range) {
  ExtentList extents;
  const auto add_runs = [&](const RunMap& runs) {
    for (const Run& run : runs | std::views::values)
      extents.append_range(run.Clip(range).extents());
  };
  add_runs(store.runs());
  for (const Generation* generation : store.generations().Select(range)) add_runs(generation->runs);
  for (const FrozenSnapshot* snapshot : store.frozen_snapshots().Select(range)) {
    add_runs(snapshot->runs);
  }
  return extents;
}

ExtentList CollectSetAsideExtents(const VersionStore& store, const KeyRange& range) {
  ExtentList extents;
  for (const Run& run : store.set_aside_runs().runs()) {
    extents.append_range(run.Clip(range).extents());
  }
  return extents;
}

ExtentList CollectAllExtents(const VersionStore& store) {
  ExtentList extents = CollectExtents(store, {});
  extents.append_range(CollectSetAsideExtents(store, {}));
  return extents;
}

// Returns whether the byte at `offset` belongs to an undamaged extent without a write number.
bool HasIntactUnnumberedExtent(const VersionStore& store, uint64_t offset) {
  return std::ranges::any_of(CollectAllExtents(store), [offset](const ExtentPtr& extent) {
    return extent->index().write_number == 0 && extent->offset() <= offset &&
           offset < extent->offset() + extent->summary().bytes &&
           FindDamage(*extent, IoPriority::kForeground).ranges.IsEmpty();
  });
}

bool LacksChecksums(const Extent& extent) {
  return std::ranges::any_of(extent.index().GetGranuleChecksums(),
                             [](uint32_t checksum) { return checksum == 0; });
}

// Returns whether there are extents without a write number, and the manifest had none of their
// checksums.
bool NeedsChecksumMigration(const VersionStore& store) {
  bool has_granules = false;
  for (const ExtentPtr& extent : CollectAllExtents(store)) {
    for (const uint32_t checksum : extent->index().GetGranuleChecksums()) {
      if (checksum != 0) return false;
      has_granules = true;
    }
  }
  return has_granules;
}

// A run may have only range tombstones.
bool HasExtents(const VersionStore& store) {
  return std::ranges::any_of(store.runs() | std::views::values,
                             [](const Run& run) { return !run.extents().empty(); }) ||
         store.GetRetainedBytes() != 0;
}

ExtentPtr FindExtent(const VersionStore& store, RunId run_id, size_t index) {
  if (run_id == kGenerationsRunId) return store.generations().FindExtent(index);
  if (run_id == kFrozenRunId) return store.frozen_snapshots().FindExtent(index);
  const ExtentList& extents = GetRun(store.runs(), run_id).extents();
  return index < extents.size() ? extents[index] : nullptr;
}

RunId FindNextRunId(const VersionStore& store, RunId run_id) {
  if (run_id == kGenerationsRunId) return kFrozenRunId;
  if (run_id == kFrozenRunId) return kLeafRunId;
  const auto next_run = store.runs().upper_bound(run_id);
  return next_run == store.runs().end() ? kGenerationsRunId : next_run->first;
}

}  // namespace

Scrubber::Scrubber(TreeContext& context, VersionStore& store, Checkpointer& checkpointer,
                   bool needs_verification, std::optional<uint64_t> outdated_granule_offset)
    : context_(context), store_(store), checkpointer_(checkpointer), scope_(context.runtime) {
  if (NeedsChecksumMigration(store)) context.data_file->BeginChecksumMigration();
  if (outdated_granule_offset && !HasIntactUnnumberedExtent(store, *outdated_granule_offset)) {
    context.data_file->FailChecksumMigration(*outdated_granule_offset);
  }
  CheckDataFile();
  const ChecksumMigration migration = context.data_file->checksum_migration();
  if (migration == ChecksumMigration::kFailed) MarkUnnumberedExtentsDamaged();
  if (needs_verification || !store.damaged_ranges().IsEmpty()) RequestVerification({});
  scope_.Spawn(VerifyPeriodically());
  scope_.Spawn(VerifyAfterDamage());
  scope_.Spawn(RetryDamagedRanges());
  if (migration == ChecksumMigration::kRunning) scope_.Spawn(MigrateChecksums());
}

void Scrubber::RequestVerification(const KeyRange& range) {
  unverified_ranges_.Add(range);
  ++request_count_;
  context_.has_unverified_blocks = is_verification_requested_ = true;
  context_.NotifyChange();
}

Task<> Scrubber::MigrateChecksums() {
  DataFile& data_file = *context_.data_file;
  const auto is_running = [&] {
    return data_file.checksum_migration() == ChecksumMigration::kRunning;
  };
  for (std::string position; position != kEndKey && is_running();) {
    const KeyRange range{position, store_.nodes().FindLeafParent(position).range.upper};
    const uint64_t drop_count = store_.GetDropCount();
    ExtentList extents = CollectSetAsideExtents(store_, range);
    const size_t set_aside_count = extents.size();
    extents.append_range(CollectExtents(store_, range));
    for (; !extents.empty() && is_running(); extents.pop_back()) {
      const Extent& extent = *extents.back();
      if (!LacksChecksums(extent)) continue;
      const Damage damage = co_await Offload(
          context_.runtime, [&] { return FindDamage(extent, IoPriority::kBackground); });
      if (extents.size() > set_aside_count) RecordDamage(store_, damage, drop_count);
    }
    position = range.upper;
  }
  if (data_file.EndChecksumMigration(ChecksumMigration::kComplete)) {
    spdlog::info("the blocks from before version 0.3.0 are verified; storing their checksums");
    checkpointer_.RequestSnapshot();
  } else {
    MarkUnnumberedExtentsDamaged();
  }
}

void Scrubber::MarkUnnumberedExtentsDamaged() {
  Damage damage{.reason = MakeCorruption("the data file may be older than the manifest, so no "
                                         "block from before version 0.3.0 can be verified")};
  for (const ExtentPtr& extent : CollectExtents(store_, {})) {
    if (extent->index().write_number == 0) damage.ranges.Add(extent->range());
  }
  RecordDamage(store_, damage, store_.GetDropCount());
  // A restart might not meet the block that has revealed this.
  checkpointer_.RequestSnapshot();
}

void Scrubber::CheckDataFile() {
  const uint64_t file_bytes = context_.data_file->recovered_bytes();
  ExtentList extents = CollectExtents(store_, {});
  for (const ExtentPtr& extent : extents) {
    RecordDamage(store_, FindTruncation(*extent, file_bytes), store_.GetDropCount());
  }
  // A data file that is older than the manifest lacks at least the newest extent.
  std::ranges::stable_sort(extents, std::greater(), [](const ExtentPtr& extent) {
    return std::pair(extent->index().write_number, extent->summary().max_stamp);
  });
  const size_t count = context_.data_file->checksum_migration() == ChecksumMigration::kRunning
                           ? kCheckedUnnumberedExtentCount
                           : kCheckedExtentCount;
  for (const ExtentPtr& extent : extents | std::views::take(count)) {
    RecordDamage(store_, FindDamage(*extent, IoPriority::kForeground), store_.GetDropCount());
  }
}

uint64_t Scrubber::EstimateUnverifiedBytes() const {
  if (!is_verification_requested_ && damaged_extent_count_ <= 1) return 0;
  uint64_t byte_count = 0;
  for (const KeyRange& range : unverified_ranges_) byte_count += store_.EstimateBytes(range);
  return byte_count;
}

Task<> Scrubber::VerifyPeriodically() {
  const Duration interval = context_.options.scrub_interval;
  const Duration step_interval = std::min(interval / kStepsPerInterval, kMaxStepInterval);
  RunId run_id = kLeafRunId;
  // A random start covers the leaves even if the process restarts more often than the interval.
  size_t extent_index =
      context_.runtime.GenerateRandom() % (GetRun(store_.runs(), run_id).extents().size() + 1);
  double credit_bytes = 0;
  while (true) {
    co_await Sleep(context_.runtime, step_interval);
    if (context_.has_open_repairs) continue;
    uint64_t stored_bytes = store_.GetRetainedBytes();
    for (const Run& run : store_.runs() | std::views::values) stored_bytes += run.GetBytes();
    credit_bytes += static_cast<double>(stored_bytes) * step_interval.count() / interval.count();
    while (HasExtents(store_)) {
      const ExtentPtr extent = FindExtent(store_, run_id, extent_index);
      if (extent == nullptr) {
        run_id = FindNextRunId(store_, run_id);
        extent_index = 0;
        continue;
      }
      if (credit_bytes < extent->summary().bytes || context_.has_open_repairs) break;
      credit_bytes -= extent->summary().bytes;
      ++extent_index;
      const uint64_t drop_count = store_.GetDropCount();
      const auto verify = [&] { return FindDamage(*extent, IoPriority::kBackground); };
      RecordDamage(store_, co_await Offload(context_.runtime, verify), drop_count);
    }
  }
}

Task<> Scrubber::VerifyAfterDamage() {
  std::string position;
  for (bool is_near_damage = false;;) {
    std::optional<std::string> damaged_key;
    co_await context_.changed.WaitUntil([&] {
      if (!damaged_key) damaged_key = store_.TakeDamagedKey();
      return damaged_key || !unverified_ranges_.IsEmpty();
    });
    if (damaged_key) {
      unverified_ranges_.Add(unverified_ranges_.IsEmpty()
                                 ? KeyRange()
                                 : store_.nodes().FindLeafParent(*damaged_key).range);
      position = *std::move(damaged_key);
      is_near_damage = context_.has_unverified_blocks = true;
    }
    const RangeSet later_ranges = unverified_ranges_.Intersect(RangeSet({position}));
    KeyRange range = *(later_ranges.IsEmpty() ? unverified_ranges_ : later_ranges).begin();
    range = range.Intersect(store_.nodes().FindLeafParent(range.lower).range);
    const uint64_t request_count = request_count_;
    // Queries wait for the repair of the keys that follow damaged ones.
    is_near_damage = co_await VerifyRange(
        range, is_near_damage ? IoPriority::kForeground : IoPriority::kBackground);
    // A request may concern extents that were added meanwhile.
    if (request_count != request_count_) continue;
    unverified_ranges_.Remove(range);
    position = range.upper;
    if (unverified_ranges_.IsEmpty()) {
      context_.has_unverified_blocks = is_verification_requested_ = false;
      damaged_extent_count_ = 0;
    }
  }
}

Task<> Scrubber::RetryDamagedRanges() {
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    if (store_.damaged_ranges().IsEmpty()) delay = kMinRetryDelay;
    co_await context_.changed.WaitUntil([this] { return !store_.damaged_ranges().IsEmpty(); });
    const RangeSet earlier_ranges = store_.damaged_ranges();
    co_await Sleep(context_.runtime, delay);
    for (const KeyRange& damaged_range : earlier_ranges.Intersect(store_.damaged_ranges())) {
      for (KeyRange remaining_range = damaged_range; !remaining_range.IsEmpty();) {
        const KeyRange range =
            remaining_range.Intersect(store_.nodes().FindLeafParent(remaining_range.lower).range);
        RangeSet readable_ranges(range);
        for (ExtentList extents = CollectExtents(store_, range);
             !extents.empty() && !readable_ranges.IsEmpty(); extents.pop_back()) {
          const Damage damage = co_await Offload(context_.runtime, [&] {
            return FindDamage(*extents.back(), IoPriority::kBackground);
          });
          readable_ranges = readable_ranges.Subtract(damage.ranges);
        }
        store_.RemoveDamage(readable_ranges);
        remaining_range.lower = range.upper;
      }
    }
  }
}

Task<bool> Scrubber::VerifyRange(KeyRange range, IoPriority priority) {
  const uint64_t drop_count = store_.GetDropCount();
  ExtentList extents = CollectExtents(store_, range);
  // The pages of each extent are released once it is verified, and the lowest keys are first.
  std::ranges::stable_sort(extents, std::greater(), [](const ExtentPtr& extent) {
    return std::string_view(extent->range().lower);
  });
  bool is_damaged = false;
  for (; !extents.empty(); extents.pop_back()) {
    const Extent& extent = *extents.back();
    if (RangeSet(extent.range()).Subtract(store_.damaged_ranges()).IsEmpty()) continue;
    const Damage damage =
        co_await Offload(context_.runtime, [&] { return FindDamage(extent, priority); });
    if (damage.ranges.IsEmpty()) continue;
    is_damaged = true;
    ++damaged_extent_count_;
    RecordDamage(store_, damage, drop_count);
    // This damage does not restart the verification.
    std::ignore = store_.TakeDamagedKey();
  }
  co_return is_damaged;
}

}  // namespace buftree::tree
