#include "tree/extent_output.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace buftree::tree {

void ExtentOutput::StartWrites(std::vector<EncodedExtent> extents) {
  BUFTREE_CHECK(!is_writing_);
  for (EncodedExtent& extent : extents) unwritten_.push_back(std::move(extent));
  if (unwritten_.empty()) return;
  is_writing_ = true;
  context_.runtime.RunBlocking([this] { status_ = WriteExtents(); },
                               [this] {
                                 if (!status_.ok() && !IsDiskFull(status_)) {
                                   context_.runtime.Crash(status_);
                                 }
                                 is_writing_ = false;
                                 finished_.NotifyAll();
                               });
}

Status ExtentOutput::WriteExtents() {
  DataFile& data_file = *context_.data_file;
  for (; !unwritten_.empty(); unwritten_.pop_front()) {
    EncodedExtent& extent = unwritten_.front();
    const AlignedBuffer buffer(extent.contents.size());
    std::fill(std::ranges::copy(extent.contents, buffer.data()).out, buffer.data() + buffer.size(),
              '\0');
    const uint64_t offset = data_file.Allocate(buffer.size());
    const Status status = data_file.file().Write(offset, buffer.span(), IoPriority::kForeground);
    if (status.ok()) {
      written_.push_back(
          std::make_shared<Extent>(std::move(extent.index), context_.data_file, offset));
      if (!extent.splits_key) complete_count_ = written_.size();
    }
    data_file.ChangeReferences(offset, buffer.size(), -1);
    ARROW_RETURN_NOT_OK(status);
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

RunLayout ChooseRunLayout(const TreeContext& context, size_t block_bytes) {
  const TreeLimits& limits = context.limits;
  // A read that is much smaller than seek_bytes saves little. Other runs than the leaves need a
  // finer index, because every pass reads a granule too many at each end of each slice.
  size_t granule_bytes = limits.seek_bytes / (block_bytes > limits.run_block_bytes ? 3 : 16);
  // Beyond 3/4 of the index budget, each further sixteenth doubles the granule size.
  const size_t sixteenths = 16 * context.data_file->index_bytes() / limits.index_bytes;
  if (sixteenths > 12) {
    granule_bytes = std::max(granule_bytes, block_bytes / 4)
                    << std::min<size_t>(sixteenths - 12, 16);
  }
  return {block_bytes, std::min(granule_bytes, 2 * limits.seek_bytes), limits.extent_bytes};
}

}  // namespace buftree::tree
