#include "tree/storage/data_file.h"

#include <algorithm>
#include <iterator>

#include "base/check.h"

namespace buftree::tree {

Status ReadStoredBytes(File& file, uint64_t offset, std::span<char> output, IoTag tag) {
  Status status = file.Read(offset, output, tag);
  if (!status.ok() && !IsCorruption(status)) status = file.Read(offset, output, tag);
  return status.ok() ? status : MakeCorruption(status.message());
}

uint64_t DataFile::Allocate(uint64_t size) {
  size = RoundUpToIoAlignment(size);
  const std::scoped_lock lock(mutex_);
  uint64_t offset = end_offset_;
  if (const auto best_fit = free_sizes_.lower_bound({size, 0}); best_fit == free_sizes_.end()) {
    end_offset_ += size;
  } else {
    offset = best_fit->second;
    const uint64_t free_end = offset + best_fit->first;
    EraseFreeRange(free_ranges_.find(offset));
    if (offset + size < free_end) AddFreeRange(offset + size, free_end);
  }
  ChangePageReferences(offset, offset + size, 1);
  return offset;
}

void DataFile::ChangeReferences(uint64_t offset, uint64_t size, int delta) {
  const std::scoped_lock lock(mutex_);
  ChangePageReferences(offset - (offset % kIoAlignment), RoundUpToIoAlignment(offset + size),
                       delta);
}

void DataFile::ChangePageReferences(uint64_t begin, uint64_t end, int delta) {
  const auto split_at = [this](uint64_t offset) {
    return reference_counts_
        .emplace(offset, std::prev(reference_counts_.upper_bound(offset))->second)
        .first;
  };
  const auto first = split_at(begin);
  const auto last = split_at(end);
  for (auto step = first; step != last; ++step) {
    step->second += delta;
    BUFTREE_CHECK(step->second >= 0);
    if (step->second == 0) released_ranges_.emplace_back(step->first, std::next(step)->first);
  }
  for (const auto step : {first, last}) {
    if (step->first != 0 && std::prev(step)->second == step->second) reference_counts_.erase(step);
  }
}

Status DataFile::FinishRecovery() {
  ARROW_ASSIGN_OR_RAISE(recovered_bytes_, file_->GetSize());
  const std::scoped_lock lock(mutex_);
  end_offset_ = std::max(RoundUpToIoAlignment(recovered_bytes_), reference_counts_.rbegin()->first);
  released_ranges_.clear();
  for (auto step = reference_counts_.begin(); step != reference_counts_.end(); ++step) {
    const auto next = std::next(step);
    const uint64_t end = next == reference_counts_.end() ? end_offset_ : next->first;
    if (step->second == 0 && step->first < end) released_ranges_.emplace_back(step->first, end);
  }
  return Status::OK();
}

bool DataFile::HasReleasedPages() const {
  const std::scoped_lock lock(mutex_);
  return !released_ranges_.empty();
}

void DataFile::RegisterExtent(uint64_t write_number, TableSpan tables) {
  const std::scoped_lock lock(mutex_);
  ++writes_by_number_.try_emplace(write_number, tables).first->second.extent_count;
}

void DataFile::UnregisterExtent(uint64_t write_number) {
  const std::scoped_lock lock(mutex_);
  const auto write = writes_by_number_.find(write_number);
  if (--write->second.extent_count == 0) writes_by_number_.erase(write);
}

bool DataFile::HasExtent(uint64_t write_number) const {
  const std::scoped_lock lock(mutex_);
  return writes_by_number_.contains(write_number);
}

std::vector<uint64_t> DataFile::ListWriteNumbers(TableSpan tables) const {
  const std::scoped_lock lock(mutex_);
  std::vector<uint64_t> numbers;
  for (const auto& [number, write] : writes_by_number_) {
    if (write.tables.Overlaps(tables)) numbers.push_back(number);
  }
  return numbers;
}

Status DataFile::ReclaimPages() {
  std::unique_lock lock(mutex_);
  auto ranges = std::exchange(released_ranges_, {});
  std::ranges::sort(ranges);
  while (!ranges.empty()) {
    const uint64_t end = ranges.back().second;
    uint64_t begin = end;
    for (; !ranges.empty() && ranges.back().second == begin; ranges.pop_back()) {
      begin = ranges.back().first;
    }
    lock.unlock();
    const Status status = file_->PunchHole(begin, end - begin);
    lock.lock();
    if (!status.ok()) {
      released_ranges_.emplace_back(begin, end);
      released_ranges_.append_range(ranges);
      return status;
    }
    AddFreeRange(begin, end);
  }
  return Status::OK();
}

uint64_t DataFile::GetUsedBytes() const {
  const std::scoped_lock lock(mutex_);
  return end_offset_ - free_bytes_;
}

void DataFile::AddFreeRange(uint64_t begin, uint64_t end) {
  if (const auto next = free_ranges_.find(end); next != free_ranges_.end()) {
    end = next->second;
    EraseFreeRange(next);
  }
  if (const auto next = free_ranges_.lower_bound(begin);
      next != free_ranges_.begin() && std::prev(next)->second == begin) {
    begin = std::prev(next)->first;
    EraseFreeRange(std::prev(next));
  }
  free_ranges_.emplace(begin, end);
  free_sizes_.emplace(end - begin, begin);
  free_bytes_ += end - begin;
}

void DataFile::EraseFreeRange(RangeMap::iterator range) {
  const uint64_t size = range->second - range->first;
  free_sizes_.erase({size, range->first});
  free_bytes_ -= size;
  free_ranges_.erase(range);
}

}  // namespace buftree::tree
