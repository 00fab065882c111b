#pragma once

#include <string_view>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "record/schema.h"

namespace buftree {

// Encoded records of one table. The vectors have equal sizes, and keys include the table id.
struct EncodedRecords {
  std::vector<std::string_view> keys;
  std::vector<std::string_view> values;
};

// Returns the columns of schema.GetArrowSchema(), or a corruption error for a malformed record.
Result<arrow::ArrayVector> DecodeRecords(const TableSchema& schema, EncodedRecords records);

}  // namespace buftree
