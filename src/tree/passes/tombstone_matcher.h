#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tree/storage/range_tombstones.h"

namespace buftree::tree {

// Finds the range tombstones that delete the keys of an ascending sequence, in logarithmic time for
// each key and each tombstone. A tombstone with a mask may cost that once per stripe. The first
// call sorts them; the constructor does no work. Not thread-safe.
class TombstoneMatcher {
 public:
  explicit TombstoneMatcher(TombstoneList tombstones) : tombstones_(std::move(tombstones)) {}
  TombstoneMatcher(const TombstoneMatcher&) = delete;
  TombstoneMatcher& operator=(const TombstoneMatcher&) = delete;

  // Returns the lowest stamp from `stamp` on at which `key` is deleted.
  // REQUIRES: `key` is not below that of an earlier call.
  std::optional<Stamp> FindDeletion(std::string_view key, Stamp stamp);

  // Returns whether `prefix`, the key of the last call, ends before it decides a ColumnBound.
  bool IsAmbiguous(std::string_view prefix) const;

 private:
  // The tombstones whose bounds compare the same column, or those without a bound. One is active
  // while its range contains the current key.
  struct Group {
    // Replaces the leaf of stamps[index].
    void SetLeaf(size_t index, const RangeTombstone* tombstone);
    // As TombstoneMatcher::FindDeletion. REQUIRES: a tombstone is active.
    std::optional<Stamp> FindDeletion(std::string_view key, Stamp stamp) const;

    // Ascending.
    std::vector<Stamp> stamps;
    // A segment tree over `stamps` with its root at index 1. Each node has the active tombstone
    // with the highest bound, or null.
    std::vector<const RangeTombstone*> widest;
  };

  struct Leaf {
    const RangeTombstone* tombstone;
    Group* group;
    size_t index;
  };

  // The tombstones with one mask. Their matcher takes table keys.
  struct MaskedMatcher {
    KeyMask mask;
    std::unique_ptr<TombstoneMatcher> matcher;
  };

  // Moves the tombstones with a mask to `masked_matchers_`.
  void BuildMaskedMatchers();
  void BuildGroups();
  void AdvanceToKey(std::string_view key);
  // Permits a call with `key`, which may be below that of an earlier one.
  void RewindToKey(std::string_view key);

  TombstoneList tombstones_;
  bool is_built_ = false;
  std::vector<MaskedMatcher> masked_matchers_;
  std::string table_key_buffer_;
  // By ColumnBound::skipped_widths, which is empty for those without a bound.
  std::map<std::vector<uint16_t>, Group> groups_;
  std::vector<const Group*> active_groups_;
  // By ascending lower key. Those from `started_count_` on have not started.
  std::vector<Leaf> leaves_;
  size_t started_count_ = 0;
  // A min-heap by upper key.
  std::vector<Leaf> active_leaves_;
  // The active tombstones are the same for all keys from `min_key_` up to `change_key_`.
  std::string_view min_key_;
  std::string_view change_key_;
};

}  // namespace buftree::tree
