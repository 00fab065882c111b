#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/runtime.h"
#include "base/task.h"
#include "tree/buffer_tree.h"
#include "tree/storage/data_file.h"
#include "tree/storage/extent_cache.h"
#include "tree/tree_limits.h"

namespace buftree::tree {

constexpr Duration kDiskFullRetryDelay = std::chrono::milliseconds(500);

// What all parts of one tree share. Used on the event loop; workers may read the constants.
class TreeContext {
 public:
  TreeContext(Runtime& tree_runtime, FileSystem& tree_file_system, const TreeOptions& tree_options,
              std::shared_ptr<DataFile> file, std::function<void()> on_change,
              const std::optional<TreeLimits>& other_limits = {})
      : runtime(tree_runtime),
        file_system(tree_file_system),
        options(tree_options),
        limits(other_limits.value_or(TreeLimits(tree_options))),
        data_file(std::move(file)),
        changed(tree_runtime),
        on_change_(std::move(on_change)) {}

  // Wakes the tree's tasks and, from a later callback, its owner.
  void NotifyChange() {
    changed.NotifyAll();
    if (std::exchange(is_change_posted_, true)) return;
    runtime.Post([this] {
      is_change_posted_ = false;
      on_change_();
    });
  }

  // Follows a failed write: waits for space if the disk is full, and otherwise ends the process.
  Task<> HandleWriteError(Status status) {
    if (!IsDiskFull(status)) runtime.Crash(status);
    co_await Sleep(runtime, kDiskFullRetryDelay);
  }

  size_t GetUpdateBytes() const { return ScaleToWorkingMemory(limits.update_bytes); }
  // Returns the memory for the cursors of a pass that starts now.
  size_t GetPassReadBytes() const {
    return (has_open_repairs ? GetRepairReadBytes()
                             : ScaleToWorkingMemory(limits.pass_read_bytes)) +
           (has_open_scans ? 0 : limits.scan_read_bytes) +
           (ScaleToWorkingMemory(GetUnusedFilterBytes()) / limits.pass_count);
  }
  // Writes are the scarcer resource of a merge, so it reads ahead of the other passes to keep them
  // busy. That would take a repair's share.
  IoPriority GetMergeReadPriority() const {
    return has_open_repairs ? IoPriority::kForeground : IoPriority::kMerge;
  }
  // A repair's scan divides the passes' memory with them equally, so its reads are as large.
  size_t GetRepairReadBytes() const {
    return ScaleToWorkingMemory(limits.pass_read_bytes) * limits.pass_count /
           (limits.pass_count + 1);
  }

  Runtime& runtime;
  FileSystem& file_system;
  const TreeOptions options;
  const TreeLimits limits;
  const std::shared_ptr<DataFile> data_file;
  Notifier changed;
  // Workers may use it too.
  ExtentCache cache;
  // Null if no stream has one.
  std::shared_ptr<const PushdownMap> pushdowns;

  // The MemoryDivider sets these: the part of their limits that updates and passes may use, and
  // the factor by which the flush interval is longer while updates arrive.
  double working_fraction = 1;
  double flush_interval_factor = 1;
  // See BufferTree::SetLentBytes, and the part of `working_fraction` that this leaves.
  size_t lent_bytes = 0;
  double unlent_fraction = 1;

  // Whether few updates have arrived recently, so that the disk has room for optional work.
  bool is_idle = false;
  // See TreeState.
  bool is_space_low = false;
  // These may stay set for a tick after the last scan of their kind has ended.
  bool has_open_scans = false;
  bool has_open_repairs = false;
  // Whether the scrubber is verifying all blocks after damage.
  bool has_unverified_blocks = false;
  // Whether the sweep expects to miss the result deadline.
  bool is_sweep_late = false;

 private:
  size_t GetUnusedFilterBytes() const {
    const size_t used_bytes = std::min<size_t>(data_file->index_bytes(), limits.index_bytes);
    return std::min(limits.index_bytes - used_bytes, limits.filter_bytes);
  }

  size_t ScaleToWorkingMemory(size_t bytes) const {
    return static_cast<size_t>(working_fraction * unlent_fraction * bytes);
  }

  std::function<void()> on_change_;
  bool is_change_posted_ = false;
};

}  // namespace buftree::tree
