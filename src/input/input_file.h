#pragma once

#include <memory>
#include <string>
#include <vector>

#include <arrow/io/interfaces.h>

#include "base/status.h"
#include "input/block_reader.h"
#include "input/input_options.h"
#include "input/partition_columns.h"
#include "input/unchanged_file.h"

namespace buftree {

// A data file that can be read any number of times. The format is recognized by content: Parquet,
// Arrow IPC file or stream, CSV or JSON Lines, the last three also compressed with gzip, zstd, LZ4
// or bzip2. Its rows also have the partition columns of its path. Const methods are thread-safe.
class InputFile {
 public:
  // "-" is standard input. That, and any other pipe, is first copied to a temporary file. Returns
  // Invalid if the file cannot be read. Readers fail if the file has changed since this call.
  static Result<InputFile> Open(const std::string& path, InputOptions options = {});

  // The header of a CSV file is the line that has most of `expected_names`. Every error is
  // Invalid.
  Result<std::unique_ptr<BlockReader>> OpenReader(
      const std::vector<std::string>& expected_names) const;

  // `split` is one that a reader of this file has listed.
  Result<std::unique_ptr<BlockReader>> OpenSplit(const FileSplit& split) const;

  // Removes the partition columns that match none of `names` after renaming, and returns their
  // names.
  std::vector<std::string> RemovePartitionColumnsExcept(const std::vector<std::string>& names);

  // Names the expected columns that can be empty in any row.
  void SetValueColumns(std::vector<std::string> names);

  // As stored, which may be compressed.
  Result<std::shared_ptr<arrow::io::RandomAccessFile>> OpenContents() const;

  const std::string& path() const { return path_; }
  const InputOptions& options() const { return options_; }

 private:
  InputFile() = default;

  std::string path_;
  InputOptions options_;
  std::vector<std::string> value_names_;
  std::vector<PartitionColumn> partition_columns_;
  arrow::DataTypeVector stated_types_;
  bool is_piped_ = false;
  // Exactly one is set. The copy is of a pipe.
  std::shared_ptr<UnchangedFile> regular_file_;
  std::shared_ptr<arrow::io::RandomAccessFile> temporary_copy_;
};

// Returns `status` with its message preceded by the file's name.
Status AddFileName(const Status& status, const std::string& path);

}  // namespace buftree
