#include "tree/storage/range_tombstones.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <memory>

namespace buftree::tree {
namespace {

bool AreEqual(const KeyMask& left, const KeyMask& right) {
  return left == right || *left == *right;
}

// Visits the tombstones whose table keys overlap those of `stored_keys`.
bool VisitMasked(const TombstoneIndex& tombstones, const RangeSet& stored_keys, Stamp end_stamp,
                 const TombstoneIndex::Visitor& visit) {
  if (stored_keys.IsEmpty()) return true;
  const RangeSet table_keys = CoverTableKeys(stored_keys);
  const KeyRange hull{table_keys.begin()->lower, std::prev(table_keys.end())->upper};
  return tombstones.Visit(hull, end_stamp, [&](const RangeTombstone& tombstone) {
    return !table_keys.Overlaps(tombstone.range.lower, tombstone.range.upper) || visit(tombstone);
  });
}

bool EndVisit(const RangeTombstone& /*tombstone*/) { return false; }

}  // namespace

size_t RangeTombstones::FindOrAddGroup(const KeyMask& mask) {
  for (size_t index = 0; index < groups_.size(); ++index) {
    if (AreEqual(groups_[index].mask, mask)) return index;
  }
  size_t mask_bytes = sizeof(Group);
  for (const KeyRange& range : *mask) {
    mask_bytes += sizeof range + range.lower.size() + range.upper.size();
  }
  groups_.push_back({mask, mask_bytes});
  return groups_.size() - 1;
}

void RangeTombstones::EraseEmptyGroups() {
  std::erase_if(groups_, [](const Group& group) { return group.tombstones.IsEmpty(); });
}

void RangeTombstones::AddAll(TombstoneList tombstones) {
  // By the mask of a tombstone, and that of its earlier part or null.
  std::map<std::pair<KeyMask, KeyMask>, size_t> group_indexes;
  for (RangeTombstone& tombstone : tombstones) {
    const KeyMask mask = std::exchange(tombstone.mask, nullptr);
    if (mask == nullptr) {
      unmasked_.Add(std::move(tombstone));
      continue;
    }
    KeyMask earlier_mask;
    for (Group& group : groups_) {
      for (const KeyRange& part : group.tombstones.ExtractStamp(tombstone.stamp)) {
        KeyRange& range = tombstone.range;
        range = {std::min(range.lower, part.lower), std::max(range.upper, part.upper)};
        earlier_mask = group.mask;
      }
    }
    const auto [group_index, is_new] = group_indexes.try_emplace({mask, earlier_mask});
    if (is_new && earlier_mask != nullptr) {
      RangeSet keys = *earlier_mask;
      keys.Add(*mask);
      group_index->second = FindOrAddGroup(std::make_shared<const RangeSet>(std::move(keys)));
    } else if (is_new) {
      group_index->second = FindOrAddGroup(mask);
    }
    groups_[group_index->second].tombstones.Add(std::move(tombstone));
  }
  EraseEmptyGroups();
}

void RangeTombstones::Remove(const KeyRange& range, Stamp end_stamp) {
  unmasked_.Remove(range, end_stamp);
  TombstoneList remainders;
  for (Group& group : groups_) {
    if (VisitMasked(group.tombstones, RangeSet(range).Intersect(*group.mask), end_stamp,
                    EndVisit)) {
      continue;
    }
    // Those outside `range` get the new mask too, so that the number of masks stays small.
    const auto mask = std::make_shared<const RangeSet>(group.mask->Subtract(RangeSet(range)));
    VisitMasked(group.tombstones, *mask, end_stamp, [&](const RangeTombstone& tombstone) {
      remainders.emplace_back(tombstone).mask = mask;
      return true;
    });
    group.tombstones.Remove({}, end_stamp);
  }
  EraseEmptyGroups();
  AddAll(std::move(remainders));
}

bool RangeTombstones::Visit(const KeyRange& range, Stamp end_stamp,
                            const TombstoneIndex::Visitor& visit) const {
  const auto visit_unmasked = [&](const RangeTombstone& whole) {
    return visit({whole.range.Intersect(range), whole.stamp, whole.bound});
  };
  const auto visit_group = [&](const Group& group) {
    if (!group.mask->Overlaps(range.lower, range.upper)) return true;
    const auto mask = std::make_shared<const RangeSet>(RangeSet(range).Intersect(*group.mask));
    return VisitMasked(group.tombstones, *mask, end_stamp, [&](const RangeTombstone& whole) {
      return visit({whole.range, whole.stamp, whole.bound, mask});
    });
  };
  return unmasked_.Visit(range, end_stamp, visit_unmasked) &&
         std::ranges::all_of(groups_, visit_group);
}

TombstoneList RangeTombstones::Select(const KeyRange& range, Stamp end_stamp) const {
  TombstoneList selected;
  Visit(range, end_stamp, [&](const RangeTombstone& part) {
    selected.push_back(part);
    return true;
  });
  return selected;
}

bool RangeTombstones::Overlaps(const KeyRange& range, Stamp end_stamp) const {
  return !Visit(range, end_stamp, EndVisit);
}

KeyMask RangeTombstones::ShareMask(const KeyMask& mask) const {
  const auto group =
      std::ranges::find_if(groups_, [&](const Group& other) { return AreEqual(other.mask, mask); });
  return group != groups_.end() ? group->mask : mask;
}

size_t RangeTombstones::memory_bytes() const {
  size_t bytes = unmasked_.memory_bytes();
  for (const Group& group : groups_) bytes += group.mask_bytes + group.tombstones.memory_bytes();
  return bytes;
}

}  // namespace buftree::tree
