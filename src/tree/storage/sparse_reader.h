#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "io/file_system.h"
#include "tree/storage/extent.h"

namespace buftree::tree {

// Where one query starts to read.
struct Probe {
  std::string key;
  // Unset for a lookup. Otherwise the range is expected to end here, but may go on.
  std::optional<std::string> expected_upper;
};

// Selects the granules in which a pass's queries may start, by the indexes and the filters, and
// reads them ahead of the cursors with many requests in flight. Not thread-safe.
class SparseReader {
 public:
  // The granules [first, end) of an extent.
  struct Selection {
    ExtentPtr extent;
    size_t first = 0;
    size_t end = 0;
    size_t probe_index = 0;  // The first that needs them.
    AlignedBuffer pages;     // Empty unless they have been read ahead.
  };

  // Does no I/O. REQUIRES: `probes` is sorted by key.
  SparseReader(std::span<const Probe> probes, const std::vector<ExtentList>& sources,
               size_t memory_bytes);

  // Returns the first selection of `extent` that ends after `granule_index`, or null.
  Selection* FindSelection(const Extent& extent, size_t granule_index);

  // As Extent::Read, for the whole of `selection`. Blocks.
  Result<std::string_view> ReadSelection(Selection& selection, IoTag tag, AlignedBuffer& buffer);

 private:
  void SelectGranules(std::span<const Probe> probes, std::span<const uint64_t> hashes,
                      const ExtentList& source);
  void ReadNextBatch(IoTag tag);

  const size_t max_batch_bytes_;
  // Each list is in granule order.
  std::unordered_map<const Extent*, std::vector<Selection>> selections_;
  // The selections that need the disk, by ascending `probe_index`.
  std::vector<Selection*> reads_;
  // The elements of `reads_` before these indexes have been released, and have been read.
  size_t released_count_ = 0;
  size_t read_count_ = 0;
};

}  // namespace buftree::tree
