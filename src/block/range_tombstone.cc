#include "block/range_tombstone.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "block/stored_key.h"

namespace buftree {
namespace {

// Starts the value of a kDeleteRange entry. The skipped widths, the column's bound and the upper
// key follow.
struct TombstoneHeader {
  uint32_t width_count = 0;  // 0 without a ColumnBound.
  uint32_t bound_size = 0;
};

TombstoneHeader ReadTombstoneHeader(const Entry& entry) {
  TombstoneHeader header;
  std::memcpy(&header, entry.value.data(), sizeof header);
  return header;
}

size_t GetUpperKeyOffset(const Entry& entry) {
  if (entry.kind == EntryKind::kRange) {
    return entry.value.size() - DecodeRangeValue(entry.value).upper.size();
  }
  const TombstoneHeader header = ReadTombstoneHeader(entry);
  return std::min(sizeof header + (header.width_count * sizeof(uint16_t)) + header.bound_size,
                  entry.value.size());
}

// Returns the lowest key of its size that is above all keys with `prefix`.
std::string IncrementPrefix(std::string_view prefix) {
  std::string next(prefix);
  for (char& byte : next | std::views::reverse) {
    byte = static_cast<char>(static_cast<uint8_t>(byte) + 1);
    if (byte != 0) break;
  }
  return next;
}

// Unlike IsStripedKey, also accepts a bound that ends within the stripe's prefix.
bool IsInStripeArea(std::string_view key) { return !key.empty() && (key.front() & 0x80) != 0; }

}  // namespace

std::string_view ViewTableKey(std::string_view stored_key, std::string& buffer) {
  if (!IsInStripeArea(stored_key)) return stored_key;
  buffer = stored_key.substr(0, kTableIdBytes);
  buffer.front() &= 0x7f;
  buffer += stored_key.substr(std::min(kStripePrefixBytes, stored_key.size()));
  return buffer;
}

RangeSet CoverTableKeys(const RangeSet& stored_keys) {
  RangeSet table_keys;
  std::string buffer;
  for (const KeyRange& range : stored_keys) {
    if (!IsInStripeArea(range.lower)) {
      table_keys.Add(range);
      continue;
    }
    const std::string prefix = range.lower.substr(0, kStripePrefixBytes);
    const std::string table_id(ViewTableKey(prefix, buffer));
    KeyRange cover{table_id, IncrementPrefix(table_id)};
    if (IsStripedKey(prefix) && range.upper <= IncrementPrefix(prefix)) {
      cover.lower = ViewTableKey(range.lower, buffer);
      if (range.upper.starts_with(prefix)) cover.upper = ViewTableKey(range.upper, buffer);
    }
    table_keys.Add(cover);
  }
  return table_keys;
}

std::string_view ColumnBound::SkipColumns(std::string_view key) const {
  for (const uint16_t width : skipped_widths) {
    const size_t last_index = width == kVariableWidth ? key.find('\0') : width - 1;
    if (last_index >= key.size()) return {};
    key.remove_prefix(last_index + 1);
  }
  return key;
}

RangeTombstone RangeTombstone::FromEntry(const Entry& entry) {
  RangeTombstone tombstone{{std::string(entry.key), std::string(GetUpperKey(entry))}, entry.stamp};
  const TombstoneHeader header = ReadTombstoneHeader(entry);
  if (header.width_count == 0) return tombstone;
  const std::string_view widths =
      entry.value.substr(sizeof header, header.width_count * sizeof(uint16_t));
  ColumnBound& bound = tombstone.bound.emplace();
  bound.skipped_widths.resize((widths.size() + 1) / sizeof(uint16_t));
  widths.copy(reinterpret_cast<char*>(bound.skipped_widths.data()), widths.size());
  bound.upper = entry.value.substr(sizeof header + widths.size(), header.bound_size);
  return tombstone;
}

void RangeTombstone::AppendTo(std::string& packed) const {
  std::string value(sizeof(TombstoneHeader), '\0');
  if (bound) {
    const TombstoneHeader header{static_cast<uint32_t>(bound->skipped_widths.size()),
                                 static_cast<uint32_t>(bound->upper.size())};
    std::memcpy(value.data(), &header, sizeof header);
    value.append(reinterpret_cast<const char*>(bound->skipped_widths.data()),
                 header.width_count * sizeof(uint16_t));
    value += bound->upper;
  }
  value += range.upper;
  AppendEntry({range.lower, value, stamp, EntryKind::kDeleteRange}, packed);
}

std::string_view GetUpperKey(const Entry& entry) {
  return entry.value.substr(GetUpperKeyOffset(entry));
}

std::string ReplaceUpperKey(const Entry& entry, std::string_view upper) {
  return std::string(entry.value.substr(0, GetUpperKeyOffset(entry))).append(upper);
}

}  // namespace buftree
