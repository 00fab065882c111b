#pragma once

#include <memory>
#include <string>
#include <vector>

#include <arrow/type_fwd.h>
#include <parquet/type_fwd.h>

#include "base/status.h"

namespace buftree {

// Where the program that wrote a Parquet file departs from what Arrow's reader assumes.
class ParquetWriterQuirks {
 public:
  // The values of `ignored_columns` are not checked.
  ParquetWriterQuirks(const parquet::FileMetaData& metadata,
                      std::vector<std::string> ignored_columns);

  // Returns `rows` of the file, or Invalid if one of their dates or timestamps means another one in
  // the writer's calendar.
  Result<std::shared_ptr<arrow::RecordBatch>> CheckRows(
      Result<std::shared_ptr<arrow::RecordBatch>> rows) const;

 private:
  bool HasAmbiguousTime(const arrow::ArrayData& values) const;

  std::vector<std::string> ignored_columns_;
  // Whether these are in the hybrid Julian and Gregorian calendar.
  bool has_hybrid_dates_ = false;
  bool has_hybrid_timestamps_ = false;
};

}  // namespace buftree
