#include "tree/queries/query_buffer.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <tuple>
#include <utility>

#include "tree/passes/merging_cursor.h"
#include "tree/queries/stored_query.h"
#include "tree/storage/extent_output.h"
#include "tree/storage/memory_buffer.h"
#include "tree/storage/run_writer.h"

namespace buftree::tree {
namespace {

constexpr std::chrono::duration<double> kRateTimeConstant = std::chrono::seconds(10);

}  // namespace

QueryBuffer::QueryBuffer(TreeContext& context, const RangeSet& blocked_ranges)
    : context_(context), blocked_ranges_(blocked_ranges), scope_(context.runtime) {
  scope_.Spawn(RunSpills());
}

template <typename Visit>
void QueryBuffer::VisitUnsealedQueries(Visit visit) const {
  for (const UnsealedQueries& queries : sealing_) {
    if (queries.count != 0) visit(queries);
  }
  if (unsealed_.count != 0) visit(unsealed_);
}

bool QueryBuffer::HasMemoryForReturns() const {
  return resident_bytes_ < context_.limits.query_bytes / 4 * 5;
}

bool QueryBuffer::CanAddQueries() const {
  size_t bytes = resident_bytes_;
  VisitUnsealedQueries([&](const UnsealedQueries& queries) { bytes += queries.packed.size(); });
  if (bytes >= context_.limits.query_bytes) return false;
  const size_t max_run_count = context_.limits.query_run_count;
  if (runs_.size() - resident_count_ < max_run_count) return true;
  // Runs that only wait for a repair need no cursor.
  return std::cmp_less(std::ranges::count_if(runs_,
                                             [this](const QueryRun& item) {
                                               return !item.is_resident &&
                                                      (!item.is_blocked || FindNextKey(item, {}));
                                             }),
                       max_run_count);
}

void QueryBuffer::AddQueries(uint64_t round, uint64_t stream_id, std::string_view packed,
                             Duration age) {
  const Time arrival_time = context_.runtime.GetTime() - age;
  arrival_rate_ = EstimateArrivalRate();
  rate_time_ = context_.runtime.GetTime();
  const Pushdown* pushdown = FindPushdown(context_.pushdowns.get(), stream_id);
  for (const Entry entry : EntryRange(packed)) {
    const auto query = StoredQuery::FromRequest(entry, {stream_id, round}, pushdown);
    if (!query) continue;
    ++unsealed_.count;
    arrival_rate_ += 1 / kRateTimeConstant.count();
    unsealed_.min_round = std::min(unsealed_.min_round, round);
    unsealed_.arrival_time = std::min(unsealed_.arrival_time, arrival_time);
    query->AppendTo(unsealed_.packed);
    if (unsealed_.packed.size() >= context_.limits.query_staging_bytes) SealQueries();
  }
  context_.NotifyChange();
}

void QueryBuffer::SetRoundAge(uint64_t round, Duration age) {
  const Time now = context_.runtime.GetTime();
  const uint64_t oldest_round = GetOldestRound().value_or(round);
  std::erase_if(round_start_times_, [&](const auto& entry) {
    return entry.first < oldest_round || entry.second >= now - age;
  });
  round_start_times_.try_emplace(round, now - age);
}

void QueryBuffer::ReturnQueries(std::string_view packed, Time arrival_time, RangeSet dropped_ranges,
                                bool is_blocked) {
  if (packed.empty()) return;
  uint64_t min_round = UINT64_MAX;
  for (const Entry entry : EntryRange(packed)) {
    min_round = std::min(min_round, StoredQuery::FromEntry(entry).origin.round);
  }
  QueryRun& item = AddResidentRun(BuildResidentExtents(packed, context_.limits.run_block_bytes),
                                  min_round, arrival_time);
  item.dropped_ranges = std::move(dropped_ranges);
  item.is_returned = true;
  item.is_blocked = is_blocked;
  if (is_blocked) blocked_queries_.AddQueries(packed, blocked_ranges_);
  context_.NotifyChange();
}

void QueryBuffer::ResumeQueries(uint64_t round, std::string_view packed, const RangeSet& ranges) {
  std::string resumed;
  for (const Entry entry : EntryRange(packed)) {
    StoredQuery query = StoredQuery::FromEntry(entry);
    query.origin.round = round;
    query.AppendTo(resumed);
  }
  ReturnQueries(resumed, context_.runtime.GetTime(), RangeSet(KeyRange{}).Subtract(ranges),
                /*is_blocked=*/false);
}

void QueryBuffer::SealQueries() {
  if (unsealed_.count == 0) return;
  const TreeLimits& limits = context_.limits;
  // Under a light load, the next pass includes the queries that have just arrived.
  const bool is_small = unsealed_.packed.size() < limits.query_staging_bytes / 64;
  if (!is_small && sealing_.size() < limits.seal_count) {
    scope_.Spawn(SealOnWorker(sealing_.emplace_back(std::exchange(unsealed_, {}))));
    return;
  }
  AddResidentRun(BuildResidentExtents(unsealed_.packed, limits.run_block_bytes),
                 unsealed_.min_round, unsealed_.arrival_time);
  unsealed_.packed.clear();
  unsealed_ = {.packed = std::move(unsealed_.packed)};
}

Task<> QueryBuffer::SealOnWorker(UnsealedQueries& queries) {
  unsealed_.packed.reserve(queries.packed.size());
  const ExtentList extents = co_await Offload(context_.runtime, [&] {
    return BuildResidentExtents(queries.packed, context_.limits.run_block_bytes);
  });
  if (queries.count != 0) {
    AddResidentRun(extents, queries.min_round, queries.arrival_time).dropped_ranges =
        std::move(queries.dropped_ranges);
  }
  sealing_.remove_if([&](const UnsealedQueries& other) { return &other == &queries; });
  context_.NotifyChange();
}

QueryBuffer::QueryRun& QueryBuffer::AddResidentRun(const ExtentList& extents, uint64_t min_round,
                                                   Time arrival_time) {
  QueryRun& item = runs_.emplace_back(Run(extents));
  item.arrivals.Add(min_round, item.run.Summarize(KeyRange{}).min_stamp, arrival_time);
  item.initial_bytes = item.run.GetBytes();
  RecountRuns();
  return item;
}

ExtentList QueryBuffer::QueryRun::RemoveRange(const KeyRange& range) {
  ExtentList extents = run.Remove(range);
  arrivals.RemoveRange(range, run);
  // The remaining extents only span keys that were taken before the spill.
  if (arrivals.list().empty()) run = {};
  return extents;
}

// An extent's summary also covers queries that the sweep has taken, and an arrival covers all keys
// that it has not, so each bound is the better one at times.
Stamp QueryBuffer::QueryRun::GetMinStamp(const KeyRange& range) const {
  return std::max(run.Summarize(range).min_stamp, arrivals.GetMinStamp(range));
}

void QueryBuffer::RecountRuns() {
  runs_.remove_if([](const QueryRun& item) { return item.run.IsEmpty(); });
  blocked_queries_.RemoveGroups([this](const KeyRange& range) {
    return std::ranges::any_of(runs_, [&](const QueryRun& item) {
      return item.is_blocked && !item.run.Select(range).empty();
    });
  });
  resident_bytes_ = 0;
  resident_count_ = 0;
  for (const QueryRun& item : runs_) {
    if (!item.is_resident) continue;
    resident_bytes_ += GetResidentBytes(item.run, context_.limits);
    ++resident_count_;
  }
  return_timer_.SetWaiting(!HasMemoryForReturns());
}

void QueryBuffer::DropRange(const KeyRange& range) {
  SealQueries();
  for (QueryRun& item : runs_) item.dropped_ranges.Add(range);
  for (UnsealedQueries& queries : sealing_) queries.dropped_ranges.Add(range);
  if (spill_) spill_->output.dropped_ranges.Add(range);
}

void QueryBuffer::DiscardQueries() {
  unsealed_ = {};
  for (UnsealedQueries& queries : sealing_) queries.count = 0;
  runs_.clear();
  if (spill_) spill_->taken_ranges.Add(KeyRange{});
  RecountRuns();
}

std::optional<std::string> QueryBuffer::FindNextKey(const QueryRun& item,
                                                    std::string_view position) const {
  RangeSet ranges({std::string(position)});
  if (item.is_blocked) ranges = ranges.Subtract(blocked_ranges_);
  for (const KeyRange& range : ranges) {
    const std::span<const ExtentPtr> extents = item.run.Select(range);
    if (!extents.empty()) return std::max(extents.front()->range().lower, range.lower);
  }
  return std::nullopt;
}

std::optional<std::string> QueryBuffer::FindNextKey(std::string_view position) {
  SealQueries();
  std::optional<std::string> next_key;
  for (const QueryRun& item : runs_) {
    std::optional<std::string> key = FindNextKey(item, position);
    if (key && (!next_key || *key < *next_key)) next_key = std::move(key);
  }
  return next_key;
}

bool QueryBuffer::HasReturnedQueries(std::string_view key) const {
  return std::ranges::any_of(runs_, [&](const QueryRun& item) {
    return item.is_returned && FindNextKey(item, key) == key;
  });
}

QueryBatch QueryBuffer::TakeQueries(const KeyRange& range, bool takes_only_returned) {
  QueryBatch batch{.range = range, .pushdowns = context_.pushdowns};
  const bool is_range_blocked = blocked_ranges_.Contains(range.lower);
  const auto is_taken = [&](const QueryRun& item) {
    return !(item.is_blocked && is_range_blocked) && (item.is_returned || !takes_only_returned);
  };
  for (QueryRun& item : runs_) {
    if (!is_taken(item)) continue;
    batch.query_count += item.run.Summarize(range).entry_count;
    const uint64_t min_round = item.arrivals.GetMinRound();
    const Time arrival_time = item.arrivals.GetFirstTime();
    batch.min_stamp = std::min(batch.min_stamp, item.GetMinStamp(range));
    ExtentList extents = item.RemoveRange(range);
    if (extents.empty()) continue;
    batch.sources.push_back(std::move(extents));
    batch.dropped_ranges.push_back(item.dropped_ranges);
    batch.min_round = std::min(batch.min_round, min_round);
    batch.arrival_time = std::min(batch.arrival_time, arrival_time);
  }
  if (spill_ && is_taken(spill_->output)) spill_->taken_ranges.Add(range);
  RecountRuns();
  return batch;
}

Stamp QueryBuffer::GetMinStamp(const KeyRange& range) const {
  Stamp stamp = kMaxStamp;
  for (const QueryRun& item : runs_) stamp = std::min(stamp, item.GetMinStamp(range));
  return stamp;
}

std::optional<uint64_t> QueryBuffer::GetOldestRound() const {
  std::optional<uint64_t> round;
  const auto include = [&](uint64_t other) { round = std::min(round.value_or(other), other); };
  VisitUnsealedQueries([&](const UnsealedQueries& queries) { include(queries.min_round); });
  for (const QueryRun& item : runs_) {
    if (!item.is_blocked) include(item.arrivals.GetMinRound());
  }
  return round;
}

uint64_t QueryBuffer::EstimateQueryCount() const {
  uint64_t count = 0;
  VisitUnsealedQueries([&](const UnsealedQueries& queries) { count += queries.count; });
  for (const QueryRun& item : runs_) count += item.run.Summarize(KeyRange{}).entry_count;
  return count;
}

double QueryBuffer::EstimateArrivalRate() const {
  return arrival_rate_ * std::exp((rate_time_ - context_.runtime.GetTime()) / kRateTimeConstant);
}

std::vector<QueryProgress> QueryBuffer::ListProgress() const {
  std::vector<QueryProgress> list;
  const auto get_start_time = [this](uint64_t round) {
    const auto entry = round_start_times_.lower_bound(round);
    return entry != round_start_times_.end() ? entry->second : Time::max();
  };
  VisitUnsealedQueries([&](const UnsealedQueries& queries) {
    list.push_back({queries.arrival_time, 1, get_start_time(queries.min_round)});
  });
  for (const QueryRun& item : runs_) {
    if (!FindNextKey(item, {})) continue;
    for (const QueryArrivals::Arrival& arrival : item.arrivals.list()) {
      const uint64_t bytes = item.run.Summarize(arrival.remaining_ranges).bytes;
      list.push_back({arrival.time, static_cast<double>(bytes) / item.initial_bytes,
                      get_start_time(arrival.min_round)});
    }
  }
  return list;
}

// Once the workers have ended, the unsealed queries take at most a fifth of the budget, so a full
// buffer always spills.
bool QueryBuffer::IsSpillDue() const {
  return resident_bytes_ >= context_.limits.query_bytes / 5 * 3;
}

Task<> QueryBuffer::RunSpills() {
  while (true) {
    co_await context_.changed.WaitUntil([this] { return IsSpillDue(); });
    co_await SpillRuns();
    context_.NotifyChange();
  }
}

// The inputs stay available to the sweep until the output replaces what is left of them.
Task<> QueryBuffer::SpillRuns() {
  QueryRun& result = spill_.emplace(Spill()).output;
  // Only runs that agree in these fields can be merged.
  const auto get_class = [](QueryRun& item) {
    return std::tie(item.dropped_ranges, item.is_returned, item.is_blocked);
  };
  std::vector<ExtentList> sources;
  for (QueryRun& item : runs_) {
    if (!item.is_resident) continue;
    if (sources.empty()) get_class(result) = get_class(item);
    if (get_class(item) != get_class(result)) continue;
    item.is_spilling = true;
    sources.push_back(item.run.extents());
    result.arrivals.Add(item.arrivals);
  }
  const TreeLimits& limits = context_.limits;
  MergingCursor cursor(std::move(sources), {}, 0, limits);
  RunWriter writer(ChooseRunLayout(context_, RunKind::kQueries));
  ExtentOutput output(context_, IoPurpose::kQuerySpill);
  const auto copy_queries = [&] {
    for (; cursor.LoadEntry(); cursor.Next()) {
      if (writer.HasExtents()) return true;
      writer.Append(cursor.entry());
    }
    writer.Finish();
    return false;
  };
  for (bool has_more = true; has_more;) {
    has_more = co_await Offload(context_.runtime, copy_queries);
    output.StartWrites(writer.TakeExtents());
    co_await output.AwaitWritesWithRetry();
  }
  result.run = Run(output.TakeCompleteExtents());
  result.initial_bytes = result.run.GetBytes();
  result.is_resident = false;
  for (const KeyRange& range : spill_->taken_ranges) result.RemoveRange(range);
  runs_.remove_if([](const QueryRun& item) { return item.is_spilling; });
  runs_.push_back(std::move(result));
  spill_.reset();
  RecountRuns();
}

}  // namespace buftree::tree
