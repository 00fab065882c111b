#include "tree/tree_limits.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace buftree::tree {
namespace {

constexpr size_t kUncappedSeekBytes = 32 * kKiB;

// journal/sparse-passes.md has the measurements behind these constants.

// A smaller tree needs all of its memory for the reads of dense passes.
constexpr size_t kMinSparseMemoryBytes = 160 * kMiB;
// What one query of a sparse pass costs.
constexpr double kSecondsPerProbe = 40e-6;
constexpr double kBytesPerProbe = 20 * kKiB;
constexpr double kRequestsPerProbe = 2;

double ComputeMaxProbeRate(const TreeOptions& options, size_t pass_count) {
  double rate = static_cast<double>(pass_count) / kSecondsPerProbe;
  for (const auto& [cap, cost] : {std::pair(options.disk_bytes_per_second, kBytesPerProbe),
                                  std::pair(options.disk_requests_per_second, kRequestsPerProbe)}) {
    if (cap != 0) rate = std::min(rate, static_cast<double>(cap) / cost);
  }
  return rate;
}

size_t ComputeSeekBytes(const TreeOptions& options) {
  if (options.disk_requests_per_second == 0) return kUncappedSeekBytes;
  if (options.disk_bytes_per_second == 0) return kMaxIoRequestBytes;
  return options.disk_bytes_per_second / options.disk_requests_per_second;
}

}  // namespace

TreeLimits::TreeLimits(const TreeOptions& options) {
  const size_t memory = options.memory_bytes;
  const size_t percent = memory / 100;
  // Where requests are capped, another pass or scan is worthwhile only if its reads stay large.
  const size_t bytes_per_pass = options.disk_requests_per_second == 0 ? 64 * kKiB : 128 * kMiB;
  pass_count = std::max<size_t>(2, std::min(options.thread_count, memory / bytes_per_pass));
  scan_reader_count = pass_count;
  seal_count = std::min<size_t>(options.thread_count / 3, 4);

  update_bytes = 29 * percent;
  query_bytes = 9 * percent;
  pass_read_bytes = 36 * percent / pass_count;
  scan_read_bytes = 8 * percent / scan_reader_count;
  index_bytes = 7 * percent;
  // Each pass copies the tombstones of its keys.
  tombstone_bytes = std::min(index_bytes, 8 * kMiB);
  result_bytes = 2 * percent;
  active_range_bytes = 2 * percent / pass_count;
  window_bytes = pass_read_bytes / 4;

  // Each batch becomes a run, and a flush or pass reads all resident runs at once.
  staging_bytes = std::min(memory / 48, std::clamp(memory / 128, 4 * kMiB, 32 * kMiB));
  query_staging_bytes = std::min(query_bytes / 5, staging_bytes);
  extent_bytes = std::clamp(std::bit_floor(memory / 96), 16 * kKiB,
                            memory >= 4 * kGiB ? 4 * kMiB : kMaxIoRequestBytes);
  min_working_bytes = std::max({256 * kMiB, pass_count * 32 * kMiB, 32 * staging_bytes});
  // Each range has its own cursors and extents.
  flush_count = std::max<size_t>(1, std::min(seal_count, memory / (128 * extent_bytes)));
  seek_bytes = std::max(
      kIoAlignment, std::min({ComputeSeekBytes(options), extent_bytes / 2, pass_read_bytes / 32}));
  run_block_bytes = std::clamp(std::bit_floor(memory / 1024), kKiB, 16 * kKiB);
  // Text compresses far better in large blocks, and a pass decodes only one block of leaves at
  // once.
  leaf_block_bytes = (seek_bytes >= 64 * kKiB ? 16 : 2) * run_block_bytes;

  // The leaves are read in large requests, and a cursor reads more than its share of the memory,
  // so the average request of a merge is about seek_bytes even if the buffer is full.
  const size_t cursor_bytes =
      std::max(seek_bytes * 2 / 5, kIoAlignment) + (run_block_bytes * 3 / 2);
  leaf_parent_slice_count = std::clamp<size_t>(pass_read_bytes / cursor_bytes, 8, 256);
  internal_slice_count = std::max<size_t>(4, leaf_parent_slice_count / 4);
  max_fan_out = std::min<size_t>(leaf_parent_slice_count, 128);
  min_fan_out = std::max<size_t>(3, max_fan_out / 4);
  min_separated_leaf_count = std::max<size_t>(2, min_fan_out / 4);
  min_record_count = memory / 16;
  query_run_count = std::clamp<size_t>(pass_read_bytes / (12 * run_block_bytes), 4, 1024);

  if (memory >= kMinSparseMemoryBytes && seek_bytes <= kUncappedSeekBytes) {
    filter_bytes = 16 * percent;
    index_bytes += filter_bytes;
    pass_read_bytes -= filter_bytes / pass_count;
    cheap_query_rate = ComputeMaxProbeRate(options, pass_count) / 4;
  }
}

}  // namespace buftree::tree
