#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <utility>

#include <arrow/type_fwd.h>

#include "base/runtime.h"
#include "base/status.h"
#include "flight/budget.h"
#include "record/column_selection.h"

namespace buftree {

// The columns that a result stream or an export returns.
struct OutputSchema {
  ColumnSelection columns;
  // Its schema has `sequence`, `op_index`, `limit`, then the selected columns.
  std::shared_ptr<arrow::RecordBatch> empty_result;
  Budget::Reservation memory;
};

// Returns no rows of `sequence`, `op_index`, `limit` and `columns`.
Result<std::shared_ptr<arrow::RecordBatch>> MakeEmptyResult(const arrow::FieldVector& columns);

// Shares parsed schemas among the open calls, because that of a wide table takes several times a
// call's memory. An entry lasts while a call holds it. The schema quota bounds the entries of whole
// tables, and `selection_bytes` those of named columns.
class SchemaCache {
 public:
  SchemaCache(Runtime& runtime, const TokenCounts& token_counts, size_t selection_bytes)
      : selections_(runtime, token_counts, selection_bytes,
                    /*guaranteed_total=*/selection_bytes / 2) {}

  // `serialized` is TableInfo::schema.
  Result<std::shared_ptr<const TableSchema>> GetTableSchema(std::string serialized);
  // Returns a refusal if `names` are many, and other selections have taken the memory.
  Result<std::shared_ptr<const OutputSchema>> GetOutputSchema(uint64_t owner,
                                                              std::string serialized,
                                                              const ColumnNames& names);

  // Reserves what one call keeps of its columns and filters, from the same memory. Returns a
  // refusal if that is much, and other calls have taken the memory.
  Result<Budget::Reservation> ReserveTicketMemory(uint64_t owner, size_t byte_count);

 private:
  using TablePointer = std::shared_ptr<const TableSchema>;

  Result<Budget::Reservation> ReserveSelectionMemory(uint64_t owner, const ColumnNames& names);

  Budget selections_;
  std::map<std::string, std::weak_ptr<const TableSchema>> tables_;
  // Named columns are shared only by the calls of the owner that their memory is charged to.
  std::map<std::tuple<TablePointer, ColumnNames, uint64_t>, std::weak_ptr<const OutputSchema>>
      outputs_;
};

}  // namespace buftree
