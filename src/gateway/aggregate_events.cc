#include "gateway/aggregate_events.h"

#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "control/layout.h"
#include "record/key_codec.h"
#include "round/stored_entries.h"

namespace buftree {
namespace {

// Returns the keys that all nodes together read for a range, given the keys of any of its entries.
RangeSet GetQueriedRanges(const std::shared_ptr<const Layout>& layout, const KeyRange& bounds) {
  if (layout->stripings().empty()) return RangeSet(bounds);
  KeyRange table_keys = GetTableKeys(bounds);
  // A query ends there at the end of its table's id as a prefix, which a carry makes shorter.
  if (const KeyRange table = GetTableRange(GetTableId(bounds.lower));
      table_keys.upper == table.upper) {
    table_keys.upper = GetPrefixEnd(table.lower);
  }
  std::string query;
  AppendEntry({table_keys.lower, EncodeRangeValue({table_keys.upper}), 0, EntryKind::kRange},
              query);
  const std::string packed = ConvertToStoredKeys(std::move(query), *layout);
  RangeSet ranges;
  for (const Entry entry : EntryRange(packed)) {
    const KeyRange range{std::string(entry.key), std::string(DecodeRangeValue(entry.value).upper)};
    for (const KeyRange& piece : ResolveRangeQuery(range, *layout, RangeSet(KeyRange()))) {
      ranges.Add(piece);
    }
  }
  return ranges;
}

}  // namespace

Status AddAggregateEvents(PartialCombiner& combiner, ResultEvents& events) {
  for (const auto& [sequence, first_stamp, operation_count] : events.subscribed) {
    combiner.OpenBatch(sequence, first_stamp, operation_count);
  }
  std::string rows;
  for (const Bytes& packed : std::exchange(events.rows, {})) {
    ARROW_RETURN_NOT_OK(combiner.AddEntries(ViewBytes(packed), rows));
  }
  if (!rows.empty()) events.rows.push_back(MakeBytes(std::move(rows)));
  for (const uint64_t sequence : std::exchange(events.completed_sequences, {})) {
    const auto queries = events.completed_queries.find(sequence);
    if (queries == events.completed_queries.end()) {
      events.expired_sequences.push_back(sequence);
      continue;
    }
    events.completed_sequences.push_back(sequence);
    const auto& [count, layout] = queries->second;
    combiner.EndBatch(sequence, {count, std::bind_front(GetQueriedRanges, layout)});
  }
  return Status::OK();
}

Result<std::vector<QueryRepetition>> FinishAggregateEvents(PartialCombiner& combiner,
                                                           ResultEvents& events) {
  std::vector<QueryRepetition> repetitions;
  for (const uint64_t sequence : std::exchange(events.completed_sequences, {})) {
    ARROW_ASSIGN_OR_RAISE(const bool is_complete, combiner.FinishBatch(sequence));
    if (is_complete) {
      events.completed_sequences.push_back(sequence);
    } else {
      const auto [begin_index, end_index] = combiner.GetPassInterval(sequence);
      repetitions.push_back({sequence, begin_index, end_index});
    }
  }
  for (const uint64_t sequence : events.expired_sequences) combiner.CloseBatch(sequence);
  return repetitions;
}

}  // namespace buftree
