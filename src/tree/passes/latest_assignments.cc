#include "tree/passes/latest_assignments.h"

#include <algorithm>
#include <ranges>

namespace buftree::tree {

void LatestAssignments::AddPatch(const Entry& patch) {
  patch_.Decode(patch.value);
  for (const auto& [position, mask, bytes] : patch_.assignments) {
    const auto [entry, is_new] = columns_.try_emplace({position, mask});
    Column& column = entry->second;
    column.min_stamp = is_new ? patch.stamp : std::min(column.min_stamp, patch.stamp);
    if (!is_new && !column.is_missing) continue;
    missing_count_ -= std::exchange(column.is_missing, false) ? 1 : 0;
    column.bytes = bytes;
    column.stamp = patch.stamp;
  }
}

void LatestAssignments::ExcludeLaterPatches(Stamp stamp) {
  std::erase_if(columns_, [&](const auto& entry) { return entry.second.min_stamp > stamp; });
  for (Column& column : columns_ | std::views::values) {
    column.is_missing = column.stamp > stamp;
    missing_count_ += column.is_missing ? 1 : 0;
  }
}

std::string LatestAssignments::EncodePatch() {
  patch_.assignments.clear();
  for (const auto& [id, column] : columns_) {
    patch_.assignments.push_back({id.first, id.second, column.bytes});
  }
  std::string encoded;
  patch_.AppendTo(encoded);
  return encoded;
}

}  // namespace buftree::tree
