#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/key_range.h"
#include "block/entry.h"
#include "tree/storage/data_file.h"

namespace buftree::tree {

constexpr Stamp kMaxStamp = std::numeric_limits<Stamp>::max();

// Returns the lowest key that is greater than `key`.
inline std::string GetSuccessor(std::string_view key) { return std::string(key) + '\0'; }

// One or more consecutive blocks: the unit that is indexed and read.
struct Granule {
  // No entry of the granule is ordered before its lower key with this stamp.
  Stamp first_stamp;
  uint32_t end_offset;  // Relative to the extent.
  uint32_t key_end : 31;
  // Whether the previous granule also has entries with the lower key.
  uint32_t continues_key : 1;
};
static_assert(sizeof(Granule) == 16);

// Exact for a new extent; bounds and estimates for a clipped one.
struct ExtentSummary {
  uint64_t bytes = 0;
  uint64_t entry_count = 0;
  // Tombstones and overwritten versions, which a merge can drop once the horizon has passed them.
  uint64_t obsolete_count = 0;
  Stamp min_stamp = kMaxStamp;
  Stamp max_stamp = 0;

  void Add(const ExtentSummary& other);
};

// Describes consecutive granules. Entries outside `range` are not part of them.
struct ExtentIndex {
  KeyRange range;
  ExtentSummary summary;
  std::vector<Granule> granules;
  // The concatenated lower keys of the granules after the first.
  std::string keys;
  // The mask of the blocks' checksums, so that earlier contents of the same pages fail
  // verification. Later writes have higher numbers. 0 for a resident extent.
  uint64_t write_number = 0;
  // Only for an extent on disk without a write number: an array with each granule's checksum, or
  // with 0 until it is recorded. The parts of a clipped extent share it.
  std::shared_ptr<std::atomic<uint32_t>> granule_checksums;
  // Empty, or one filter of equal size for each granule; see key_filter.h.
  std::vector<uint8_t> filters;
  // Includes the keys that were clipped off, whose bytes may share a block or a page with it.
  TableSpan tables;

  // Returns the filters of `count` granules from `index` on.
  std::span<const uint8_t> GetFilter(size_t index, size_t count = 1) const {
    const size_t size = filters.size() / granules.size();
    return std::span(filters).subspan(index * size, count * size);
  }

  std::span<std::atomic<uint32_t>> GetGranuleChecksums() const {
    return {granule_checksums.get(), granule_checksums != nullptr ? granules.size() : 0};
  }

  std::string_view GetLowerKey(size_t index) const {
    if (index == 0) return range.lower;
    const size_t begin = granules[index - 1].key_end;
    return std::string_view(keys).substr(begin, granules[index].key_end - begin);
  }
  uint32_t GetBeginOffset(size_t index) const {
    return index == 0 ? 0 : granules[index - 1].end_offset;
  }
  KeyRange GetGranuleRange(size_t index) const;

  // Returns the first granule that can hold `key` or a greater key. REQUIRES: key < range.upper.
  size_t FindGranule(std::string_view key) const;
  // Returns the first granule and the end of those that overlap `bounds`.
  // REQUIRES: `bounds` overlaps `range`.
  std::pair<size_t, size_t> FindGranules(const KeyRange& bounds) const;

  // REQUIRES: `bounds` overlaps `range`.
  ExtentSummary Summarize(const KeyRange& bounds) const;

  // Returns whether the offsets and keys are consistent.
  bool IsValid() const;
};

// A copy of consecutive pages of the data file.
struct CachedBytes {
  AlignedBuffer buffer;
  uint64_t offset;
};

class Extent;
using ExtentPtr = std::shared_ptr<const Extent>;
using ExtentList = std::vector<ExtentPtr>;

// Immutable sorted entries in consecutive bytes, on disk or in memory ("resident"). The pages of an
// extent on disk stay allocated while it exists. Thread-safe.
class Extent {
 public:
  Extent(ExtentIndex index, std::shared_ptr<DataFile> file, uint64_t offset);
  Extent(ExtentIndex index, std::shared_ptr<const std::string> contents, uint64_t offset);
  Extent(const Extent&) = delete;
  Extent& operator=(const Extent&) = delete;
  ~Extent();

  const ExtentIndex& index() const { return index_; }
  const KeyRange& range() const { return index_.range; }
  const ExtentSummary& summary() const { return index_.summary; }
  uint64_t offset() const { return offset_; }

  bool IsResident() const { return file_ == nullptr; }
  // REQUIRES: !IsResident().
  DataFile& file() const { return *file_; }
  size_t GetIndexBytes() const;
  // Returns the size of the pages that the extent touches.
  size_t GetPageBytes() const {
    return RoundUpToIoAlignment((offset_ % kIoAlignment) + summary().bytes);
  }

  // The ExtentCache owns the copy. Clip passes it on, and `was_read` too.
  std::shared_ptr<const CachedBytes> GetCachedBytes() const { return cached_bytes_.load().lock(); }
  void SetCachedBytes(std::weak_ptr<const CachedBytes> bytes) const {
    cached_bytes_ = std::move(bytes);
  }
  bool was_read() const { return was_read_; }
  void set_was_read(bool was_read) const { was_read_ = was_read; }

  // Returns the part within `bounds`, sharing its bytes. REQUIRES: `bounds` overlaps range().
  ExtentPtr Clip(const KeyRange& bounds) const;

  // Returns the bytes [begin, end) of the extent, which stay valid while it exists and `buffer` is
  // unchanged. Blocks.
  Result<std::string_view> Read(uint32_t begin, uint32_t end, IoTag tag,
                                AlignedBuffer& buffer) const;
  // As Read, but bypasses the cache. REQUIRES: !IsResident().
  Result<std::string_view> ReadFromDisk(uint32_t begin, uint32_t end, IoTag tag,
                                        AlignedBuffer& buffer) const;

 private:
  const ExtentIndex index_;
  const uint64_t offset_;
  const std::shared_ptr<DataFile> file_;
  const std::shared_ptr<const std::string> contents_;
  mutable std::atomic<std::weak_ptr<const CachedBytes>> cached_bytes_;
  mutable std::atomic<bool> was_read_ = false;
};

}  // namespace buftree::tree
