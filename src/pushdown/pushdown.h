#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"

// Filters, aggregates and descending order. docs/internals/pushdown.md has the design.
//
// A *cell* is one column of one record: empty for a null, and otherwise kCellMarker and bytes that
// compare as the values do. All NaNs are one value, which is the greatest, and -0.0 is 0.0.

namespace buftree {

constexpr char kCellMarker = 1;
// Every process has the pushdown of each subscribed stream in its control state.
constexpr size_t kMaxPushdownBytes = 16 * kKiB;
constexpr size_t kMaxAggregateCount = 64;

enum class Encoding : uint8_t { kBytes, kUnsigned, kSigned, kDecimal, kFloat };
enum class Comparison : uint8_t {
  kIn,
  kNotIn,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kIsNull
};
enum class AggregateFunction : uint8_t { kCount, kSum, kMin, kMax, kCountDistinct };

// Appends the cell of `bytes`, which are a column of an encoded value, without a length.
void AppendCell(Encoding encoding, std::string_view bytes, std::string& cells);
// The inverse of AppendCell. REQUIRES: `cell` is not null.
void AppendCellValue(Encoding encoding, std::string_view cell, std::string& output);

// Reads one column of encoded records. pushdown.proto describes the fields.
struct ColumnReader {
  // Appends nothing for a null, or if the record ends before the column. `key` is a stored key.
  void AppendCell(std::string_view key, std::string_view value, std::string& cells) const;

  bool is_key = false;
  Encoding encoding = Encoding::kBytes;
  uint32_t width = 0;
  uint32_t offset = 0;
  std::vector<uint32_t> skipped_widths;
  uint32_t null_bit = 0;
  bool is_added = false;
};

struct Condition {
  bool Accepts(std::string_view cell) const;

  ColumnReader column;
  Comparison comparison = Comparison::kIn;
  // Ascending cells that are not null. An inequality has exactly one.
  std::vector<std::string> operands;
};

struct Aggregate {
  AggregateFunction function = AggregateFunction::kCount;
  // In Pushdown::aggregated_columns. Absent for a count of rows.
  std::optional<uint32_t> column_index;

  bool operator==(const Aggregate&) const = default;
};

// What the nodes compute for the queries of one result stream.
struct Pushdown {
  // REQUIRES: `serialized` is from Serialize.
  static std::shared_ptr<const Pushdown> Parse(std::string_view serialized);
  // Returns an empty string if the stream takes all rows in ascending order.
  std::string Serialize() const;

  // Returns whether all conditions hold. Overwrites `scratch`.
  bool Accepts(std::string_view key, std::string_view value, std::string& scratch) const;
  bool HasAggregates() const { return !aggregates.empty(); }
  // Returns the index of the first aggregate that equals the one at `index`. Only that one has
  // memory and entries for its min, max or count_distinct.
  size_t FindFirstEqualAggregate(size_t index) const;
  // Returns an estimate of the heap bytes.
  size_t CountBytes() const;
  // Returns how many leading bytes of a value the results depend on; SIZE_MAX for all.
  size_t GetValuePrefixBytes() const;

  std::vector<Condition> conditions;
  bool is_descending = false;
  std::vector<ColumnReader> aggregated_columns;
  std::vector<Aggregate> aggregates;
};

// By stream id.
using PushdownMap = std::map<uint64_t, std::shared_ptr<const Pushdown>>;

// Returns null if `pushdowns` is null or lacks the stream.
inline const Pushdown* FindPushdown(const PushdownMap* pushdowns, uint64_t stream_id) {
  if (pushdowns == nullptr) return nullptr;
  const auto entry = pushdowns->find(stream_id);
  return entry != pushdowns->end() ? entry->second.get() : nullptr;
}

}  // namespace buftree
