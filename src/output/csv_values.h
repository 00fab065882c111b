#pragma once

#include <span>
#include <string>

#include <arrow/record_batch.h>

#include "base/status.h"

namespace buftree {

// Returns a line for each row, or Invalid for a value that CSV cannot hold. The last columns of
// `rows` are the text to write in place of those at `verbatim_indices`.
Result<std::string> FormatCsvRows(const arrow::RecordBatch& rows,
                                  std::span<const int> verbatim_indices);

}  // namespace buftree
