#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "block/entry.h"

namespace buftree {

// The queries that lie between the updates of a segment.
struct InterleavedQueries {
  // In ascending stamp order: every query of the batch from `first_stamp` up to the last update.
  std::string_view packed;
  Stamp first_stamp = 0;
};

// Removes from `offsets` the updates of frequent keys that a later update replaces before any query
// reads them, and returns their packed bytes. No other reader sees the inside of a batch.
// REQUIRES: `offsets` are those of the entries of `updates`, in entry order. All patches assign
// the same columns.
size_t CombineHotKeys(std::string_view updates, const InterleavedQueries& queries,
                      std::vector<uint32_t>& offsets);

}  // namespace buftree
