#include "columnar/chunk_values.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <type_traits>
#include <vector>

#include <arrow/array/data.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <arrow/util/bit_run_reader.h>

namespace buftree {
namespace {

template <typename Source, typename Value>
void WidenValues(const arrow::ArrayData& array, int64_t begin, std::span<Value> output) {
  std::copy_n(array.GetValues<Source>(1) + begin, output.size(), output.begin());
}

template <typename Value>
void ConvertNumbers(const arrow::ArrayData& array, int64_t begin, std::span<Value> output) {
  switch (array.type->id()) {
    case arrow::Type::BOOL:
      for (int64_t bit = array.offset + begin; Value& value : output) {
        value = arrow::bit_util::GetBit(array.buffers[1]->data(), bit++);
      }
      return;
    case arrow::Type::INT8:
      return WidenValues<int8_t>(array, begin, output);
    case arrow::Type::UINT8:
      return WidenValues<uint8_t>(array, begin, output);
    case arrow::Type::INT16:
      return WidenValues<int16_t>(array, begin, output);
    case arrow::Type::UINT16:
      return WidenValues<uint16_t>(array, begin, output);
    case arrow::Type::DECIMAL128:
      // The precision lets the low bytes hold the value.
      for (const auto* words = array.GetValues<std::array<int64_t, 2>>(1) + begin;
           Value& value : output) {
        value = static_cast<Value>(words++->front());
      }
      return;
    default:
      std::memcpy(output.data(), array.GetValues<Value>(1) + begin, output.size_bytes());
  }
  if (array.type->id() == arrow::Type::TIMESTAMP &&
      static_cast<const arrow::TimestampType&>(*array.type).unit() == arrow::TimeUnit::SECOND) {
    for (Value& value : output) value *= 1000;
  }
}

void ViewByteArrays(const arrow::ArrayData& array, int64_t begin,
                    std::span<std::string_view> output) {
  if (const int64_t width = array.type->byte_width(); width >= 0) {
    const char* bytes = array.GetValues<char>(1, (array.offset + begin) * width);
    for (std::string_view& value : output) {
      value = {bytes, static_cast<size_t>(width)};
      bytes += width;
    }
    return;
  }
  const int32_t* offsets = array.GetValues<int32_t>(1) + begin;
  const char* bytes = array.GetValues<char>(2, 0);
  for (size_t index = 0; index < output.size(); ++index) {
    output[index] = {bytes + offsets[index], bytes + offsets[index + 1]};
  }
}

// Points each little-endian value to its lowest `width` bytes in big-endian order.
std::unique_ptr<char[]> ReverseDecimals(std::span<std::string_view> values, size_t width) {
  auto bytes = std::make_unique_for_overwrite<char[]>(values.size() * width);
  for (char* output = bytes.get(); std::string_view& value : values) {
    std::reverse_copy(value.data(), value.data() + width, output);
    value = {output, width};
    output += width;
  }
  return bytes;
}

// The library knows the rules for zeros and signed byte arrays.
template <typename ParquetType, typename Values>
parquet::EncodedStatistics EncodeBounds(const Values& values,
                                        const parquet::ColumnDescriptor& column, auto convert) {
  const auto converted = std::make_unique<typename ParquetType::c_type[]>(values.size());
  std::ranges::transform(values, converted.get(), convert);
  const auto statistics = parquet::MakeStatistics<ParquetType>(&column);
  statistics->Update(converted.get(), std::ssize(values), /*null_count=*/0);
  return statistics->Encode();
}

template <typename Ordered, typename Value>
std::array<Value, 2> FindBounds(std::span<const Value> values) {
  Ordered lowest = std::numeric_limits<Ordered>::max();
  Ordered highest = std::numeric_limits<Ordered>::min();
  for (const Value value : values) {
    lowest = std::min(lowest, static_cast<Ordered>(value));
    highest = std::max(highest, static_cast<Ordered>(value));
  }
  return {static_cast<Value>(lowest), static_cast<Value>(highest)};
}

template <typename IntegerType, typename FloatType, typename Value>
parquet::EncodedStatistics ComputeNumberBounds(std::span<const Value> values,
                                               const parquet::ColumnDescriptor& column) {
  if (column.physical_type() == FloatType::type_num) {
    const auto convert = [](Value bits) { return std::bit_cast<typename FloatType::c_type>(bits); };
    if (std::ranges::any_of(values, [&](Value bits) { return std::isnan(convert(bits)); })) {
      return {};
    }
    return EncodeBounds<FloatType>(values, column, convert);
  }
  const auto bounds = column.sort_order() == parquet::SortOrder::SIGNED
                          ? FindBounds<Value>(values)
                          : FindBounds<std::make_unsigned_t<Value>>(values);
  return column.physical_type() == parquet::Type::BOOLEAN
             ? EncodeBounds<parquet::BooleanType>(bounds, column, std::identity())
             : EncodeBounds<IntegerType>(bounds, column, std::identity());
}

parquet::EncodedStatistics ComputeByteArrayBounds(std::span<const std::string_view> values,
                                                  const parquet::ColumnDescriptor& column) {
  const auto convert_fixed = [](std::string_view value) {
    return parquet::FLBA(reinterpret_cast<const uint8_t*>(value.data()));
  };
  if (column.sort_order() == parquet::SortOrder::SIGNED) {
    return EncodeBounds<parquet::FLBAType>(values, column, convert_fixed);
  }
  // The first two bytes exclude most values without a call.
  const auto get_prefix = [](std::string_view value) {
    return (value.empty() ? 0 : static_cast<uint8_t>(value[0]) << 8) |
           (value.size() < 2 ? 0 : static_cast<uint8_t>(value[1]));
  };
  std::array bounds = {values.front(), values.front()};
  std::array prefixes = {get_prefix(bounds[0]), get_prefix(bounds[1])};
  for (const std::string_view value : values) {
    const int prefix = get_prefix(value);
    if (prefix > prefixes[0] && prefix < prefixes[1]) continue;
    bounds = {std::min(bounds[0], value), std::max(bounds[1], value)};
    prefixes = {get_prefix(bounds[0]), get_prefix(bounds[1])};
  }
  if (column.physical_type() == parquet::Type::FIXED_LEN_BYTE_ARRAY) {
    return EncodeBounds<parquet::FLBAType>(bounds, column, convert_fixed);
  }
  // The library takes a null pointer for an absent value.
  return EncodeBounds<parquet::ByteArrayType>(bounds, column, [](std::string_view value) {
    return parquet::ByteArray(value.empty() ? std::string_view("") : value);
  });
}

}  // namespace

template <typename Value>
ChunkValues<Value>::ChunkValues(const arrow::ArrayDataVector& arrays,
                                const parquet::ColumnDescriptor& column) {
  for (const auto& array : arrays) value_count_ += array->length - array->GetNullCount();
  values_ = std::make_unique_for_overwrite<Value[]>(value_count_);
  Value* output = values_.get();
  for (const auto& array : arrays) {
    const uint8_t* validity = array->GetNullCount() == 0 ? nullptr : array->buffers[0]->data();
    arrow::internal::VisitSetBitRunsVoid(
        validity, array->offset, array->length, [&](int64_t begin, int64_t count) {
          if constexpr (std::is_integral_v<Value>) {
            ConvertNumbers(*array, begin, std::span(output, count));
          } else {
            ViewByteArrays(*array, begin, std::span(output, count));
          }
          output += count;
        });
  }
  if constexpr (!std::is_integral_v<Value>) {
    if (!arrow::is_decimal(arrays.front()->type->id())) return;
    decimal_bytes_ = ReverseDecimals({values_.get(), value_count_}, column.type_length());
  }
}

template <typename Value>
parquet::EncodedStatistics ComputeBounds(std::span<const Value> values,
                                         const parquet::ColumnDescriptor& column) {
  if (values.empty() || column.sort_order() == parquet::SortOrder::UNKNOWN) return {};
  if constexpr (std::is_same_v<Value, int32_t>) {
    return ComputeNumberBounds<parquet::Int32Type, parquet::FloatType>(values, column);
  } else if constexpr (std::is_same_v<Value, int64_t>) {
    return ComputeNumberBounds<parquet::Int64Type, parquet::DoubleType>(values, column);
  } else {
    return ComputeByteArrayBounds(values, column);
  }
}

template class ChunkValues<int32_t>;
template class ChunkValues<int64_t>;
template class ChunkValues<std::string_view>;
template parquet::EncodedStatistics ComputeBounds(std::span<const int32_t>,
                                                  const parquet::ColumnDescriptor&);
template parquet::EncodedStatistics ComputeBounds(std::span<const int64_t>,
                                                  const parquet::ColumnDescriptor&);
template parquet::EncodedStatistics ComputeBounds(std::span<const std::string_view>,
                                                  const parquet::ColumnDescriptor&);

}  // namespace buftree
