#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "control/control_state.h"
#include "log/erasure_code.h"

// What each entry of a SegmentRecord's `holders` stores: a fragment, or the whole segment.

namespace buftree {

inline std::span<const NodeId> GetFragmentHolders(const wire::SegmentRecord& segment) {
  return std::span(segment.holders()).first(segment.fragment_count());
}

inline std::span<const NodeId> GetWholeHolders(const wire::SegmentRecord& segment) {
  return std::span(segment.holders()).subspan(segment.fragment_count());
}

// Returns the id of what the holder at `holder_index` stores of the segment `id`.
SegmentId GetStoredId(const wire::SegmentRecord& segment, SegmentId id, int holder_index);

// Returns whether the holders whose indexes satisfy `is_available` suffice to read the segment.
bool CanReadSegment(const wire::SegmentRecord& segment,
                    const std::function<bool(int)>& is_available);
// The same for the holders that are not down.
bool CanReadSegment(const ControlState& state, const wire::SegmentRecord& segment);

}  // namespace buftree
