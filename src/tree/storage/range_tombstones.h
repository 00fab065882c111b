#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "block/range_tombstone.h"

namespace buftree::tree {

using TombstoneList = std::vector<RangeTombstone>;

// Returns the memory that `tombstone` takes in a RangeTombstones.
size_t ComputeMemoryBytes(const RangeTombstone& tombstone);

// A set of range tombstones, in an interval tree. A call takes logarithmic time for each tombstone
// that it adds, removes or returns, however they overlap. An `end_stamp` restricts it to the
// tombstones below that stamp.
class RangeTombstones {
 public:
  // Returns false to end the visit.
  using Visitor = std::function<bool(const RangeTombstone&)>;

  static constexpr Stamp kAllStamps = UINT64_MAX;

  RangeTombstones() = default;
  RangeTombstones(const RangeTombstones& other);
  RangeTombstones(RangeTombstones&&) = default;
  RangeTombstones& operator=(const RangeTombstones& other);
  RangeTombstones& operator=(RangeTombstones&&) = default;

  // Joins it with the parts of the same tombstone that it overlaps or touches.
  void Add(RangeTombstone tombstone);
  void Remove(const KeyRange& range, Stamp end_stamp = kAllStamps);

  // Visits those that overlap `range`, unclipped, by lower key and stamp. Returns false if `visit`
  // has.
  bool Visit(const KeyRange& range, Stamp end_stamp, const Visitor& visit) const;
  // Returns the parts within `range`.
  TombstoneList Select(const KeyRange& range, Stamp end_stamp = kAllStamps) const;
  bool Overlaps(const KeyRange& range, Stamp end_stamp = kAllStamps) const;

  bool IsEmpty() const { return root_ == nullptr; }
  size_t memory_bytes() const { return memory_bytes_; }

 private:
  // Of a treap, which is ordered by lower key and stamp, and is a max-heap of random priorities.
  struct Node {
    // Recomputes the summaries after a change of the children.
    void Update();

    RangeTombstone tombstone;
    uint64_t priority = 0;
    std::unique_ptr<Node> left;
    std::unique_ptr<Node> right;
    // The summaries of the subtree.
    const std::string* max_upper = nullptr;
    Stamp min_stamp = 0;
  };
  using NodePtr = std::unique_ptr<Node>;

  static void InsertNode(NodePtr node, NodePtr& root);
  static NodePtr ExtractNode(const RangeTombstone& tombstone, NodePtr& root);
  static NodePtr JoinSubtrees(NodePtr left, NodePtr right);
  static bool VisitSubtree(const Node* root, const KeyRange& range, Stamp end_stamp,
                           const Visitor& visit);

  void Insert(RangeTombstone tombstone);
  // REQUIRES: `tombstone` is that of a node.
  RangeTombstone Extract(const RangeTombstone& tombstone);

  NodePtr root_;
  // The nodes' tombstones, by stamp and lower key. Those of one stamp neither overlap nor touch.
  std::map<std::pair<Stamp, std::string_view>, const RangeTombstone*> parts_;
  std::minstd_rand priorities_;
  size_t memory_bytes_ = 0;
};

}  // namespace buftree::tree
