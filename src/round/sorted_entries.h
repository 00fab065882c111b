#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "block/entry.h"

namespace buftree {

// Packed entries in entry order, indexed so that the slice for any set of keys is found without
// reading the others.
class SortedEntries {
 public:
  // REQUIRES: `packed` is valid, in entry order and shorter than 4 GiB.
  explicit SortedEntries(std::string packed);

  // Appends the entries after `resume_entry` that touch `ranges` to `output`: at least one if there
  // is any, and otherwise up to `byte_limit` bytes. Returns the last one if more may follow it. A
  // range query or range tombstone is appended once, and is not clipped.
  std::optional<Entry> AppendSlice(const RangeSet& ranges, const std::optional<Entry>& resume_entry,
                                   size_t byte_limit, std::string& output) const;

  size_t GetMemoryBytes() const {
    return packed_.capacity() + slots_.capacity() * sizeof(Slot) +
           range_indexes_.capacity() * sizeof(uint32_t);
  }

 private:
  // An entry's offset and the first 12 bytes of its key, padded with zeros. A range has only a few
  // entries in a large cluster, and a search that read them would take a cache miss per step.
  struct Slot {
    Slot(std::string_view key, uint32_t offset);
    unsigned __int128 GetPrefix() const { return static_cast<unsigned __int128>(high) << 64 | low; }

    uint64_t high = 0;
    uint32_t low = 0;
    uint32_t offset;
  };

  size_t GetEntryCount() const { return slots_.size() - 1; }
  size_t GetOffset(size_t index) const { return slots_[index].offset; }
  Entry GetEntry(size_t index) const { return ReadEntry(packed_.data() + GetOffset(index)); }
  // Returns the first index from `first_index` on that is not `is_before`. The cost is logarithmic
  // in the distance.
  template <typename Predicate>
  size_t FindIndex(size_t first_index, Predicate is_before) const;
  // Returns the first index from `first_index` on whose key is at least `key`.
  size_t FindKey(size_t first_index, std::string_view key) const;

  std::string packed_;
  // Of each entry, and of the end.
  std::vector<Slot> slots_;
  std::vector<uint32_t> range_indexes_;
};

}  // namespace buftree
