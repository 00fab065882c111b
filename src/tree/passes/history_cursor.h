#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <vector>

#include "tree/passes/merging_cursor.h"

namespace buftree::tree {

// Joins the current versions of a key range and its frozen snapshots into one history, in entry
// order, that serves the readers of all of them. Its calls block. Not thread-safe.
//
// Merges have purged tombstones and stamps since a snapshot was frozen. Where the oldest state of a
// key in one input differs from the next older input, the cursor therefore returns that state, as a
// record or a tombstone, with the lowest stamp that no reader of the older input sees.
class HistoryCursor {
 public:
  // `inputs` has the current versions, then the snapshots from the newest to the oldest. The
  // highest reader of inputs[i] has `last_stamps[i]`. Keeps the reference.
  HistoryCursor(std::deque<MergingCursor>& inputs, std::vector<Stamp> last_stamps);

  // These are described in MergingCursor. Every entry has its value.
  bool IsValid() const { return is_valid_; }
  static bool IsPlaceholder() { return false; }
  static bool LoadValue() { return true; }
  const Entry& entry() const { return entry_; }
  KeyPrefix GetKeyPrefix() const { return KeyPrefix(entry_.key); }
  bool IsPatched() const { return is_at_input_entry_ && inputs_[input_index_].IsPatched(); }
  Entry GetPatch() const { return inputs_[input_index_].GetPatch(); }
  void Next();

 private:
  // Moves to the lowest key that remains. Returns false if there is none.
  bool StartNextKey();
  // Moves an input to its next version of the current key that precedes its highest reader. Returns
  // null if there is none.
  const Entry* FindVersion(size_t index);
  // Sets `entry_` to the next version of the current key. Returns false if there is none.
  bool LoadNextVersion();

  std::deque<MergingCursor>& inputs_;
  const std::vector<Stamp> last_stamps_;
  std::string key_;
  size_t input_index_;
  // Whether `entry_` is at the position of inputs_[input_index_].
  bool is_at_input_entry_ = false;
  bool is_valid_ = false;
  Entry entry_;
};

}  // namespace buftree::tree
