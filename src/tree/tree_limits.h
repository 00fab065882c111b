#pragma once

#include <cstddef>

#include "tree/buffer_tree.h"

namespace buftree::tree {

// Every size that the tree uses, derived from its options. docs/internals/tree.md has the memory
// split.
struct TreeLimits {
  explicit TreeLimits(const TreeOptions& options);

  // Whether runs have filters, and passes with few queries read only the granules that they select.
  bool HasSparsePasses() const { return filter_bytes != 0; }

  // Memory budgets.
  size_t update_bytes;        // Updates that have not been flushed.
  size_t query_bytes;         // Queries that have not been spilled.
  size_t pass_read_bytes;     // The cursors of one pass: a merge, or a step of the sweep.
  size_t scan_read_bytes;     // The cursors of one scan.
  size_t index_bytes;         // The metadata of all extents.
  size_t result_bytes;        // Results that have not been taken.
  size_t active_range_bytes;  // Range queries that one pass has started and not finished.
  // Each for the rows, the open queries and the finished queries of one pass's WindowJoin. They are
  // taken from the node's slack, and only while a stream has a pushdown.
  size_t window_bytes;
  // The part of `index_bytes` that makes room for filters. The passes have it while it is unused.
  size_t filter_bytes = 0;
  // Range tombstones count as a part of the index, and may take this much.
  size_t tombstone_bytes;
  // Memory up to this is never spare. Above it, updates and passes yield to the extent cache.
  size_t min_working_bytes;

  // Uncompressed entries are sorted and compressed in batches of this size: updates, and queries.
  size_t staging_bytes;
  size_t query_staging_bytes;
  // Packed bytes in a block of a leaf, and of any other run.
  size_t leaf_block_bytes;
  size_t run_block_bytes;
  // The largest write, and the size of a leaf.
  size_t extent_bytes;
  // The bytes that the disk transfers for the price of one request.
  size_t seek_bytes;

  // The number of children of a tree node.
  size_t min_fan_out;
  size_t max_fan_out;
  // The fewest leaves of a leaf-parent that separates swept keys from unswept ones.
  size_t min_separated_leaf_count;
  // The number of slices at which a buffer is full.
  size_t leaf_parent_slice_count;
  size_t internal_slice_count;

  // For its limit on updates, a small tree counts as having this many records.
  size_t min_record_count;

  // The queries per second that sparse passes answer with a quarter of the threads and of the disk.
  double cheap_query_rate = 0;

  size_t query_run_count;
  // A pass plans its reads from a sample of this many queries per leaf.
  size_t sampled_queries_per_extent = 256;
  // The passes that may run at once. One of them is reserved for the sweep.
  size_t pass_count;
  size_t scan_reader_count;
  // The workers that sort and compress new updates, beside the event loop. As many do for queries.
  size_t seal_count;
  // The key ranges that a large flush writes at once.
  size_t flush_count;
  // For benchmarks/tree_model, whose index keeps its size while the updates are scaled down.
  size_t index_bytes_per_update_byte = 1;
};

// BufferTree::Open with other limits than those of `options`, for benchmarks/tree_model.
Result<std::unique_ptr<BufferTree>> OpenTree(Runtime& runtime, FileSystem& file_system,
                                             const TreeOptions& options, const TreeLimits& limits,
                                             std::function<void()> on_change);

}  // namespace buftree::tree
