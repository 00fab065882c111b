#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "io/file_system.h"

namespace buftree {

// Serves unaligned reads of immutable bytes from one cached range, and reads further ahead while
// access is nearly sequential. Not thread-safe.
class ReadWindow {
 public:
  // Reading this many bytes takes about as long as one more request on a spinning disk.
  static constexpr size_t kSeekEquivalentBytes = size_t{160} << 10;

  struct Source {
    // Distinguishes files without keeping them open.
    uint64_t id;
    File& file;
    // The end of the immutable bytes, a multiple of kIoAlignment.
    uint64_t size;
  };

  explicit ReadWindow(IoPriority priority, IoPurpose purpose = IoPurpose::kLog)
      : tag_(priority, purpose) {}

  // The result is valid until the next call. Blocks. REQUIRES: offset + size <= source.size.
  Result<std::string_view> Read(const Source& source, uint64_t offset, size_t size);

  IoTag tag() const { return tag_; }

 private:
  Status Fill(const Source& source, uint64_t offset, size_t size);

  const IoTag tag_;
  uint64_t source_id_ = 0;
  uint64_t offset_ = 0;
  AlignedBuffer buffer_;
  // The end offset of the latest Read.
  uint64_t requested_end_ = 0;
};

}  // namespace buftree
