#include "tree/storage/range_tombstones.h"

#include <algorithm>
#include <utility>

namespace buftree::tree {

size_t ComputeMemoryBytes(const RangeTombstone& tombstone) {
  // The map's node with its key, and the heap's headers.
  constexpr size_t kOverheadBytes = 128;
  return sizeof tombstone + kOverheadBytes + tombstone.range.lower.size() +
         (2 * tombstone.range.upper.size()) + (tombstone.bound ? tombstone.bound->upper.size() : 0);
}

void RangeTombstones::Insert(RangeTombstone tombstone, Layer& layer) {
  memory_bytes_ += ComputeMemoryBytes(tombstone);
  std::string upper = tombstone.range.upper;
  layer.emplace(std::move(upper), std::move(tombstone));
}

RangeTombstone RangeTombstones::Extract(Layer::iterator position, Layer& layer) {
  memory_bytes_ -= ComputeMemoryBytes(position->second);
  return std::move(layer.extract(position).mapped());
}

void RangeTombstones::Add(RangeTombstone tombstone) {
  KeyRange& range = tombstone.range;
  if (range.IsEmpty()) return;
  for (Layer& layer : layers_) {
    for (auto next = layer.lower_bound(range.lower);
         next != layer.end() && next->second.range.lower <= range.upper;) {
      const auto position = next++;
      if (position->second.stamp != tombstone.stamp) continue;
      const KeyRange other = Extract(position, layer).range;
      range = {std::min(range.lower, other.lower), std::max(range.upper, other.upper)};
    }
  }
  auto layer = std::ranges::find_if(layers_, [&](const Layer& candidate) {
    const auto next = candidate.upper_bound(range.lower);
    return next == candidate.end() || next->second.range.lower >= range.upper;
  });
  if (layer == layers_.end()) layer = layers_.emplace(layer);
  Insert(std::move(tombstone), *layer);
}

void RangeTombstones::Remove(const KeyRange& range) {
  if (range.IsEmpty()) return;
  for (Layer& layer : layers_) {
    for (auto next = layer.upper_bound(range.lower);
         next != layer.end() && next->second.range.lower < range.upper;) {
      const RangeTombstone whole = Extract(next++, layer);
      for (const KeyRange& part : RangeSet(whole.range).Subtract(RangeSet(range))) {
        Insert({part, whole.stamp, whole.bound}, layer);
      }
    }
  }
  std::erase_if(layers_, [](const Layer& layer) { return layer.empty(); });
}

TombstoneList RangeTombstones::Select(const KeyRange& range) const {
  TombstoneList selected;
  if (range.IsEmpty()) return selected;
  for (const Layer& layer : layers_) {
    for (auto next = layer.upper_bound(range.lower);
         next != layer.end() && next->second.range.lower < range.upper; ++next) {
      const RangeTombstone& whole = next->second;
      selected.push_back({whole.range.Intersect(range), whole.stamp, whole.bound});
    }
  }
  return selected;
}

}  // namespace buftree::tree
