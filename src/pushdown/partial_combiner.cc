#include "pushdown/partial_combiner.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>

#include "pushdown/aggregate_entries.h"
#include "pushdown/raw_bytes.h"
#include "pushdown/window_aggregator.h"

namespace buftree {
namespace {

// An element of Batch::partial_queries, or a SharedCells, without its contents.
constexpr size_t kOverheadBytes = 96;
// A combiner may use this part of the limit, whatever the others use.
constexpr size_t kGuaranteeDivisor = 128;

struct Interval {
  std::string_view lower;
  std::string_view upper;
  std::string_view additive_states;
};

// Returns disjoint intervals with the same union as `intervals`, if there are such.
std::optional<std::vector<const Interval*>> FindExactCover(std::vector<Interval>& intervals) {
  std::ranges::sort(intervals, {}, &Interval::lower);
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

// The entries of one query. It refers to their bytes.
class QueryParts {
 public:
  QueryParts(const Pushdown& pushdown, std::string_view packed)
      : pushdown_(pushdown),
        states_(MakeAggregateStates(pushdown)),
        rows_(pushdown.aggregated_columns.size()) {
    for (const Entry entry : EntryRange(packed)) {
      std::string_view value = entry.value;
      const auto tag = TakeRaw<AggregateTag>(value);
      if (tag == AggregateTag::kInterval) {
        intervals_.push_back({TakeString(value), TakeString(value), value});
      } else if (tag == AggregateTag::kExtremeCell) {
        const auto index = TakeRaw<uint32_t>(value);
        std::string_view& cell = states_.at(index).extreme_cell;
        if (IsMoreExtreme(pushdown.aggregates[index].function, value, cell)) cell = value;
      } else if (tag == AggregateTag::kRecord) {
        limit_ = TakeRaw<uint64_t>(value);
        cells_by_key_.emplace(entry.key, value);
      }
    }
  }

  // Returns nothing if the intervals have no exact cover.
  std::optional<std::vector<AggregateState>> CombineStates(const DistinctCounter& counter) {
    if (!cells_by_key_.empty()) return AggregateRecords();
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
      states_[index].count += static_cast<int64_t>(counter.GetDistinctCount(index));
    }
    return std::move(states_);
  }

 private:
  std::vector<AggregateState> AggregateRecords() {
    for (std::string_view cells : std::views::values(cells_by_key_)) {
      rows_.AddRow({}, "", [&](size_t, std::string& output) { output += TakeString(cells); });
    }
    const auto count = static_cast<uint32_t>(std::min<uint64_t>(limit_, rows_.GetRowCount()));
    const uint32_t begin = pushdown_.is_descending ? rows_.GetRowCount() - count : 0;
    constexpr Stamp kAnyReader = 1;
    WindowAggregator aggregator(pushdown_, rows_, kAnyReader, kAnyReader);
    aggregator.MoveToWindow({begin, begin + count, kAnyReader});
    return {std::from_range, aggregator.states()};
  }

  const Pushdown& pushdown_;
  std::vector<AggregateState> states_;
  std::vector<Interval> intervals_;
  // Of a range with a limit.
  uint64_t limit_ = 0;
  std::map<std::string_view, std::string_view> cells_by_key_;
  RowBuffer rows_;
};

struct QueryBounds {
  uint64_t op_index = 0;
  // The hull of its parts, in stored keys. It is empty for a range with a limit.
  std::string lower;
  std::string upper;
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
  if (batch == nullptr || op_index >= batch->evicted_index) return nullptr;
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
    DiscardQuery(*batch, op_index);
    AppendResult(entry.stamp, value, output);
  } else if (PartialQuery* query = GetPartialQuery(entry.stamp)) {
    AppendEntry(entry, query->entries);
    AddUsedBytes(static_cast<ptrdiff_t>(GetPackedSize(entry)));
  }
  return Status::OK();
}

void PartialCombiner::AddSharedCells(std::string_view value) {
  std::vector<RowWindow> windows;
  const SharedCells parsed = SharedCells::Parse(value, windows);
  const auto byte_count = static_cast<ptrdiff_t>(kOverheadBytes + parsed.encoded_rows.size());
  const auto copy_cells = [&] {
    AddUsedBytes(byte_count);
    return std::shared_ptr<const SharedCells>(new SharedCells(parsed),
                                              [this, byte_count](const SharedCells* cells) {
                                                AddUsedBytes(-byte_count);
                                                delete cells;
                                              });
  };
  const std::shared_ptr<const SharedCells> cells = copy_cells();
  for (const RowWindow& window : windows) {
    PartialQuery* query = GetPartialQuery(window.stamp);
    if (query == nullptr) continue;
    const bool is_used = std::ranges::contains(query->cell_windows, cells, &CellWindow::cells);
    query->cell_windows.push_back({is_used ? copy_cells() : cells, window});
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
      if (partial_query_count_ > 1) {
        batch.evicted_index = op_index;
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

Result<bool> PartialCombiner::FinishBatch(uint64_t sequence, std::string& output) {
  const auto entry = FindBatch(sequence);
  if (entry == batches_.end()) return true;
  auto& [first_stamp, batch] = *entry;
  bool is_complete = std::exchange(batch.evicted_index, UINT64_MAX) == UINT64_MAX;
  std::vector<QueryBounds> queries;
  queries.reserve(batch.partial_queries.size());
  for (const auto& [op_index, query] : batch.partial_queries) {
    queries.push_back(GetQueryBounds(op_index, query.entries));
  }
  SortQueries(queries);
  DistinctCounter counter(pushdown_->aggregates.size());
  for (const uint64_t op_index : queries | std::views::transform(&QueryBounds::op_index)) {
    const PartialQuery& query = batch.partial_queries.at(op_index);
    counter.MoveToQuery(query.cell_windows);
    QueryParts parts(*pushdown_, query.entries);
    if (const auto states = parts.CombineStates(counter)) {
      std::string value;
      if (const auto overflow_index = AppendAggregateRow(*pushdown_, *states, value)) {
        return MakeOverflowError(names_[*overflow_index], sequence, op_index);
      }
      batch.is_answered[op_index] = true;
      AppendResult(first_stamp + op_index, value, output);
    } else {
      is_complete = false;
    }
    DiscardQuery(batch, op_index);
  }
  if (is_complete) batches_.erase(entry);
  return is_complete;
}

}  // namespace buftree
