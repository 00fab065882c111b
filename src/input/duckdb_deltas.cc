#include "input/duckdb_deltas.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include <arrow/buffer_builder.h>
#include <parquet/column_page.h>
#include <parquet/encoding.h>
#include <parquet/exception.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include "base/bytes.h"
#include "input/page_transcoder.h"

namespace buftree {
namespace {

// Bounds the memory that a damaged header can claim.
constexpr int32_t kMaxPageValueCount = 1 << 26;

std::shared_ptr<parquet::Page> ConvertToPlain(const parquet::DataPageV1& page,
                                              const parquet::ColumnDescriptor& column) {
  const int level_bytes = CountLevelBytes(page, column);
  arrow::BufferBuilder plain;
  PARQUET_THROW_NOT_OK(plain.Append(page.data(), level_bytes));
  const auto decoder = parquet::MakeTypedDecoder<parquet::Int64Type>(page.encoding());
  decoder->SetData(page.num_values(), page.data() + level_bytes, page.size() - level_bytes);
  std::array<int64_t, 1024> values{};
  // The page's count includes nulls, so the decoder can end earlier.
  for (int remaining_count = page.num_values(); remaining_count > 0;) {
    const int count = decoder->Decode(values.data(), std::min<int>(values.size(), remaining_count));
    if (count == 0) break;
    remaining_count -= count;
    PARQUET_THROW_NOT_OK(plain.Reserve(count * sizeof(int32_t)));
    for (const int64_t value : std::span(values).first(count)) {
      const auto low_bits = static_cast<int32_t>(value);
      plain.UnsafeAppend(&low_bits, sizeof low_bits);
    }
  }
  PARQUET_ASSIGN_OR_THROW(const Bytes bytes, plain.Finish(/*shrink_to_fit=*/false));
  return std::make_shared<parquet::DataPageV1>(bytes, page.num_values(), parquet::Encoding::PLAIN,
                                               page.definition_level_encoding(),
                                               page.repetition_level_encoding(), bytes->size());
}

std::shared_ptr<parquet::Page> TranscodePage(std::shared_ptr<parquet::Page> page,
                                             const parquet::ColumnDescriptor& column) {
  // DuckDB writes data pages of version 1 only.
  if (page->type() != parquet::PageType::DATA_PAGE) return page;
  const auto data = std::static_pointer_cast<parquet::DataPageV1>(page);
  if (data->encoding() != parquet::Encoding::DELTA_BINARY_PACKED ||
      data->num_values() > kMaxPageValueCount) {
    return page;
  }
  return ConvertToPlain(*data, column);
}

}  // namespace

std::unique_ptr<parquet::ParquetFileReader> TranscodeDuckDbDeltas(
    std::unique_ptr<parquet::ParquetFileReader> file) {
  if (!file->metadata()->created_by().starts_with("DuckDB")) return file;
  return TranscodePages(std::move(file), parquet::Type::INT32, TranscodePage);
}

}  // namespace buftree
