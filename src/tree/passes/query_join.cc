#include "tree/passes/query_join.h"

#include <algorithm>
#include <cstring>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace buftree::tree {
namespace {

constexpr size_t kMinPreallocatedBytes = kKiB;
// From this density on, a merge adds fewer reads to the pass than it would need by itself.
constexpr double kMinMergeDensity = 0.3;

// Turns the last entry of `rows`, at `offset`, into a kLimitedResult.
void AddResultLimit(size_t offset, uint64_t limit, std::string& rows) {
  EntryHeader header;
  std::memcpy(&header, &rows[offset], sizeof header);
  header.kind = EntryKind::kLimitedResult;
  header.value_size += sizeof limit;
  std::memcpy(&rows[offset], &header, sizeof header);
  rows.append(reinterpret_cast<const char*>(&limit), sizeof limit);
}

// Returns the part of `range` from `key` on.
StoredQuery GetRemainder(ActiveRanges::Iterator range, std::string_view key) {
  const auto& [origin, limits, upper] = range->second;
  return {key, range->first.first, true, origin, limits, upper};
}

double ComputeDensity(const RangeSet& ranges, const Run& data, const KeyRange& bounds) {
  uint64_t needed_bytes = 0;
  uint64_t total_bytes = 0;
  for (const ExtentPtr& extent : data.Select(bounds)) {
    const ExtentIndex& index = extent->index();
    const auto [first, end] = index.FindGranules(bounds);
    total_bytes += index.GetBeginOffset(end) - index.GetBeginOffset(first);
    size_t counted_end = first;
    for (auto range = std::ranges::upper_bound(ranges, index.range.lower, {}, &KeyRange::upper);
         range != ranges.end() && range->lower < index.range.upper; ++range) {
      const auto [needed_first, needed_end] = index.FindGranules(*range);
      const size_t counted_first = std::clamp(needed_first, counted_end, end);
      counted_end = std::clamp(needed_end, counted_first, end);
      needed_bytes += index.GetBeginOffset(counted_end) - index.GetBeginOffset(counted_first);
    }
  }
  return static_cast<double>(needed_bytes) / std::max<uint64_t>(total_bytes, 1);
}

// Cuts `bounds` at every gap in `needed_ranges` of at least `min_extent_count` extents of `data`,
// and returns the dense parts. A part with fewer extents is returned only if nothing was cut.
RangeSet FindDenseRanges(const RangeSet& needed_ranges, const Run& data, const KeyRange& bounds,
                         size_t min_extent_count) {
  const std::span<const ExtentPtr> extents = data.Select(bounds);
  const auto is_needed = [&](const ExtentPtr& extent) {
    return needed_ranges.Overlaps(extent->range().lower, extent->range().upper);
  };
  RangeSet gaps;
  for (auto end = extents.begin(); end != extents.end();) {
    const auto begin = std::find_if_not(end, extents.end(), is_needed);
    end = std::find_if(begin, extents.end(), is_needed);
    if (std::cmp_less(end - begin, min_extent_count)) continue;
    gaps.Add({begin == extents.begin() ? bounds.lower : (*begin)->range().lower,
              end == extents.end() ? bounds.upper : (*end)->range().lower});
  }
  RangeSet dense_ranges;
  for (const KeyRange& part : RangeSet(bounds).Subtract(gaps)) {
    if ((gaps.IsEmpty() || data.Select(part).size() >= min_extent_count) &&
        ComputeDensity(needed_ranges, data, part) >= kMinMergeDensity) {
      dense_ranges.Add(part);
    }
  }
  return dense_ranges;
}

// Returns the latest sources, which are likely to be in memory, until they alone are dense.
std::vector<ExtentList> SampleSources(const QueryBatch& batch, const Run& data,
                                      const TreeLimits& limits) {
  const uint64_t sample_size = limits.sampled_queries_per_extent * (data.extents().size() + 1);
  std::vector<ExtentList> sample;
  uint64_t query_count = 0;
  for (const ExtentList& source : batch.sources | std::views::reverse) {
    if (query_count >= sample_size) break;
    sample.push_back(source);
    // The count of a granule that the range cuts says nothing about the range.
    for (const ExtentPtr& extent : source) {
      const auto [first, end] = extent->index().FindGranules(batch.range);
      const size_t inner_count = end - first - std::min<size_t>(end - first, 2);
      query_count += extent->summary().entry_count * inner_count / extent->index().granules.size();
    }
  }
  return sample;
}

// Lists the probes, and leaves only the ranges to the read-ahead of the cursors.
Status AddProbes(const QueryBatch& batch, const TreeLimits& limits, ReadPlan& plan) {
  plan.needed_ranges = {};
  MergingCursor queries(batch.sources, batch.range, limits.pass_read_bytes, limits);
  for (; queries.LoadEntry(); queries.Next()) {
    const StoredQuery query = StoredQuery::FromEntry(queries.entry());
    Probe& probe = plan.probes.emplace_back(std::string(query.key));
    if (!query.is_range) continue;
    const KeyRange range{probe.key, query.limits.limit == kNoLimit ? std::string(query.upper)
                                                                   : GetSuccessor(query.key)};
    probe.expected_upper = range.upper;
    plan.needed_ranges.Add(range);
  }
  return queries.status();
}

}  // namespace

std::unique_ptr<SparseReader> MakeSparseReader(const ReadPlan& plan,
                                               const std::vector<ExtentList>& sources,
                                               size_t& memory_bytes) {
  if (plan.probes.empty()) return nullptr;
  // The probes take up to a quarter.
  memory_bytes = memory_bytes * 3 / 8;
  return std::make_unique<SparseReader>(plan.probes, sources, memory_bytes);
}

Result<ReadPlan> PlanReads(const QueryBatch& batch, const Run& data, const TreeLimits& limits) {
  std::vector<ExtentList> sample = SampleSources(batch, data, limits);
  const bool is_sampled = sample.size() < batch.sources.size();
  MergingCursor queries(std::move(sample), batch.range, limits.pass_read_bytes, limits);
  ReadPlan plan;
  size_t list_bytes = 0;
  size_t probe_bytes = 0;
  auto next_extent = data.extents().begin();
  std::optional<KeyRange> open_range;
  const auto is_gap_kept = [&](std::string_view key) {
    if (!is_sampled && list_bytes < limits.active_range_bytes / 2) return true;
    while (next_extent != data.extents().end() &&
           (*next_extent)->range().lower < open_range->upper) {
      ++next_extent;
    }
    return next_extent != data.extents().end() && (*next_extent)->range().upper <= key;
  };
  for (; queries.LoadEntry(); queries.Next()) {
    const StoredQuery query = StoredQuery::FromEntry(queries.entry());
    probe_bytes += 2 * (sizeof(Probe) + query.key.size() + query.upper.size());
    if (open_range && open_range->upper < query.key && is_gap_kept(query.key)) {
      list_bytes += sizeof(KeyRange) + open_range->lower.size() + open_range->upper.size();
      plan.needed_ranges.Add(*std::exchange(open_range, std::nullopt));
    }
    if (!open_range) open_range = {std::string(query.key), {}};
    // How far a range with a limit reads is unknown, so only its start is planned.
    if (query.is_range && query.limits.limit == kNoLimit) {
      if (open_range->upper < query.upper) open_range->upper = query.upper;
    } else if (open_range->upper <= query.key) {
      open_range->upper.assign(query.key).push_back('\0');
    }
  }
  ARROW_RETURN_NOT_OK(queries.status());
  if (open_range) plan.needed_ranges.Add(*open_range);
  plan.has_queries = is_sampled || open_range;
  plan.dense_ranges =
      FindDenseRanges(plan.needed_ranges, data, batch.range, limits.min_separated_leaf_count);
  if (limits.HasSparsePasses() && !is_sampled && plan.dense_ranges != RangeSet(batch.range) &&
      probe_bytes <= limits.pass_read_bytes / 4) {
    ARROW_RETURN_NOT_OK(AddProbes(batch, limits, plan));
  }
  return plan;
}

QueryJoin::QueryJoin(QueryBatch batch, size_t read_bytes, StampInterval stamps,
                     const TreeLimits& limits)
    : stamps_(stamps),
      min_stamp_(batch.min_stamp),
      max_output_bytes_(std::min(limits.result_bytes / 3, kMiB)),
      max_active_bytes_(limits.active_range_bytes),
      pushdowns_(std::move(batch.pushdowns)),
      queries_(std::move(batch), read_bytes, limits),
      active_ranges_(queries_.range().upper),
      windows_(limits.window_bytes, max_output_bytes_, output_, output_bytes_) {
  LoadQuery();
}

void QueryJoin::SetFilter(std::shared_ptr<const QuerySuspensionPolicy> filter) {
  if (filter == filter_) return;
  filter_ = std::move(filter);
  if (filter_ == nullptr) return;
  windows_.RemoveQueries([this](const StoredQuery& query) { return !ApplyFilter(query); });
  for (auto range = active_ranges_.begin(); range != active_ranges_.end();) {
    const std::string key = GetResumeKey(range);
    const bool is_kept = key < range->second.upper && ApplyFilter(GetRemainder(range, key));
    range = is_kept ? std::next(range) : active_ranges_.RemoveRange(range);
  }
}

bool QueryJoin::ApplyFilter(const StoredQuery& query) {
  const QuerySuspensionPolicy::Action action =
      filter_->ChooseAction(query.origin.stream_id, query.stamp);
  if (action == QuerySuspensionPolicy::Action::kSuspend) {
    std::string& packed = output_.suspended_by_stream[query.origin.stream_id];
    const size_t previous_size = packed.size();
    query.AppendTo(packed);
    output_bytes_ += packed.size() - previous_size;
  }
  return action == QuerySuspensionPolicy::Action::kAnswer;
}

std::string QueryJoin::GetResumeKey(ActiveRanges::Iterator range) const {
  return active_ranges_.IsMatched(range) ? GetSuccessor(current_key_.GetView())
                                         : std::string(current_key_.GetView());
}

void QueryJoin::LoadQuery() {
  for (; (has_query_ = queries_.LoadEntry()); queries_.Next()) {
    if (stamps_.Contains(queries_.entry().stamp)) return;
  }
}

void QueryJoin::AdvanceQuery() {
  queries_.Next();
  LoadQuery();
}

bool QueryJoin::MatchQueries(MergingCursor& versions) {
  const Entry version = versions.entry();
  const bool is_record = !versions.IsPlaceholder() && VersionResolver::IsRecord(version);
  if (!active_ranges_.IsEmpty() && !current_key_.Equals(version.key)) {
    current_key_.Assign(version.key);
    active_ranges_.StartKey(version.key);
  }
  if (windows_.IsActive() && !windows_.AdvanceToKey(version.key)) return false;
  // Without an active range, versions may have been skipped.
  if (span_ != nullptr && active_ranges_.IsEmpty()) span_->EndSpan();

  for (; version.key != deleted_key_ && IsQueryBefore(versions); AdvanceQuery()) {
    if (IsOutputFull()) return false;
    const StoredQuery query = StoredQuery::FromEntry(queries_.entry());
    const bool is_hit = !query.is_range && is_record && CompareKeys(query.key, version.key) == 0;
    if (is_hit && !versions.LoadValue()) return false;
    if (!AdmitQuery(query)) continue;
    // The versions may not serve a lower stamp.
    BUFTREE_CHECK(query.stamp >= min_stamp_);
    if (const Pushdown* pushdown = FindPushdown(pushdowns_.get(), query.origin.stream_id)) {
      if (!windows_.AddQuery(query, *pushdown, version.key)) {
        if (!overflow_key_) overflow_key_ = query.key;
        DeferQuery(query);
      }
      continue;
    }
    if (is_hit) AppendRow(version, query.stamp, query.origin.stream_id, kNoLimit);
    if (!query.is_range || query.upper <= version.key) continue;
    if (active_ranges_.memory_bytes() < max_active_bytes_) {
      if (active_ranges_.IsEmpty()) current_key_.Assign(version.key);
      active_ranges_.AddRange(query);
    } else if (versions.IsPlaceholder()) {
      break;
    } else if (!is_record && VersionResolver::PrecedesReader(version.stamp, min_stamp_)) {
      // No query of the batch sees a record here, so the unread ones need no memory to pass it.
      deleted_key_ = version.key;
      break;
    } else if (!DeferExcessRange(query, versions)) {
      return false;
    }
  }
  if (versions.IsPlaceholder()) return true;
  if (windows_.IsActive() && !windows_.AddVersion(versions)) return false;

  if (span_ != nullptr) span_->AddVersion(version);
  if (!is_record) active_ranges_.MatchReaders(version.stamp);
  while (active_ranges_.HasReader(version.stamp)) {
    if (IsOutputFull() || !versions.LoadValue()) return false;
    const auto match = active_ranges_.MatchNextRange();
    ActiveRanges::Range& range = match->second;
    AppendRow(version, match->first.first, range.origin.stream_id, range.limits.limit);
    if (--range.limits.remaining_count == 0) active_ranges_.RemoveRange(match);
  }
  return true;
}

// Defers the parts of a range that remain after a drop.
bool QueryJoin::IsUnaffectedByDrops(const StoredQuery& query) {
  const RangeSet& dropped = queries_.GetDroppedRanges();
  if (dropped.IsEmpty()) return true;
  if (!query.is_range) return !dropped.Contains(query.key);
  if (!dropped.Overlaps(query.key, query.upper)) return true;
  const RangeSet whole({std::string(query.key), std::string(query.upper)});
  for (const KeyRange& range : whole.Subtract(dropped)) {
    StoredQuery part = query;
    part.key = range.lower;
    part.upper = range.upper;
    part.is_whole = false;
    DeferQuery(part);
  }
  return false;
}

// A range that sees the cursor's version passes its key without memory, as a lookup does. Any other
// one restarts at that key, and meets its own version there: in this pass if the cursor takes it.
bool QueryJoin::DeferExcessRange(StoredQuery query, MergingCursor& versions) {
  const Entry version = versions.entry();
  if (!VersionResolver::PrecedesReader(version.stamp, query.stamp)) {
    query.key = version.key;
    if (queries_.TryReinsert(query)) return true;
  }
  std::string next_key(version.key);
  if (!overflow_key_) overflow_key_ = next_key;
  if (span_ == nullptr) span_ = std::make_unique<DeletedSpan>(next_key, max_active_bytes_ / 4);
  span_->AddReader(query.stamp);
  if (VersionResolver::PrecedesReader(version.stamp, query.stamp)) {
    if (VersionResolver::IsRecord(version)) {
      if (!versions.LoadValue()) return false;
      AppendRow(version, query.stamp, query.origin.stream_id, query.limits.limit);
      --query.limits.remaining_count;
    }
    next_key = GetSuccessor(next_key);
  }
  if (previous_span_ != nullptr) {
    next_key = previous_span_->SkipDeletedKeys(std::move(next_key), query.stamp);
  }
  query.key = next_key;
  if (query.limits.remaining_count != 0 && query.key < query.upper) DeferQuery(query);
  return true;
}

bool QueryJoin::FinishQueries(bool has_seen_all_versions) {
  const std::string& end_key = queries_.range().upper;
  if (has_seen_all_versions && !windows_.AdvanceToKey(end_key)) return false;
  if (!windows_.DeferQueries()) return false;
  for (auto range = active_ranges_.begin(); range != active_ranges_.end();
       range = active_ranges_.RemoveRange(range)) {
    if (IsOutputFull()) return false;
    const std::string key = has_seen_all_versions ? end_key : GetResumeKey(range);
    if (key < range->second.upper) DeferQuery(GetRemainder(range, key));
  }
  for (; has_query_; AdvanceQuery()) {
    if (IsOutputFull()) return false;
    StoredQuery query = StoredQuery::FromEntry(queries_.entry());
    if (!AdmitQuery(query)) continue;
    if (has_seen_all_versions) {
      if (const Pushdown* pushdown = FindPushdown(pushdowns_.get(), query.origin.stream_id)) {
        windows_.SkipKeys(query, *pushdown, end_key);
      }
      if (!query.is_range || query.upper <= end_key) continue;
      query.key = end_key;
      query.is_whole = false;
    }
    DeferQuery(query);
  }
  return true;
}

void QueryJoin::AppendRow(const Entry& version, Stamp stamp, uint64_t stream_id, uint64_t limit) {
  if (last_rows_ == nullptr || last_rows_->first != stream_id) {
    last_rows_ = &*output_.rows_by_stream.try_emplace(stream_id).first;
  }
  std::string& rows = last_rows_->second;
  const Entry row{version.key, version.value, stamp, EntryKind::kResult};
  const size_t offset = rows.size();
  const size_t size = GetPackedSize(row) + (limit != kNoLimit ? sizeof limit : 0);
  if (offset + size > rows.capacity() && offset >= kMinPreallocatedBytes) {
    // Growing by doubling would copy every row once more.
    const size_t free_bytes = max_output_bytes_ - std::min(max_output_bytes_, output_bytes_);
    rows.reserve(offset + (2 * size) + (free_bytes / output_.rows_by_stream.size()));
  }
  AppendEntry(row, rows);
  if (limit != kNoLimit) AddResultLimit(offset, limit, rows);
  output_bytes_ += size;
}

void QueryJoin::DeferQuery(const StoredQuery& query) {
  const size_t previous_size = output_.deferred_queries.size();
  query.AppendTo(output_.deferred_queries);
  output_bytes_ += output_.deferred_queries.size() - previous_size;
}

QueryJoin::Output QueryJoin::TakeOutput() {
  for (std::string& rows : output_.rows_by_stream | std::views::values) {
    if (rows.size() < rows.capacity() / 2) rows.shrink_to_fit();
  }
  last_rows_ = nullptr;
  output_bytes_ = 0;
  return std::exchange(output_, {});
}

}  // namespace buftree::tree
