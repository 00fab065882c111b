#include "tree/scrubber.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <vector>

#include "record/block.h"

namespace buftree::tree {
namespace {

// Stands for the extents of all previous generations, which follow the last run.
constexpr RunId kGenerationsRunId = UINT64_MAX;
constexpr int kStepsPerInterval = 64;
constexpr Duration kMaxStepInterval = std::chrono::seconds(10);

struct Damage {
  KeyRange range;
  Status reason;
};

Status VerifyGranule(std::string_view bytes) {
  while (!bytes.empty()) {
    ARROW_ASSIGN_OR_RAISE(const size_t size, GetBlockSize(bytes));
    ARROW_RETURN_NOT_OK(VerifyBlock(bytes.substr(0, size)));
    bytes.remove_prefix(size);
  }
  return Status::OK();
}

std::vector<Damage> FindDamage(const Extent& extent) {
  const ExtentIndex& index = extent.index();
  AlignedBuffer buffer;
  const Result<std::string_view> bytes = extent.ReadFromDisk(
      0, index.summary.bytes, {IoPriority::kBackground, IoPurpose::kScrub}, buffer);
  std::vector<Damage> damage;
  for (size_t granule = 0; granule < index.granules.size(); ++granule) {
    const uint32_t begin = index.GetBeginOffset(granule);
    const uint32_t end = index.granules[granule].end_offset;
    // After a failed read of the extent, single reads tell which granules are affected.
    const Result<std::string_view> granule_bytes =
        bytes.ok()
            ? bytes->substr(begin, end - begin)
            : extent.ReadFromDisk(begin, end, {IoPriority::kBackground, IoPurpose::kScrub}, buffer);
    const Status status =
        granule_bytes.ok() ? VerifyGranule(*granule_bytes) : granule_bytes.status();
    if (!status.ok()) damage.push_back({index.GetGranuleRange(granule), status});
  }
  return damage;
}

ExtentPtr FindExtent(const VersionStore& store, RunId run_id, size_t index) {
  if (run_id == kGenerationsRunId) return store.generations().FindExtent(index);
  const ExtentList& extents = GetRun(store.runs(), run_id).extents();
  return index < extents.size() ? extents[index] : nullptr;
}

RunId FindNextRunId(const VersionStore& store, RunId run_id) {
  if (run_id == kGenerationsRunId) return kLeafRunId;
  const auto next_run = store.runs().upper_bound(run_id);
  return next_run == store.runs().end() ? kGenerationsRunId : next_run->first;
}

}  // namespace

Task<> RunScrubber(TreeContext& context, VersionStore& store) {
  const Duration interval = context.options.scrub_interval;
  const Duration step_interval = std::min(interval / kStepsPerInterval, kMaxStepInterval);
  RunId run_id = kLeafRunId;
  // A random start covers the leaves even if the process restarts more often than the interval.
  size_t extent_index =
      context.runtime.GenerateRandom() % (GetRun(store.runs(), run_id).extents().size() + 1);
  double credit_bytes = 0;
  while (true) {
    co_await Sleep(context.runtime, step_interval);
    if (context.has_open_repairs) continue;
    uint64_t stored_bytes = store.generations().GetBytes();
    for (const Run& run : store.runs() | std::views::values) stored_bytes += run.GetBytes();
    credit_bytes += static_cast<double>(stored_bytes) * step_interval.count() / interval.count();
    while (!store.runs().empty() || store.generations().GetBytes() != 0) {
      const ExtentPtr extent = FindExtent(store, run_id, extent_index);
      if (extent == nullptr) {
        run_id = FindNextRunId(store, run_id);
        extent_index = 0;
        continue;
      }
      if (credit_bytes < extent->summary().bytes || context.has_open_repairs) break;
      credit_bytes -= extent->summary().bytes;
      ++extent_index;
      const uint64_t drop_count = store.GetDropCount();
      const std::vector<Damage> damage =
          co_await Offload(context.runtime, [&] { return FindDamage(*extent); });
      for (const auto& [range, reason] : damage) store.AddDamage(range, reason, drop_count);
    }
  }
}

}  // namespace buftree::tree
