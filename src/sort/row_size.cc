#include "sort/row_size.h"

#include <algorithm>
#include <ranges>

#include <arrow/array/data.h>
#include <arrow/type.h>

namespace buftree {
namespace {

uint64_t ComputeValueBytes(const arrow::ArrayData& array, int64_t begin, int64_t end);

// For strings, lists and maps.
template <typename Offset>
uint64_t ComputeVariableBytes(const arrow::ArrayData& array, int64_t begin, int64_t end) {
  const auto* offsets = array.GetValues<Offset>(1);
  return (sizeof(Offset) * (end - begin + 1)) +
         (array.child_data.empty()
              ? offsets[end] - offsets[begin]
              : ComputeValueBytes(*array.child_data.front(), offsets[begin], offsets[end]));
}

uint64_t ComputeValueBytes(const arrow::ArrayData& array, int64_t begin, int64_t end) {
  if (begin == end) return 0;
  uint64_t byte_count = array.buffers.front() != nullptr ? (end - begin + 7) / 8 : 0;
  int64_t child_values_per_row = 1;
  switch (array.type->id()) {
    case arrow::Type::STRING:
    case arrow::Type::BINARY:
    case arrow::Type::LIST:
    case arrow::Type::MAP:
      return byte_count + ComputeVariableBytes<int32_t>(array, begin, end);
    case arrow::Type::LARGE_LIST:
      return byte_count + ComputeVariableBytes<int64_t>(array, begin, end);
    case arrow::Type::FIXED_SIZE_LIST:
      child_values_per_row = static_cast<const arrow::FixedSizeListType&>(*array.type).list_size();
      [[fallthrough]];
    case arrow::Type::STRUCT:
      for (const auto& child : array.child_data) {
        byte_count += ComputeValueBytes(*child, (array.offset + begin) * child_values_per_row,
                                        (array.offset + end) * child_values_per_row);
      }
      return byte_count;
    default:
      return byte_count + (((std::max(array.type->bit_width(), 0) * (end - begin)) + 7) / 8);
  }
}

}  // namespace

uint64_t ComputeRowBytes(const arrow::RecordBatch& rows, uint32_t begin, uint32_t end) {
  uint64_t byte_count = 0;
  for (const auto& column : rows.column_data())
    byte_count += ComputeValueBytes(*column, begin, end);
  return byte_count;
}

uint32_t FindRowsEnd(const arrow::RecordBatch& rows, uint32_t begin, uint64_t max_bytes) {
  return *std::ranges::partition_point(
      std::views::iota(begin, static_cast<uint32_t>(rows.num_rows())),
      [&](uint32_t last_row) { return ComputeRowBytes(rows, begin, last_row + 1) <= max_bytes; });
}

}  // namespace buftree
