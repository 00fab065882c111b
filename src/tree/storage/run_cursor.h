#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string_view>

#include "base/key_range.h"
#include "block/block.h"
#include "tree/storage/extent.h"
#include "tree/storage/sparse_reader.h"

namespace buftree::tree {

// What the cursors of one reader share.
struct ReadContext {
  KeyRange range;
  // The keys that the reader expects to need, which steer read-ahead. Unset means all.
  std::optional<RangeSet> needed_ranges;
  // If set, Seek also skips the granules that it has not selected. A reader that has sought a key
  // must then need only what the probes from that key on do.
  std::unique_ptr<SparseReader> sparse_reader;
  IoPriority priority = IoPriority::kForeground;
  IoPurpose purpose = IoPurpose::kQuerySpill;
  // A gap of up to this size between needed granules is read, to save a request.
  size_t seek_bytes = 0;
  // Memory for a block that is larger than this is released after use.
  size_t max_block_bytes = 0;
  // The memory for reads that no cursor holds. A granule is read even if this becomes negative.
  int64_t free_bytes = 0;

  // The reads from the disk so far.
  uint64_t request_count = 0;
  uint64_t read_bytes = 0;

  // The first error, and the keys of the granule that caused it.
  Status status;
  KeyRange damaged_range;
};

// Iterates over the entries of a run within a key range. Its calls block. Not thread-safe.
//
// Before each granule the cursor stops at a placeholder: a lower bound of the granule's entries,
// taken from the index. Only moving on from the placeholder reads the granule, so a reader that
// skips it pays nothing. After an error, which goes to the context, the cursor is at its end.
class RunCursor {
 public:
  // `share_bytes` is the cursor's part of the memory for reads. If that is small for a request, the
  // cursor returns the memory that it has consumed, and borrows what the others have returned.
  // REQUIRES: every extent overlaps the context's range.
  RunCursor(ExtentList extents, size_t share_bytes, ReadContext& context);

  bool IsAtEnd() const { return extent_index_ == extents_.size(); }
  bool IsPlaceholder() const { return entry_count_ == 0; }

  // The contents of the value are unspecified until LoadValue. At the end, the key is kEndKey.
  const Entry& entry() const { return entry_; }

  // Returns false after an error. REQUIRES: the cursor is at an entry.
  bool LoadValue() {
    const Status status = decoder_.DecodeValues();
    if (!status.ok()) Fail(status);
    return status.ok();
  }

  // As LoadValue, for only the first `byte_count` bytes.
  bool LoadValuePrefix(size_t byte_count) {
    const Status status = decoder_.DecodeValuePrefixes(byte_count);
    if (!status.ok()) Fail(status);
    return status.ok();
  }

  // REQUIRES: !IsAtEnd().
  void Next() {
    if (++entry_index_ < entry_count_) [[likely]] {
      entry_ = decoder_.GetEntry(entry_index_);
      decoder_.PrefetchAfter(entry_index_);
    } else {
      LoadBlock({});
    }
  }

  // Moves to a tombstone of the current key, which the current entry follows again.
  // REQUIRES: the cursor is at a stored entry with a lower stamp.
  void InsertTombstone(Stamp stamp) {
    entry_ = {entry_.key, {}, stamp, EntryKind::kDelete};
    --entry_index_;
  }

  // Returns the extents with entries of `range` that the cursor has not passed.
  ExtentList ListRemainingExtents(const KeyRange& range) const;

  // Moves forward until the key is at least `key`.
  void Seek(std::string_view key);

 private:
  const Extent& GetExtent() const { return *extents_[extent_index_]; }

  // Moves to a placeholder, or to the end. An extent's granule count means the next extent.
  void MoveToGranule(size_t granule_index);
  // Moves to the granule's next entry with a key of at least `key`, or else to the next granule.
  void LoadBlock(std::string_view key);
  Status DecodeNextBlock();
  // Returns the first granule from `granule_index` on that Seek may not skip.
  size_t FindSelectedGranule(size_t granule_index) const;
  Status ReadGranule();
  // Reads from `block_offset_` or an earlier offset, which it assigns to `window_offset_`.
  Result<std::string_view> ReadWindow();
  size_t PlanReadEnd();
  bool IsBorrowing() const;
  // Returns the memory that a borrowing cursor never gives to the others.
  size_t GetReservedBytes() const { return share_bytes_ / 2; }
  // Moves the unread part of the window into a buffer of its own size, if that frees enough.
  void ShrinkBuffer();
  void SetHeldBytes(size_t bytes);
  size_t FindEntry(size_t begin, size_t end, std::string_view key) const;
  void ReleaseDecoder();
  void MoveToEnd();
  void Fail(const Status& status);

  Entry entry_;
  size_t entry_index_ = 0;
  size_t entry_count_ = 0;  // The end of the block's entries that are in range; 0 if it has none.
  BlockDecoder decoder_;

  ReadContext* context_;
  ExtentList extents_;  // Null behind the cursor, which releases their space.
  size_t extent_index_ = 0;
  size_t granule_index_ = 0;
  uint32_t block_offset_ = 0;  // Of the next block, in the extent.

  size_t share_bytes_;
  size_t held_bytes_;  // The memory that is not in the context's `free_bytes`.
  // All cursors start together, so the first read borrows nothing.
  size_t max_read_bytes_;
  size_t unplanned_bytes_ = 0;  // Read since the last granule that was expected to be needed.
  AlignedBuffer buffer_;
  std::string_view window_;  // The extent's bytes from `window_offset_` on that are in memory.
  uint32_t window_offset_ = 0;
};

}  // namespace buftree::tree
