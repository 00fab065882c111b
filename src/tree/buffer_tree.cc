#include "tree/buffer_tree.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

#include "tree/passes/merger.h"
#include "tree/passes/scanner.h"
#include "tree/passes/scrubber.h"
#include "tree/passes/sweeper.h"
#include "tree/passes/urgent_passes.h"
#include "tree/queries/query_buffer.h"
#include "tree/scheduling/dispatcher.h"
#include "tree/scheduling/generation_limiter.h"
#include "tree/scheduling/memory_divider.h"
#include "tree/scheduling/purger.h"
#include "tree/scheduling/snapshot_freezer.h"
#include "tree/storage/checkpointer.h"
#include "tree/storage/manifest.h"
#include "tree/storage/version_store.h"
#include "tree/tree_context.h"

namespace buftree {
namespace tree {
namespace {

constexpr size_t kMinMemoryBytes = 64 * kKiB;
constexpr Duration kMaxTickInterval = std::chrono::seconds(1);
constexpr Duration kScanIdleTime = std::chrono::seconds(20);
// The tree is idle while it would take this long for updates to fill their memory, or this much
// of it.
constexpr size_t kMaxIdleFillBytes = 256 * kMiB;
constexpr Duration kIdleFillTime = std::chrono::seconds(60);

// Connects the parts. Each runs its own tasks; see docs/internals/tree.md.
class BufferTreeImpl final : public BufferTree {
 public:
  BufferTreeImpl(Runtime& runtime, FileSystem& file_system, const TreeOptions& options,
                 const TreeLimits& limits, Manifest manifest, Manifest::Contents contents,
                 std::function<void()> on_change)
      : context_(runtime, file_system, options, std::move(contents.data_file), std::move(on_change),
                 limits),
        store_(context_, std::move(contents.runs), contents.checkpoint.horizon,
               std::move(contents.generations), std::move(contents.set_aside_runs),
               contents.checkpoint.uncompared_ranges, std::move(contents.frozen_snapshots)),
        freezer_(context_, store_),
        memory_divider_(context_, store_),
        checkpointer_(context_, store_, std::move(manifest), std::move(contents.checkpoint.state)),
        merger_(context_, store_),
        queries_(context_, store_.blocked_ranges()),
        sweeper_(
            context_, store_, merger_, queries_,
            [this](const KeyRange& range) { return dispatcher_.IsPassMergeDue(range); },
            [this](const KeyRange& range) { return dispatcher_.BeginPassMerge(range); }),
        urgent_passes_(context_, store_, queries_),
        scanner_(context_, store_, false),
        repair_scanner_(context_, store_, true),
        dispatcher_(context_, store_, merger_, queries_, sweeper_),
        scrubber_(context_, store_, checkpointer_, contents.checkpoint.needs_verification,
                  contents.checkpoint.outdated_granule_offset),
        scope_(runtime) {
    // The first write may extend a truncated data file, which the next start would not notice.
    if (!store_.damaged_ranges().IsEmpty() && !contents.checkpoint.needs_verification) {
      if (const Status status = checkpointer_.CommitInitialDamage(); !status.ok()) {
        runtime.Crash(status);
      }
    }
    scope_.Spawn(RunTicks());
    scope_.Spawn(RunGenerationLimiter(context_, store_, merger_));
  }

  void SetLentBytes(size_t byte_count) override { context_.lent_bytes = byte_count; }

  bool CanAddUpdates() const override {
    return checkpointer_.HasMemoryForUpdates() && dispatcher_.HasCredit();
  }

  void AddUpdates(std::string_view packed) override { sweeper_.RecordUpdates(AddEntries(packed)); }
  void AddCopies(std::string_view packed) override { AddEntries(packed); }

  void AddRangeTombstones(TombstoneList tombstones) override {
    store_.AddRangeTombstones(std::move(tombstones));
    checkpointer_.RecordUpdates();
  }

  bool ExceedsTombstoneMemory() const override {
    return store_.GetTombstoneBytes() > context_.limits.tombstone_bytes;
  }

  bool HasRangeTombstones(const KeyRange& range, Stamp end_stamp) const override {
    return store_.tombstones().Overlaps(range, end_stamp);
  }

  void DropRange(const KeyRange& range) override {
    if (range.IsEmpty()) return;
    checkpointer_.RequireFlushBeforeCommit();
    DropObsoleteRange(range);
  }

  void DropObsoleteRange(const KeyRange& range) override {
    if (range.IsEmpty()) return;
    merger_.CancelMerges(range);
    store_.DropRange(range);
    checkpointer_.RecordDrop(range);
    CancelReaders(range);
  }

  void QuarantineRange(const KeyRange& range) override {
    if (range.IsEmpty()) return;
    merger_.CancelMerges(range);
    store_.QuarantineRange(range);
    checkpointer_.RequireFlushBeforeCommit();
    // A running flush keeps its versions of `range`.
    checkpointer_.RecordDrop({range.lower, range.lower});
    CancelReaders(range);
  }

  void ReleaseSetAsideVersions(const KeyRange& range) override {
    store_.ReleaseSetAsideVersions(range);
  }

  void RestoreSetAsideVersions(const KeyRange& range) override {
    merger_.CancelMerges(range);
    store_.RestoreSetAsideVersions(range);
    scrubber_.RequestVerification(range);
  }

  bool HasSetAsideVersions() const override { return !store_.set_aside_runs().runs().empty(); }

  uint64_t EstimateSetAsideBytes(const KeyRange& range) const override {
    return store_.set_aside_runs().EstimateBytes(range);
  }

  void AdvanceHorizon(const Horizon& horizon) override { store_.AdvanceHorizon(horizon); }

  void SetCompleteStamp(Stamp stamp, RangeSet incomplete_ranges) override {
    store_.SetCompleteStamp(stamp, std::move(incomplete_ranges));
  }

  void ReleaseStamps(const std::vector<PinGap>& gaps) override { freezer_.ReleaseStamps(gaps); }

  Task<> PurgeVersions(RangeSet ranges, Stamp end_stamp, PurgeStep& step) override {
    return purger_.PurgeVersions(std::move(ranges), end_stamp, step);
  }

  void SetCheckpointState(std::string state) override { checkpointer_.SetState(std::move(state)); }
  void RequestCheckpoint() override { checkpointer_.RequestCheckpoint(); }
  const std::string& GetDurableState() const override { return checkpointer_.GetDurableState(); }

  bool CanAddQueries() const override { return queries_.CanAddQueries(); }

  void SetPushdowns(PushdownMap pushdowns) override {
    context_.pushdowns =
        pushdowns.empty() ? nullptr : std::make_shared<const PushdownMap>(std::move(pushdowns));
  }

  void AddQueries(uint64_t round, uint64_t stream_id, std::string_view packed,
                  Duration age) override {
    queries_.AddQueries(round, stream_id, packed, age);
  }

  void SetRoundAge(uint64_t round, Duration age) override { queries_.SetRoundAge(round, age); }

  bool AddUrgentQueries(const UrgentRequest& request, std::string_view packed) override {
    return urgent_passes_.AddQueries(request, packed);
  }

  std::optional<UrgentResults> TakeUrgentResults() override { return urgent_passes_.TakeResults(); }

  void SetQuerySuspensionPolicy(QuerySuspensionPolicy filter) override {
    urgent_passes_.SetFilter(filter);
    sweeper_.SetFilter(std::move(filter));
  }

  void ResumeQueries(uint64_t round, std::string_view packed, const RangeSet& ranges) override {
    queries_.ResumeQueries(round, packed, ranges);
  }

  void DiscardQueries() override {
    urgent_passes_.DiscardQueries();
    queries_.DiscardQueries();
    sweeper_.DiscardQueries();
    context_.NotifyChange();
  }

  std::optional<ResultChunk> TakeResults() override { return sweeper_.TakeResults(); }

  std::optional<uint64_t> GetOldestUnansweredRound() const override {
    const uint64_t round = std::min({queries_.GetOldestRound().value_or(UINT64_MAX),
                                     sweeper_.GetOldestRound().value_or(UINT64_MAX),
                                     urgent_passes_.GetOldestRound().value_or(UINT64_MAX)});
    return round != UINT64_MAX ? std::optional(round) : std::nullopt;
  }

  std::vector<BlockedStamps> ListBlockedQueries() const override {
    return queries_.ListBlockedQueries();
  }

  bool IsStalledBySpill() const override { return queries_.AreReturnsStalled(); }

  uint64_t GetQueryLossCount() const override { return sweeper_.query_loss_count(); }
  void ReleaseLostQueries(uint64_t loss_count) override { sweeper_.ReleaseLostQueries(loss_count); }

  std::unique_ptr<TreeScan> OpenScan(ScanRequest request) override {
    return (request.is_repair ? repair_scanner_ : scanner_).OpenScan(std::move(request));
  }

  const RangeSet& GetUncomparedRanges() const override { return store_.uncompared_ranges(); }

  void MarkCompared(const KeyRange& range) override {
    store_.MarkCompared(range);
    checkpointer_.RecordUpdates();
    if (store_.uncompared_ranges().IsEmpty()) checkpointer_.RequestCheckpoint();
  }

  void MarkUncompared(const RangeSet& ranges) override { store_.MarkUncompared(ranges); }

  const Horizon& GetHorizon() const override { return store_.horizon(); }

  Horizon GetMergedHorizon() const override {
    return store_.horizon().Raise(store_.generations().GetEndStamps());
  }

  const RangeSet& GetDamagedRanges() const override { return store_.damaged_ranges(); }
  uint64_t GetManifestDamageCount() const override { return checkpointer_.manifest_damage_count(); }

  uint64_t EstimateBytes(const KeyRange& range) const override {
    return store_.EstimateBytes(range);
  }

  std::optional<std::string> FindSplitKey(const KeyRange& range,
                                          uint64_t prefix_bytes) const override {
    return store_.FindSplitKey(range, prefix_bytes);
  }

  TreeStatistics GetStatistics() const override {
    TreeStatistics statistics{
        .disk_bytes = context_.data_file->GetUsedBytes() + checkpointer_.GetManifestBytes(),
        .retained_bytes = store_.GetRetainedBytes(),
        .cached_bytes = context_.cache.GetBytes(),
        .unverified_bytes = scrubber_.EstimateUnverifiedBytes(),
        .is_manifest_full = checkpointer_.is_manifest_full(),
        .generation_counts = store_.generation_counts(),
        .waiting_query_count = queries_.EstimateQueryCount() + sweeper_.EstimateQueryCount(),
        .answered_urgent_count = urgent_passes_.answered_count(),
        .height = store_.nodes().GetHeight(),
        .merge_debt = dispatcher_.GetMergeDebt(),
        .pacing = dispatcher_.GetStatistics()};
    for (const auto& [id, run] : store_.runs()) {
      (id == kLeafRunId ? statistics.leaf_bytes : statistics.buffered_bytes) += run.GetBytes();
    }
    return statistics;
  }

 private:
  void CancelReaders(const KeyRange& range) {
    queries_.DropRange(range);
    sweeper_.DropRange(range);
    urgent_passes_.DropRange(range);
    scanner_.DropRange(range);
    repair_scanner_.DropRange(range);
  }

  // Returns the number of entries.
  size_t AddEntries(std::string_view packed) {
    if (packed.empty()) return 0;
    store_.AddEntries(packed);
    checkpointer_.RecordUpdates();
    recent_update_bytes_ += packed.size();
    size_t entry_count = 0;
    for ([[maybe_unused]] const Entry entry : EntryRange(packed)) ++entry_count;
    dispatcher_.ConsumeCredit(entry_count);
    return entry_count;
  }

  // Drives everything that depends on time alone.
  Task<> RunTicks() {
    const Duration interval = std::min(context_.options.flush_interval / 4, kMaxTickInterval);
    for (Time expiry_time = context_.runtime.GetTime();;) {
      co_await Sleep(context_.runtime, interval);
      memory_divider_.DivideMemory();
      const size_t idle_bytes =
          std::min(context_.GetUpdateBytes(), kMaxIdleFillBytes) * interval / kIdleFillTime;
      // A moving average that halves with each tick, so that bursts do not look like idleness.
      context_.is_idle = recent_update_bytes_ <= 2 * idle_bytes && CanAddUpdates();
      recent_update_bytes_ /= 2;
      dispatcher_.RecordTick();
      if (context_.runtime.GetTime() >= expiry_time) {
        store_.ExpireSweeps();
        expiry_time = context_.runtime.GetTime() + (2 * context_.options.result_deadline);
      }
      scanner_.ReleaseIdleReaders(kScanIdleTime);
      repair_scanner_.ReleaseIdleReaders(kScanIdleTime);
      context_.NotifyChange();
    }
  }

  TreeContext context_;
  VersionStore store_;
  SnapshotFreezer freezer_;
  MemoryDivider memory_divider_;
  Checkpointer checkpointer_;
  Merger merger_;
  QueryBuffer queries_;
  Sweeper sweeper_;
  UrgentPasses urgent_passes_;
  Scanner scanner_;
  Scanner repair_scanner_;
  Dispatcher dispatcher_;
  Purger purger_{context_, store_, checkpointer_, merger_, dispatcher_};
  Scrubber scrubber_;
  size_t recent_update_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<BufferTree>> OpenTree(Runtime& runtime, FileSystem& file_system,
                                             const TreeOptions& options, const TreeLimits& limits,
                                             std::function<void()> on_change) {
  Manifest manifest(file_system);
  ARROW_ASSIGN_OR_RAISE(Manifest::Contents contents, manifest.Recover());
  // An earlier process may have written blocks that the manifest does not list.
  contents.data_file->SkipWriteNumbers(static_cast<uint32_t>(runtime.GenerateRandom()));
  return std::make_unique<BufferTreeImpl>(runtime, file_system, options, limits,
                                          std::move(manifest), std::move(contents),
                                          std::move(on_change));
}

}  // namespace tree

Result<std::unique_ptr<BufferTree>> BufferTree::Open(Runtime& runtime, FileSystem& file_system,
                                                     const TreeOptions& options,
                                                     std::function<void()> on_change) {
  if (options.memory_bytes < tree::kMinMemoryBytes) {
    return Status::Invalid("the tree's memory_bytes is ", options.memory_bytes, "; the minimum is ",
                           tree::kMinMemoryBytes);
  }
  if (std::min(options.flush_interval, options.scrub_interval) < std::chrono::milliseconds(1)) {
    return Status::Invalid("the tree's flush_interval and scrub_interval must be at least 1 ms");
  }
  return tree::OpenTree(runtime, file_system, options, tree::TreeLimits(options),
                        std::move(on_change));
}

}  // namespace buftree
