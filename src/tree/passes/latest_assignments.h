#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "block/entry.h"
#include "block/value_patch.h"

namespace buftree::tree {

// The combined effect of a key's consecutive patches up to a descending stamp. It keeps the latest
// assignment of each column, so only the columns that later patches assigned are searched again.
// Not thread-safe.
class LatestAssignments {
 public:
  // Takes the next older patch. The first pass must see all patches. A later one starts at the
  // stamp of ExcludeLaterPatches, and can stop once HasMissingColumns() is false.
  void AddPatch(const Entry& patch);
  // REQUIRES: the last pass is complete, and `stamp` is not above that of an earlier call.
  void ExcludeLaterPatches(Stamp stamp);
  bool HasMissingColumns() const { return missing_count_ != 0; }

  // Returns one patch with all assignments. REQUIRES: !HasMissingColumns().
  std::string EncodePatch();

 private:
  struct Column {
    std::string bytes;
    // Of the patch that has assigned `bytes`, and of the oldest one that assigns the column.
    Stamp stamp = 0;
    Stamp min_stamp = 0;
    bool is_missing = false;
  };

  // By position and mask.
  std::map<std::pair<uint32_t, uint8_t>, Column> columns_;
  size_t missing_count_ = 0;
  ValuePatch patch_;
};

}  // namespace buftree::tree
