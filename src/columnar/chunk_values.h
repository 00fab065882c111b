#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include <arrow/type_fwd.h>
#include <parquet/schema.h>
#include <parquet/statistics.h>

namespace buftree {

// The values of a column chunk that are not null, in their physical Parquet type. `Value` is
// int32_t for BOOLEAN, INT32 and the bits of FLOAT, int64_t for INT64 and the bits of DOUBLE, and
// std::string_view for both kinds of byte array. The arrays must outlive it.
template <typename Value>
class ChunkValues {
 public:
  // REQUIRES: `arrays` is not empty, has a table type, and timestamp[s] fits milliseconds.
  ChunkValues(const arrow::ArrayDataVector& arrays, const parquet::ColumnDescriptor& column);

  std::span<const Value> GetValues() const { return {values_.get(), value_count_}; }

 private:
  std::unique_ptr<Value[]> values_;
  size_t value_count_ = 0;
  // Decimals in big-endian order.
  std::unique_ptr<char[]> decimal_bytes_;
};

// Returns the bounds of `values`, which are those of ChunkValues or a dictionary of them. There are
// none if a value is NaN, which bounds cannot cover, or if the type has no order.
template <typename Value>
parquet::EncodedStatistics ComputeBounds(std::span<const Value> values,
                                         const parquet::ColumnDescriptor& column);

}  // namespace buftree
