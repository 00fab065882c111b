#include "input/read_checksums.h"

#include <algorithm>

#include <isa-l/crc64.h>

#include "base/bytes.h"

namespace buftree {
namespace {

uint64_t ExtendChecksum(uint64_t checksum, std::string_view bytes) {
  return crc64_ecma_refl(checksum, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
}

}  // namespace

void ReadChecksums::AddRead(int64_t position, std::string_view bytes) {
  Range range{.begin = position};
  const auto previous = ranges_.lower_bound({.end = position});
  if (previous != ranges_.end() && previous->end == position) {
    range = ranges_.extract(previous).value();
  }
  range.end = position + std::ssize(bytes);
  range.checksum = ExtendChecksum(range.checksum, bytes);
  ranges_.insert(range);
}

Result<bool> ReadChecksums::MatchesFile(arrow::io::RandomAccessFile& file) const {
  constexpr int64_t kReadBytes = kMiB;
  for (const Range& range : ranges_) {
    uint64_t checksum = 0;
    for (int64_t position = range.begin; position < range.end; position += kReadBytes) {
      ARROW_ASSIGN_OR_RAISE(const Bytes bytes,
                            file.ReadAt(position, std::min(kReadBytes, range.end - position)));
      checksum = ExtendChecksum(checksum, ViewBytes(bytes));
    }
    if (checksum != range.checksum) return false;
  }
  return true;
}

}  // namespace buftree
