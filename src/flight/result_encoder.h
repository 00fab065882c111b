#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "gateway/gateway.h"
#include "record/schema.h"

namespace buftree {

// Converts the result entries of a stream's open batches to record batches.
class ResultEncoder {
 public:
  explicit ResultEncoder(TableSchema table);

  // `sequence`, `op_index`, `limit`, then the table's columns.
  const std::shared_ptr<arrow::Schema>& GetSchema() const { return schema_; }

  // Does nothing if the batch is open.
  void OpenBatch(const BatchStamps& batch);
  void CloseBatches(std::vector<uint64_t> sequences);
  bool HasOpenBatches() const { return !batches_.empty(); }

  // Removes about `max_bytes` of packed entries from the front of `chunks`, and returns those whose
  // stamps belong to open batches.
  Result<std::shared_ptr<arrow::RecordBatch>> TakeRows(std::span<std::string_view>& chunks,
                                                       size_t max_bytes) const;

 private:
  const BatchStamps* FindBatch(Stamp stamp) const;

  TableSchema table_;
  std::shared_ptr<arrow::Schema> schema_;
  std::vector<BatchStamps> batches_;  // Ascending.
};

}  // namespace buftree
