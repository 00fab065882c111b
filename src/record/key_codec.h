#pragma once

#include <memory>

#include <arrow/type_fwd.h>

#include "base/status.h"

namespace buftree {

// Returns one byte string per row. Comparing two of them bytewise compares their rows column by
// column, and none is a prefix of another. This is the stored key without its table id.
// `columns` have equal lengths, and table types other than floats. Passing op_index as the first
// column gives the order of results. Returns Invalid if a value is null.
Result<std::shared_ptr<arrow::BinaryArray>> EncodeKeys(const arrow::ArrayVector& columns);

}  // namespace buftree
