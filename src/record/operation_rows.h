#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "record/patch_encoder.h"
#include "record/schema.h"

namespace buftree {

// Checks the column names and Arrow types of a batch for `table`.
Status ValidateBatchSchema(const TableSchema& table, const arrow::Schema& batch_schema);

// The values of the column `op`.
enum class OpKind : uint8_t { kInsert, kDelete, kLookup, kUpdate, kRange, kDeleteRange, kExpire };

// Follows an invalid value in an error message.
constexpr std::string_view kUnknownOpProblem =
    "is not insert, update, delete, lookup, range, delete_range or expire";

// Ignores the case of letters.
std::optional<OpKind> ParseOpName(std::string_view name);

constexpr bool IsQuery(OpKind operation) {
  return operation == OpKind::kLookup || operation == OpKind::kRange;
}
constexpr bool IsPointOperation(OpKind operation) { return operation <= OpKind::kUpdate; }
constexpr bool IsRangeDeletion(OpKind operation) { return operation >= OpKind::kDeleteRange; }

// Consecutive rows of a batch, converted to table types. Columns absent from the batch are null.
struct OperationRows {
  std::vector<OpKind> kinds;
  arrow::ArrayVector keys;    // In key order.
  arrow::ArrayVector ends;    // In key order.
  arrow::ArrayVector values;  // In the order of TableSchema::GetValueIndices.
  std::shared_ptr<arrow::UInt64Array> limits;
};

// Converts `rows` and checks each of them, or returns Invalid naming a row, column and value.
// An error in `patch_encoder` makes only updates invalid.
// REQUIRES: ValidateBatchSchema accepts their schema, and their offsets and indices are valid.
Result<OperationRows> ReadOperationRows(const TableSchema& table, const arrow::RecordBatch& rows,
                                        int64_t first_row_index,
                                        const Result<PatchEncoder>& patch_encoder);

}  // namespace buftree
