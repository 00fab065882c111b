#pragma once

#include <memory>
#include <span>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "block/entry.h"
#include "record/schema.h"

// The rows of an export since a snapshot, which are a valid batch.

namespace buftree {

// Returns the columns of `table`, then `op`.
std::shared_ptr<arrow::Schema> GetChangeSchema(const TableSchema& table);

// Returns the rows of kInsert and kDelete `entries`. The values of a delete are null.
Result<std::shared_ptr<arrow::RecordBatch>> DecodeChanges(const TableSchema& table,
                                                          std::span<const Entry> entries);

}  // namespace buftree
