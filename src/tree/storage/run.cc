#include "tree/storage/run.h"

#include <algorithm>
#include <string>

#include "base/check.h"

namespace buftree::tree {

std::span<const ExtentPtr> Run::Select(std::string_view lower, std::string_view upper) const {
  if (lower >= upper) return {};
  const auto first = std::ranges::partition_point(
      extents_, [&](const ExtentPtr& extent) { return extent->range().upper <= lower; });
  const auto end = std::partition_point(first, extents_.end(), [&](const ExtentPtr& extent) {
    return extent->range().lower < upper;
  });
  return {first, end};
}

Run Run::Clip(const KeyRange& range) const {
  Run run(Copy(range));
  run.Remove({"", range.lower});
  run.Remove({range.upper});
  return run;
}

ExtentSummary Run::Summarize(const KeyRange& range) const {
  ExtentSummary summary;
  for (const ExtentPtr& extent : Select(range)) summary.Add(extent->index().Summarize(range));
  return summary;
}

ExtentSummary Run::Summarize(const RangeSet& ranges) const {
  ExtentSummary summary;
  for (const KeyRange& range : ranges) summary.Add(Summarize(range));
  return summary;
}

ExtentList Run::Remove(const KeyRange& range) {
  const std::span<const ExtentPtr> selected = Select(range);
  if (selected.empty()) return {};
  ExtentList removed(std::from_range, selected);
  const auto first = extents_.begin() + (selected.data() - extents_.data());
  const auto position = extents_.erase(first, first + std::ssize(removed));
  ExtentList remainders;
  for (const ExtentPtr& extent : removed) {
    bytes_ -= extent->summary().bytes;
    if (extent->range().lower < range.lower) remainders.push_back(extent->Clip({"", range.lower}));
    if (extent->range().upper > range.upper) remainders.push_back(extent->Clip({range.upper}));
  }
  for (const ExtentPtr& extent : remainders) bytes_ += extent->summary().bytes;
  extents_.insert_range(position, remainders);
  return removed;
}

ExtentList::const_iterator Run::FindInsertPosition(const Extent& first) const {
  return std::ranges::partition_point(extents_, [&](const ExtentPtr& extent) {
    return extent->range().lower <= first.range().lower;
  });
}

bool Run::CanInsert(const ExtentList& extents) const {
  if (extents.empty()) return true;
  const auto overlaps = [](const ExtentPtr& left, const ExtentPtr& right) {
    return left->range().upper > right->range().lower &&
           left->range().upper > GetSuccessor(right->range().lower);
  };
  const auto position = FindInsertPosition(*extents.front());
  return std::ranges::adjacent_find(extents, overlaps) == extents.end() &&
         (position == extents_.begin() || !overlaps(position[-1], extents.front())) &&
         (position == extents_.end() || !overlaps(extents.back(), *position));
}

void Run::Insert(const ExtentList& extents) {
  if (extents.empty()) return;
  BUFTREE_CHECK(CanInsert(extents));
  extents_.insert_range(FindInsertPosition(*extents.front()), extents);
  for (const ExtentPtr& extent : extents) bytes_ += extent->summary().bytes;
}

ExtentList ApplyEdit(const RunEdit& edit, RunMap& runs) {
  ExtentList removed;
  for (const RunId id : edit.source_ids) {
    const auto source = runs.find(id);
    if (source == runs.end()) continue;
    removed.append_range(source->second.Remove(edit.range));
    if (source->second.IsEmpty()) runs.erase(source);
  }
  if (!edit.added_extents.empty()) runs[edit.target_id].Insert(edit.added_extents);
  return removed;
}

const Run& GetRun(const RunMap& runs, RunId id) {
  static const Run empty_run;
  const auto run = runs.find(id);
  return run == runs.end() ? empty_run : run->second;
}

}  // namespace buftree::tree
