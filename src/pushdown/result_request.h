#pragma once

#include <arrow/type_fwd.h>
#include <nlohmann/json_fwd.hpp>

#include "base/status.h"
#include "pushdown/pushdown.h"
#include "record/schema.h"

namespace buftree {

struct CompiledRequest {
  Pushdown pushdown;
  // The columns of the aggregates.
  arrow::FieldVector aggregate_fields;
};

// Compiles the fields "filters", "descending" and "aggregates" of the object `request`, which
// docs/protocol.md describes. Every error is Invalid.
Result<CompiledRequest> CompileRequest(const TableSchema& table, const nlohmann::json& request);

// Returns a column of one string or binary value, which converts to another type exactly or not at
// all. `value` is a string, a number, a boolean or {"base64": string}; otherwise the result is
// null.
Result<std::shared_ptr<arrow::Array>> ParseLiteral(const nlohmann::json& value);

}  // namespace buftree
