#pragma once

#include <memory>
#include <string>
#include <vector>

#include <arrow/record_batch.h>

#include "base/status.h"
#include "input/input_file.h"
#include "record/schema.h"

namespace buftree {

struct OperationOptions {
  // If the table has one of these as a value column, a JSON object without `op` is invalid.
  std::vector<std::string> update_columns;
  // The other tables of an atomic batch that read the same file. A column that only they have is
  // skipped, but is invalid as the bound of a range deletion.
  std::vector<TableSchema> other_tables;
};

// Returns whether a file's column `name` matches any column of `table` or of its operations.
bool HasBatchColumn(const TableSchema& table, const std::string& name);

// Removes the partition columns of `file` that are not renamed, and that name nothing in `tables`
// or their operations. Returns the names of those that are not ignored, or Invalid if one starts
// with `end_`: without a misnamed bound, a range deletion would remove more.
Result<std::vector<std::string>> RemoveUnusedPartitionColumns(
    InputFile& file, const std::vector<TableSchema>& tables);

// Reads `file` as a batch for a table. The record batches have the exact names and types of the
// table's columns and of `op`, `limit` and `end_<key column>`, as far as the file has them. Errors
// are Invalid and name the row, which is counted from 0 as op_index is, the column and the value.
Result<std::shared_ptr<arrow::RecordBatchReader>> OpenOperationReader(
    const InputFile& file, const TableSchema& table, const OperationOptions& options = {});

}  // namespace buftree
