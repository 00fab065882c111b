#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "record/entry.h"
#include "tree/extent.h"

namespace buftree::tree {

struct RunLayout {
  size_t block_bytes = 0;    // Packed.
  size_t granule_bytes = 0;  // Compressed; 0 indexes every block.
  size_t extent_bytes = 0;   // Compressed.
};

// An extent that has no location yet.
struct EncodedExtent {
  ExtentIndex index;
  std::string contents;
  // Whether the next extent starts with this one's last key.
  bool splits_key = false;
};

// Compresses entries into blocks, granules and extents, without I/O. Not thread-safe.
class RunWriter {
 public:
  explicit RunWriter(const RunLayout& layout);

  // REQUIRES: `entry` is not ordered before the previous one.
  void Append(const Entry& entry, bool is_obsolete = false) {
    const size_t size = GetPackedSize(entry);
    if (block_size_ == 0 || block_size_ + size > layout_.block_bytes) MakeRoom(entry);
    last_entry_offset_ = block_size_;
    WriteEntry(entry, block_.data() + block_size_);
    block_size_ += size;
    ExtentSummary& summary = extent_.index.summary;
    ++summary.entry_count;
    summary.obsolete_count += is_obsolete ? 1 : 0;
    summary.min_stamp = std::min(summary.min_stamp, entry.stamp);
    summary.max_stamp = std::max(summary.max_stamp, entry.stamp);
  }

  // Completes the last extent. Append must not follow.
  void Finish();

  bool HasExtents() const { return !extents_.empty(); }
  std::vector<EncodedExtent> TakeExtents() { return std::exchange(extents_, {}); }

 private:
  std::string_view GetLastKey() const { return ReadEntry(&block_[last_entry_offset_]).key; }

  void MakeRoom(const Entry& entry);
  void StartGranule(const Entry& entry, bool continues_key, bool is_oversized);
  void FinishBlock();
  void FinishExtent(bool splits_key);

  const RunLayout layout_;
  std::string block_;  // Holds `block_size_` bytes of packed entries.
  size_t block_size_ = 0;
  size_t last_entry_offset_ = 0;
  EncodedExtent extent_;
  std::vector<EncodedExtent> extents_;
};

// Sorts packed entries and compresses them into resident extents.
ExtentList BuildResidentExtents(std::string_view packed, size_t block_bytes);

}  // namespace buftree::tree
