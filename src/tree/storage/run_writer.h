#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/check.h"
#include "block/block.h"
#include "block/entry.h"
#include "tree/key_prefix.h"
#include "tree/storage/extent.h"

namespace buftree::tree {

struct RunLayout {
  size_t block_bytes = 0;    // Packed.
  size_t granule_bytes = 0;  // Compressed; 0 indexes every block.
  size_t extent_bytes = 0;   // Compressed.
  // Whether neighboring extents meet at a short separator, instead of ending at their own keys.
  bool shortens_bounds = false;
  // An entry with a long key gets its own granule only if it is larger than this, when packed.
  size_t max_shared_entry_bytes = 0;
  bool has_filters = false;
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
    const size_t offset = ReserveEntry(entry, is_obsolete);
    char* const packed = &block_[offset];
    entries_.push_back(packed);
    WriteEntry(entry, packed);
  }

  // As Append, without a copy. `packed` must stay valid until Finish.
  void AppendInPlace(const char* packed) {
    ReserveEntry(ReadEntry(packed), false);
    entries_.push_back(packed);
  }

  // Completes the last extent. Append must not follow.
  void Finish();

  bool HasExtents() const { return !extents_.empty(); }
  std::vector<EncodedExtent> TakeExtents() { return std::exchange(extents_, {}); }

 private:
  std::string_view GetLastKey() const { return ReadEntry(entries_.back()).key; }

  // Returns the entry's offset in the block.
  size_t ReserveEntry(const Entry& entry, bool is_obsolete) {
    const size_t size = GetPackedSize(entry);
    if (block_size_ == 0 || block_size_ + size > layout_.block_bytes) MakeRoom(entry);
    if (layout_.has_filters) RecordKeyHash(entry.key);
    ExtentSummary& summary = extent_.index.summary;
    ++summary.entry_count;
    summary.obsolete_count += is_obsolete ? 1 : 0;
    summary.min_stamp = std::min(summary.min_stamp, entry.stamp);
    summary.max_stamp = std::max(summary.max_stamp, entry.stamp);
    return std::exchange(block_size_, block_size_ + size);
  }

  // Returns whether an entry, or a block that ends with it, gets its own granule.
  bool IsOversized(std::string_view key, size_t packed_bytes) const;
  void MakeRoom(Entry entry);
  void StartGranule(const Entry& entry, bool continues_key, bool is_oversized);
  void RecordKeyHash(std::string_view key);
  void BuildFilters();
  void FinishBlock();
  void FinishExtent(bool splits_key);

  const RunLayout layout_;
  BlockEncoder encoder_;
  std::vector<const char*> entries_;  // Of the current block.
  size_t block_size_ = 0;             // Their packed size.
  std::string block_;                 // Holds those that were copied.
  EncodedExtent extent_;
  // The key's hash and the granule's index for each entry of `extent_`.
  std::vector<std::pair<uint64_t, size_t>> key_hashes_;
  std::vector<EncodedExtent> extents_;
};

// Sorts packed entries and compresses them into resident extents.
ExtentList BuildResidentExtents(std::string_view packed, size_t block_bytes,
                                bool has_filters = false);

}  // namespace buftree::tree
