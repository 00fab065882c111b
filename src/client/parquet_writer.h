#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include <arrow/record_batch.h>
#include <parquet/arrow/writer.h>

#include "base/status.h"
#include "client/local_file.h"

namespace buftree {

// Writes one Parquet file, complete or absent, holding one row group of bounded size in memory.
// timestamp[s] is written as milliseconds. Not thread-safe.
class ParquetWriter {
 public:
  // REQUIRES: the columns have table types (record/schema.h).
  static Result<std::unique_ptr<ParquetWriter>> Create(
      const std::filesystem::path& path, const std::shared_ptr<arrow::Schema>& schema);

  Status WriteRows(const arrow::RecordBatch& rows);

  // The file exists, durably, only after this call succeeds.
  Status Commit();

  int64_t row_count() const { return row_count_; }
  // Of the rows so far, in Arrow's format.
  int64_t uncompressed_bytes() const { return uncompressed_bytes_; }

 private:
  ParquetWriter() = default;

  Status AddPathToError(const Status& status) const;

  std::filesystem::path path_;
  std::unique_ptr<AtomicFile> file_;
  std::unique_ptr<parquet::arrow::FileWriter> writer_;
  int64_t row_count_ = 0;
  int64_t uncompressed_bytes_ = 0;
  int64_t row_group_bytes_ = 0;
};

}  // namespace buftree
