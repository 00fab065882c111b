#pragma once

#include <memory>

#include <arrow/type_fwd.h>

#include "base/status.h"

namespace buftree {

// Parses every non-null value as `type`. Returns Invalid, without a row index, if a value is
// malformed or `type` cannot hold it. Only floats are rounded.
// REQUIRES: `type` is a table type other than string, binary and fixed_binary.
Result<std::shared_ptr<arrow::Array>> ParseTextColumn(const arrow::BinaryArray& column,
                                                      const std::shared_ptr<arrow::DataType>& type);

}  // namespace buftree
