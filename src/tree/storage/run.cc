#include "tree/storage/run.h"

#include <algorithm>
#include <string>
#include <utility>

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

Run Run::Clip(const KeyRange& range, Stamp tombstone_end_stamp) const {
  Run run(Copy(range));
  run.Remove({"", range.lower});
  run.Remove({range.upper});
  run.AddTombstones(tombstones_.Select(range, tombstone_end_stamp));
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

uint64_t Run::EstimateBytes(const KeyRange& range) const {
  std::span<const ExtentPtr> extents = Select(range);
  uint64_t bytes = 0;
  for (; !extents.empty() && extents.front()->range().lower < range.lower;
       extents = extents.subspan(1)) {
    bytes += extents.front()->index().Summarize(range).bytes;
  }
  for (; !extents.empty() && extents.back()->range().upper > range.upper;
       extents = extents.first(extents.size() - 1)) {
    bytes += extents.back()->index().Summarize(range).bytes;
  }
  if (extents.empty()) return bytes;
  const size_t first = extents.data() - extents_.data();
  return bytes + end_bytes_[first + extents.size() - 1] - (first == 0 ? 0 : end_bytes_[first - 1]);
}

void Run::UpdateEndBytes(size_t first_index, size_t removed_count, size_t added_count) {
  const auto get_begin_bytes = [this](size_t index) {
    return index == 0 ? 0 : end_bytes_[index - 1];
  };
  const uint64_t previous_bytes = get_begin_bytes(first_index + removed_count);
  const auto first = end_bytes_.begin() + static_cast<ptrdiff_t>(first_index);
  end_bytes_.insert(end_bytes_.erase(first, first + static_cast<ptrdiff_t>(removed_count)),
                    added_count, 0);
  const size_t end_index = first_index + added_count;
  for (size_t index = first_index; index < end_index; ++index) {
    end_bytes_[index] = get_begin_bytes(index) + extents_[index]->summary().bytes;
  }
  // The difference wraps around if the run has shrunk.
  const uint64_t difference = get_begin_bytes(end_index) - previous_bytes;
  for (uint64_t& bytes : std::span(end_bytes_).subspan(end_index)) bytes += difference;
}

ExtentList Run::Remove(const KeyRange& range, Stamp tombstone_end_stamp) {
  tombstones_.Remove(range, tombstone_end_stamp);
  const std::span<const ExtentPtr> selected = Select(range);
  if (selected.empty()) return {};
  ExtentList removed(std::from_range, selected);
  const ptrdiff_t first_index = selected.data() - extents_.data();
  const auto first = extents_.begin() + first_index;
  const auto position = extents_.erase(first, first + std::ssize(removed));
  ExtentList remainders;
  for (const ExtentPtr& extent : removed) {
    if (extent->range().lower < range.lower) remainders.push_back(extent->Clip({"", range.lower}));
    if (extent->range().upper > range.upper) remainders.push_back(extent->Clip({range.upper}));
  }
  extents_.insert_range(position, remainders);
  UpdateEndBytes(first_index, removed.size(), remainders.size());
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
  const auto first = extents_.insert_range(FindInsertPosition(*extents.front()), extents);
  UpdateEndBytes(first - extents_.begin(), 0, extents.size());
}

void Run::AddTombstones(TombstoneList tombstones) { tombstones_.AddAll(std::move(tombstones)); }

ExtentList ApplyEdit(const RunEdit& edit, RunMap& runs) {
  ExtentList removed;
  for (const RunId id : edit.source_ids) {
    const auto source = runs.find(id);
    if (source == runs.end()) continue;
    removed.append_range(source->second.Remove(edit.range, edit.tombstone_end_stamp));
    if (source->second.IsEmpty()) runs.erase(source);
  }
  if (!edit.added_extents.empty()) runs[edit.target_id].Insert(edit.added_extents);
  if (!edit.added_tombstones.empty()) runs[edit.target_id].AddTombstones(edit.added_tombstones);
  return removed;
}

const Run& GetRun(const RunMap& runs, RunId id) {
  static const Run empty_run;
  const auto run = runs.find(id);
  return run == runs.end() ? empty_run : run->second;
}

}  // namespace buftree::tree
