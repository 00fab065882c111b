#pragma once

#include <cstdint>

#include "base/key_range.h"
#include "base/status.h"
#include "flight/json_request.h"
#include "record/schema.h"

namespace buftree {

// Returns the keys that a range operation with the columns of `bounds`, an object, would read. If
// there is none, both bounds are the table's first key. Every error is Invalid.
Result<KeyRange> ParseExportRange(uint32_t table_id, const TableSchema& table, const Json& bounds);

}  // namespace buftree
