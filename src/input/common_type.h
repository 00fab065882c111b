#pragma once

#include <memory>

#include <arrow/type_fwd.h>

#include "base/status.h"

// The type of a column whose files disagree, and the conversion to it.

namespace buftree {

// Returns a type that holds the values of both plain types, as far as one exists, or Invalid if
// they are unrelated.
Result<std::shared_ptr<arrow::DataType>> FindCommonType(
    const std::shared_ptr<arrow::DataType>& first, const std::shared_ptr<arrow::DataType>& second);

// As ConvertColumn, also for the results of FindCommonType that no table has: nested types, times
// and durations. An error does not identify the row.
Result<std::shared_ptr<arrow::Array>> ConvertToCommonType(
    const std::shared_ptr<arrow::Array>& column, const std::shared_ptr<arrow::DataType>& type);

}  // namespace buftree
