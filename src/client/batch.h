#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include <arrow/record_batch.h>

#include "base/status.h"

namespace buftree {

// Opens a batch's operations from the start. It is called again for every retry, on any thread, and
// must yield the same rows each time. Record batches may have any size, though about 1 MiB avoids
// slicing. An error from it or from its reader fails the batch, and nothing of it is applied.
using BatchSource = std::function<Result<std::shared_ptr<arrow::RecordBatchReader>>()>;

// Returns a source of rows that are in memory. REQUIRES: `record_batches` is not empty.
inline BatchSource MakeBatchSource(arrow::RecordBatchVector record_batches) {
  return [record_batches = std::move(record_batches)] {
    return arrow::RecordBatchReader::Make(record_batches);
  };
}

// Proof that a batch is saved.
struct Acknowledgement {
  uint64_t sequence = 0;
  uint64_t operation_count = 0;
  bool has_queries = false;
};

}  // namespace buftree
