#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include <arrow/io/interfaces.h>
#include <arrow/ipc/writer.h>
#include <arrow/util/type_fwd.h>

#include "base/status.h"
#include "columnar/declared_column.h"

namespace buftree {

struct ParquetOptions {
  // ZSTD or SNAPPY.
  arrow::Compression::type compression = arrow::Compression::ZSTD;
  // Allows DELTA_BINARY_PACKED, and stores short decimals as integers for it. That saves most of
  // the compression time. Off because readers such as Spark before 3.3 refuse it by default. Turn
  // it on for a new kind of output. See journal/sort.md.
  bool allows_deltas = false;
  // The fields that the rows are sorted by: ascending, with nulls last. None is nested.
  std::vector<int> key_indices;
  // Empty, or one for each field, whose type must be the plain type of its declaration.
  std::vector<DeclaredColumn> declared_columns;
  // For the key-value metadata of the footer.
  std::map<std::string, std::string> metadata;
};

// Returns a writer that retains the record batches of one row group of bounded size. timestamp[s]
// is written as milliseconds. Closing it leaves `output` open. Returns Invalid, naming the column,
// if Parquet has no type for one.
Result<std::shared_ptr<arrow::ipc::RecordBatchWriter>> MakeParquetWriter(
    const std::shared_ptr<arrow::io::OutputStream>& output, const arrow::Schema& schema,
    const ParquetOptions& options);

}  // namespace buftree
