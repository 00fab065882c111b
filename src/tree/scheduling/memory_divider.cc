#include "tree/scheduling/memory_divider.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace buftree::tree {
namespace {

// journal/extent-cache.md has the reasons for these constants.

// The working memory is this fraction of the stored bytes.
constexpr double kWorkingMemoryPerStoredByte = 1.0 / 16;
// However large the tree is, this much of the memory above the minimum stays spare.
constexpr double kMinSpareFraction = 0.05;
// Running passes keep their memory, so the working memory shrinks by at most this factor per tick.
constexpr double kMinShrinkFactor = 0.98;
constexpr double kMaxFlushIntervalFactor = 4;
// Between two ticks, new extents may take this fraction of the cache, or this many extents.
constexpr size_t kFreeCacheDivisor = 32;
constexpr size_t kFreeCacheExtentCount = 32;
// With less, a pass's cursors would not shrink any further, and flushes would make more runs.
constexpr double kMinUnlentFraction = 0.5;

// Returns the part of the working memory of updates and passes that remains without `byte_count`.
double ComputeUnlentFraction(const TreeContext& context, size_t byte_count) {
  const TreeLimits& limits = context.limits;
  const double working_bytes = context.working_fraction *
                               (limits.update_bytes + (limits.pass_count * limits.pass_read_bytes));
  return std::max(1 - (byte_count / working_bytes), kMinUnlentFraction);
}

}  // namespace

MemoryDivider::MemoryDivider(TreeContext& context, const VersionStore& store)
    : context_(context), store_(store), scope_(context.runtime) {
  if (context.limits.min_working_bytes < context.options.memory_bytes) context.working_fraction = 0;
  DivideMemory();
}

void MemoryDivider::DivideMemory() {
  const TreeLimits& limits = context_.limits;
  const auto memory_bytes = static_cast<double>(context_.options.memory_bytes);
  const auto min_bytes = static_cast<double>(limits.min_working_bytes);
  if (memory_bytes <= min_bytes) {
    context_.unlent_fraction = ComputeUnlentFraction(context_, context_.lent_bytes);
    return;
  }
  uint64_t stored_bytes = 0;
  for (const Run& run : store_.runs() | std::views::values) stored_bytes += run.GetBytes();
  const double working_bytes =
      std::clamp(kWorkingMemoryPerStoredByte * stored_bytes, min_bytes,
                 memory_bytes - (kMinSpareFraction * (memory_bytes - min_bytes)));
  context_.working_fraction =
      std::max(working_bytes / memory_bytes, kMinShrinkFactor * context_.working_fraction);
  context_.flush_interval_factor = std::min(working_bytes / min_bytes, kMaxFlushIntervalFactor);

  const size_t index_bytes = context_.data_file->index_bytes();
  const size_t divided_bytes = limits.update_bytes + (limits.pass_count * limits.pass_read_bytes) +
                               ((limits.index_bytes - std::min(index_bytes, limits.index_bytes)) /
                                limits.index_bytes_per_update_byte);
  const auto spare_bytes = static_cast<size_t>((1 - context_.working_fraction) * divided_bytes);
  const size_t lent_spare_bytes = std::min(spare_bytes, context_.lent_bytes);
  context_.unlent_fraction =
      ComputeUnlentFraction(context_, context_.lent_bytes - lent_spare_bytes);
  const size_t cache_bytes = spare_bytes - lent_spare_bytes;
  const size_t free_bytes = std::min(
      cache_bytes / 4,
      std::max(cache_bytes / kFreeCacheDivisor, kFreeCacheExtentCount * limits.extent_bytes));
  missed_extents_ = context_.cache.UpdateCopies(store_.runs(), store_.swept_ranges(), cache_bytes,
                                                free_bytes, context_.is_idle);
  std::ranges::reverse(missed_extents_);
  if (!is_loading_ && !missed_extents_.empty()) scope_.Spawn(LoadMissedExtents());
}

Task<> MemoryDivider::LoadMissedExtents() {
  for (is_loading_ = true; !missed_extents_.empty();) {
    const ExtentPtr extent = std::move(missed_extents_.back());
    missed_extents_.pop_back();
    if (extent->GetCachedBytes() != nullptr) continue;
    AlignedBuffer buffer;
    const bool is_read = co_await Offload(context_.runtime, [&] {
      const IoTag tag(IoPriority::kBackground, IoPurpose::kSweep);
      return extent->ReadFromDisk(0, extent->summary().bytes, tag, buffer).ok();
    });
    // Damage is left to the readers and the scrubber, which know the affected keys. The extent is
    // tried again only after another read.
    extent->set_was_read(is_read);
    if (is_read) context_.cache.PinExtent(extent, std::move(buffer));
  }
  is_loading_ = false;
}

}  // namespace buftree::tree
