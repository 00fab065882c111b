#include "tree/storage/set_aside_runs.h"

namespace buftree::tree {

ExtentList SetAsideRuns::ApplyEdit(const RunEdit& edit, const RunMap& tree_runs) {
  if (!edit.releases_set_aside_runs && !edit.sets_sources_aside) return {};
  ExtentList removed;
  if (edit.releases_set_aside_runs) {
    for (Run& run : runs_) removed.append_range(run.Remove(edit.range));
  }
  if (edit.sets_sources_aside) {
    for (const RunId id : edit.source_ids) runs_.push_back(GetRun(tree_runs, id).Clip(edit.range));
  }
  std::erase_if(runs_, [](const Run& run) { return run.IsEmpty(); });
  return removed;
}

uint64_t SetAsideRuns::EstimateBytes(const KeyRange& range) const {
  uint64_t bytes = 0;
  for (const Run& run : runs_) bytes += run.Summarize(range).bytes;
  return bytes;
}

}  // namespace buftree::tree
