#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "block/entry.h"
#include "pushdown/exact_sum.h"
#include "pushdown/pushdown.h"

// What nodes return for a query with aggregates: kResult entries whose values start with a tag.

namespace buftree {

enum class AggregateTag : uint8_t {
  // The result of a whole query; see AppendAggregateRow.
  kFinal,
  // The index of an aggregate of a whole query whose sum overflows, as uint32.
  kOverflow,
  // The stored keys of a part of a query, as two strings; then for each count and sum its number of
  // terms as int64, and for each sum its ExactSum.
  kInterval,
  // The index of a min or max as uint32, then its cell for a part. Unlike counts and sums, this
  // and the next kind may be combined twice.
  kExtremeCell,
  // Cells for the count_distinct of the parts of several queries; see pushdown/shared_cells.h.
  kSharedCells,
  // A record in a part of a range with a limit: that limit as uint64, then each aggregated cell as
  // a string. The entry has the record's key.
  kRecord,
  // The stored keys of a part of a range with a limit, as two strings. It follows the records.
  kRecordInterval,
  // The stored keys of a range before it was cut, as two strings. It precedes each of its parts.
  kBounds,
};

// A row of aggregates must fit in a gRPC message of 4 MiB.
constexpr size_t kMaxAggregateRowBytes = (4 * kMiB) - (64 * kKiB);

struct AggregateState {
  // Of the cells that are not null, or of the distinct ones for count_distinct.
  int64_t count = 0;
  ExactSum sum;
  // The cell of a min or max.
  std::string_view extreme_cell;
};

inline bool IsAdditive(AggregateFunction function) {
  return function == AggregateFunction::kCount || function == AggregateFunction::kSum;
}

inline bool IsExtreme(AggregateFunction function) {
  return function == AggregateFunction::kMin || function == AggregateFunction::kMax;
}

// Returns whether a min or max prefers `cell` to `other`. Either may be null.
inline bool IsMoreExtreme(AggregateFunction function, std::string_view cell,
                          std::string_view other) {
  return !cell.empty() &&
         (other.empty() || (function == AggregateFunction::kMin ? cell < other : cell > other));
}

// Returns the states of no rows.
std::vector<AggregateState> MakeAggregateStates(const Pushdown& pushdown);

// Returns an upper bound on what AppendAggregateRow appends.
size_t GetAggregateRowBytes(const Pushdown& pushdown, std::span<const AggregateState> states);

// Appends an encoded value whose columns are the aggregates. If a sum overflows, returns its index,
// and the output is unspecified.
std::optional<uint32_t> AppendAggregateRow(const Pushdown& pushdown,
                                           std::span<const AggregateState> states,
                                           std::string& output);

inline std::string StartValue(AggregateTag tag) { return std::string(1, static_cast<char>(tag)); }

std::string StartInterval(AggregateTag tag, std::string_view lower, std::string_view upper);

inline void AppendResult(Stamp stamp, std::string_view value, std::string& packed) {
  AppendEntry({"", value, stamp, EntryKind::kResult}, packed);
}

}  // namespace buftree
