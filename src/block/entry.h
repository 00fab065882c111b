#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <limits>
#include <string>
#include <string_view>

#include "base/key_range.h"
#include "base/status.h"

namespace buftree {

// The position of an operation in the sequential order: its batch's first stamp plus its
// op_index. Stamps start at 1 and are consecutive across batches. Stored data uses stamp 0 for a
// version that is older than every possible reader.
using Stamp = uint64_t;

constexpr uint64_t kNoLimit = std::numeric_limits<uint64_t>::max();

// Bounds on encoded sizes. They leave room for the table id, escaping and null flags above the
// user-facing limits of 1 KiB per key and 1 MiB per record.
constexpr size_t kMaxEncodedKeyBytes = 4096;
constexpr size_t kMaxInsertedValueBytes = (size_t{1} << 20) + (size_t{64} << 10);
// Updates can lengthen a record; see PatchEncoder::kSharedValueBytes. While a table grows from 1 to
// 1,024 columns, their shares add up to less than 8 times that.
constexpr size_t kMaxEncodedValueBytes = kMaxInsertedValueBytes + (size_t{512} << 10);

enum class EntryKind : uint8_t {
  kInsert,         // The value holds the record's value columns.
  kDelete,         // No value.
  kLookup,         // No value.
  kRange,          // The key is the lower bound; see EncodeRangeValue.
  kResult,         // A record with the stamp of the query that returned it.
  kLimitedResult,  // As kResult, with the range's 8-byte limit appended to the value.
  kDeleteRange,    // The key is the lower bound; see RangeTombstone.
  kUpdate,         // The value is a ValuePatch for the key's previous version, if that is a record.
  kRangePiece = UINT8_MAX,  // A part of a kRange; see EncodePieceValue. Never stored or sent.
};
constexpr EntryKind kMaxEntryKind = EntryKind::kUpdate;

constexpr bool IsQuery(EntryKind kind) {
  return kind == EntryKind::kLookup || kind == EntryKind::kRange;
}
constexpr bool HasKeyRange(EntryKind kind) {
  return kind == EntryKind::kRange || kind == EntryKind::kDeleteRange;
}

// A view of one operation, stored version or result row. Every key starts with its table's
// 4-byte big-endian id, and keys compare bytewise.
struct Entry {
  std::string_view key;
  std::string_view value;
  Stamp stamp = 0;
  EntryKind kind = EntryKind::kInsert;

  bool operator==(const Entry&) const = default;
};

// Entry order: ascending key, then descending stamp.
inline bool IsOrderedBefore(const Entry& left, const Entry& right) {
  const int order = left.key.compare(right.key);
  return order != 0 ? order < 0 : left.stamp > right.stamp;
}

// Returns the keys of one table. `lower` is the prefix that they share.
inline KeyRange GetTableRange(uint32_t table_id) {
  const auto encode_id = [](uint32_t id) {
    const uint32_t big_endian = std::byteswap(id);
    return std::string(reinterpret_cast<const char*>(&big_endian), sizeof big_endian);
  };
  return {encode_id(table_id), encode_id(table_id + 1)};
}

// "Packed entries" are the uncompressed form in memory and between processes: for each entry this
// little-endian header, the key and the value, without padding.
struct EntryHeader {
  Stamp stamp;
  uint32_t value_size;
  uint16_t key_size;
  EntryKind kind;
  uint8_t reserved;
};
static_assert(sizeof(EntryHeader) == 16 && std::endian::native == std::endian::little);

inline size_t GetPackedSize(const Entry& entry) {
  return sizeof(EntryHeader) + entry.key.size() + entry.value.size();
}

// REQUIRES: `packed` points at a valid packed entry.
inline Entry ReadEntry(const char* packed) {
  EntryHeader header;
  std::memcpy(&header, packed, sizeof header);
  const char* key = packed + sizeof header;
  return {{key, header.key_size},
          {key + header.key_size, header.value_size},
          header.stamp,
          header.kind};
}

// Starts to load the cache lines of a typical packed entry, `offset` bytes after `packed`. The
// address need not be valid.
inline void PrefetchEntry(const char* packed, uintptr_t offset = 0) {
  const uintptr_t address = reinterpret_cast<uintptr_t>(packed) + offset;
  for (uintptr_t line = 0; line < 3; ++line) {
    __builtin_prefetch(reinterpret_cast<const void*>(address + (64 * line)));
  }
}

// For a pass over packed entries, in which each address depends on the previous header.
inline void PrefetchLaterEntries(const char* position) { PrefetchEntry(position, 2048); }

// GCC reports the branches for long strings where it cannot bound the size of a short one.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Warray-bounds"

// Copies `bytes` to `output` and returns their end. Short strings need no call of memcpy.
inline char* CopyBytes(std::string_view bytes, char* output) {
  const size_t size = bytes.size();
  const auto copy_both_ends = [&]<size_t kWidth> {
    std::memcpy(output, bytes.data(), kWidth);
    std::memcpy(output + (size - kWidth), bytes.data() + (size - kWidth), kWidth);
  };
  if (size > 128) {
    std::memcpy(output, bytes.data(), size);
  } else if (size > 64) {
    copy_both_ends.template operator()<64>();
  } else if (size > 32) {
    copy_both_ends.template operator()<32>();
  } else if (size >= 16) {
    copy_both_ends.template operator()<16>();
  } else if (size >= 8) {
    copy_both_ends.template operator()<8>();
  } else if (size >= 4) {
    copy_both_ends.template operator()<4>();
  } else if (size >= 2) {
    copy_both_ends.template operator()<2>();
  } else if (size == 1) {
    *output = bytes.front();
  }
  return output + size;
}

#pragma GCC diagnostic pop

// Writes GetPackedSize(entry) bytes and returns their end.
inline char* WriteEntry(const Entry& entry, char* output) {
  const EntryHeader header{entry.stamp, static_cast<uint32_t>(entry.value.size()),
                           static_cast<uint16_t>(entry.key.size()), entry.kind, 0};
  std::memcpy(output, &header, sizeof header);
  return CopyBytes(entry.value, CopyBytes(entry.key, output + sizeof header));
}

// REQUIRES: `entry` does not point into `packed`.
inline void AppendEntry(const Entry& entry, std::string& packed) {
  const size_t offset = packed.size();
  const size_t size = offset + GetPackedSize(entry);
  packed.resize_and_overwrite(size, [&](char* data, size_t) {
    WriteEntry(entry, data + offset);
    return size;
  });
}

// Iterates over valid packed entries: `for (const Entry entry : EntryRange(packed))`.
class EntryRange {
 public:
  struct Iterator {
    Entry operator*() const { return ReadEntry(position); }
    Iterator& operator++() {
      position += GetPackedSize(ReadEntry(position));
      PrefetchLaterEntries(position);
      return *this;
    }
    bool operator==(const Iterator&) const = default;

    const char* position;
  };

  explicit EntryRange(std::string_view packed) : packed_(packed) {}
  Iterator begin() const { return {packed_.data()}; }
  Iterator end() const { return {packed_.data() + packed_.size()}; }

 private:
  std::string_view packed_;
};

// Returns a corruption error unless `packed` consists of whole entries with valid kinds and sizes.
Status ValidateEntries(std::string_view packed);

// The value of a kRange entry.
struct RangeValue {
  std::string_view upper;  // Exclusive.
  uint64_t limit = kNoLimit;
};

inline std::string EncodeRangeValue(const RangeValue& range) {
  return std::string(reinterpret_cast<const char*>(&range.limit), sizeof range.limit)
      .append(range.upper);
}

inline RangeValue DecodeRangeValue(std::string_view value) {
  RangeValue range{.upper = value.substr(sizeof(uint64_t))};
  std::memcpy(&range.limit, value.data(), sizeof range.limit);
  return range;
}

}  // namespace buftree
