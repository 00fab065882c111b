#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include <arrow/record_batch.h>

#include "base/status.h"
#include "output/export_plan.h"
#include "output/part_writer.h"

namespace buftree {

// Divides the remaining rows of one key range into parts, and records those in the range's log. A
// part has at most `part_bytes` before compression, or one row. Not thread-safe.
class RangeWriter {
 public:
  RangeWriter(std::filesystem::path directory, size_t range_index,
              std::shared_ptr<arrow::Schema> schema, std::vector<int> key_indices,
              uint64_t part_bytes, RangeLog& log)
      : directory_(std::move(directory)),
        range_index_(range_index),
        schema_(std::move(schema)),
        key_indices_(std::move(key_indices)),
        part_bytes_(part_bytes),
        log_(log) {}

  // Frees the space of a killed writer's unfinished part.
  Status RemoveTemporaryFiles() const;

  // `next_ticket` is for the range's rows after `rows`.
  Status WriteRows(const arrow::RecordBatch& rows, const std::string& next_ticket);

  // Records that the range has no more rows.
  Status Finish();

 private:
  Status WriteSlices(const arrow::RecordBatch& rows);
  Status AddToPart(const arrow::RecordBatch& rows);
  Status CommitPart();
  Status LogParts(const std::string& ticket);

  const std::filesystem::path directory_;
  const size_t range_index_;
  const std::shared_ptr<arrow::Schema> schema_;
  const std::vector<int> key_indices_;
  const uint64_t part_bytes_;
  RangeLog& log_;
  std::unique_ptr<PartWriter> writer_;
  // For the rows after those in writer_.
  std::string next_ticket_;
  // A ticket exists only between record batches, so the parts of one are logged together.
  std::vector<PartDescription> unlogged_parts_;
};

}  // namespace buftree
