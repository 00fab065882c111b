#include "input/duckdb_deltas.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include <arrow/buffer_builder.h>
#include <parquet/column_page.h>
#include <parquet/column_reader.h>
#include <parquet/encoding.h>
#include <parquet/exception.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include "base/bytes.h"

namespace buftree {
namespace {

// Bounds the memory that a damaged header can claim.
constexpr int32_t kMaxPageValueCount = 1 << 26;

class TranscodingPageReader final : public parquet::PageReader {
 public:
  TranscodingPageReader(std::unique_ptr<parquet::PageReader> pages,
                        const parquet::ColumnDescriptor& column)
      : pages_(std::move(pages)), column_(column) {}

  std::shared_ptr<parquet::Page> NextPage() override {
    std::shared_ptr<parquet::Page> page = pages_->NextPage();
    // DuckDB writes data pages of version 1 only.
    if (page == nullptr || page->type() != parquet::PageType::DATA_PAGE) return page;
    const auto data = std::static_pointer_cast<parquet::DataPageV1>(page);
    if (data->encoding() != parquet::Encoding::DELTA_BINARY_PACKED ||
        data->num_values() > kMaxPageValueCount) {
      return page;
    }
    return ConvertToPlain(*data);
  }

  void set_max_page_header_size(uint32_t size) override { pages_->set_max_page_header_size(size); }

 private:
  // Returns the size of the repetition and definition levels, which precede the values.
  int CountLevelBytes(const parquet::DataPageV1& page) const {
    int byte_count = 0;
    for (const auto& [encoding, max_level] :
         {std::pair(page.repetition_level_encoding(), column_.max_repetition_level()),
          std::pair(page.definition_level_encoding(), column_.max_definition_level())}) {
      if (max_level == 0) continue;
      byte_count +=
          parquet::LevelDecoder().SetData(encoding, max_level, page.num_values(),
                                          page.data() + byte_count, page.size() - byte_count);
    }
    return byte_count;
  }

  std::shared_ptr<parquet::Page> ConvertToPlain(const parquet::DataPageV1& page) const {
    const int level_bytes = CountLevelBytes(page);
    arrow::BufferBuilder plain;
    PARQUET_THROW_NOT_OK(plain.Append(page.data(), level_bytes));
    const auto decoder = parquet::MakeTypedDecoder<parquet::Int64Type>(page.encoding());
    decoder->SetData(page.num_values(), page.data() + level_bytes, page.size() - level_bytes);
    std::array<int64_t, 1024> values{};
    // The page's count includes nulls, so the decoder can end earlier.
    for (int remaining_count = page.num_values(); remaining_count > 0;) {
      const int count =
          decoder->Decode(values.data(), std::min<int>(values.size(), remaining_count));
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

  const std::unique_ptr<parquet::PageReader> pages_;
  const parquet::ColumnDescriptor& column_;
};

class TranscodingRowGroup final : public parquet::RowGroupReader::Contents {
 public:
  explicit TranscodingRowGroup(std::shared_ptr<parquet::RowGroupReader> group)
      : group_(std::move(group)) {}

  std::unique_ptr<parquet::PageReader> GetColumnPageReader(int column_index) override {
    auto pages = group_->GetColumnPageReader(column_index);
    const parquet::ColumnDescriptor& column = *metadata()->schema()->Column(column_index);
    if (column.physical_type() != parquet::Type::INT32) return pages;
    return std::make_unique<TranscodingPageReader>(std::move(pages), column);
  }

  const parquet::RowGroupMetaData* metadata() const override { return group_->metadata(); }
  // The library takes only the memory pool from these.
  const parquet::ReaderProperties* properties() const override { return &properties_; }

 private:
  const std::shared_ptr<parquet::RowGroupReader> group_;
  const parquet::ReaderProperties properties_;
};

class TranscodingFile final : public parquet::ParquetFileReader::Contents {
 public:
  explicit TranscodingFile(std::unique_ptr<parquet::ParquetFileReader> file)
      : file_(std::move(file)) {}

  std::shared_ptr<parquet::RowGroupReader> GetRowGroup(int index) override {
    return std::make_shared<parquet::RowGroupReader>(
        std::make_unique<TranscodingRowGroup>(file_->RowGroup(index)));
  }

  void Close() override { file_->Close(); }
  std::shared_ptr<parquet::FileMetaData> metadata() const override { return file_->metadata(); }
  std::shared_ptr<parquet::PageIndexReader> GetPageIndexReader() override {
    return file_->GetPageIndexReader();
  }
  parquet::BloomFilterReader& GetBloomFilterReader() override {
    return file_->GetBloomFilterReader();
  }

 private:
  const std::unique_ptr<parquet::ParquetFileReader> file_;
};

}  // namespace

std::unique_ptr<parquet::ParquetFileReader> TranscodeDuckDbDeltas(
    std::unique_ptr<parquet::ParquetFileReader> file) {
  if (!file->metadata()->created_by().starts_with("DuckDB")) return file;
  auto reader = std::make_unique<parquet::ParquetFileReader>();
  reader->Open(std::make_unique<TranscodingFile>(std::move(file)));
  return reader;
}

}  // namespace buftree
