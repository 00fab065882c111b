#include "control/fragments.h"

#include <utility>

namespace buftree {

SegmentId GetStoredId(const wire::SegmentRecord& segment, SegmentId id, int holder_index) {
  return std::cmp_less(holder_index, segment.fragment_count())
             ? GetFragmentId(id, segment.data_fragment_count(), holder_index)
             : id;
}

bool CanReadSegment(const wire::SegmentRecord& segment,
                    const std::function<bool(int)>& is_available) {
  uint32_t fragment_count = 0;
  for (int index = 0; index < segment.holders_size(); ++index) {
    if (!is_available(index)) continue;
    if (std::cmp_greater_equal(index, segment.fragment_count())) return true;
    if (++fragment_count == segment.data_fragment_count()) return true;
  }
  return false;
}

bool CanReadSegment(const ControlState& state, const wire::SegmentRecord& segment) {
  return CanReadSegment(segment, [&](int index) { return !state.IsDown(segment.holders(index)); });
}

}  // namespace buftree
