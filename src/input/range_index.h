#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "input/block_reader.h"

namespace buftree {

// A named pandas index of evenly spaced integers, which a Parquet or Arrow file has only in its
// metadata.
struct RangeIndex {
  std::string name;
  int64_t start = 0;
  int64_t step = 0;
  // False if the file has another row count: a filter or a partition keeps the metadata.
  bool has_values = false;

  // REQUIRES: `has_values`, and the rows are within the file.
  FileColumn MakeColumn(int64_t first_row_index, int64_t row_count) const;
};

// Includes the levels of a MultiIndex. Disregards an index with the name of a column.
Result<std::vector<RangeIndex>> FindRangeIndexes(
    const arrow::Schema& schema, const std::function<Result<int64_t>()>& count_rows);

}  // namespace buftree
