#include "record/column_view.h"

#include <limits>
#include <utility>

#include <arrow/array.h>
#include <arrow/buffer.h>
#include <arrow/util/bitmap_builders.h>

#include "block/entry.h"
#include "record/schema.h"

namespace buftree {

const char* const ColumnView::kBooleanBytes = "\x00\x01";

ColumnView::ColumnView(const arrow::Array& column)
    : type_(column.type().get()), width_(GetFixedWidth(*type_)), bit_offset_(column.offset()) {
  const arrow::ArrayData& data = *column.data();
  if (column.null_count() > 0) validity_ = column.null_bitmap_data();
  if (width_ == 0) {
    offsets_ = data.GetValues<int32_t>(1);
    values_ = data.GetValues<char>(2, 0);
  } else {
    stride_ = type_->bit_width() / 8;
    values_ = data.GetValues<char>(1, data.offset * static_cast<int64_t>(stride_));
  }
}

Result<std::shared_ptr<arrow::ArrayData>> MakeFixedColumn(
    const std::shared_ptr<arrow::DataType>& type, size_t row_count,
    std::shared_ptr<arrow::Buffer> values) {
  if (type->id() == arrow::Type::BOOL) {
    ARROW_ASSIGN_OR_RAISE(values, arrow::internal::BytesToBits({values->data(), row_count}));
  } else if (std::cmp_not_equal(GetFixedWidth(*type), type->byte_width())) {
    // A decimal128 that is stored in 8 bytes.
    ARROW_ASSIGN_OR_RAISE(auto widened, arrow::AllocateBuffer(2 * values->size()));
    const auto* input = values->data_as<int64_t>();
    auto* output = widened->mutable_data_as<int64_t>();
    for (size_t row = 0; row < row_count; ++row) {
      output[2 * row] = input[row];
      output[2 * row + 1] = input[row] >> 63;
    }
    values = std::move(widened);
  }
  return arrow::ArrayData::Make(type, row_count, {nullptr, std::move(values)}, /*null_count=*/0);
}

Result<std::shared_ptr<arrow::ArrayData>> MakeVariableColumn(
    const std::shared_ptr<arrow::DataType>& type, std::span<const std::string_view> values) {
  size_t total_bytes = 0;
  for (const std::string_view value : values) total_bytes += value.size();
  if (total_bytes > std::numeric_limits<int32_t>::max()) {
    return Status::Invalid("a column of ", total_bytes, " bytes exceeds 2 GiB");
  }
  ARROW_ASSIGN_OR_RAISE(Bytes offsets,
                        arrow::AllocateBuffer((values.size() + 1) * sizeof(int32_t)));
  ARROW_ASSIGN_OR_RAISE(Bytes contents, arrow::AllocateBuffer(total_bytes));
  auto* next_offset = offsets->mutable_data_as<int32_t>();
  char* output = contents->mutable_data_as<char>();
  int32_t offset = *next_offset++ = 0;
  for (const std::string_view value : values) {
    CopyBytes(value, output + offset);
    offset += static_cast<int32_t>(value.size());
    *next_offset++ = offset;
  }
  return arrow::ArrayData::Make(type, values.size(),
                                {nullptr, std::move(offsets), std::move(contents)},
                                /*null_count=*/0);
}

}  // namespace buftree
