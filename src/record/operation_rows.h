#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "block/entry.h"
#include "record/schema.h"

namespace buftree {

// Checks the column names and Arrow types of a batch for `table`.
Status ValidateBatchSchema(const TableSchema& table, const arrow::Schema& batch_schema);

// Consecutive rows of a batch, converted to table types. Columns absent from the batch are null.
struct OperationRows {
  std::vector<EntryKind> kinds;
  arrow::ArrayVector keys;    // In key order.
  arrow::ArrayVector ends;    // In key order.
  arrow::ArrayVector values;  // In the order of TableSchema::GetValueIndices.
  std::shared_ptr<arrow::UInt64Array> limits;
};

// Converts `rows` and checks each of them, or returns Invalid naming a row, column and value.
// REQUIRES: ValidateBatchSchema accepts their schema, and their offsets and indices are valid.
Result<OperationRows> ReadOperationRows(const TableSchema& table, const arrow::RecordBatch& rows,
                                        int64_t first_row_index);

}  // namespace buftree
