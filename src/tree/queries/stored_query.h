#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/key_range.h"
#include "block/entry.h"
#include "pushdown/pushdown.h"
#include "pushdown/raw_bytes.h"

namespace buftree::tree {

// Returns the value of a kRangePiece entry. `whole` has the stored keys of the uncut query.
inline std::string EncodePieceValue(const RangeValue& piece, const KeyRange& whole) {
  std::string keys;
  AppendString(whole.lower, keys);
  AppendString(whole.upper, keys);
  return EncodeRangeValue({keys.append(piece.upper), piece.limit});
}

// A waiting query. It is stored as an entry whose value holds the fields after the stamp; a lookup
// has only the first two.
struct StoredQuery {
  std::string_view key;
  Stamp stamp = 0;
  bool is_range = false;

  struct Origin {
    uint64_t stream_id;
    uint64_t round;
  } origin{};
  struct Limits {
    // A descending range must be read to its end, so it has its limit only in `remaining_count`.
    uint64_t limit;
    uint64_t remaining_count;  // Less than the limit if rows below `key` have been returned.
  } limits{};
  std::string_view upper;
  // Whether these are all keys of the client's query. Maintained only for streams with a pushdown.
  bool is_whole = true;
  // The stored keys of a range before it was cut. Maintained only for streams with aggregates.
  std::string_view whole_lower;
  std::string_view whole_upper;

  // Takes a kLookup, kRange or kRangePiece entry, and its stream's pushdown or null. Returns
  // nothing for a range that has no results.
  static std::optional<StoredQuery> FromRequest(const Entry& entry, Origin origin,
                                                const Pushdown* pushdown) {
    StoredQuery query{entry.key, entry.stamp, entry.kind != EntryKind::kLookup, origin};
    if (!query.is_range) return query;
    const RangeValue range = DecodeRangeValue(entry.value);
    query.is_whole = entry.kind == EntryKind::kRange;
    query.ParseKeys(range.upper);
    query.upper = std::min(query.upper, kEndKey);
    const bool is_descending = pushdown != nullptr && pushdown->is_descending;
    query.limits = {is_descending ? kNoLimit : range.limit, range.limit};
    const bool has_aggregates = pushdown != nullptr && pushdown->HasAggregates();
    if (!has_aggregates) query.whole_lower = query.whole_upper = {};
    if ((range.limit == 0 && !has_aggregates) || query.upper <= query.key) return std::nullopt;
    return query;
  }

  // REQUIRES: `entry` was written by AppendTo.
  static StoredQuery FromEntry(const Entry& entry) {
    StoredQuery query{entry.key, entry.stamp, entry.kind == EntryKind::kRange};
    std::memcpy(&query.origin, entry.value.data(), sizeof query.origin);
    if (query.is_range) {
      std::memcpy(&query.limits, entry.value.data() + sizeof query.origin, sizeof query.limits);
      const std::string_view rest = entry.value.substr(sizeof query.origin + sizeof query.limits);
      query.is_whole = rest.front() != 0;
      query.ParseKeys(rest.substr(1));
    }
    return query;
  }

  void AppendTo(std::string& packed) const {
    const std::string_view origin_bytes(reinterpret_cast<const char*>(&origin), sizeof origin);
    if (!is_range) {
      AppendEntry({key, origin_bytes, stamp, EntryKind::kLookup}, packed);
      return;
    }
    std::string value(origin_bytes);
    value.append(reinterpret_cast<const char*>(&limits), sizeof limits);
    value.append(1, is_whole ? '\1' : '\0');
    if (!is_whole) {
      AppendString(whole_lower, value);
      AppendString(whole_upper, value);
    }
    AppendEntry({key, value.append(upper), stamp, EntryKind::kRange}, packed);
  }

  // Sets `upper`, `whole_lower` and `whole_upper` from the end of a range's value.
  void ParseKeys(std::string_view keys) {
    whole_lower = is_whole ? key : TakeString(keys);
    whole_upper = is_whole ? keys : TakeString(keys);
    upper = keys;
  }
};

}  // namespace buftree::tree
