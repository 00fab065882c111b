#include "columnar/flat_column_reader.h"

#include <algorithm>
#include <limits>
#include <span>
#include <type_traits>
#include <utility>

#include <arrow/array.h>
#include <arrow/buffer_builder.h>
#include <arrow/util/bitmap_generate.h>
#include <parquet/column_reader.h>
#include <parquet/exception.h>

#include "base/bytes.h"
#include "block/entry.h"

namespace buftree {
namespace {

// Collects the values of one array. `Element` is std::string_view for strings and binary.
template <typename Element>
class ValueBuilder {
 public:
  template <typename Value>
  bool HasSpace(std::span<const Value>) const {
    return true;
  }

  template <typename Value>
  void Append(std::span<const Value> values, int64_t remaining_count) {
    PARQUET_THROW_NOT_OK(elements_.Reserve(remaining_count));
    std::ranges::transform(values, elements_.mutable_data() + elements_.length(),
                           [](Value value) { return static_cast<Element>(value); });
    elements_.bytes_builder()->UnsafeAdvance(values.size() * sizeof(Element));
  }

  arrow::BufferVector Finish() {
    PARQUET_ASSIGN_OR_THROW(Bytes elements, elements_.Finish(/*shrink_to_fit=*/false));
    return {nullptr, std::move(elements)};
  }

 private:
  arrow::TypedBufferBuilder<Element> elements_;
};

template <>
class ValueBuilder<std::string_view> {
 public:
  bool HasSpace(std::span<const parquet::ByteArray> values) const {
    return contents_.length() + CountBytes(values) <= std::numeric_limits<int32_t>::max();
  }

  void Append(std::span<const parquet::ByteArray> values, int64_t remaining_count) {
    PARQUET_THROW_NOT_OK(offsets_.Reserve(remaining_count + 1));
    if (offsets_.length() == 0) offsets_.UnsafeAppend(0);
    const int64_t byte_count = CountBytes(values);
    PARQUET_THROW_NOT_OK(contents_.Reserve(byte_count));
    char* const begin = contents_.mutable_data_as<char>();
    char* output = begin + contents_.length();
    int32_t* offset = offsets_.mutable_data() + offsets_.length();
    for (const parquet::ByteArray& value : values) {
      output = CopyBytes(std::string_view(value), output);
      *offset++ = static_cast<int32_t>(output - begin);
    }
    contents_.UnsafeAdvance(byte_count);
    offsets_.bytes_builder()->UnsafeAdvance(values.size() * sizeof(int32_t));
  }

  arrow::BufferVector Finish() {
    PARQUET_ASSIGN_OR_THROW(Bytes offsets, offsets_.Finish(/*shrink_to_fit=*/false));
    PARQUET_ASSIGN_OR_THROW(Bytes contents, contents_.Finish(/*shrink_to_fit=*/false));
    return {nullptr, std::move(offsets), std::move(contents)};
  }

 private:
  static int64_t CountBytes(std::span<const parquet::ByteArray> values) {
    int64_t byte_count = 0;
    for (const parquet::ByteArray& value : values) byte_count += value.len;
    return byte_count;
  }

  arrow::TypedBufferBuilder<int32_t> offsets_;
  arrow::BufferBuilder contents_;
};

template <typename ParquetType, typename Element>
class TypedReader final : public FlatColumnReader {
 public:
  TypedReader(parquet::ParquetFileReader& file, int column_index, std::vector<int> row_groups,
              std::shared_ptr<arrow::DataType> type)
      : file_(file),
        column_index_(column_index),
        row_groups_(std::move(row_groups)),
        type_(std::move(type)) {}

  arrow::ArrayVector ReadRows(int64_t row_count) override {
    arrow::ArrayVector arrays;
    while (row_count > 0) {
      const auto values = DecodeValues(row_count);
      // One page is smaller than the limit, but one dictionary value may be repeated.
      const size_t step = builder_.HasSpace(values) ? values.size() : 1;
      for (size_t begin = 0; begin < values.size(); begin += step) {
        if (step == 1 && !builder_.HasSpace(values.subspan(begin, 1))) {
          arrays.push_back(FinishArray());
        }
        builder_.Append(values.subspan(begin, step), row_count);
        AppendValidity(begin, step, row_count);
      }
      row_count -= std::ssize(values);
    }
    arrays.push_back(FinishArray());
    return arrays;
  }

 private:
  using Value = ParquetType::c_type;

  // Returns one value for each of up to `max_count` rows, which is zero or empty for a null.
  std::span<const Value> DecodeValues(int64_t max_count) {
    while (remaining_row_count_ == 0) OpenNextChunk();
    max_count = std::min(max_count, remaining_row_count_);
    if (std::ssize(values_) < max_count) {
      values_.resize(max_count);
      levels_.resize(max_count);
    }
    int64_t value_count = 0;
    // The library reports an empty page as it does the end of the chunk.
    constexpr int kMaxEmptyPageCount = 10'000;
    int64_t row_count = 0;
    for (int empty_count = 0; row_count == 0 && empty_count <= kMaxEmptyPageCount; ++empty_count) {
      row_count = chunk_->ReadBatch(max_count, levels_.data(), /*rep_levels=*/nullptr,
                                    values_.data(), &value_count);
    }
    remaining_row_count_ -= row_count;
    has_nulls_ = value_count < row_count;
    const int64_t expected_count =
        has_nulls_ ? std::count(levels_.begin(), levels_.begin() + row_count, 1) : row_count;
    if (row_count == 0 || value_count != expected_count) ThrowMismatch("fewer");
    for (int64_t row = row_count; value_count < row; --row) {
      values_[row - 1] = levels_[row - 1] == 1 ? values_[--value_count] : Value();
    }
    return {values_.data(), static_cast<size_t>(row_count)};
  }

  void OpenNextChunk() {
    if (next_group_index_ == row_groups_.size()) ThrowMismatch("fewer");
    const auto row_group = file_.RowGroup(row_groups_[next_group_index_++]);
    remaining_row_count_ = row_group->metadata()->num_rows();
    const int64_t value_count = row_group->metadata()->ColumnChunk(column_index_)->num_values();
    if (value_count != remaining_row_count_ || value_count < 0) {
      ThrowMismatch(value_count < remaining_row_count_ ? "fewer" : "more");
    }
    if (value_count == 0) return;
    chunk_ = std::static_pointer_cast<parquet::TypedColumnReader<ParquetType>>(
        row_group->Column(column_index_));
  }

  [[noreturn]] void ThrowMismatch(const char* comparison) const {
    throw parquet::ParquetException("column '",
                                    file_.metadata()->schema()->Column(column_index_)->name(),
                                    "' has ", comparison, " values than its row group has rows");
  }

  void AppendValidity(size_t begin, size_t count, int64_t remaining_count) {
    PARQUET_THROW_NOT_OK(validity_.Reserve(remaining_count));
    if (!has_nulls_) return validity_.UnsafeAppend(static_cast<int64_t>(count), true);
    validity_.UnsafeAppend</*count_falses=*/true>(
        static_cast<int64_t>(count), [level = &levels_[begin]]() mutable { return *level++ == 1; });
  }

  std::shared_ptr<arrow::Array> FinishArray() {
    const int64_t row_count = validity_.length();
    const int64_t null_count = validity_.false_count();
    arrow::BufferVector buffers = builder_.Finish();
    PARQUET_ASSIGN_OR_THROW(buffers[0], validity_.Finish(/*shrink_to_fit=*/false));
    return arrow::MakeArray(
        arrow::ArrayData::Make(type_, row_count, std::move(buffers), null_count));
  }

  parquet::ParquetFileReader& file_;
  const int column_index_;
  const std::vector<int> row_groups_;
  const std::shared_ptr<arrow::DataType> type_;
  size_t next_group_index_ = 0;
  std::shared_ptr<parquet::TypedColumnReader<ParquetType>> chunk_;
  int64_t remaining_row_count_ = 0;

  // Of the last DecodeValues.
  std::vector<Value> values_;
  std::vector<int16_t> levels_;
  bool has_nulls_ = false;

  ValueBuilder<Element> builder_;
  arrow::TypedBufferBuilder<bool> validity_;
};

}  // namespace

std::unique_ptr<FlatColumnReader> FlatColumnReader::Make(parquet::ParquetFileReader& file,
                                                         int column_index,
                                                         std::vector<int> row_groups,
                                                         std::shared_ptr<arrow::DataType> type) {
  const parquet::ColumnDescriptor& column = *file.metadata()->schema()->Column(column_index);
  const auto make_reader = [&]<typename ParquetType, typename Element>() {
    std::unique_ptr<FlatColumnReader> reader;
    if (column.physical_type() != ParquetType::type_num) return reader;
    reader = std::make_unique<TypedReader<ParquetType, Element>>(
        file, column_index, std::move(row_groups), std::move(type));
    return reader;
  };
  switch (type->id()) {
    case arrow::Type::INT8:
    case arrow::Type::UINT8:
      return make_reader.operator()<parquet::Int32Type, int8_t>();
    case arrow::Type::INT16:
    case arrow::Type::UINT16:
      return make_reader.operator()<parquet::Int32Type, int16_t>();
    case arrow::Type::INT32:
    case arrow::Type::UINT32:
    case arrow::Type::DATE32:
      return make_reader.operator()<parquet::Int32Type, int32_t>();
    case arrow::Type::INT64:
    case arrow::Type::UINT64:
    case arrow::Type::TIMESTAMP:
      return make_reader.operator()<parquet::Int64Type, int64_t>();
    case arrow::Type::FLOAT:
      return make_reader.operator()<parquet::FloatType, float>();
    case arrow::Type::DOUBLE:
      return make_reader.operator()<parquet::DoubleType, double>();
    case arrow::Type::STRING:
    case arrow::Type::BINARY:
      return make_reader.operator()<parquet::ByteArrayType, std::string_view>();
    default:
      return nullptr;
  }
}

}  // namespace buftree
