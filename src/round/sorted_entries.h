#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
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
    return packed_.capacity() + (offsets_.capacity() + range_indexes_.capacity()) * 4;
  }

 private:
  size_t GetEntryCount() const { return offsets_.size() - 1; }
  Entry GetEntry(size_t index) const { return ReadEntry(packed_.data() + offsets_[index]); }
  // Returns the first index from `first_index` on whose entry is not `is_before`. The cost is
  // logarithmic in the distance.
  template <typename Predicate>
  size_t FindIndex(size_t first_index, Predicate is_before) const;

  std::string packed_;
  // Of each entry, and of the end.
  std::vector<uint32_t> offsets_;
  std::vector<uint32_t> range_indexes_;
};

}  // namespace buftree
