#include "input/page_transcoder.h"

#include <cstdint>
#include <utility>

#include <parquet/column_reader.h>
#include <parquet/metadata.h>

namespace buftree {
namespace {

class TranscodingPageReader final : public parquet::PageReader {
 public:
  TranscodingPageReader(std::unique_ptr<parquet::PageReader> pages,
                        const parquet::ColumnDescriptor& column, PageTranscoder transcode)
      : pages_(std::move(pages)), column_(column), transcode_(transcode) {}

  std::shared_ptr<parquet::Page> NextPage() override {
    std::shared_ptr<parquet::Page> page = pages_->NextPage();
    return page == nullptr ? nullptr : transcode_(std::move(page), column_);
  }

  void set_max_page_header_size(uint32_t size) override { pages_->set_max_page_header_size(size); }

 private:
  const std::unique_ptr<parquet::PageReader> pages_;
  const parquet::ColumnDescriptor& column_;
  const PageTranscoder transcode_;
};

class TranscodingRowGroup final : public parquet::RowGroupReader::Contents {
 public:
  TranscodingRowGroup(std::shared_ptr<parquet::RowGroupReader> group, parquet::Type::type type,
                      PageTranscoder transcode)
      : group_(std::move(group)), type_(type), transcode_(transcode) {}

  std::unique_ptr<parquet::PageReader> GetColumnPageReader(int column_index) override {
    auto pages = group_->GetColumnPageReader(column_index);
    const parquet::ColumnDescriptor& column = *metadata()->schema()->Column(column_index);
    if (column.physical_type() != type_) return pages;
    return std::make_unique<TranscodingPageReader>(std::move(pages), column, transcode_);
  }

  const parquet::RowGroupMetaData* metadata() const override { return group_->metadata(); }
  // The library takes only the memory pool from these.
  const parquet::ReaderProperties* properties() const override { return &properties_; }

 private:
  const std::shared_ptr<parquet::RowGroupReader> group_;
  const parquet::Type::type type_;
  const PageTranscoder transcode_;
  const parquet::ReaderProperties properties_;
};

class TranscodingFile final : public parquet::ParquetFileReader::Contents {
 public:
  TranscodingFile(std::unique_ptr<parquet::ParquetFileReader> file, parquet::Type::type type,
                  PageTranscoder transcode)
      : file_(std::move(file)), type_(type), transcode_(transcode) {}

  std::shared_ptr<parquet::RowGroupReader> GetRowGroup(int index) override {
    return std::make_shared<parquet::RowGroupReader>(
        std::make_unique<TranscodingRowGroup>(file_->RowGroup(index), type_, transcode_));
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
  const parquet::Type::type type_;
  const PageTranscoder transcode_;
};

}  // namespace

std::unique_ptr<parquet::ParquetFileReader> TranscodePages(
    std::unique_ptr<parquet::ParquetFileReader> file, parquet::Type::type type,
    PageTranscoder transcode) {
  auto reader = std::make_unique<parquet::ParquetFileReader>();
  reader->Open(std::make_unique<TranscodingFile>(std::move(file), type, transcode));
  return reader;
}

int CountLevelBytes(const parquet::DataPageV1& page, const parquet::ColumnDescriptor& column) {
  int byte_count = 0;
  for (const auto& [encoding, max_level] :
       {std::pair(page.repetition_level_encoding(), column.max_repetition_level()),
        std::pair(page.definition_level_encoding(), column.max_definition_level())}) {
    if (max_level == 0) continue;
    byte_count += parquet::LevelDecoder().SetData(
        encoding, max_level, page.num_values(), page.data() + byte_count, page.size() - byte_count);
  }
  return byte_count;
}

}  // namespace buftree
