#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <arrow/record_batch.h>

#include "base/status.h"
#include "columnar/declared_column.h"
#include "input/input_file.h"

namespace buftree {

// Consecutive rows of one file. The errors of its reader do not name the file.
struct InputSplit {
  std::string path;
  // An estimate of the rows' size in memory.
  uint64_t byte_count = 0;
  std::function<Result<std::shared_ptr<arrow::RecordBatchReader>>()> open_reader;
};

// The files of a sort, as rows of one schema.
struct SortInput {
  // Has plain types (columnar/plain_layout.h). The files' columns are followed by the text of each
  // one in `verbatim_indices`, which the output has in place of its values.
  std::shared_ptr<arrow::Schema> schema;
  std::vector<int> verbatim_indices;
  // One for each column of the files.
  std::vector<DeclaredColumn> declared_columns;
  std::vector<int> key_indices;
  // In input order.
  std::vector<InputSplit> splits;
  // An estimate of all rows' size in memory.
  uint64_t byte_count = 0;
  // About each column whose type in the output is not the one that its files suggest.
  std::vector<std::string> warnings;
};

// Finds a type for each column that holds its values in all files, for which it reads text files
// whole. Returns Invalid if the files have different columns. Splits have at least `split_bytes`.
// With `keeps_spelling`, every column whose type is inferred from text is verbatim.
// With `is_written_as_csv`, reading a column of an extension type that is no text is Invalid.
Result<SortInput> OpenSortInput(std::vector<InputFile> files,
                                const std::vector<std::string>& key_names, uint64_t split_bytes,
                                bool is_written_as_csv, bool keeps_spelling);

}  // namespace buftree
