#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "gateway/gateway.h"
#include "pushdown/partial_combiner.h"

namespace buftree {

// Replaces the rows of `events` by final aggregates. Returns the batches that must be subscribed
// again, and removes them from the completed ones.
inline Result<std::vector<uint64_t>> CombineAggregates(PartialCombiner& combiner,
                                                       ResultEvents& events) {
  for (const auto& [sequence, first_stamp, operation_count] : events.subscribed) {
    combiner.OpenBatch(sequence, first_stamp, operation_count);
  }
  std::string rows;
  for (const Bytes& packed : std::exchange(events.rows, {})) {
    ARROW_RETURN_NOT_OK(combiner.AddEntries(ViewBytes(packed), rows));
  }
  std::vector<uint64_t> incomplete_sequences;
  for (const uint64_t sequence : std::exchange(events.completed_sequences, {})) {
    ARROW_ASSIGN_OR_RAISE(const bool is_complete, combiner.FinishBatch(sequence, rows));
    (is_complete ? events.completed_sequences : incomplete_sequences).push_back(sequence);
  }
  for (const uint64_t sequence : events.expired_sequences) combiner.CloseBatch(sequence);
  if (!rows.empty()) events.rows.push_back(MakeBytes(std::move(rows)));
  return incomplete_sequences;
}

}  // namespace buftree
