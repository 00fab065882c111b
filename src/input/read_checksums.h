#pragma once

#include <compare>
#include <cstdint>
#include <set>
#include <string_view>

#include <arrow/io/interfaces.h>

#include "base/status.h"

namespace buftree {

// Checksums of the byte ranges that were read from a file. Consecutive reads extend one range, so
// the memory grows with the number of sequential streams, and not with their length.
class ReadChecksums {
 public:
  void AddRead(int64_t position, std::string_view bytes);

  // Reads every range again, and returns whether `file` still has the same bytes.
  Result<bool> MatchesFile(arrow::io::RandomAccessFile& file) const;

 private:
  struct Range {
    int64_t end = 0;
    int64_t begin = 0;
    uint64_t checksum = 0;

    auto operator<=>(const Range&) const = default;
  };

  std::set<Range> ranges_;
};

}  // namespace buftree
