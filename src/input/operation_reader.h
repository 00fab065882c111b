#pragma once

#include <memory>

#include <arrow/record_batch.h>

#include "base/status.h"
#include "input/input_file.h"
#include "record/schema.h"

namespace buftree {

// Reads `file` as a batch for a table. The record batches have the exact names and types of the
// table's columns and of `op`, `limit` and `end_<key column>`, as far as the file has them. Errors
// are Invalid and name the row, which is counted from 0 as op_index is, the column and the value.
Result<std::shared_ptr<arrow::RecordBatchReader>> OpenOperationReader(const InputFile& file,
                                                                      const TableSchema& table);

}  // namespace buftree
