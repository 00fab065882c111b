#include "sort/run_reader.h"

#include <utility>

#include <arrow/util/byte_size.h>

#include "sort/row_sorter.h"

namespace buftree {

Result<std::optional<UnsortedRun>> RunReader::ReadRun(uint64_t max_bytes) {
  while (std::optional<OpenSplit> split = AcquireSplit(max_bytes)) {
    Result<UnsortedRun> run = ReadFromSplit(*split, max_bytes);
    const std::scoped_lock lock(mutex_);
    --busy_split_count_;
    is_stopped_ |= !run.ok();
    state_changed_.notify_all();
    if (!run.ok()) return AddFileName(run.status(), splits_[split->index].path);
    if (split->index < split->end_index) idle_splits_.push_back(*std::move(split));
    if (!run->slices.empty()) return *std::move(run);
  }
  return std::nullopt;
}

void RunReader::Stop() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  state_changed_.notify_all();
}

std::optional<RunReader::OpenSplit> RunReader::AcquireSplit(uint64_t max_bytes) {
  std::unique_lock lock(mutex_);
  const auto has_split = [&] {
    return !idle_splits_.empty() || next_split_index_ < splits_.size();
  };
  state_changed_.wait(lock, [&] { return is_stopped_ || has_split() || busy_split_count_ == 0; });
  if (is_stopped_ || !has_split()) return std::nullopt;
  ++busy_split_count_;
  if (idle_splits_.empty()) {
    const size_t index = next_split_index_;
    uint64_t byte_count = splits_[next_split_index_++].byte_count;
    while (next_split_index_ < splits_.size() &&
           (byte_count += splits_[next_split_index_].byte_count) <= max_bytes / 2) {
      ++next_split_index_;
    }
    return OpenSplit{.index = index, .end_index = next_split_index_};
  }
  OpenSplit split = std::move(idle_splits_.front());
  idle_splits_.pop_front();
  return split;
}

Result<UnsortedRun> RunReader::ReadFromSplit(OpenSplit& split, uint64_t max_bytes) const {
  // An array's objects and padding, which dominate in record batches of a few rows.
  constexpr uint64_t kBytesPerArray = 1024;
  UnsortedRun run{.id = (uint64_t{split.index} << 32) + split.run_count++};
  for (uint64_t overhead_bytes = 0; run.byte_count + overhead_bytes < max_bytes;) {
    if (split.reader == nullptr) {
      ARROW_ASSIGN_OR_RAISE(split.reader, splits_[split.index].open_reader());
    }
    ARROW_ASSIGN_OR_RAISE(const auto rows, split.reader->Next());
    if (rows == nullptr) {
      split.reader = nullptr;
      if (++split.index == split.end_index) break;
      continue;
    }
    ARROW_ASSIGN_OR_RAISE(const int64_t byte_count, arrow::util::ReferencedBufferSize(*rows));
    run.byte_count += byte_count;
    overhead_bytes +=
        (rows->num_rows() * kSortBytesPerRow / 2) + (rows->num_columns() * kBytesPerArray);
    run.slices.push_back(RowSlice::FromRows(rows));
  }
  return run;
}

}  // namespace buftree
