#include "node/segment_cache.h"

#include <iterator>

namespace buftree {
namespace {

constexpr size_t kItemOverheadBytes = 256;

}  // namespace

Bytes SegmentCache::FindSegment(SegmentId id) const {
  const auto item = items_.find(id);
  return item == items_.end() ? nullptr : item->second.contents;
}

void SegmentCache::AddNewSegment(SegmentId id, Bytes contents) {
  AddSegment(id, std::move(contents), new_ids_);
}

void SegmentCache::AddLoadedSegment(SegmentId id, Bytes contents) {
  AddSegment(id, std::move(contents), loaded_ids_);
}

bool SegmentCache::PinSegment(SegmentId id, Bytes contents) {
  if (IsPinned(id)) return true;
  const size_t byte_count = contents->size() + kItemOverheadBytes;
  if (pinned_byte_count_ + byte_count > capacity_bytes_) return false;
  pinned_byte_count_ += byte_count;
  AddSegment(id, std::move(contents), pinned_ids_);
  return true;
}

bool SegmentCache::IsPinned(SegmentId id) const {
  const auto item = items_.find(id);
  return item != items_.end() && item->second.queue == &pinned_ids_;
}

void SegmentCache::AddSegment(SegmentId id, Bytes contents, Queue& queue) {
  if (IsPinned(id)) return;
  EraseSegment(id);
  byte_count_ += contents->size() + kItemOverheadBytes;
  items_[id] = {std::move(contents), &queue, queue.insert(queue.end(), id)};
  while (byte_count_ > capacity_bytes_) EraseSegment(ChooseVictim());
}

void SegmentCache::EraseSegment(SegmentId id) {
  const auto item = items_.extract(id);
  if (item.empty()) return;
  const size_t byte_count = item.mapped().contents->size() + kItemOverheadBytes;
  byte_count_ -= byte_count;
  if (item.mapped().queue == &pinned_ids_) pinned_byte_count_ -= byte_count;
  item.mapped().queue->erase(item.mapped().position);
}

SegmentId SegmentCache::ChooseVictim() const {
  if (new_ids_.empty() || (!loaded_ids_.empty() && !is_pending_(loaded_ids_.front()))) {
    return loaded_ids_.front();
  }
  return is_pending_(new_ids_.front()) ? new_ids_.back() : new_ids_.front();
}

}  // namespace buftree
