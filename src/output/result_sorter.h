#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include <arrow/record_batch.h>

#include "base/bytes.h"
#include "base/status.h"

namespace buftree {

struct ResultSorterOptions {
  // Where rows go that exceed memory_bytes.
  std::filesystem::path spill_directory;
  // For the rows of all open batches together. Each merge takes up to half as much again.
  size_t memory_bytes = 128 * kMiB;
  // The order of the keys of one query.
  bool is_descending = false;
};

// Turns the raw rows of a ResultStream into final results: ordered by op_index and key, without
// duplicates, and truncated to their limits. Thread-safe: several batches can be finished at once.
class ResultSorter {
 public:
  using RowHandler = std::function<Status(const std::shared_ptr<arrow::RecordBatch>& rows)>;

  // `key_indices` are the indices of the key columns among the table's columns, in key order.
  static std::unique_ptr<ResultSorter> Make(std::vector<int> key_indices,
                                            ResultSorterOptions options);

  virtual ~ResultSorter() = default;

  // Ignores rows of finished batches. REQUIRES: every call has the same schema.
  virtual Status AddRows(const std::shared_ptr<arrow::RecordBatch>& raw_rows) = 0;

  // Calls `handle_rows` with the batch's result, in non-empty record batches that have op_index and
  // the table's columns, and frees its rows.
  virtual Status FinishBatch(uint64_t sequence, const RowHandler& handle_rows) = 0;
};

}  // namespace buftree
