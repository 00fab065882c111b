#include "tree/passes/tombstone_matcher.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <ranges>
#include <utility>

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

void TombstoneMatcher::BuildMaskedMatchers() {
  if (std::ranges::all_of(tombstones_, std::logical_not(), &RangeTombstone::mask)) return;
  std::map<KeyMask, TombstoneMatcher*> matchers = {{nullptr, this}};
  for (RangeTombstone& tombstone : std::exchange(tombstones_, {})) {
    const KeyMask mask = std::exchange(tombstone.mask, nullptr);
    TombstoneMatcher*& matcher = matchers[mask];
    if (matcher == nullptr) {
      auto equal = std::ranges::find_if(
          masked_matchers_, [&](const MaskedMatcher& other) { return *other.mask == *mask; });
      if (equal == masked_matchers_.end()) {
        equal = masked_matchers_.emplace(equal, mask,
                                         std::make_unique<TombstoneMatcher>(TombstoneList()));
      }
      matcher = equal->matcher.get();
    }
    matcher->tombstones_.push_back(std::move(tombstone));
  }
}

void TombstoneMatcher::BuildGroups() {
  leaves_.reserve(tombstones_.size());
  for (const RangeTombstone& tombstone : tombstones_) {
    Group& group = tombstone.bound ? groups_[tombstone.bound->skipped_widths] : groups_[{}];
    leaves_.push_back({&tombstone, &group, 0});
  }
  std::ranges::sort(leaves_, {}, [](const Leaf& leaf) { return leaf.tombstone->stamp; });
  for (Leaf& leaf : leaves_) {
    leaf.index = leaf.group->stamps.size();
    leaf.group->stamps.push_back(leaf.tombstone->stamp);
  }
  for (Group& group : groups_ | std::views::values) {
    group.widest.resize(2 * std::bit_ceil(group.stamps.size()));
  }
  std::ranges::sort(leaves_, {}, [](const Leaf& leaf) -> std::string_view {
    return leaf.tombstone->range.lower;
  });
}

void TombstoneMatcher::AdvanceToKey(std::string_view key) {
  if (!std::exchange(is_built_, true)) {
    BuildMaskedMatchers();
    BuildGroups();
  }
  const auto get_upper = [](const Leaf& leaf) -> std::string_view {
    return leaf.tombstone->range.upper;
  };
  while (!active_leaves_.empty() && get_upper(active_leaves_.front()) <= key) {
    std::ranges::pop_heap(active_leaves_, std::greater(), get_upper);
    const Leaf& leaf = active_leaves_.back();
    min_key_ = std::max(min_key_, get_upper(leaf));
    leaf.group->SetLeaf(leaf.index, nullptr);
    if (leaf.group->widest[1] == nullptr) std::erase(active_groups_, leaf.group);
    active_leaves_.pop_back();
  }
  while (started_count_ < leaves_.size() && leaves_[started_count_].tombstone->range.lower <= key) {
    const Leaf& leaf = leaves_[started_count_++];
    const bool has_ended = get_upper(leaf) <= key;
    min_key_ = std::max<std::string_view>(
        min_key_, has_ended ? get_upper(leaf) : leaf.tombstone->range.lower);
    if (has_ended) continue;
    if (leaf.group->widest[1] == nullptr) active_groups_.push_back(leaf.group);
    leaf.group->SetLeaf(leaf.index, leaf.tombstone);
    active_leaves_.push_back(leaf);
    std::ranges::push_heap(active_leaves_, std::greater(), get_upper);
  }
  change_key_ = active_leaves_.empty() ? kEndKey : get_upper(active_leaves_.front());
  if (started_count_ < leaves_.size()) {
    change_key_ =
        std::min<std::string_view>(change_key_, leaves_[started_count_].tombstone->range.lower);
  }
}

void TombstoneMatcher::RewindToKey(std::string_view key) {
  if (key >= min_key_) return;
  for (const Leaf& leaf : active_leaves_) leaf.group->SetLeaf(leaf.index, nullptr);
  active_leaves_.clear();
  active_groups_.clear();
  started_count_ = 0;
  min_key_ = change_key_ = {};
}

std::optional<Stamp> TombstoneMatcher::FindDeletion(std::string_view key, Stamp stamp) {
  if (key >= change_key_) AdvanceToKey(key);
  std::optional<Stamp> first_stamp;
  const auto include = [&](std::optional<Stamp> found) {
    if (found && (!first_stamp || *found < *first_stamp)) first_stamp = found;
  };
  for (const Group* group : active_groups_) include(group->FindDeletion(key, stamp));
  for (const auto& [mask, matcher] : masked_matchers_) {
    if (!mask->Contains(key)) continue;
    // The table keys start again in each stripe.
    const std::string_view table_key = ViewTableKey(key, table_key_buffer_);
    matcher->RewindToKey(table_key);
    include(matcher->FindDeletion(table_key, stamp));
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
  std::string buffer;
  for (const auto& [mask, matcher] : masked_matchers_) {
    is_ambiguous |= mask->Contains(prefix) && matcher->IsAmbiguous(ViewTableKey(prefix, buffer));
  }
  return is_ambiguous;
}

}  // namespace buftree::tree
