#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/key_range.h"
#include "base/status.h"
#include "block/entry.h"
#include "record/hot_keys.h"

namespace buftree {

// A segment's packed entries never exceed this.
constexpr size_t kMaxSegmentPackedBytes = 8 * kMiB;

// The updates, or the queries, of consecutive rows of one batch: sorted in entry order,
// compressed and checksummed. Its stamps are op_index values, because the batch has no sequence
// number yet.
struct Segment {
  // Set by the uploader of an atomic batch. 0 stands for the upload's first table.
  uint32_t table_id = 0;
  bool holds_queries = false;
  bool has_inserts = false;
  size_t range_deletion_count = 0;
  // One more than the highest op_index in the segment.
  uint64_t end_op_index = 0;
  size_t packed_bytes = 0;
  Bytes contents;
  // The keys at evenly spaced positions in the sorted packed bytes, so a large entry may repeat.
  std::vector<std::string> key_samples;
};

// Sorts and compresses `packed`, taking up to `sample_count` key samples. With `queries`, it
// combines the updates of hot keys.
// REQUIRES: `packed` is not empty, is at most kMaxSegmentPackedBytes long, is in ascending stamp
// order, and holds either updates only or queries only.
Segment BuildSegment(std::string_view packed, size_t sample_count,
                     const std::optional<InterleavedQueries>& queries = std::nullopt);

// Appends the segment's entries to `packed` in entry order, with `first_stamp` added to each stamp.
// Returns a corruption error for any malformed `contents`.
Status DecodeSegment(std::string_view contents, Stamp first_stamp, std::string& packed);

// Returns whether any operation in `packed` reads or writes a key in `ranges`.
bool TouchesRanges(std::string_view packed, const RangeSet& ranges);

}  // namespace buftree
