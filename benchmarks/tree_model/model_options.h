#pragma once

#include <chrono>
#include <cstdint>

#include "base/bytes.h"
#include "base/runtime.h"
#include "io/io_queue.h"

namespace buftree::tree_model {

enum class Mix : uint8_t { kSteady, kGrowth };

// The defaults are the standard run on `hdd`. Sizes and counts are unscaled, and per node.
struct ModelOptions {
  uint64_t seed = 1;
  Mix mix = Mix::kSteady;
  uint32_t node_count = 2;
  // The records whose queries a node answers. It stores as many again for another node.
  uint64_t record_count = 32'000'000;
  uint32_t shard_count = 24;
  // The first node has this many times the records and operations of the others.
  double imbalance = 1;
  size_t tree_memory_bytes = 121 * kMiB;
  IoLimits disk{32 * kMiB, 200};
  Duration delay_bound = std::chrono::seconds(200);
  // Shows what merging past the horizon gains; see journal/generations.md.
  bool respects_horizon = false;
  // One result at the start of the flood is never confirmed.
  bool has_abandoned_result = false;
  // Shows what frozen snapshots gain; see journal/frozen-snapshots.md.
  bool ignores_gaps = false;
  // Spreads the queries over both copies. With twice the delay bound, the disk then does what it
  // would if the replicas swept in turn, which no cluster does; see journal/large-trees.md.
  bool queries_both_copies = false;
  // Of each segment of the log, beside one parity fragment. 1 is two copies.
  uint32_t log_data_fragment_count = 1;
  // If it is not 0, a range has one tree instead of two. Its extents lie on all nodes, with one
  // parity extent for this many. No cluster does that; see journal/one-tree.md.
  uint32_t extent_data_fragment_count = 0;
  // The share of such reads that need a lost host, and so read from every remaining node.
  double degraded_read_share = 0;
  // What a real sweep computes per byte that it reads; see docs/performance.md.
  double read_cpu_nanoseconds = 8;
  // Each second, every node gets its part of a batch of 10 uniform lookups for eight nodes.
  bool has_small_batches = false;

  // Stored sizes, as measured on the flood's records. The log's are for one copy.
  double leaf_record_bytes = 48.4;
  double buffered_update_bytes = 42.7;
  double spilled_query_bytes = 16.7;
  double log_put_bytes = 64.4;
  double log_delete_bytes = 17.0;
  double log_query_bytes = 18.6;

  // The model divides memory, tables and bandwidth by `byte_scale`, which keeps the numbers of
  // requests, extents, slices and passes. Its entries are `entry_scale` times as large as real
  // ones, and there are fewer by both factors.
  uint32_t byte_scale = 8;
  uint32_t entry_scale = 8;

  // As in `buftree bench flood`.
  Duration GetResultDeadline() const { return delay_bound * 9 / 10; }
  uint32_t GetTreesPerRange() const { return extent_data_fragment_count == 0 ? 2 : 1; }
  // These return the bytes on disk per byte of a segment, and per byte of a tree.
  double GetLogRedundancy() const { return 1 + (1.0 / log_data_fragment_count); }
  double GetExtentRedundancy() const {
    return extent_data_fragment_count == 0 ? 1 : 1 + (1.0 / extent_data_fragment_count);
  }
  uint32_t GetOperationScale() const { return byte_scale * entry_scale; }
};

// The operations of one batch for one node: its part of about 100,000 in a cluster of eight.
constexpr uint64_t kBatchOperationCount = 12'800;

}  // namespace buftree::tree_model
