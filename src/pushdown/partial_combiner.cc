#include "pushdown/partial_combiner.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>
#include <utility>

#include "pushdown/raw_bytes.h"
#include "pushdown/window_aggregator.h"

namespace buftree {
namespace {

// An element of Batch::partial_queries, or a SharedCells, without its contents.
constexpr size_t kOverheadBytes = 96;
// A combiner may use this part of the limit, whatever the others use.
constexpr size_t kGuaranteeDivisor = 128;
// For count_distinct, a combiner takes as much memory again as it has used, and at least this.
constexpr size_t kMinCounterBytes = 2 * kMiB;
constexpr int kMaxStalledPassCount = 8;

struct Interval {
  std::string_view lower;
  std::string_view upper;
  std::string_view additive_states;
};

// Returns disjoint intervals with the same union as `intervals`, if there are such.
// REQUIRES: their lower keys ascend.
std::optional<std::vector<const Interval*>> FindExactCover(const std::vector<Interval>& intervals) {
  std::vector<const Interval*> cover;
  for (auto next = intervals.begin(); next != intervals.end();) {
    // The last interval of a chain from `lower` to each key, in one connected part of the union.
    const std::string_view lower = next->lower;
    std::map<std::string_view, const Interval*> chain_ends;
    std::string_view upper = lower;
    for (; next != intervals.end() && next->lower <= upper; ++next) {
      upper = std::max(upper, next->upper);
      if (next->lower == lower || chain_ends.contains(next->lower)) {
        chain_ends.emplace(next->upper, &*next);
      }
    }
    if (!chain_ends.contains(upper)) return std::nullopt;
    for (; upper != lower; upper = cover.back()->lower) cover.push_back(chain_ends.at(upper));
  }
  return cover;
}

// Returns the kRecord entries of `packed` that are within their range's limit, without repetitions.
std::vector<const char*> SelectRecords(std::string_view packed, bool is_descending) {
  std::vector<const char*> records;
  uint64_t limit = 0;
  for (size_t offset = 0; offset < packed.size();) {
    const Entry entry = ReadEntry(packed.data() + offset);
    if (std::string_view value = entry.value;
        TakeRaw<AggregateTag>(value) == AggregateTag::kRecord) {
      limit = TakeRaw<uint64_t>(value);
      records.push_back(packed.data() + offset);
    }
    offset += GetPackedSize(entry);
  }
  const auto get_key = [](const char* record) { return ReadEntry(record).key; };
  std::ranges::stable_sort(records, {}, get_key);
  records.erase(std::ranges::unique(records, {}, get_key).begin(), records.end());
  if (limit < records.size()) {
    if (is_descending)
      records.erase(records.begin(), records.end() - static_cast<ptrdiff_t>(limit));
    records.resize(limit);
  }
  return records;
}

// The entries of one query. It refers to their bytes.
class QueryParts {
 public:
  QueryParts(const Pushdown& pushdown, std::string_view packed)
      : pushdown_(pushdown),
        packed_(packed),
        states_(MakeAggregateStates(pushdown)),
        rows_(pushdown.aggregated_columns.size()) {
    for (const Entry entry : EntryRange(packed)) {
      std::string_view value = entry.value;
      const auto tag = TakeRaw<AggregateTag>(value);
      if (tag == AggregateTag::kInterval || tag == AggregateTag::kRecordInterval) {
        has_limit_ = tag == AggregateTag::kRecordInterval;
        intervals_.push_back({TakeString(value), TakeString(value), value});
      } else if (tag == AggregateTag::kExtremeCell) {
        const auto index = TakeRaw<uint32_t>(value);
        std::string_view& cell = states_.at(index).extreme_cell;
        if (IsMoreExtreme(pushdown.aggregates[index].function, value, cell)) cell = value;
      } else if (tag == AggregateTag::kBounds) {
        bounds_ = {std::string(TakeString(value)), std::string(TakeString(value))};
      }
    }
    std::ranges::sort(intervals_, {}, &Interval::lower);
  }

  // Returns whether the intervals include all keys of the query.
  bool CoversQuery(const ExpectedQueries& expected) const {
    // An interval without bounds is a whole query whose row was too large for an entry.
    if (!bounds_) return !intervals_.empty();
    RangeSet covered_ranges;
    for (const Interval& interval : intervals_) {
      covered_ranges.Add({std::string(interval.lower), std::string(interval.upper)});
    }
    return expected.get_stored_ranges(*bounds_).Subtract(covered_ranges).IsEmpty();
  }

  // Returns nothing if the intervals have no exact cover. `get_distinct_count` takes the index of
  // an aggregate.
  std::optional<std::vector<AggregateState>> CombineStates(
      const std::function<uint32_t(size_t)>& get_distinct_count) {
    if (has_limit_) return AggregateRecords();
    const auto cover = FindExactCover(intervals_);
    if (!cover) return std::nullopt;
    for (const Interval* interval : *cover) {
      std::string_view input = interval->additive_states;
      for (size_t index = 0; index < states_.size(); ++index) {
        const AggregateFunction function = pushdown_.aggregates[index].function;
        if (IsAdditive(function)) states_[index].count += TakeRaw<int64_t>(input);
        if (function == AggregateFunction::kSum) states_[index].sum.AddSerialized(input);
      }
    }
    for (size_t index = 0; index < states_.size(); ++index) {
      const size_t first_index = pushdown_.FindFirstEqualAggregate(index);
      states_[index].extreme_cell = states_[first_index].extreme_cell;
      if (pushdown_.aggregates[index].function == AggregateFunction::kCountDistinct) {
        states_[index].count = get_distinct_count(first_index);
      }
    }
    return std::move(states_);
  }

 private:
  std::vector<AggregateState> AggregateRecords() {
    for (const char* record : SelectRecords(packed_, pushdown_.is_descending)) {
      std::string_view cells =
          ReadEntry(record).value.substr(sizeof(AggregateTag) + sizeof(uint64_t));
      rows_.AddRow({}, "", [&](size_t, std::string& output) { output += TakeString(cells); });
    }
    constexpr Stamp kAnyReader = 1;
    WindowAggregator aggregator(pushdown_, rows_, kAnyReader, kAnyReader);
    aggregator.MoveToWindow({0, rows_.GetRowCount(), kAnyReader});
    return {std::from_range, aggregator.states()};
  }

  const Pushdown& pushdown_;
  const std::string_view packed_;
  std::vector<AggregateState> states_;
  // By ascending lower key.
  std::vector<Interval> intervals_;
  std::optional<KeyRange> bounds_;
  bool has_limit_ = false;
  RowBuffer rows_;
};

struct QueryBounds {
  uint64_t op_index = 0;
  // The hull of its parts, in stored keys. It is empty for a range with a limit.
  std::string_view lower;
  std::string_view upper;
};

QueryBounds GetQueryBounds(uint64_t op_index, std::string_view packed) {
  QueryBounds bounds{op_index};
  for (const Entry entry : EntryRange(packed)) {
    std::string_view value = entry.value;
    if (TakeRaw<AggregateTag>(value) != AggregateTag::kInterval) continue;
    const std::string_view lower = TakeString(value);
    if (bounds.lower.empty() || lower < bounds.lower) bounds.lower = lower;
    if (const std::string_view upper = TakeString(value); upper > bounds.upper)
      bounds.upper = upper;
  }
  return bounds;
}

// Puts overlapping queries next to each other, as GetWindowOrder does.
void SortQueries(std::vector<QueryBounds>& queries) {
  std::ranges::sort(queries, {}, &QueryBounds::lower);
  const auto block_size = 1 + static_cast<ptrdiff_t>(std::sqrt(queries.size()));
  for (const auto block : queries | std::views::chunk(block_size)) {
    std::ranges::stable_sort(block, {}, &QueryBounds::upper);
  }
}

Status MakeOverflowError(std::string_view name, uint64_t sequence, uint64_t op_index) {
  return Status::Invalid("the sum '", name, "' overflows its type for op_index ", op_index,
                         " of sequence ", sequence);
}

}  // namespace

PartialCombiner::PartialCombiner(std::shared_ptr<const Pushdown> pushdown,
                                 std::vector<std::string> names, CombinerMemory& memory)
    : pushdown_(std::move(pushdown)), names_(std::move(names)), memory_(memory) {}

PartialCombiner::~PartialCombiner() {
  batches_.clear();
  memory_.used_bytes -= used_bytes_;
}

size_t PartialCombiner::PartialQuery::CountBytes() const {
  return kOverheadBytes + entries.size() + (cell_windows.size() * sizeof(CellWindow));
}

void PartialCombiner::Batch::BeginPass(uint64_t begin, uint64_t unanswered_count) {
  is_answered.resize(operation_count);
  begin_index = begin;
  while (begin_index < operation_count && is_answered[begin_index]) ++begin_index;
  requested_count = 0;
  for (end_index = begin_index; end_index < operation_count && requested_count < unanswered_count;
       ++end_index) {
    requested_count += is_answered[end_index] ? 0 : 1;
  }
  has_evictions = false;
}

void PartialCombiner::AddUsedBytes(ptrdiff_t byte_count) {
  used_bytes_ += byte_count;
  memory_.used_bytes += byte_count;
}

void PartialCombiner::OpenBatch(uint64_t sequence, Stamp first_stamp, uint64_t operation_count) {
  batches_.try_emplace(first_stamp, sequence, operation_count);
}

PartialCombiner::BatchMap::iterator PartialCombiner::FindBatch(uint64_t sequence) {
  return std::ranges::find(batches_, sequence,
                           [](const auto& entry) { return entry.second.sequence; });
}

void PartialCombiner::CloseBatch(uint64_t sequence) {
  const auto entry = FindBatch(sequence);
  if (entry == batches_.end()) return;
  Batch& batch = entry->second;
  while (!batch.partial_queries.empty()) DiscardQuery(batch, batch.partial_queries.begin()->first);
  batches_.erase(entry);
}

void PartialCombiner::DiscardQuery(Batch& batch, uint64_t op_index) {
  if (const auto entry = batch.partial_queries.extract(op_index)) {
    AddUsedBytes(-static_cast<ptrdiff_t>(entry.mapped().CountBytes()));
    --partial_query_count_;
  }
}

std::pair<PartialCombiner::Batch*, uint64_t> PartialCombiner::FindQuery(Stamp stamp) {
  const auto next_batch = batches_.upper_bound(stamp);
  if (next_batch == batches_.begin()) return {};
  auto& [first_stamp, batch] = *std::prev(next_batch);
  const uint64_t op_index = stamp - first_stamp;
  if (op_index >= batch.operation_count) return {};
  batch.is_answered.resize(batch.operation_count);
  if (batch.is_answered[op_index]) return {};
  return {&batch, op_index};
}

PartialCombiner::PartialQuery* PartialCombiner::GetPartialQuery(Stamp stamp) {
  const auto [batch, op_index] = FindQuery(stamp);
  if (batch == nullptr || op_index < batch->begin_index || op_index >= batch->end_index) {
    return nullptr;
  }
  const auto [entry, is_new] = batch->partial_queries.try_emplace(op_index);
  if (is_new) {
    AddUsedBytes(kOverheadBytes);
    ++partial_query_count_;
  }
  return &entry->second;
}

Status PartialCombiner::AddEntries(std::string_view packed, std::string& output) {
  for (const Entry entry : EntryRange(packed)) ARROW_RETURN_NOT_OK(AddEntry(entry, output));
  return EvictQueries();
}

Status PartialCombiner::AddEntry(const Entry& entry, std::string& output) {
  std::string_view value = entry.value;
  const auto tag = TakeRaw<AggregateTag>(value);
  if (tag == AggregateTag::kSharedCells) {
    AddSharedCells(value);
  } else if (tag == AggregateTag::kFinal || tag == AggregateTag::kOverflow) {
    const auto [batch, op_index] = FindQuery(entry.stamp);
    if (batch == nullptr) return Status::OK();
    if (tag == AggregateTag::kOverflow) {
      return MakeOverflowError(names_.at(TakeRaw<uint32_t>(value)), batch->sequence, op_index);
    }
    batch->is_answered[op_index] = true;
    ++batch->answered_count;
    DiscardQuery(*batch, op_index);
    AppendResult(entry.stamp, value, output);
  } else if (PartialQuery* query = GetPartialQuery(entry.stamp)) {
    AddPartialEntry(entry, tag, *query);
  }
  return Status::OK();
}

void PartialCombiner::AddPartialEntry(const Entry& entry, AggregateTag tag, PartialQuery& query) {
  if (tag == AggregateTag::kBounds && std::exchange(query.has_bounds, true)) return;
  AppendEntry(entry, query.entries);
  AddUsedBytes(static_cast<ptrdiff_t>(GetPackedSize(entry)));
  // Each part has up to `limit` records.
  if (tag == AggregateTag::kRecordInterval && query.entries.size() > 2 * query.trimmed_bytes) {
    TrimQuery(query);
  }
}

void PartialCombiner::TrimQuery(PartialQuery& query) {
  std::string entries;
  // By aggregate.
  std::map<uint32_t, Entry> extremes;
  for (const Entry entry : EntryRange(query.entries)) {
    std::string_view value = entry.value;
    const auto tag = TakeRaw<AggregateTag>(value);
    if (tag == AggregateTag::kExtremeCell) {
      const auto index = TakeRaw<uint32_t>(value);
      Entry& extreme = extremes.try_emplace(index, entry).first->second;
      const std::string_view cell = extreme.value.substr(sizeof tag + sizeof index);
      if (IsMoreExtreme(pushdown_->aggregates.at(index).function, value, cell)) extreme = entry;
    } else if (tag != AggregateTag::kRecord) {
      AppendEntry(entry, entries);
    }
  }
  for (const Entry& entry : extremes | std::views::values) AppendEntry(entry, entries);
  const std::vector<const char*> records = SelectRecords(query.entries, pushdown_->is_descending);
  if (!records.empty()) entries.reserve(query.entries.size());
  for (const char* record : records) AppendEntry(ReadEntry(record), entries);
  AddUsedBytes(std::ssize(entries) - std::ssize(query.entries));
  query.entries = std::move(entries);
  query.entries.shrink_to_fit();
  MergeUnsharedCells(query);
  query.trimmed_bytes = query.GetPartBytes();
}

void PartialCombiner::MergeUnsharedCells(PartialQuery& query) {
  const size_t previous_count = query.cell_windows.size();
  std::map<uint32_t, std::vector<CellWindow>> windows_by_aggregate;
  for (CellWindow& window : std::exchange(query.cell_windows, {})) {
    const bool is_shared = window.cells.use_count() > 1;
    (is_shared ? query.cell_windows : windows_by_aggregate[window.cells->aggregate_index])
        .push_back(std::move(window));
  }
  for (auto& [aggregate_index, windows] : windows_by_aggregate) {
    std::vector<RowWindow> merged_windows;
    std::vector<SharedCells> sets = MergeDistinctCells(
        windows, aggregate_index, std::max(used_bytes_ / 2, kMinCounterBytes), merged_windows);
    windows.clear();
    for (auto [cells, window] : std::views::zip(sets, merged_windows)) {
      query.cell_windows.push_back({KeepCells(std::move(cells)), window});
    }
  }
  query.cell_bytes = 0;
  for (const CellWindow& window : query.cell_windows) {
    query.cell_bytes += window.cells->encoded_rows.size();
  }
  AddUsedBytes(
      static_cast<ptrdiff_t>((query.cell_windows.size() - previous_count) * sizeof(CellWindow)));
}

std::shared_ptr<const SharedCells> PartialCombiner::KeepCells(SharedCells cells) {
  const auto byte_count = static_cast<ptrdiff_t>(kOverheadBytes + cells.encoded_rows.size());
  AddUsedBytes(byte_count);
  return {new SharedCells(std::move(cells)), [this, byte_count](const SharedCells* kept_cells) {
            AddUsedBytes(-byte_count);
            delete kept_cells;
          }};
}

void PartialCombiner::AddSharedCells(std::string_view value) {
  std::vector<RowWindow> windows;
  const std::shared_ptr<const SharedCells> cells = KeepCells(SharedCells::Parse(value, windows));
  for (const RowWindow& window : windows) {
    PartialQuery* query = GetPartialQuery(window.stamp);
    if (query == nullptr) continue;
    const bool is_used = std::ranges::contains(query->cell_windows, cells, &CellWindow::cells);
    query->cell_windows.push_back({is_used ? KeepCells(*cells) : cells, window});
    query->cell_bytes += cells->encoded_rows.size();
    AddUsedBytes(sizeof(CellWindow));
  }
}

// Evicts the latest queries, so that the earliest one always completes.
Status PartialCombiner::EvictQueries() {
  const auto is_over_limit = [this] {
    return memory_.used_bytes > memory_.limit_bytes &&
           used_bytes_ > memory_.limit_bytes / kGuaranteeDivisor;
  };
  for (Batch& batch : batches_ | std::views::values | std::views::reverse) {
    while (is_over_limit() && !batch.partial_queries.empty()) {
      const uint64_t op_index = batch.partial_queries.rbegin()->first;
      PartialQuery& query = batch.partial_queries.rbegin()->second;
      if (query.GetPartBytes() > query.trimmed_bytes * 9 / 8) {
        TrimQuery(query);
      } else if (partial_query_count_ > 1) {
        batch.end_index = op_index;
        batch.has_evictions = true;
        DiscardQuery(batch, op_index);
      } else if (used_bytes_ <= memory_.limit_bytes) {
        return MakeRefusal("other result streams use the gateway's memory for partial aggregates");
      } else {
        return Status::Invalid("the partial aggregates of op_index ", op_index, " of sequence ",
                               batch.sequence, " exceed the gateway's ", memory_.limit_bytes,
                               " bytes; use a smaller range or limit, or omit count_distinct");
      }
    }
    if (!is_over_limit()) break;
  }
  return Status::OK();
}

void PartialCombiner::EndBatch(uint64_t sequence, ExpectedQueries expected) {
  const auto entry = FindBatch(sequence);
  if (entry == batches_.end()) return;
  Batch& batch = entry->second;
  batch.expected_count = expected.count;
  if (batch.has_evictions) {
    const auto first = batch.is_answered.begin();
    batch.kept_count = std::count(first + static_cast<ptrdiff_t>(batch.begin_index),
                                  first + static_cast<ptrdiff_t>(batch.end_index), false);
  }
  if (batch.partial_queries.empty()) return;
  EndedBatch& ended = ended_batches_.emplace_back(entry, std::move(expected));
  std::vector<QueryBounds> queries;
  queries.reserve(batch.partial_queries.size());
  for (const auto& [op_index, query] : batch.partial_queries) {
    queries.push_back(GetQueryBounds(op_index, query.entries));
  }
  SortQueries(queries);
  ended.op_indices.assign_range(queries | std::views::transform(&QueryBounds::op_index));
  std::vector<std::span<const CellWindow>> windows;
  windows.reserve(queries.size());
  for (const uint64_t op_index : ended.op_indices) {
    windows.emplace_back(batch.partial_queries.at(op_index).cell_windows);
  }
  ended.distinct_counts.resize(pushdown_->aggregates.size());
  for (uint32_t index = 0; index < ended.distinct_counts.size(); ++index) {
    if (pushdown_->aggregates[index].function == AggregateFunction::kCountDistinct &&
        pushdown_->FindFirstEqualAggregate(index) == index) {
      ended.distinct_counts[index] =
          CountDistinctCells(windows, index, std::max(used_bytes_, kMinCounterBytes));
    }
  }
}

size_t PartialCombiner::GetMaxResultBytes() const {
  size_t byte_count = GetAggregateRowBytes(*pushdown_, MakeAggregateStates(*pushdown_));
  for (const auto& [function, column_index] : pushdown_->aggregates) {
    if (IsExtreme(function) && pushdown_->aggregated_columns[column_index.value_or(0)].width == 0) {
      byte_count += kMaxEncodedValueBytes;
    }
  }
  return std::min(byte_count, kMaxAggregateRowBytes);
}

Status PartialCombiner::TakeResults(size_t byte_limit, std::string& output) {
  while (HasResults() && output.size() < byte_limit) {
    EndedBatch& ended = ended_batches_.back();
    ARROW_RETURN_NOT_OK(TakeLastResult(ended, output));
    DiscardQuery(ended.batch->second, ended.op_indices.back());
    ended.op_indices.pop_back();
    if (ended.op_indices.empty()) ended_batches_.pop_back();
  }
  return Status::OK();
}

Status PartialCombiner::TakeLastResult(EndedBatch& ended, std::string& output) {
  auto& [first_stamp, batch] = *ended.batch;
  const uint64_t op_index = ended.op_indices.back();
  const auto get_distinct_count = [&](size_t aggregate_index) {
    return ended.distinct_counts[aggregate_index][ended.op_indices.size() - 1];
  };
  QueryParts parts(*pushdown_, batch.partial_queries.at(op_index).entries);
  const auto states =
      parts.CoversQuery(ended.expected) ? parts.CombineStates(get_distinct_count) : std::nullopt;
  if (!states) {
    batch.lacks_parts = true;
    return Status::OK();
  }
  if (const size_t size = GetAggregateRowBytes(*pushdown_, *states); size > kMaxAggregateRowBytes) {
    return Status::Invalid("the aggregates of op_index ", op_index, " of sequence ", batch.sequence,
                           " take ", size, " bytes, but a row has at most ", kMaxAggregateRowBytes,
                           "; read fewer min and max aggregates at once");
  }
  std::string value;
  if (const auto overflow_index = AppendAggregateRow(*pushdown_, *states, value)) {
    return MakeOverflowError(names_[*overflow_index], batch.sequence, op_index);
  }
  batch.is_answered[op_index] = true;
  ++batch.answered_count;
  AppendResult(first_stamp + op_index, value, output);
  return Status::OK();
}

Result<bool> PartialCombiner::FinishBatch(uint64_t sequence) {
  const auto entry = FindBatch(sequence);
  if (entry == batches_.end()) return true;
  Batch& batch = entry->second;
  const bool lacks_parts = std::exchange(batch.lacks_parts, false);
  const bool has_all_results = batch.expected_count != 0
                                   ? batch.answered_count >= batch.expected_count
                                   : !lacks_parts && batch.end_index == batch.operation_count;
  if (has_all_results) {
    batches_.erase(entry);
    return true;
  }
  // A pass asks for somewhat more than has fitted, so that it fills the memory. It shrinks
  // gradually, because other batches may have taken the memory only for a while.
  const uint64_t next_count =
      batch.has_evictions ? 1 + std::max(batch.kept_count * 5 / 4, batch.requested_count / 4)
                          : 2 * batch.requested_count;
  if (!lacks_parts && batch.end_index < batch.operation_count) {
    batch.BeginPass(batch.end_index, next_count);
    return false;
  }
  // A query without any entry may be in any earlier pass.
  batch.BeginPass(lacks_parts ? batch.begin_index : 0,
                  lacks_parts ? next_count : batch.operation_count);
  if (std::exchange(batch.previous_answered_count, batch.answered_count) != batch.answered_count) {
    batch.stalled_pass_count = 0;
  }
  if (++batch.stalled_pass_count < kMaxStalledPassCount) return false;
  return MakeRefusal("the nodes have answered some queries of sequence ", sequence,
                     " incompletely or not at all, ", kMaxStalledPassCount, " times in a row");
}

std::pair<uint64_t, uint64_t> PartialCombiner::GetPassInterval(uint64_t sequence) {
  const Batch& batch = FindBatch(sequence)->second;
  return {batch.begin_index, batch.end_index};
}

}  // namespace buftree
