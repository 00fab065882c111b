#pragma once

#include <memory>

#include <arrow/record_batch.h>

#include "base/status.h"

namespace buftree {

// Returns `rows` with the time zones in which Arrow's CSV writer spells them exactly, or Invalid if
// it cannot spell a date or time.
Result<std::shared_ptr<arrow::RecordBatch>> PrepareCsvRows(const arrow::RecordBatch& rows);

}  // namespace buftree
