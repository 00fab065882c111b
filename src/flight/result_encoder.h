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
#include "record/column_selection.h"

namespace buftree {

// Converts the result entries of a stream's open batches to record batches.
class ResultEncoder {
 public:
  explicit ResultEncoder(ColumnSelection columns);

  // `sequence`, `op_index`, `limit`, then the selected columns.
  const std::shared_ptr<arrow::Schema>& GetSchema() const { return schema_; }

  // Does nothing if the batch is open.
  void OpenBatch(const BatchStamps& batch);
  void CloseBatches(std::vector<uint64_t> sequences);
  bool HasOpenBatches() const { return !batches_.empty(); }

  // Removes the packed entries of one message from the front of `chunks`, and returns those whose
  // stamps belong to open batches.
  Result<std::shared_ptr<arrow::RecordBatch>> TakeRows(std::span<std::string_view>& chunks) const;

 private:
  const BatchStamps* FindBatch(Stamp stamp) const;

  ColumnSelection columns_;
  std::shared_ptr<arrow::Schema> schema_;
  std::vector<BatchStamps> batches_;  // Ascending.
};

}  // namespace buftree
