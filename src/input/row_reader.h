#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include <arrow/record_batch.h>

#include "base/status.h"
#include "input/block_reader.h"
#include "input/input_survey.h"

namespace buftree {

// The columns that a file is converted to.
struct RowLayout {
  // A type is one that ConvertColumn or ConvertToCommonType produces.
  arrow::FieldVector fields;
  // Listed in the error about a column that is not among `fields`.
  std::vector<std::string> listed_names;
  // Whether the last field is a batch's `op` column. The output then lacks the fields that the file
  // lacks, instead of having nulls there.
  bool has_operations = false;
  // Into `fields`, for those that only inserts need. Empty unless `has_operations`.
  std::vector<int> value_indices;
  // Into `fields`. For each, the output has a further string column with the file's own text.
  std::vector<int> verbatim_indices;
  // For each of `fields`, the decimal separators of the verbatim text of all files so far.
  std::shared_ptr<std::vector<std::atomic<int>>> comma_meanings;
  // Whether a column with FileColumn::has_encoded_bytes is invalid for a field of any type.
  bool is_written_as_csv = false;
  // Whether a JSON object without `op` is invalid, instead of an insert.
  bool requires_op = false;
  // Of other tables that read the same file. A column that matches only these is skipped.
  arrow::FieldVector other_fields;
  // The key columns after those that begin the keys of all those tables too, and their `end_` ones.
  std::vector<std::string> unshared_bound_names;
};

// Converts the blocks of `reader`, whose rows count from `first_row_index`, to non-empty record
// batches. Errors are Invalid and name the row, the column and the value. `survey` is of the
// file that `reader` reads.
Result<std::shared_ptr<arrow::RecordBatchReader>> OpenRowReader(std::unique_ptr<BlockReader> reader,
                                                                RowLayout layout,
                                                                std::shared_ptr<InputSurvey> survey,
                                                                int64_t first_row_index = 0);

}  // namespace buftree
