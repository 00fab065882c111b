#include "columnar/chunk_writer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <numeric>
#include <optional>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include <arrow/array/data.h>
#include <arrow/buffer.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <arrow/util/bit_util.h>
#include <parquet/column_page.h>
#include <parquet/exception.h>

#include "base/bytes.h"
#include "block/entry.h"
#include "columnar/chunk_values.h"
#include "columnar/dictionary.h"
#include "columnar/integer_encoding.h"

namespace buftree {
namespace {

using parquet::Encoding;

constexpr size_t kPageBytes = 256 * kKiB;
constexpr size_t kMaxPageRowCount = 32'768;
constexpr size_t kDeltaSampleSize = 1024;

// Returns 1 for each value and 0 for each null.
std::vector<uint32_t> ListDefinitionLevels(const arrow::ArrayDataVector& arrays, size_t row_count) {
  std::vector<uint32_t> levels(row_count, 1);
  for (uint32_t* output = levels.data(); const auto& array : arrays) {
    if (array->GetNullCount() > 0) {
      const uint8_t* validity = array->buffers[0]->data();
      for (int64_t row = 0; row < array->length; ++row) {
        output[row] = arrow::bit_util::GetBit(validity, array->offset + row);
      }
    }
    output += array->length;
  }
  return levels;
}

template <typename Number>
char* WriteNumber(Number number, char* output) {
  std::memcpy(output, &number, sizeof number);
  return output + sizeof number;
}

// Copies values that are adjacent in memory at once.
char* ConcatenateValues(std::span<const std::string_view> values, char* output) {
  for (auto value = values.begin(); value != values.end();) {
    const char* begin = value->data();
    const char* end = begin;
    for (; value != values.end() && value->data() == end; ++value) end += value->size();
    output = std::copy(begin, end, output);
  }
  return output;
}

// fastparquet reads wrong values, or crashes, if a miniblock of deltas has more than 28 bits.
template <typename Value>
bool HasNarrowDeltas(std::span<const Value> values) {
  constexpr int kMaxBitWidth = 28;
  using Unsigned = std::make_unsigned_t<Value>;
  Value min_delta = std::numeric_limits<Value>::max();
  Value max_delta = std::numeric_limits<Value>::min();
  for (size_t index = 1; index < values.size(); ++index) {
    const auto delta = static_cast<Value>(static_cast<Unsigned>(values[index]) -
                                          static_cast<Unsigned>(values[index - 1]));
    min_delta = std::min(min_delta, delta);
    max_delta = std::max(max_delta, delta);
  }
  return std::bit_width(static_cast<Unsigned>(max_delta) - static_cast<Unsigned>(min_delta)) <=
         kMaxBitWidth;
}

template <typename Value>
class ChunkWriter {
 public:
  ChunkWriter(const arrow::ArrayDataVector& arrays, parquet::ColumnChunkMetaDataBuilder& metadata,
              parquet::PageWriter& pages)
      : column_(*metadata.descr()), metadata_(metadata), pages_(pages), chunk_(arrays, column_) {
    for (const auto& array : arrays) row_count_ += array->length;
    if (values_.size() < row_count_) levels_ = ListDefinitionLevels(arrays, row_count_);
  }

  int64_t Write(bool allows_deltas) {
    std::optional<std::vector<Value>> dictionary;
    if (column_.physical_type() != parquet::Type::BOOLEAN && !values_.empty()) {
      dictionary = BuildDictionary(values_, values_.size() / (kIsNumber ? 8 : 2), indices_.get());
    }
    if (dictionary) {
      WriteDictionaryPage(*dictionary);
    } else if (allows_deltas) {
      encoding_ = ChooseDeltaEncoding();
    }
    WriteDataPages();
    auto statistics =
        ComputeBounds(dictionary ? std::span<const Value>(*dictionary) : values_, column_);
    statistics.set_null_count(static_cast<int64_t>(row_count_ - values_.size()));
    SetChunkStatistics(std::move(statistics), metadata_);
    pages_.Close(dictionary.has_value(), /*fallback=*/false);
    return uncompressed_bytes_;
  }

 private:
  static constexpr bool kIsNumber = std::is_integral_v<Value>;

  static size_t CountContentBytes(std::span<const Value> values) {
    if constexpr (kIsNumber) {
      return values.size_bytes();
    } else {
      return std::transform_reduce(values.begin(), values.end(), size_t{0}, std::plus(),
                                   std::ranges::size);
    }
  }

  // Returns a buffer that holds any encoding of `row_count` rows with `content_bytes`.
  char* ReservePage(size_t row_count, size_t content_bytes) {
    const size_t size = 2 * GetMaxEncodedSize(row_count, sizeof(uint32_t)) + content_bytes;
    PARQUET_THROW_NOT_OK(page_->Resize(static_cast<int64_t>(size), /*shrink_to_fit=*/false));
    return page_->mutable_data_as<char>();
  }

  Bytes SlicePage(const char* end) const {
    return arrow::SliceBuffer(page_, 0, end - page_->data_as<char>());
  }

  // Never DELTA_LENGTH_BYTE_ARRAY, of which Spark 3.5.5 reads wrong strings (SPARK-52240).
  Encoding::type ChooseDeltaEncoding() {
    if constexpr (kIsNumber) {
      const parquet::Type::type type = column_.physical_type();
      if (type != parquet::Type::INT32 && type != parquet::Type::INT64) return Encoding::PLAIN;
      if (!HasNarrowDeltas(values_)) return Encoding::PLAIN;
      const auto sample = values_.first(std::min(values_.size(), kDeltaSampleSize));
      char* output = ReservePage(sample.size(), sample.size_bytes());
      const size_t size = EncodeDeltas(sample, output) - output;
      if (size < sample.size_bytes() / 8 * 7) return Encoding::DELTA_BINARY_PACKED;
    }
    return Encoding::PLAIN;
  }

  void WriteDictionaryPage(std::span<const Value> dictionary) {
    const char* end =
        EncodePlain(dictionary, ReservePage(dictionary.size(), CountContentBytes(dictionary)));
    uncompressed_bytes_ += pages_.WriteDictionaryPage(
        {SlicePage(end), static_cast<int32_t>(dictionary.size()), Encoding::PLAIN});
    encoding_ = Encoding::RLE_DICTIONARY;
    index_bit_width_ = std::max(1, std::bit_width(dictionary.size() - 1));
  }

  void WriteDataPages() {
    const auto count_content_bytes = [&](std::span<const Value> values) {
      return encoding_ == Encoding::RLE_DICTIONARY ? 0 : CountContentBytes(values);
    };
    const size_t page_row_count = std::clamp<size_t>(
        kPageBytes * row_count_ / (count_content_bytes(values_) + 1), 1, kMaxPageRowCount);
    for (size_t row = 0, value_index = 0; row < row_count_; row += page_row_count) {
      const size_t row_count = std::min(page_row_count, row_count_ - row);
      const auto levels =
          levels_.empty() ? std::span<const uint32_t>() : std::span(&levels_[row], row_count);
      const auto values = values_.subspan(
          value_index, levels.empty() ? row_count : std::reduce(levels.begin(), levels.end()));
      char* output = ReservePage(row_count, count_content_bytes(values));
      if (column_.max_definition_level() > 0) {
        output = EncodeLevels(levels, row_count, output);
      } else if (!levels.empty()) {
        throw parquet::ParquetException("column '", column_.name(), "' must not have nulls");
      }
      WriteDataPage(SlicePage(EncodeValues(values, output)), row_count);
      value_index += values.size();
    }
  }

  // Empty `levels` stand for ones.
  static char* EncodeLevels(std::span<const uint32_t> levels, size_t row_count, char* output) {
    char* begin = output + sizeof(uint32_t);
    char* end =
        levels.empty() ? EncodeRepeatedRun(1, row_count, 1, begin) : EncodeHybrid(levels, 1, begin);
    WriteNumber(static_cast<uint32_t>(end - begin), output);
    return end;
  }

  // `values` is a part of values_.
  char* EncodeValues(std::span<const Value> values, char* output) {
    if (encoding_ == Encoding::RLE_DICTIONARY) {
      return EncodeHybrid({indices_.get() + (values.data() - values_.data()), values.size()},
                          index_bit_width_, WriteNumber<uint8_t>(index_bit_width_, output));
    }
    if constexpr (kIsNumber) {
      if (encoding_ == Encoding::DELTA_BINARY_PACKED) return EncodeDeltas(values, output);
    }
    return EncodePlain(values, output);
  }

  char* EncodePlain(std::span<const Value> values, char* output) const {
    if constexpr (kIsNumber) {
      if (column_.physical_type() != parquet::Type::BOOLEAN) {
        return std::copy_n(reinterpret_cast<const char*>(values.data()), values.size_bytes(),
                           output);
      }
      char* end = std::fill_n(output, (values.size() + 7) / 8, 0);
      for (size_t index = 0; index < values.size(); ++index) {
        output[index / 8] |= static_cast<char>(values[index] << index % 8);
      }
      return end;
    } else {
      if (column_.physical_type() != parquet::Type::BYTE_ARRAY) {
        return ConcatenateValues(values, output);
      }
      for (const std::string_view value : values) {
        output = CopyBytes(value, WriteNumber<uint32_t>(value.size(), output));
      }
      return output;
    }
  }

  void WriteDataPage(const Bytes& page, size_t row_count) {
    pages_.Compress(*page, compressed_page_.get());
    uncompressed_bytes_ += pages_.WriteDataPage(
        parquet::DataPageV1(compressed_page_, static_cast<int32_t>(row_count), encoding_,
                            Encoding::RLE, Encoding::RLE, page->size()));
  }

  const parquet::ColumnDescriptor& column_;
  parquet::ColumnChunkMetaDataBuilder& metadata_;
  parquet::PageWriter& pages_;
  const ChunkValues<Value> chunk_;
  const std::span<const Value> values_ = chunk_.GetValues();
  size_t row_count_ = 0;
  // Empty if no row is null.
  std::vector<uint32_t> levels_;
  Encoding::type encoding_ = Encoding::PLAIN;
  // Into the dictionary, for each value.
  const std::unique_ptr<uint32_t[]> indices_ =
      std::make_unique_for_overwrite<uint32_t[]>(values_.size());
  int index_bit_width_ = 0;
  int64_t uncompressed_bytes_ = 0;
  const std::shared_ptr<arrow::ResizableBuffer> page_ = parquet::AllocateBuffer();
  const std::shared_ptr<arrow::ResizableBuffer> compressed_page_ = parquet::AllocateBuffer();
};

}  // namespace

void SetChunkStatistics(parquet::EncodedStatistics statistics,
                        parquet::ColumnChunkMetaDataBuilder& metadata) {
  statistics.ApplyStatSizeLimits(parquet::DEFAULT_MAX_STATISTICS_SIZE);
  if (!statistics.has_min || !statistics.has_max) statistics.ClearMinMax();
  statistics.set_is_signed(metadata.descr()->sort_order() == parquet::SortOrder::SIGNED);
  metadata.SetStatistics(statistics);
}

bool CanWriteColumnChunk(const arrow::DataType& type) {
  const arrow::Type::type id = type.id();
  return arrow::is_integer(id) || arrow::is_binary_like(id) ||
         std::ranges::contains(
             std::array{arrow::Type::BOOL, arrow::Type::FLOAT, arrow::Type::DOUBLE,
                        arrow::Type::DATE32, arrow::Type::TIMESTAMP, arrow::Type::DECIMAL128,
                        arrow::Type::FIXED_SIZE_BINARY},
             id);
}

int64_t WriteColumnChunk(const arrow::ArrayDataVector& arrays, bool allows_deltas,
                         parquet::ColumnChunkMetaDataBuilder& metadata,
                         parquet::PageWriter& pages) {
  switch (metadata.descr()->physical_type()) {
    case parquet::Type::BOOLEAN:
    case parquet::Type::INT32:
    case parquet::Type::FLOAT:
      return ChunkWriter<int32_t>(arrays, metadata, pages).Write(allows_deltas);
    case parquet::Type::INT64:
    case parquet::Type::DOUBLE:
      return ChunkWriter<int64_t>(arrays, metadata, pages).Write(allows_deltas);
    default:
      return ChunkWriter<std::string_view>(arrays, metadata, pages).Write(allows_deltas);
  }
}

}  // namespace buftree
