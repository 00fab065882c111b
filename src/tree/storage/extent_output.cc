#include "tree/storage/extent_output.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "block/block.h"

namespace buftree::tree {
namespace {

// Replaced pages are freed only by a commit to the manifest, so extents must leave it room. Its
// edits are smaller than the index in memory, and every pass and the flush may be writing an
// extent.
Status CheckSpaceForCommit(const TreeContext& context) {
  ARROW_ASSIGN_OR_RAISE(const DiskSpace space, context.file_system.GetDiskSpace());
  const uint64_t required_bytes = context.data_file->index_bytes() +
                                  (context.limits.pass_count + 2) * context.limits.extent_bytes;
  // A small disk must keep most of its reserve for merges.
  if (space.available_bytes >= std::min(required_bytes, space.capacity_bytes / 25))
    return Status::OK();
  return MakeDiskFull("the remaining disk space is kept for the manifest");
}

}  // namespace

void ExtentOutput::StartWrites(std::vector<EncodedExtent> extents, IoPriority priority) {
  BUFTREE_CHECK(!is_writing_);
  for (EncodedExtent& extent : extents) unwritten_.push_back(std::move(extent));
  if (unwritten_.empty()) return;
  is_writing_ = true;
  context_.runtime.RunBlocking([this, priority] { status_ = WriteExtents(priority); },
                               [this] {
                                 if (!status_.ok() && !IsDiskFull(status_)) {
                                   context_.runtime.Crash(status_);
                                 }
                                 is_writing_ = false;
                                 finished_.NotifyAll();
                               });
}

Status ExtentOutput::WriteExtents(IoPriority priority) {
  DataFile& data_file = *context_.data_file;
  for (; !unwritten_.empty(); unwritten_.pop_front()) {
    EncodedExtent& extent = unwritten_.front();
    ARROW_RETURN_NOT_OK(CheckSpaceForCommit(context_));
    AlignedBuffer buffer(extent.contents.size());
    std::fill(std::ranges::copy(extent.contents, buffer.data()).out, buffer.data() + buffer.size(),
              '\0');
    extent.index.write_number = data_file.TakeWriteNumber();
    extent.index.tables = TableSpan::FromRange(extent.index.range);
    MaskChecksums(buffer.span().first(extent.contents.size()), extent.index.write_number);
    const uint64_t offset = data_file.Allocate(buffer.size());
    const Status status = data_file.file().Write(offset, buffer.span(), {priority, purpose_});
    if (status.ok()) {
      written_.push_back(
          std::make_shared<Extent>(std::move(extent.index), context_.data_file, offset));
      if (!extent.splits_key) complete_count_ = written_.size();
    }
    data_file.ChangeReferences(offset, buffer.size(), -1);
    ARROW_RETURN_NOT_OK(status);
    if (purpose_ != IoPurpose::kQuerySpill)
      context_.cache.PinExtent(written_.back(), std::move(buffer));
  }
  return Status::OK();
}

Task<bool> ExtentOutput::AwaitWrites() {
  while (is_writing_) co_await finished_.Wait();
  co_return status_.ok();
}

Task<> ExtentOutput::AwaitWritesWithRetry() {
  while (!co_await AwaitWrites()) {
    co_await context_.HandleWriteError(status_);
    StartWrites({});
  }
}

ExtentList ExtentOutput::TakeCompleteExtents() {
  const auto end = written_.begin() + static_cast<ptrdiff_t>(std::exchange(complete_count_, 0));
  ExtentList extents(written_.begin(), end);
  written_.erase(written_.begin(), end);
  return extents;
}

RunLayout ChooseRunLayout(const TreeContext& context, RunKind kind) {
  const TreeLimits& limits = context.limits;
  // Queries are few and short-lived, so every block of theirs is indexed.
  if (kind == RunKind::kQueries) return {limits.run_block_bytes, 0, limits.extent_bytes};
  // A read that is much smaller than seek_bytes saves little, unless many are in flight. Updates
  // need a finer index than the leaves, because every pass reads a granule too many of each slice.
  const bool is_leaf = kind == RunKind::kLeaves;
  const size_t block_bytes = is_leaf ? limits.leaf_block_bytes : limits.run_block_bytes;
  size_t granule_bytes = limits.HasSparsePasses() ? 0 : limits.seek_bytes / (is_leaf ? 2 : 16);
  // Filters go with their slices, so they must not make the leaves coarser, which stay.
  const size_t index_bytes = context.data_file->index_bytes();
  const size_t used_bytes =
      index_bytes - std::min<size_t>(index_bytes, context.data_file->filter_bytes());
  const size_t budget_bytes = limits.index_bytes - (limits.filter_bytes / 2);
  // At this size, the granules of all stored bytes would fill their budget.
  granule_bytes = std::max(granule_bytes, context.data_file->GetUsedBytes() * 32 / budget_bytes);
  // Long keys need more. Beyond 7/8 of the budget, each further eighth doubles the granule size.
  const size_t eighths = 8 * used_bytes / budget_bytes;
  size_t max_shared_entry_bytes = 0;
  if (eighths >= 7) {
    // A cursor then holds one such entry in place of a block, but the index stops growing with
    // each.
    max_shared_entry_bytes = 8 * limits.run_block_bytes;
    granule_bytes = std::max(granule_bytes, block_bytes / 4) << std::min<size_t>(eighths - 6, 16);
  }
  size_t max_granule_bytes = 2 * limits.seek_bytes;
  // A granule of updates must fit the memory of its cursor, and be small beside its slice. That is
  // worth a quarter of the memory for updates.
  if (!is_leaf && index_bytes <= limits.index_bytes + (limits.update_bytes / 4 *
                                                       limits.index_bytes_per_update_byte)) {
    max_granule_bytes = std::min(max_granule_bytes,
                                 limits.pass_read_bytes / limits.leaf_parent_slice_count * 3 / 5);
  }
  // The rest of the share is for the granules of later extents.
  const bool has_filters =
      !is_leaf && limits.HasSparsePasses() && index_bytes < limits.index_bytes / 16 * 13;
  return {.block_bytes = block_bytes,
          .granule_bytes = std::min(granule_bytes, max_granule_bytes),
          .extent_bytes = limits.extent_bytes,
          .shortens_bounds = true,
          .max_shared_entry_bytes = max_shared_entry_bytes,
          .has_filters = has_filters};
}

}  // namespace buftree::tree
