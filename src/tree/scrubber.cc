#include "tree/scrubber.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <vector>

#include "record/block.h"

namespace buftree::tree {
namespace {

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
  const Result<std::string_view> bytes =
      extent.Read(0, index.summary.bytes, IoPriority::kBackground, buffer);
  if (!bytes.ok()) return {{index.range, bytes.status()}};
  std::vector<Damage> damage;
  for (size_t granule = 0; granule < index.granules.size(); ++granule) {
    const uint32_t begin = index.GetBeginOffset(granule);
    const Status status =
        VerifyGranule(bytes->substr(begin, index.granules[granule].end_offset - begin));
    if (!status.ok()) damage.push_back({index.GetGranuleRange(granule), status});
  }
  return damage;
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
    for (const Run& run : store.runs() | std::views::values) {
      credit_bytes +=
          static_cast<double>(run.GetBytes()) * step_interval.count() / interval.count();
    }
    while (!store.runs().empty()) {
      const ExtentList& extents = GetRun(store.runs(), run_id).extents();
      if (extent_index >= extents.size()) {
        const auto next_run = store.runs().upper_bound(run_id);
        run_id = (next_run == store.runs().end() ? store.runs().begin() : next_run)->first;
        extent_index = 0;
        continue;
      }
      const ExtentPtr extent = extents[extent_index];
      if (credit_bytes < extent->summary().bytes) break;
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
