#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "base/bytes.h"
#include "base/status.h"
#include "log/segment_log.h"

// A systematic Reed-Solomon code. The first `data_count` fragments are the segment's bytes, padded
// with zeros to equal sizes. The others are parity. Any `data_count` fragments restore the segment.

namespace buftree {

constexpr uint32_t kMaxFragmentCount = 15;

// REQUIRES: 0 < data_count <= kMaxFragmentCount, and fragment_index < kMaxFragmentCount.
Bytes EncodeFragment(const Bytes& contents, uint32_t data_count, uint32_t fragment_index);

// `fragments` has `data_count` of them, by index. Returns a corruption error if their sizes do not
// match `byte_count`, the segment's.
Result<Bytes> DecodeFragments(const std::map<uint32_t, Bytes>& fragments, size_t byte_count);

// Returns the id under which a log stores the fragment. It differs for each code and index.
SegmentId GetFragmentId(SegmentId id, uint32_t data_count, uint32_t fragment_index);
// Returns the id of the segment that `stored_id` is, or is a fragment of.
SegmentId GetWholeSegmentId(SegmentId stored_id);

}  // namespace buftree
