#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "flight/schema_cache.h"
#include "gateway/gateway.h"

namespace buftree {

// Converts the result entries of a stream's open batches to record batches.
class ResultEncoder {
 public:
  explicit ResultEncoder(std::shared_ptr<const OutputSchema> output)
      : output_(std::move(output)), empty_result_(output_->empty_result) {}
  // For the entries of a PartialCombiner. `empty_result` is MakeEmptyResult of the aggregates.
  explicit ResultEncoder(std::shared_ptr<arrow::RecordBatch> empty_result)
      : empty_result_(std::move(empty_result)) {}

  const arrow::RecordBatch& GetEmptyResult() const { return *empty_result_; }

  // Does nothing if the batch is open.
  void OpenBatch(const BatchStamps& batch);
  void CloseBatches(std::vector<uint64_t> sequences);
  bool HasOpenBatches() const { return !batches_.empty(); }

  // Removes the packed entries of one message from the front of `chunks`, and returns those whose
  // stamps belong to open batches.
  Result<std::shared_ptr<arrow::RecordBatch>> TakeRows(std::span<std::string_view>& chunks) const;

 private:
  const BatchStamps* FindBatch(Stamp stamp) const;
  Result<arrow::ArrayVector> DecodeColumns(EncodedRecords records) const;

  std::shared_ptr<const OutputSchema> output_;  // Null for aggregates.
  std::shared_ptr<arrow::RecordBatch> empty_result_;
  std::vector<BatchStamps> batches_;  // Ascending.
};

}  // namespace buftree
