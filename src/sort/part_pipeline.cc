#include "sort/part_pipeline.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "output/output_directory.h"
#include "sort/row_size.h"
#include "sort/row_sorter.h"

namespace buftree {

PartPipeline::PartPipeline(Options options)
    : options_(std::move(options)), frontier_(options_.key_indices) {
  while (threads_.size() < options_.thread_count) {
    threads_.emplace_back([this](const std::stop_token& stop) { RunWriter(stop); });
  }
}

Status PartPipeline::AddBlock(RunBlock block) {
  if (frontier_.new_bytes() >= options_.window_bytes) {
    ARROW_RETURN_NOT_OK(CutWindow(&block.fence));
    if (open_part_bytes_ >= ChoosePartBytes()) ARROW_RETURN_NOT_OK(DispatchPart());
  }
  frontier_.AddBlock(std::move(block));
  return Status::OK();
}

Result<std::vector<PartDescription>> PartPipeline::Finish() {
  // This window has at least the last block, unless there was none. Readers then take the schema
  // from a part without rows.
  ARROW_RETURN_NOT_OK(CutWindow(nullptr));
  ARROW_RETURN_NOT_OK(DispatchPart());
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [&] { return finished_part_count_ == parts_.size(); });
  ARROW_RETURN_NOT_OK(error_);
  ARROW_RETURN_NOT_OK(committer_.WaitForCommits());
  return parts_ | std::views::join | std::ranges::to<std::vector>();
}

// Parts shrink toward the end, so that all threads finish at about the same time.
uint64_t PartPipeline::ChoosePartBytes() const {
  constexpr uint64_t kMinPartBytes = 12 * kMiB;
  const uint64_t remaining_bytes =
      options_.total_bytes - std::min(options_.total_bytes, dispatched_bytes_);
  return std::min(options_.target_part_bytes,
                  std::max(kMinPartBytes, remaining_bytes / options_.thread_count / 2));
}

Status PartPipeline::CutWindow(const BlockFence* next_fence) {
  MergeWindow window = frontier_.TakeWindow(next_fence);
  if (!open_part_.empty() && open_part_bytes_ + window.byte_count > options_.max_part_bytes) {
    ARROW_RETURN_NOT_OK(DispatchPart());
  }
  open_part_bytes_ += window.byte_count;
  if (!window.slices.empty()) open_part_.push_back(std::move(window));
  return Status::OK();
}

Status PartPipeline::DispatchPart() {
  std::unique_lock lock(mutex_);
  dispatched_part_ = std::exchange(open_part_, {});
  dispatched_bytes_ += std::exchange(open_part_bytes_, 0);
  parts_.emplace_back();
  state_changed_.notify_all();
  state_changed_.wait(lock, [&] { return !dispatched_part_; });
  return error_;
}

void PartPipeline::RunWriter(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (state_changed_.wait(lock, stop, [&] { return dispatched_part_.has_value(); })) {
    Windows windows = std::exchange(dispatched_part_, std::nullopt).value_or(Windows());
    const size_t range_index = parts_.size() - 1;
    state_changed_.notify_all();
    lock.unlock();
    auto parts = WriteParts(range_index, std::move(windows));
    lock.lock();
    error_ &= std::move(parts).Value(&parts_[range_index]);
    ++finished_part_count_;
    state_changed_.notify_all();
  }
}

Result<std::vector<PartDescription>> PartPipeline::WriteParts(size_t range_index, Windows windows) {
  std::vector<PartDescription> parts;
  ARROW_ASSIGN_OR_RAISE(auto writer, CreatePart(range_index, 0));
  uint64_t free_bytes = options_.max_part_bytes;
  for (MergeWindow& window : windows) {
    ARROW_ASSIGN_OR_RAISE(const auto rows,
                          SortRows(std::exchange(window.slices, {}), options_.key_indices));
    for (uint32_t begin = 0, end = 0; end < rows->num_rows(); begin = end) {
      if (writer->description().row_count > 0 &&
          ComputeRowBytes(*rows, begin, begin + 1) > free_bytes) {
        ARROW_RETURN_NOT_OK(CommitPart(*writer, parts));
        ARROW_ASSIGN_OR_RAISE(writer, CreatePart(range_index, parts.size()));
        free_bytes = options_.max_part_bytes;
      }
      end = std::max(begin + 1, FindRowsEnd(*rows, begin, free_bytes));
      free_bytes -= std::min(free_bytes, ComputeRowBytes(*rows, begin, end));
      ARROW_RETURN_NOT_OK(writer->WriteRows(*rows->Slice(begin, end - begin)));
    }
    options_.report_rows(rows->num_rows());
  }
  ARROW_RETURN_NOT_OK(CommitPart(*writer, parts));
  return parts;
}

Result<std::unique_ptr<PartWriter>> PartPipeline::CreatePart(size_t range_index,
                                                             size_t part_index) const {
  std::unique_ptr<PartWriter> writer;
  ARROW_RETURN_NOT_OK(options_.guard->RunUninterrupted([&] {
    return PartWriter::Create(
               options_.directory / FormatPartName(range_index, part_index, options_.extension),
               options_.schema, options_.key_indices,
               {.compression = options_.compression,
                .allows_deltas = true,
                .declared_columns = options_.declared_columns},
               options_.verbatim_indices)
        .Value(&writer);
  }));
  return writer;
}

Status PartPipeline::CommitPart(PartWriter& writer, std::vector<PartDescription>& parts) {
  ARROW_ASSIGN_OR_RAISE(auto file, writer.Finish());
  parts.push_back(writer.description());
  return committer_.AddFile(std::move(file));
}

}  // namespace buftree
