#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "block/entry.h"

namespace buftree {

// Per batch. The nodes keep range tombstones in memory; see TombstoneAdmission.
constexpr uint64_t kMaxRangeDeletionCount = 1000;

// Selects the keys in which one key column is below a bound. It needs no schema.
struct ColumnBound {
  static constexpr uint16_t kVariableWidth = 0;

  // The sizes of the key's table or stripe prefix, and of each column before the compared one. A
  // column of kVariableWidth ends after a zero byte.
  std::vector<uint16_t> skipped_widths;
  // Exclusive, in the encoding of key columns.
  std::string upper;

  // Returns the bytes of `key` from the compared column on, or none if `key` is truncated.
  std::string_view SkipColumns(std::string_view key) const;
  bool Matches(std::string_view key) const { return SkipColumns(key) < upper; }

  bool operator==(const ColumnBound&) const = default;
};

// A set of stored keys that many range tombstones share.
using KeyMask = std::shared_ptr<const RangeSet>;

// Equivalent to a kDelete entry with `stamp` for every key of `range` that `bound` matches.
struct RangeTombstone {
  KeyRange range;
  Stamp stamp = 0;
  std::optional<ColumnBound> bound;
  // If set, it deletes those of these stored keys whose table keys `range` and `bound` select.
  KeyMask mask;

  // REQUIRES: `entry` is a kDeleteRange that AppendTo has written.
  static RangeTombstone FromEntry(const Entry& entry);
  // Omits the mask.
  void AppendTo(std::string& packed) const;

  bool operator==(const RangeTombstone&) const = default;
};

// Returns the table key of `stored_key`, which may be stored in `buffer`.
std::string_view ViewTableKey(std::string_view stored_key, std::string& buffer);
// Returns a superset of the table keys of `stored_keys`, which is exact for a range within one
// stripe. REQUIRES: no range has keys of two tables.
RangeSet CoverTableKeys(const RangeSet& stored_keys);

// Returns the exclusive upper key. REQUIRES: HasKeyRange(entry.kind).
std::string_view GetUpperKey(const Entry& entry);
// Returns the value that `entry` has with another upper key. REQUIRES: HasKeyRange(entry.kind).
std::string ReplaceUpperKey(const Entry& entry, std::string_view upper);

}  // namespace buftree
