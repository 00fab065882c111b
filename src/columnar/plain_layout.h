#pragma once

#include <memory>

#include <arrow/type_fwd.h>

#include "base/status.h"

namespace buftree {

// Returns `type` without dictionary encoding, and with string and binary in place of their large
// and view layouts, at any depth. An extension type is kept whole.
std::shared_ptr<arrow::DataType> RemoveLayouts(const std::shared_ptr<arrow::DataType>& type);

// As RemoveLayouts, but also replaces extension types by their storage.
std::shared_ptr<arrow::DataType> GetPlainType(const std::shared_ptr<arrow::DataType>& type);

// Returns the values of `array` with its plain type. REQUIRES: `array` is valid.
Result<std::shared_ptr<arrow::Array>> ConvertToPlainType(
    const std::shared_ptr<arrow::Array>& array);

}  // namespace buftree
