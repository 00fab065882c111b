#pragma once

#include <cstdint>

#include <arrow/record_batch.h>

namespace buftree {

// Returns the size in Arrow's format of the rows from `begin` to `end`, exclusive. Unlike Arrow's
// ReferencedBufferSize, it allocates nothing. REQUIRES: `rows` has plain types.
uint64_t ComputeRowBytes(const arrow::RecordBatch& rows, uint32_t begin, uint32_t end);

// Returns the end of the longest range of rows from `begin` that has at most `max_bytes`.
uint32_t FindRowsEnd(const arrow::RecordBatch& rows, uint32_t begin, uint64_t max_bytes);

}  // namespace buftree
