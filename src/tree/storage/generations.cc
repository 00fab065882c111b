#include "tree/storage/generations.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace buftree::tree {
namespace {

auto SelectInLayer(const auto& layer, const KeyRange& range) {
  return std::ranges::subrange(range.IsEmpty() ? layer.end() : layer.upper_bound(range.lower),
                               layer.end()) |
         std::views::values | std::views::take_while([&range](const Generation& generation) {
           return generation.range.lower < range.upper;
         });
}

RunMap ClipRuns(const RunMap& runs, const auto& ids, const KeyRange& range, Stamp end_stamp) {
  RunMap clipped_runs;
  for (const RunId id : ids) {
    Run run = GetRun(runs, id).Clip(range, end_stamp);
    if (!run.IsEmpty()) clipped_runs.emplace(id, std::move(run));
  }
  return clipped_runs;
}

// A merge that reads an earlier generation brings its tombstones back. They would delete the later
// records of `generation` that have stamp 0. It has those that apply to its own leaves.
void RemoveEarlierTombstones(const Generation& generation, TombstoneList& tombstones) {
  std::map<KeyMask, KeyMask> remaining_masks;
  for (RangeTombstone& tombstone : std::exchange(tombstones, {})) {
    if (tombstone.mask != nullptr && tombstone.stamp < generation.end_stamp) {
      KeyMask& mask = remaining_masks[tombstone.mask];
      if (mask == nullptr) {
        mask =
            std::make_shared<const RangeSet>(tombstone.mask->Subtract(RangeSet(generation.range)));
      }
      tombstone.mask = mask;
      if (!mask->IsEmpty()) tombstones.push_back(std::move(tombstone));
      continue;
    }
    if (tombstone.stamp >= generation.end_stamp || !tombstone.range.Overlaps(generation.range)) {
      tombstones.push_back(std::move(tombstone));
      continue;
    }
    for (const KeyRange& part : RangeSet(tombstone.range).Subtract(RangeSet(generation.range))) {
      tombstones.push_back({part, tombstone.stamp, tombstone.bound});
    }
  }
}

}  // namespace

void Generations::Insert(Generation generation, Layer& layer) {
  for (const Run& run : generation.runs | std::views::values) {
    bytes_ += run.GetBytes();
    tombstone_bytes_ += run.tombstones().memory_bytes();
  }
  std::string upper = generation.range.upper;
  layer.emplace(std::move(upper), std::move(generation));
}

void Generations::RecordRemoval(const Generation& generation, ExtentList& removed) {
  for (const Run& run : generation.runs | std::views::values) {
    bytes_ -= run.GetBytes();
    tombstone_bytes_ -= run.tombstones().memory_bytes();
    removed.append_range(run.extents());
  }
}

void Generations::Add(const KeyRange& range, Stamp end_stamp, const RunMap& runs,
                      const std::vector<RunId>& source_ids) {
  BUFTREE_CHECK(!range.IsEmpty() && end_stamp >= GetEndStamp(range));
  auto layer = std::ranges::find_if(layers_, [&](const Layer& candidate) {
    auto generations = SelectInLayer(candidate, range);
    return generations.empty();
  });
  if (layer == layers_.end()) layer = layers_.emplace(layer);
  Insert({range, end_stamp, ClipRuns(runs, source_ids, range, end_stamp), ++last_number_}, *layer);
}

void Generations::Clip(Layer& layer, const std::string& upper, const RangeSet& kept_ranges,
                       ExtentList& removed) {
  const Generation whole = std::move(layer.extract(upper).mapped());
  RecordRemoval(whole, removed);
  for (const KeyRange& part : kept_ranges) {
    Insert(
        {part, whole.end_stamp,
         ClipRuns(whole.runs, whole.runs | std::views::keys, part, whole.end_stamp), whole.number},
        layer);
  }
}

ExtentList Generations::Remove(const KeyRange& range) {
  ExtentList removed;
  for (Layer& layer : layers_) {
    while (!SelectInLayer(layer, range).empty()) {
      const KeyRange whole = layer.upper_bound(range.lower)->second.range;
      Clip(layer, whole.upper, RangeSet(whole).Subtract(RangeSet(range)), removed);
    }
  }
  return removed;
}

// Each key loses its generations in their order, because a view needs all later ones too.
ExtentList Generations::Expire(const Horizon& horizon) {
  ExtentList removed;
  for (Layer& layer : layers_) {
    for (auto next = layer.begin(); next != layer.end();) {
      const Generation& generation = (next++)->second;
      if (horizon.GetMaxStamp(generation.range) < generation.end_stamp) continue;
      Clip(layer, std::string(generation.range.upper),
           horizon.GetRangesBelow(generation.end_stamp, generation.range), removed);
    }
  }
  std::erase_if(layers_, [](const Layer& layer) { return layer.empty(); });
  return removed;
}

std::vector<const Generation*> Generations::Select(const KeyRange& range) const {
  std::vector<const Generation*> selected;
  for (const Layer& layer : layers_) {
    for (const Generation& generation : SelectInLayer(layer, range)) {
      selected.push_back(&generation);
    }
  }
  std::ranges::stable_sort(selected, {}, &Generation::number);
  return selected;
}

Stamp Generations::GetEndStamp(const KeyRange& range) const {
  Stamp stamp = 0;
  for (const Generation* generation : Select(range)) stamp = std::max(stamp, generation->end_stamp);
  return stamp;
}

Horizon Generations::GetEndStamps() const {
  Horizon stamps;
  for (const Layer& layer : layers_) {
    std::vector<RangeHorizon> steps;
    for (const Generation& generation : layer | std::views::values) {
      steps.push_back({generation.range, generation.end_stamp});
    }
    stamps = stamps.Raise(Horizon(0, std::move(steps)));
  }
  return stamps;
}

size_t Generations::GetDepth(const KeyRange& range) const {
  return std::ranges::count_if(
      layers_, [&](const Layer& layer) { return !SelectInLayer(layer, range).empty(); });
}

GenerationView Generations::BuildView(const KeyRange& range, Stamp min_read_stamp,
                                      const Run& current_leaves) const {
  GenerationView view{.leaves = Run(current_leaves.Copy(range)),
                      .tombstones = current_leaves.tombstones().Select(range)};
  // The earliest generation of a key comes last, so its leaves remain.
  for (const Generation* generation : Select(range) | std::views::reverse) {
    if (generation->end_stamp <= min_read_stamp) continue;
    view.leaves.Remove(generation->range);
    RemoveEarlierTombstones(*generation, view.tombstones);
    size_t slice_index = 0;
    for (const auto& [id, run] : generation->runs) {
      view.tombstones.append_range(run.tombstones().Select(range));
      const ExtentList extents = run.Copy(range);
      if (extents.empty()) continue;
      if (id == kLeafRunId) {
        view.leaves.Insert(extents);
        continue;
      }
      // Slices of neighboring generations share a run, so that a reader needs fewer cursors.
      while (slice_index < view.slices.size() &&
             !view.slices[slice_index].Select(generation->range).empty()) {
        ++slice_index;
      }
      if (slice_index == view.slices.size()) view.slices.emplace_back();
      view.slices[slice_index].Insert(extents);
    }
  }
  return view;
}

ExtentPtr Generations::FindExtent(size_t index) const {
  for (const Generation& generation : layers_ | std::views::join | std::views::values) {
    for (const Run& run : generation.runs | std::views::values) {
      if (index < run.extents().size()) return run.extents()[index];
      index -= run.extents().size();
    }
  }
  return nullptr;
}

ExtentList ApplyEdit(const RunEdit& edit, RunMap& runs, Generations& generations) {
  if (edit.generation_end_stamp != 0) {
    generations.Add(edit.range, edit.generation_end_stamp, runs, edit.source_ids);
    return {};
  }
  ExtentList removed = ApplyEdit(edit, runs);
  if (edit.removes_generations) removed.append_range(generations.Remove(edit.range));
  return removed;
}

}  // namespace buftree::tree
