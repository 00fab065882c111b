#include "tree/storage/tombstone_index.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <tuple>
#include <utility>

namespace buftree::tree {
namespace {

bool IsBefore(const RangeTombstone& left, const RangeTombstone& right) {
  return std::tie(left.range.lower, left.stamp) < std::tie(right.range.lower, right.stamp);
}

}  // namespace

size_t ComputeMemoryBytes(const RangeTombstone& tombstone) {
  // The rest of the two nodes, and the heap's headers.
  constexpr size_t kOverheadBytes = 144;
  return sizeof tombstone + kOverheadBytes + tombstone.range.lower.size() +
         tombstone.range.upper.size() + (tombstone.bound ? tombstone.bound->upper.size() : 0);
}

void TombstoneIndex::Node::Update() {
  max_upper = &tombstone.range.upper;
  min_stamp = tombstone.stamp;
  for (const Node* child : {left.get(), right.get()}) {
    if (child == nullptr) continue;
    if (*child->max_upper > *max_upper) max_upper = child->max_upper;
    min_stamp = std::min(min_stamp, child->min_stamp);
  }
}

void TombstoneIndex::InsertNode(NodePtr node, NodePtr& root) {
  if (root == nullptr) {
    root = std::move(node);
  } else {
    const bool goes_left = IsBefore(node->tombstone, root->tombstone);
    NodePtr& child = goes_left ? root->left : root->right;
    InsertNode(std::move(node), child);
    if (child->priority > root->priority) {
      NodePtr pivot = std::exchange(child, nullptr);
      NodePtr& inner = goes_left ? pivot->right : pivot->left;
      child = std::exchange(inner, nullptr);
      root->Update();
      inner = std::exchange(root, std::move(pivot));
    }
  }
  root->Update();
}

TombstoneIndex::NodePtr TombstoneIndex::JoinSubtrees(NodePtr left, NodePtr right) {
  if (left == nullptr) return right;
  if (right == nullptr) return left;
  if (left->priority > right->priority) {
    left->right = JoinSubtrees(std::move(left->right), std::move(right));
    left->Update();
    return left;
  }
  right->left = JoinSubtrees(std::move(left), std::move(right->left));
  right->Update();
  return right;
}

TombstoneIndex::NodePtr TombstoneIndex::ExtractNode(const RangeTombstone& tombstone,
                                                    NodePtr& root) {
  if (&root->tombstone == &tombstone) {
    return std::exchange(root, JoinSubtrees(std::move(root->left), std::move(root->right)));
  }
  NodePtr node =
      ExtractNode(tombstone, IsBefore(tombstone, root->tombstone) ? root->left : root->right);
  root->Update();
  return node;
}

bool TombstoneIndex::VisitSubtree(const Node* root, const KeyRange& range, Stamp end_stamp,
                                  const Visitor& visit) {
  if (root == nullptr || root->min_stamp >= end_stamp || *root->max_upper <= range.lower) {
    return true;
  }
  if (!VisitSubtree(root->left.get(), range, end_stamp, visit)) return false;
  const RangeTombstone& tombstone = root->tombstone;
  if (tombstone.range.lower >= range.upper) return true;
  if (tombstone.stamp < end_stamp && tombstone.range.upper > range.lower && !visit(tombstone)) {
    return false;
  }
  return VisitSubtree(root->right.get(), range, end_stamp, visit);
}

TombstoneIndex::TombstoneIndex(const TombstoneIndex& other) {
  for (const RangeTombstone* tombstone : other.parts_ | std::views::values) Insert(*tombstone);
}

TombstoneIndex& TombstoneIndex::operator=(const TombstoneIndex& other) {
  *this = TombstoneIndex(other);
  return *this;
}

void TombstoneIndex::Insert(RangeTombstone tombstone) {
  memory_bytes_ += ComputeMemoryBytes(tombstone);
  auto node = std::make_unique<Node>(std::move(tombstone), priorities_());
  parts_[{node->tombstone.stamp, node->tombstone.range.lower}] = &node->tombstone;
  InsertNode(std::move(node), root_);
}

RangeTombstone TombstoneIndex::Extract(const RangeTombstone& tombstone) {
  memory_bytes_ -= ComputeMemoryBytes(tombstone);
  parts_.erase({tombstone.stamp, tombstone.range.lower});
  return std::move(ExtractNode(tombstone, root_)->tombstone);
}

void TombstoneIndex::Add(RangeTombstone tombstone) {
  KeyRange& range = tombstone.range;
  if (range.IsEmpty()) return;
  for (const auto end = parts_.upper_bound({tombstone.stamp, range.upper});
       end != parts_.begin();) {
    const RangeTombstone& part = *std::prev(end)->second;
    if (part.stamp != tombstone.stamp || part.range.upper < range.lower) break;
    const KeyRange other = Extract(part).range;
    range = {std::min(range.lower, other.lower), std::max(range.upper, other.upper)};
  }
  Insert(std::move(tombstone));
}

void TombstoneIndex::Remove(const KeyRange& range, Stamp end_stamp) {
  std::vector<const RangeTombstone*> selected;
  Visit(range, end_stamp, [&](const RangeTombstone& tombstone) {
    selected.push_back(&tombstone);
    return true;
  });
  for (const RangeTombstone* tombstone : selected) {
    RangeTombstone whole = Extract(*tombstone);
    if (whole.range.lower < range.lower) {
      Insert({{whole.range.lower, range.lower}, whole.stamp, whole.bound});
    }
    whole.range.lower = range.upper;
    if (!whole.range.IsEmpty()) Insert(std::move(whole));
  }
}

std::vector<KeyRange> TombstoneIndex::ExtractStamp(Stamp stamp) {
  std::vector<KeyRange> ranges;
  for (auto part = parts_.lower_bound({stamp, ""});
       part != parts_.end() && part->first.first == stamp;) {
    ranges.push_back(Extract(*(part++)->second).range);
  }
  return ranges;
}

bool TombstoneIndex::Visit(const KeyRange& range, Stamp end_stamp, const Visitor& visit) const {
  return range.IsEmpty() || VisitSubtree(root_.get(), range, end_stamp, visit);
}

}  // namespace buftree::tree
