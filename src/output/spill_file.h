#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include <arrow/record_batch.h>

#include "base/status.h"
#include "os/local_file.h"

namespace buftree {

// The location of one record batch in a SpillFile.
struct SpilledBlock {
  int64_t offset = 0;
  int64_t size = 0;
  uint64_t checksum = 0;
  // The last bytes of `size`.
  int64_t trailer_size = 0;
};

// Holds record batches of one schema in an anonymous file, which is created on first use. Not
// thread-safe.
class SpillFile {
 public:
  explicit SpillFile(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Result<SpilledBlock> WriteBlock(const arrow::RecordBatch& rows, std::string_view trailer = {});

  // Starts reading a block into the page cache.
  void PrefetchBlock(const SpilledBlock& block) const;

  // Reads a block and frees its disk space, so each block can be taken only once.
  Result<std::shared_ptr<arrow::RecordBatch>> TakeBlock(const SpilledBlock& block,
                                                        std::string* trailer = nullptr);

 private:
  std::filesystem::path directory_;
  std::optional<AnonymousFile> file_;
  std::shared_ptr<arrow::Schema> schema_;
  int64_t size_ = 0;
  // Likely to hold the next block.
  int64_t buffer_size_ = 0;
};

}  // namespace buftree
