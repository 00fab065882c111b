#pragma once

#include <memory>
#include <string>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/status.h"

// The Arrow stream of an atomic batch has one column per table, of type list<struct<COLUMNS>>.

namespace buftree {

// Returns Invalid unless `names` are 1 to kMaxAtomicTables distinct names.
Status CheckAtomicTableNames(const std::vector<std::string>& names);

// Returns the columns of each table's rows, or Invalid unless `stream_schema` has one list of
// structs for each of `table_names`, in that order.
Result<std::vector<std::shared_ptr<arrow::Schema>>> GetAtomicSchemas(
    const arrow::Schema& stream_schema, const std::vector<std::string>& table_names);

// Returns the rows in the lists of `column`. REQUIRES: GetAtomicSchemas has accepted its type.
Result<std::shared_ptr<arrow::RecordBatch>> GetAtomicRows(const arrow::Array& column);

}  // namespace buftree
