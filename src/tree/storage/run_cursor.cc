#include "tree/storage/run_cursor.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <tuple>
#include <utility>

#include "tree/storage/granule_verifier.h"

namespace buftree::tree {
namespace {

// A cursor borrows memory if its share is below this multiple of `seek_bytes`.
constexpr size_t kMinEfficientSeekFactor = 3;
// It then reads up to this multiple of its share, and holds about its share on average. With more,
// a few cursors would take all the memory, and the small reads of the others would dominate.
constexpr double kMaxBorrowingFactor = 1.65;

}  // namespace

RunCursor::RunCursor(ExtentList extents, size_t share_bytes, ReadContext& context)
    : context_(&context),
      extents_(std::move(extents)),
      share_bytes_(share_bytes),
      held_bytes_(share_bytes),
      max_read_bytes_(share_bytes) {
  MoveToGranule(IsAtEnd() ? 0 : GetExtent().index().FindGranule(context.range.lower));
  if (!IsAtEnd() && entry_.key < context.range.lower) {
    entry_ = {.key = context.range.lower, .stamp = kMaxStamp};
  }
}

void RunCursor::MoveToGranule(size_t granule_index) {
  entry_count_ = 0;
  // A large block of several entries is a leaf's, and the next one needs the same memory.
  if (decoder_.GetPackedBytes() > context_->max_block_bytes && decoder_.GetEntryCount() == 1) {
    ReleaseDecoder();
  }
  if (!IsAtEnd() && granule_index == GetExtent().index().granules.size()) {
    extents_[extent_index_++].reset();
    window_ = {};
    window_offset_ = 0;
    granule_index = 0;
  }
  if (IsAtEnd() || GetExtent().index().GetLowerKey(granule_index) >= context_->range.upper) {
    MoveToEnd();
    return;
  }
  const ExtentIndex& index = GetExtent().index();
  granule_index_ = granule_index;
  block_offset_ = index.GetBeginOffset(granule_index);
  entry_ = {.key = index.GetLowerKey(granule_index),
            .stamp = index.granules[granule_index].first_stamp};
  const bool is_window_consumed = block_offset_ >= window_offset_ + window_.size();
  if (is_window_consumed && buffer_.size() > share_bytes_ + context_->max_block_bytes) buffer_ = {};
}

ExtentList RunCursor::ListRemainingExtents(const KeyRange& range) const {
  ExtentList extents;
  for (const ExtentPtr& extent : extents_ | std::views::drop(extent_index_)) {
    if (extent->range().lower >= range.upper) break;
    if (extent->range().upper > range.lower) extents.push_back(extent);
  }
  return extents;
}

void RunCursor::Seek(std::string_view key) {
  if (key >= context_->range.upper) MoveToEnd();
  while (!IsAtEnd() && entry_.key < key) {
    if (!IsPlaceholder() && decoder_.GetKey(entry_count_ - 1) >= key) {
      // Under a dense load the target is near, so the search doubles its step from here.
      size_t begin = entry_index_ + 1;
      size_t step = 1;
      for (; begin + step < entry_count_ && decoder_.GetKey(begin + step - 1) < key; step *= 2) {
        begin += step;
      }
      entry_index_ = FindEntry(begin, std::min(begin + step, entry_count_) - 1, key);
      entry_ = decoder_.GetEntry(entry_index_);
      return;
    }
    const ExtentIndex& index = GetExtent().index();
    const size_t target = key < index.range.upper ? FindSelectedGranule(index.FindGranule(key))
                                                  : index.granules.size();
    if (target > granule_index_) {
      MoveToGranule(target);
    } else {
      LoadBlock(key);
    }
  }
}

size_t RunCursor::FindSelectedGranule(size_t granule_index) const {
  if (context_->sparse_reader == nullptr) return granule_index;
  const auto* selection = context_->sparse_reader->FindSelection(GetExtent(), granule_index);
  return selection != nullptr ? std::max(selection->first, granule_index)
                              : GetExtent().index().granules.size();
}

void RunCursor::LoadBlock(std::string_view key) {
  const ExtentIndex& index = GetExtent().index();
  const std::string_view lower =
      std::max<std::string_view>({key, index.range.lower, context_->range.lower});
  const std::string_view upper = std::min(index.range.upper, context_->range.upper);
  while (block_offset_ < index.granules[granule_index_].end_offset) {
    if (const Status status = DecodeNextBlock(); !status.ok()) {
      Fail(status);
      return;
    }
    const size_t count = decoder_.GetEntryCount();
    entry_count_ = decoder_.GetKey(count - 1) < upper ? count : FindEntry(0, count, upper);
    entry_index_ = decoder_.GetKey(0) >= lower ? 0 : FindEntry(0, entry_count_, lower);
    if (entry_index_ < entry_count_) {
      entry_ = decoder_.GetEntry(entry_index_);
      return;
    }
    if (entry_count_ < count) break;
  }
  MoveToGranule(granule_index_ + 1);
}

Status RunCursor::DecodeNextBlock() {
  if (block_offset_ >= window_offset_ + window_.size()) ARROW_RETURN_NOT_OK(ReadGranule());
  if (IsBorrowing()) ShrinkBuffer();
  const std::string_view bytes = window_.substr(block_offset_ - window_offset_);
  const ExtentIndex& index = GetExtent().index();
  // Without a write number, a block's own checksum also passes for earlier contents of its pages.
  if (index.granule_checksums != nullptr && block_offset_ == index.GetBeginOffset(granule_index_)) {
    const size_t granule_bytes = index.granules[granule_index_].end_offset - block_offset_;
    ARROW_RETURN_NOT_OK(VerifyGranule(GetExtent(), granule_index_, bytes.substr(0, granule_bytes)));
  }
  ARROW_ASSIGN_OR_RAISE(const size_t size, GetBlockSize(bytes));
  ARROW_RETURN_NOT_OK(decoder_.DecodeKeys(bytes.substr(0, size), index.write_number));
  if (decoder_.GetEntryCount() == 0) return MakeCorruption("stored block has no entries");
  block_offset_ += size;
  return Status::OK();
}

Result<std::string_view> RunCursor::ReadWindow() {
  const Extent& extent = GetExtent();
  const IoTag tag(context_->priority, context_->purpose);
  if (IsBorrowing()) buffer_ = {};
  if (SparseReader* reader = context_->sparse_reader.get()) {
    auto* selection = reader->FindSelection(extent, granule_index_);
    if (selection != nullptr && selection->first <= granule_index_) {
      window_offset_ = extent.index().GetBeginOffset(selection->first);
      if (auto window = reader->ReadSelection(*selection, tag, buffer_); window.ok()) return window;
    }
  }
  size_t end = extent.IsResident() ? extent.index().granules.size() : PlanReadEnd();
  window_offset_ = block_offset_;
  const auto read_window = [&] {
    return extent.Read(block_offset_, extent.index().GetBeginOffset(end), tag, buffer_);
  };
  Result<std::string_view> window = read_window();
  // An error may come from the read-ahead. Only one in this granule makes its keys damaged.
  while (!window.ok() && end > granule_index_ + 1) {
    end = std::midpoint(granule_index_, end);
    window = read_window();
  }
  return window;
}

Status RunCursor::ReadGranule() {
  ARROW_ASSIGN_OR_RAISE(window_, ReadWindow());
  if (!GetExtent().IsResident()) {
    ++context_->request_count;
    context_->read_bytes += window_.size();
  }
  if (IsBorrowing()) {
    SetHeldBytes(std::max(buffer_.size(), GetReservedBytes()));
    max_read_bytes_ = static_cast<size_t>(kMaxBorrowingFactor * share_bytes_);
  }
  return Status::OK();
}

bool RunCursor::IsBorrowing() const {
  return share_bytes_ < kMinEfficientSeekFactor * context_->seek_bytes && !GetExtent().IsResident();
}

void RunCursor::ShrinkBuffer() {
  const size_t consumed_bytes = block_offset_ - window_offset_;
  if (buffer_.size() <= GetReservedBytes() ||
      consumed_bytes < std::max(share_bytes_ / 4, 2 * kIoAlignment))
    return;
  window_.remove_prefix(consumed_bytes);
  window_offset_ = block_offset_;
  AlignedBuffer remainder(window_.size());
  window_ = {remainder.data(), window_.copy(remainder.data(), window_.size())};
  buffer_ = std::move(remainder);
  SetHeldBytes(std::max(buffer_.size(), GetReservedBytes()));
}

void RunCursor::SetHeldBytes(size_t bytes) {
  context_->free_bytes +=
      static_cast<int64_t>(std::exchange(held_bytes_, bytes)) - static_cast<int64_t>(bytes);
}

size_t RunCursor::PlanReadEnd() {
  const ExtentIndex& index = GetExtent().index();
  const auto is_needed = [&](size_t granule) {
    if (!context_->needed_ranges) return true;
    const std::string_view lower = index.GetLowerKey(granule);
    const bool is_last = granule + 1 == index.granules.size();
    const std::string_view upper = is_last ? index.range.upper : index.GetLowerKey(granule + 1);
    return lower == upper ? context_->needed_ranges->Contains(lower)
                          : context_->needed_ranges->Overlaps(lower, upper);
  };
  // A range with a limit runs past what was planned. Its read-ahead doubles with each request.
  const bool is_planned = is_needed(granule_index_);
  if (is_planned) unplanned_bytes_ = 0;
  const size_t read_bytes =
      IsBorrowing() ? std::clamp<int64_t>(static_cast<int64_t>(held_bytes_) + context_->free_bytes,
                                          GetReservedBytes(), max_read_bytes_)
                    : share_bytes_;
  size_t end = granule_index_ + 1;
  for (size_t next = end; next < index.granules.size(); ++next) {
    const size_t size = index.granules[next].end_offset - block_offset_;
    const size_t gap_bytes = index.GetBeginOffset(next) - index.GetBeginOffset(end);
    if (size > read_bytes || gap_bytes > context_->seek_bytes ||
        index.GetLowerKey(next) >= context_->range.upper) {
      break;
    }
    if (size <= unplanned_bytes_ || is_needed(next)) end = next + 1;
  }
  if (!is_planned) unplanned_bytes_ += index.GetBeginOffset(end) - block_offset_;
  return end;
}

size_t RunCursor::FindEntry(size_t begin, size_t end, std::string_view key) const {
  const auto indexes = std::views::iota(begin, end);
  const auto is_below = [&](size_t index) { return decoder_.GetKey(index) < key; };
  return begin + (std::ranges::partition_point(indexes, is_below) - indexes.begin());
}

// An assignment alone would keep the capacity of the decoder's strings.
void RunCursor::ReleaseDecoder() { std::ignore = std::exchange(decoder_, {}); }

void RunCursor::MoveToEnd() {
  entry_ = {.key = kEndKey};
  entry_count_ = 0;
  extents_.clear();
  extent_index_ = 0;
  ReleaseDecoder();
  buffer_ = {};
  SetHeldBytes(0);
}

void RunCursor::Fail(const Status& status) {
  if (context_->status.ok()) {
    context_->status = status;
    context_->damaged_range = GetExtent().index().GetGranuleRange(granule_index_);
  }
  MoveToEnd();
}

}  // namespace buftree::tree
