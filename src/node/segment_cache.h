#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "log/segment_log.h"

namespace buftree {

// Keeps segments in memory until the rounds have delivered them. Rounds take segments in about the
// order of their arrival, so with a backlog above the capacity, evicting the least recently used
// one would lose each just before its round. This cache then drops the newest instead.
class SegmentCache {
 public:
  // `is_pending` tells whether a round that has not closed, or a future one, needs a segment.
  SegmentCache(size_t capacity_bytes, std::function<bool(SegmentId)> is_pending)
      : capacity_bytes_(capacity_bytes), is_pending_(std::move(is_pending)) {}

  // Returns null if the segment is absent.
  Bytes FindSegment(SegmentId id) const;
  // For a segment that has just been stored.
  void AddNewSegment(SegmentId id, Bytes contents);
  // For a segment that one node's round has needed, and the other nodes will need soon.
  void AddLoadedSegment(SegmentId id, Bytes contents);
  // Keeps the segment until it is erased. Returns false if the pinned ones leave no room for it.
  bool PinSegment(SegmentId id, Bytes contents);
  bool IsPinned(SegmentId id) const;
  std::vector<SegmentId> ListPinnedSegments() const { return {std::from_range, pinned_ids_}; }
  void EraseSegment(SegmentId id);

 private:
  using Queue = std::list<SegmentId>;

  struct Item {
    Bytes contents;
    Queue* queue = nullptr;
    Queue::iterator position;
  };

  void AddSegment(SegmentId id, Bytes contents, Queue& queue);
  SegmentId ChooseVictim() const;

  const size_t capacity_bytes_;
  const std::function<bool(SegmentId)> is_pending_;
  std::map<SegmentId, Item> items_;
  // Oldest first.
  Queue new_ids_;
  Queue loaded_ids_;
  Queue pinned_ids_;
  size_t byte_count_ = 0;
  size_t pinned_byte_count_ = 0;
};

}  // namespace buftree
