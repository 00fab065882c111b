#include "tree/passes/tombstone_matcher.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <ranges>

namespace buftree::tree {
namespace {

// Returns the one that deletes more keys. REQUIRES: both are of one group, or null.
const RangeTombstone* ChooseWider(const RangeTombstone* left, const RangeTombstone* right) {
  if (left == nullptr || right == nullptr) return left != nullptr ? left : right;
  return left->bound && right->bound && left->bound->upper < right->bound->upper ? right : left;
}

}  // namespace

void TombstoneMatcher::Group::SetLeaf(size_t index, const RangeTombstone* tombstone) {
  size_t node = (widest.size() / 2) + index;
  widest[node] = tombstone;
  for (node /= 2; node != 0; node /= 2) {
    widest[node] = ChooseWider(widest[2 * node], widest[(2 * node) + 1]);
  }
}

std::optional<Stamp> TombstoneMatcher::Group::FindDeletion(std::string_view key,
                                                           Stamp stamp) const {
  if (const auto& bound = widest[1]->bound) key = bound->SkipColumns(key);
  const auto has_match = [&](size_t node) {
    const RangeTombstone* tombstone = widest[node];
    return tombstone != nullptr && (!tombstone->bound || key < tombstone->bound->upper);
  };
  if (!has_match(1) || stamp > stamps.back()) return std::nullopt;
  const size_t leaf_count = widest.size() / 2;
  size_t node = leaf_count + (std::ranges::lower_bound(stamps, stamp) - stamps.begin());
  // Moves to the largest subtree that starts where the previous one ends.
  while (!has_match(node)) {
    if (std::has_single_bit(++node)) return std::nullopt;
    node >>= std::countr_zero(node);
  }
  while (node < leaf_count) node = (2 * node) + (has_match(2 * node) ? 0 : 1);
  return stamps[node - leaf_count];
}

void TombstoneMatcher::BuildGroups() {
  waiting_leaves_.reserve(tombstones_.size());
  for (const RangeTombstone& tombstone : tombstones_) {
    Group& group = tombstone.bound ? groups_[tombstone.bound->skipped_widths] : groups_[{}];
    waiting_leaves_.push_back({&tombstone, &group, 0});
  }
  std::ranges::sort(waiting_leaves_, {}, [](const Leaf& leaf) { return leaf.tombstone->stamp; });
  for (Leaf& leaf : waiting_leaves_) {
    leaf.index = leaf.group->stamps.size();
    leaf.group->stamps.push_back(leaf.tombstone->stamp);
  }
  for (Group& group : groups_ | std::views::values) {
    group.widest.resize(2 * std::bit_ceil(group.stamps.size()));
  }
  std::ranges::sort(waiting_leaves_, std::greater(), [](const Leaf& leaf) -> std::string_view {
    return leaf.tombstone->range.lower;
  });
}

void TombstoneMatcher::AdvanceToKey(std::string_view key) {
  if (groups_.empty()) BuildGroups();
  const auto get_upper = [](const Leaf& leaf) -> std::string_view {
    return leaf.tombstone->range.upper;
  };
  while (!active_leaves_.empty() && get_upper(active_leaves_.front()) <= key) {
    std::ranges::pop_heap(active_leaves_, std::greater(), get_upper);
    const Leaf& leaf = active_leaves_.back();
    leaf.group->SetLeaf(leaf.index, nullptr);
    if (leaf.group->widest[1] == nullptr) std::erase(active_groups_, leaf.group);
    active_leaves_.pop_back();
  }
  for (; !waiting_leaves_.empty() && waiting_leaves_.back().tombstone->range.lower <= key;
       waiting_leaves_.pop_back()) {
    const Leaf& leaf = waiting_leaves_.back();
    if (get_upper(leaf) <= key) continue;
    if (leaf.group->widest[1] == nullptr) active_groups_.push_back(leaf.group);
    leaf.group->SetLeaf(leaf.index, leaf.tombstone);
    active_leaves_.push_back(leaf);
    std::ranges::push_heap(active_leaves_, std::greater(), get_upper);
  }
  change_key_ = active_leaves_.empty() ? kEndKey : get_upper(active_leaves_.front());
  if (!waiting_leaves_.empty()) {
    change_key_ =
        std::min<std::string_view>(change_key_, waiting_leaves_.back().tombstone->range.lower);
  }
}

std::optional<Stamp> TombstoneMatcher::FindDeletion(std::string_view key, Stamp stamp) {
  if (key >= change_key_) AdvanceToKey(key);
  std::optional<Stamp> first_stamp;
  for (const Group* group : active_groups_) {
    const std::optional<Stamp> found = group->FindDeletion(key, stamp);
    if (found && (!first_stamp || *found < *first_stamp)) first_stamp = found;
  }
  return first_stamp;
}

bool TombstoneMatcher::IsAmbiguous(std::string_view prefix) const {
  bool is_ambiguous = false;
  for (const Group* group : active_groups_) {
    const std::optional<ColumnBound>& bound = group->widest[1]->bound;
    if (!bound) return false;
    is_ambiguous |= bound->upper.starts_with(bound->SkipColumns(prefix));
  }
  return is_ambiguous;
}

}  // namespace buftree::tree
