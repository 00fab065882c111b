#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "block/range_tombstone.h"

namespace buftree::tree {

using TombstoneList = std::vector<RangeTombstone>;

// Returns the memory that `tombstone` takes in a RangeTombstones.
size_t ComputeMemoryBytes(const RangeTombstone& tombstone);

// A set of range tombstones, indexed by key. A call takes logarithmic time for each tombstone that
// covers the most covered key.
class RangeTombstones {
 public:
  // Joins it with the parts of the same tombstone that it overlaps or touches.
  void Add(RangeTombstone tombstone);
  void Remove(const KeyRange& range);

  // Returns the parts within `range`.
  TombstoneList Select(const KeyRange& range) const;

  bool IsEmpty() const { return memory_bytes_ == 0; }
  size_t memory_bytes() const { return memory_bytes_; }

 private:
  // Tombstones that do not overlap, by upper key.
  using Layer = std::map<std::string, RangeTombstone>;

  void Insert(RangeTombstone tombstone, Layer& layer);
  RangeTombstone Extract(Layer::iterator position, Layer& layer);

  std::vector<Layer> layers_;
  size_t memory_bytes_ = 0;
};

}  // namespace buftree::tree
