#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <vector>

#include <arrow/ipc/writer.h>
#include <arrow/record_batch.h>

#include "base/status.h"
#include "columnar/parquet_writer.h"
#include "os/local_file.h"
#include "output/checksum.h"
#include "output/manifest.h"

namespace buftree {

// Writes sorted rows to one file, which is complete or absent. Not thread-safe.
class PartWriter {
 public:
  // Writes CSV if `path` ends in .csv, and otherwise Parquet with `options`. `key_indices` are
  // the columns that the rows are sorted by. For `verbatim_indices`, see FormatCsvRows.
  static Result<std::unique_ptr<PartWriter>> Create(const std::filesystem::path& path,
                                                    const std::shared_ptr<arrow::Schema>& schema,
                                                    std::vector<int> key_indices,
                                                    ParquetOptions options = {},
                                                    std::vector<int> verbatim_indices = {});

  Status WriteRows(const arrow::RecordBatch& rows);

  // Completes description(). The file exists only once the result is committed.
  Result<std::unique_ptr<AtomicFile>> Finish();

  const PartDescription& description() const { return description_; }
  // Of the rows so far, in Arrow's format.
  uint64_t uncompressed_bytes() const { return uncompressed_bytes_; }

 private:
  PartWriter() = default;

  Status AddPathToError(const Status& status) const;

  std::filesystem::path path_;
  std::vector<int> key_indices_;
  std::vector<int> verbatim_indices_;
  std::unique_ptr<AtomicFile> file_;
  std::shared_ptr<ChecksumStream> output_;
  std::shared_ptr<arrow::ipc::RecordBatchWriter> writer_;
  std::shared_ptr<arrow::RecordBatch> last_row_;
  PartDescription description_;
  uint64_t uncompressed_bytes_ = 0;
};

}  // namespace buftree
