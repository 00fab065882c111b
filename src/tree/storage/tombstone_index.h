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

// Returns the memory that `tombstone` takes in a TombstoneIndex.
size_t ComputeMemoryBytes(const RangeTombstone& tombstone);

// An interval tree of range tombstones, which ignores their masks. A call takes logarithmic time
// for each tombstone that it adds, removes or returns, however they overlap. An `end_stamp`
// restricts it to the tombstones below that stamp.
class TombstoneIndex {
 public:
  // Returns false to end the visit.
  using Visitor = std::function<bool(const RangeTombstone&)>;

  TombstoneIndex() = default;
  TombstoneIndex(const TombstoneIndex& other);
  TombstoneIndex(TombstoneIndex&&) = default;
  TombstoneIndex& operator=(const TombstoneIndex& other);
  TombstoneIndex& operator=(TombstoneIndex&&) = default;

  // Joins it with the parts of the same tombstone that it overlaps or touches.
  void Add(RangeTombstone tombstone);
  void Remove(const KeyRange& range, Stamp end_stamp);
  // Removes the parts with `stamp`, and returns their ranges.
  std::vector<KeyRange> ExtractStamp(Stamp stamp);

  // Visits those that overlap `range`, unclipped, by lower key and stamp. Returns false if `visit`
  // has.
  bool Visit(const KeyRange& range, Stamp end_stamp, const Visitor& visit) const;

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
