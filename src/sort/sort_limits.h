#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace buftree {

// The division of a sort's memory budget. See journal/sort.md.
struct SortLimits {
  SortLimits(uint64_t memory_bytes, size_t max_thread_count)
      : usable_bytes(memory_bytes - std::min(kBaseBytes, memory_bytes / 2)),
        thread_count(std::clamp<size_t>(usable_bytes / kMinBytesPerThread, 1, max_thread_count)),
        unspilled_input_bytes(memory_bytes / 3) {}

  // Runs start small enough for the caches, and grow with the input so that they remain few.
  uint64_t GetRunBytes(uint64_t bytes_so_far) const {
    return std::min(max_run_bytes, std::max<uint64_t>(kCachedBytes, bytes_so_far / 128));
  }

  // Most splits then become one run.
  uint64_t GetSplitBytes() const { return GetRunBytes(0) / 2; }

  // A merge holds one block of every stored run. With these sizes that takes at most a sixth of
  // usable_bytes, until the blocks cannot shrink any further.
  uint64_t GetBlockBytes(size_t stored_run_count) const {
    return std::clamp<uint64_t>(usable_bytes / 32 / (stored_run_count + 1), 4 * kKiB, 256 * kKiB);
  }

  // Code, stacks and connections.
  static constexpr uint64_t kBaseBytes = 64 * kMiB;
  static constexpr uint64_t kMinBytesPerThread = 64 * kMiB;
  // What a thread's Parquet reader or writer holds.
  static constexpr uint64_t kFileBufferBytes = 24 * kMiB;
  static constexpr uint64_t kCachedBytes = 24 * kMiB;

  uint64_t usable_bytes;
  size_t thread_count;
  // An input of up to this size needs no memory for stored blocks, and so stays in memory whole.
  uint64_t unspilled_input_bytes;
  // Sorted runs stay in memory up to this size. Those of a larger input go to the BlockStore.
  uint64_t resident_bytes =
      usable_bytes / 2 - std::min(usable_bytes / 4, thread_count* kFileBufferBytes);
  // Each thread holds an unsorted and a sorted run, and two more are being uploaded.
  uint64_t max_run_bytes = std::min<uint64_t>(usable_bytes / 5 / (thread_count + 1), 512 * kMiB);
  // For the record batches of Arrow IPC files, of which unsorted runs are slices.
  uint64_t ipc_bytes = usable_bytes / 4;
  // Each chunk of text that is parsed ahead takes a few MiB.
  size_t read_ahead_chunk_count = usable_bytes / (24 * kMiB);
  uint64_t window_bytes = std::min<uint64_t>(max_run_bytes / 2, 8 * kMiB);
  // Each thread holds the blocks of one part if they come from the BlockStore, and one more part is
  // being collected.
  uint64_t max_stored_part_bytes = usable_bytes / 5 / (thread_count + 1);
};

}  // namespace buftree
