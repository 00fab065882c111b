#include "tree/passes/sweeper.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/check.h"

namespace buftree::tree {
namespace {

// A pass that waits this long for its results to be taken gives up its merge.
constexpr Duration kMergeStallTimeout = std::chrono::seconds(5);
// Ranges for which a pass has no memory need one more pass to reach a hot key, one to read it, and
// one to end.
constexpr int kMaxRepeatedPassCount = 3;

// Advances the pass until its output is due. Returns false once it is complete.
bool RunStep(MergingCursor& versions, QueryJoin& join, MergeOutput* output) {
  for (size_t count = 0; versions.IsValid(); ++count) {
    if (count == kMaxStepEntryCount || !join.MatchVersion(versions)) return true;
    if (output != nullptr) {
      if (!versions.IsPlaceholder() && output->IsInput(versions.GetSourceIndex())) {
        output->writer().AddVersion(versions);
      }
      if (versions.IsValid()) versions.Next();
      if (output->writer().HasExtents()) return true;
    } else {
      join.SkipVersions(versions);
    }
  }
  if (output != nullptr && versions.status().ok()) output->writer().Finish();
  return !join.FinishQueries(versions.status().ok());
}

// Returns the run that holds most of the data in `range`, as far as it is in that range.
Run FindLargestRun(const VersionStore& store, const KeyRange& range) {
  const Run* largest = &GetRun(store.runs(), kLeafRunId);
  if (largest->Select(range).empty()) {
    for (const RunId id : store.nodes().CollectRunIds(range)) {
      const Run& run = GetRun(store.runs(), id);
      if (run.Summarize(range).bytes > largest->Summarize(range).bytes) largest = &run;
    }
  }
  return Run(largest->Copy(range));
}

uint64_t EstimateBytes(const VersionStore& store, const RangeSet& ranges) {
  uint64_t byte_count = 0;
  for (const KeyRange& range : ranges) byte_count += store.EstimateBytes(range);
  return byte_count;
}

uint64_t SumResidentBytes(const std::vector<ExtentList>& sources) {
  uint64_t byte_count = 0;
  for (const ExtentPtr& extent : sources | std::views::join) {
    if (extent->IsResident()) byte_count += extent->summary().bytes + extent->GetIndexBytes();
  }
  return byte_count;
}

// Returns the memory for the cursors of a pass. The pass keeps its resident queries and updates
// alive while new ones refill their buffers, so they take up to half of its share.
size_t ComputeReadBytes(const TreeContext& context, const QueryBatch& batch,
                        const RangeSnapshot& snapshot) {
  const size_t share_bytes = context.GetPassReadBytes();
  const size_t resident_bytes = SumResidentBytes(batch.sources) +
                                SumResidentBytes(snapshot.sources) +
                                snapshot.unsealed_entries.size();
  // The node's slack covers this much, so most passes of a large tree keep their share.
  const size_t slack_bytes = context.limits.pass_read_bytes / 4;
  const size_t excess_bytes = resident_bytes - std::min(resident_bytes, slack_bytes);
  return share_bytes - std::min(excess_bytes, share_bytes / 2);
}

// Returns the part of a pass's memory that is for reading its queries.
size_t ComputeQueryReadBytes(const QueryBatch& batch, const RangeSnapshot& snapshot,
                             size_t pass_read_bytes) {
  // A run of versions holds about four times the bytes of a run of queries; see DivideMemory.
  constexpr size_t kVersionRunWeight = 2;
  const size_t query_weight = batch.sources.size();
  const size_t version_weight = kVersionRunWeight * (snapshot.run_ids.size() + 1);
  return pass_read_bytes * query_weight / std::max(query_weight + version_weight, 2 * query_weight);
}

}  // namespace

Sweeper::Sweeper(TreeContext& context, VersionStore& store, Merger& merger, QueryBuffer& queries,
                 IsMergeDue is_merge_due, BeginMerge begin_merge)
    : context_(context),
      store_(store),
      merger_(merger),
      queries_(queries),
      is_merge_due_(std::move(is_merge_due)),
      begin_merge_(std::move(begin_merge)),
      scope_(context.runtime) {}

void Sweeper::DropRange(const KeyRange& range) {
  for (Pass& pass : passes_) pass.dropped_ranges.Add(range);
}

void Sweeper::DiscardQueries() {
  for (Pass& pass : passes_) pass.is_discarded = true;
  results_.clear();
  result_bytes_ = 0;
  lost_round_.reset();
}

void Sweeper::RecordQueryLoss(const Pass& pass, const Status& reason) {
  if (pass.is_discarded) return;
  spdlog::error("spilled queries are unreadable: {}", reason.message());
  ++query_loss_count_;
  lost_round_ = std::min(lost_round_.value_or(UINT64_MAX), pass.round);
}

void Sweeper::ReleaseLostQueries(uint64_t loss_count) {
  if (loss_count != query_loss_count_) return;
  lost_round_.reset();
  context_.NotifyChange();
}

std::optional<uint64_t> Sweeper::GetOldestRound() const {
  std::optional<uint64_t> round = lost_round_;
  for (const Pass& pass : passes_) {
    if (!pass.is_discarded) round = std::min(round.value_or(UINT64_MAX), pass.round);
  }
  for (const PendingResult& result : results_) {
    round = std::min(round.value_or(UINT64_MAX), result.round);
  }
  return round;
}

uint64_t Sweeper::EstimateQueryCount() const {
  uint64_t count = 0;
  for (const Pass& pass : passes_) count += pass.is_discarded ? 0 : pass.query_count;
  return count;
}

void Sweeper::SetFilter(QuerySuspensionPolicy filter) {
  filter_ = filter == QuerySuspensionPolicy()
                ? nullptr
                : std::make_shared<QuerySuspensionPolicy>(std::move(filter));
}

std::optional<ResultChunk> Sweeper::TakeResults() {
  if (results_.empty()) return std::nullopt;
  ResultChunk chunk = std::move(results_.front().chunk);
  results_.pop_front();
  result_bytes_ -= chunk.packed.capacity() + sizeof(PendingResult);
  context_.NotifyChange();
  return chunk;
}

bool Sweeper::StartPass() {
  std::optional<std::string> key = queries_.FindNextKey(position_);
  if (!key && !position_.empty()) {
    position_.clear();
    meter_.EndCycle();
    key = queries_.FindNextKey(position_);
  }
  if (!key) {
    if (meter_.running_count() == 0) meter_.Reset();
    return false;
  }
  KeyRange range = FindPassRange(*key);
  position_ = range.upper;
  scope_.Spawn(RunPass(std::move(range)));
  return true;
}

Task<> Sweeper::RunPass(KeyRange range) {
  SweepMeter::PassRecord record = meter_.BeginPass(range.lower, context_.runtime.GetTime());
  std::unique_ptr<DeletedSpan> span;
  std::optional<std::string> overflow_key = co_await SweepRange(range, false, record, span);
  for (int count = 0; overflow_key && count < kMaxRepeatedPassCount; ++count) {
    overflow_key =
        co_await SweepRange(FindPassRange(*overflow_key).Intersect(range), true, record, span);
  }
  // Ranges that continue into a pass that has started without them must not wait for a cycle.
  while (position_ != range.upper && queries_.HasReturnedQueries(range.upper)) {
    range = FindPassRange(range.upper);
    co_await SweepRange(range, true, record, span);
  }
  meter_.EndPass(std::move(record), context_.runtime.GetTime());
  context_.NotifyChange();
}

KeyRange Sweeper::FindPassRange(const std::string& key) const {
  const RangeSet& blocked = store_.blocked_ranges();
  const RangeSet ranges =
      blocked.Contains(key) ? blocked
                            : RangeSet(store_.nodes().FindLeafParent(key).range).Subtract(blocked);
  return *std::ranges::find_if(ranges, [&](const KeyRange& range) { return range.Contains(key); });
}

Task<std::optional<std::string>> Sweeper::SweepRange(KeyRange range, bool takes_only_returned,
                                                     SweepMeter::PassRecord& record,
                                                     std::unique_ptr<DeletedSpan>& span) {
  QueryBatch batch = queries_.TakeQueries(range, takes_only_returned);
  Pass& pass =
      passes_.emplace_back(batch.min_round, batch.arrival_time, batch.query_count, RangeSet(),
                           store_.blocked_ranges().Contains(range.lower), span);
  context_.NotifyChange();
  Run data = FindLargestRun(store_, range);
  // Any query is dense in a few extents, which says nothing about the keys that follow.
  const bool is_tree_small =
      range == KeyRange() && data.extents().size() < context_.limits.min_separated_leaf_count;
  Result<ReadPlan> plan =
      co_await Offload(context_.runtime, [&] { return PlanReads(batch, data, context_.limits); });
  data = {};
  std::optional<std::string> overflow_key;
  if (!plan.ok()) {
    RecordQueryLoss(pass, plan.status());
  } else if (plan->has_queries) {
    if (pass.is_blocked) plan->dense_ranges = {};
    if (!takes_only_returned) {
      // RecordSweep would split off the other keys, and the pass could then merge neither part.
      // Where deletes advance in key order, every cycle finds further keys that no query needs.
      if (plan->probes.empty() && !plan->dense_ranges.IsEmpty() &&
          2 * EstimateBytes(store_, plan->dense_ranges) >= store_.EstimateBytes(range) &&
          is_merge_due_(range)) {
        plan->dense_ranges = RangeSet(range);
      }
      record.dense_bytes += static_cast<double>(EstimateBytes(store_, plan->dense_ranges));
      if (!is_tree_small) record.dense_ranges = plan->dense_ranges;
      store_.RecordSweep(range, record.dense_ranges);
    }
    overflow_key = co_await AnswerBatch(pass, std::move(batch), std::move(*plan));
  }
  passes_.remove_if([&](const Pass& other) { return &other == &pass; });
  context_.NotifyChange();
  co_return overflow_key;
}

Task<std::optional<std::string>> Sweeper::AnswerBatch(Pass& pass, QueryBatch batch, ReadPlan plan) {
  std::optional<std::string> overflow_key;
  for (StampInterval stamps{.end = batch.min_stamp}; stamps.end != kMaxStamp;) {
    // The versions in a dropped range are gone, so its queries must not be answered from them.
    for (RangeSet& dropped : batch.dropped_ranges) dropped.Add(pass.dropped_ranges);
    pass.dropped_ranges = {};
    stamps = store_.FindReaderStamps(batch.range, stamps.end);
    std::optional<std::string> key;
    if (stamps.end != kMaxStamp) {
      key = co_await JoinQueries(pass, batch, plan, stamps, nullptr);
    } else {
      Merge* merge =
          plan.dense_ranges == RangeSet(batch.range) ? begin_merge_(batch.range) : nullptr;
      key = co_await JoinQueries(pass, std::exchange(batch, {}), std::exchange(plan, {}), stamps,
                                 merge);
    }
    if (key && (!overflow_key || key < overflow_key)) overflow_key = std::move(key);
  }
  co_return overflow_key;
}

Task<std::optional<std::string>> Sweeper::JoinQueries(const Pass& pass, QueryBatch batch,
                                                      ReadPlan plan, StampInterval stamps,
                                                      Merge* merge) {
  const TreeLimits& limits = context_.limits;
  const KeyRange range = batch.range;
  const uint64_t drop_count = store_.GetDropCount();
  // A pass over blocked keys reads no versions. It only sets aside the queries that start there.
  const bool is_blocked = pass.is_blocked;
  const Stamp read_stamp = std::min(
      stamps.first, merge != nullptr ? merge->GetReadStamp(store_.GetHorizon(range)) : kMaxStamp);
  RangeSnapshot snapshot;
  if (!is_blocked) {
    snapshot = stamps.end == kMaxStamp ? store_.TakeSnapshot(range, read_stamp)
                                       : store_.TakeReaderSnapshot(range, read_stamp);
  }
  const size_t read_bytes = ComputeReadBytes(context_, batch, snapshot);
  std::optional<MergeOutput> output;
  if (merge != nullptr) output.emplace(context_, store_, merger_, *merge, range, snapshot);

  std::optional<MergingCursor> versions;
  std::optional<QueryJoin> join;
  for (bool has_more = true; has_more && (output || !pass.is_discarded);) {
    MergeOutput* active_output = output && !merge->is_cancelled ? &*output : nullptr;
    const std::shared_ptr<const QuerySuspensionPolicy> filter = filter_;
    const IoPriority priority =
        active_output != nullptr ? context_.GetMergeReadPriority() : IoPriority::kForeground;
    has_more = co_await Offload(context_.runtime, [&] {
      if (!join) {
        const size_t query_bytes = ComputeQueryReadBytes(batch, snapshot, read_bytes);
        join.emplace(std::move(batch), query_bytes, stamps, limits);
        join->SetPreviousSpan(pass.span.get());
        std::vector<ExtentList> sources = snapshot.TakeSources(limits);
        size_t version_bytes = read_bytes - query_bytes;
        auto sparse_reader = MakeSparseReader(plan, sources, version_bytes);
        BUFTREE_CHECK(merge == nullptr || sparse_reader == nullptr);
        versions.emplace(std::move(sources), range, version_bytes, limits,
                         std::move(snapshot.tombstones));
        versions->context().sparse_reader = std::move(sparse_reader);
        versions->context().purpose = IoPurpose::kSweep;
        if (merge == nullptr) versions->context().needed_ranges = std::move(plan.needed_ranges);
      }
      versions->context().priority = priority;
      join->SetFilter(filter);
      return is_blocked ? !join->FinishQueries(false) : RunStep(*versions, *join, active_output);
    });
    PublishOutput(pass, join->TakeOutput());
    if (output) {
      merge->is_cancelled |= !versions->status().ok();
      co_await output->WriteExtents(IoPriority::kForeground);
      if (!HasOutputSpace()) {
        const bool has_space = co_await WaitForOutputSpace(kMergeStallTimeout);
        merge->is_cancelled |= !has_space;
      }
      if (merge->is_cancelled || !has_more) {
        co_await output->Finish();
        output.reset();
        merger_.EndMerge(*merge);
      }
    }
    if (!HasOutputSpace()) co_await WaitForOutputSpace(Notifier::kNoTimeout);
  }
  if (versions && !versions->status().ok()) {
    store_.AddDamage(versions->context().damaged_range, versions->status(), drop_count);
  }
  if (join && !join->status().ok()) RecordQueryLoss(pass, join->status());
  if (auto span = join ? join->TakeDeletedSpan() : nullptr) pass.span = std::move(span);
  co_return join ? join->overflow_key() : std::nullopt;
}

void Sweeper::PublishOutput(const Pass& pass, QueryJoin::Output output) {
  if (pass.is_discarded) return;
  const size_t previous_count = results_.size();
  for (const bool holds_queries : {false, true}) {
    for (auto& [stream_id, packed] :
         holds_queries ? output.suspended_by_stream : output.rows_by_stream) {
      result_bytes_ += packed.capacity() + sizeof(PendingResult);
      results_.push_back({{stream_id, std::move(packed), holds_queries}, pass.round});
    }
  }
  queries_.ReturnQueries(output.deferred_queries, pass.arrival_time, pass.dropped_ranges,
                         pass.is_blocked);
  if (results_.size() != previous_count) context_.NotifyChange();
}

Task<bool> Sweeper::WaitForOutputSpace(Duration timeout) {
  output_wait_timer_.BeginInterval(context_.runtime.GetTime());
  const bool has_space =
      co_await context_.changed.WaitUntil([this] { return HasOutputSpace(); }, timeout);
  output_wait_timer_.EndInterval(context_.runtime.GetTime());
  co_return has_space;
}

bool Sweeper::HasOutputSpace() const {
  return result_bytes_ < context_.limits.result_bytes / 2 && queries_.HasMemoryForReturns();
}

}  // namespace buftree::tree
