#include "input/columnar_reader.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <arrow/ipc/message.h>
#include <arrow/ipc/reader.h>
#include <arrow/record_batch.h>
#include <arrow/util/byte_size.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/api/reader.h>
#include <parquet/arrow/reader.h>
#include <parquet/column_page.h>
#include <parquet/size_statistics.h>

#include "base/bytes.h"
#include "columnar/parquet_reader.h"
#include "columnar/plain_layout.h"
#include "input/decompression.h"
#include "input/duckdb_deltas.h"
#include "input/parquet_quirks.h"
#include "input/pooled_input.h"
#include "input/range_index.h"
#include "input/signed_int96.h"

namespace buftree {
namespace {

using RecordBatchPointer = std::shared_ptr<arrow::RecordBatch>;

constexpr int64_t kBlockBytes = kMiB;
constexpr int64_t kMaxBlockRowCount = 16'384;
// For rows of the record batch's mean size.
constexpr int64_t kMaxSliceBytes = 4 * kMiB;

// ConvertColumn removes layouts only outside nested types.
Result<RecordBatchPointer> SimplifyNestedColumns(RecordBatchPointer rows) {
  for (int index = 0; index < rows->num_columns(); ++index) {
    const auto& field = rows->schema()->field(index);
    if (GetPlainType(field->type())->num_fields() == 0) continue;
    ARROW_ASSIGN_OR_RAISE(const auto column, ConvertToPlainType(rows->column(index)));
    ARROW_ASSIGN_OR_RAISE(rows, rows->SetColumn(index, field->WithType(column->type()), column));
  }
  return rows;
}

// Returns FileColumn::has_encoded_bytes.
bool HasEncodedValues(const DeclaredColumn& column) {
  const arrow::Type::type storage_id = GetPlainType(column.field->type())->id();
  if (storage_id == arrow::Type::FIXED_SIZE_BINARY) return column.HasAnnotations();
  // An extension type that Arrow does not know stays in the metadata.
  const auto& metadata = column.field->metadata();
  const bool is_extension = column.field->type()->id() == arrow::Type::EXTENSION ||
                            (metadata != nullptr && metadata->Contains("ARROW:extension:name"));
  return is_extension && !arrow::is_string(storage_id) && storage_id != arrow::Type::STRING_VIEW;
}

// Yields an empty block with the file's columns, and then its record batches in slices.
class ColumnarReader final : public BlockReader {
 public:
  using ReadFunction = std::function<Result<RecordBatchPointer>()>;

  using SplitFunction = std::function<std::vector<FileSplit>(uint64_t byte_count)>;

  static Result<std::unique_ptr<BlockReader>> Make(
      const std::shared_ptr<arrow::Schema>& schema, ReadFunction read_rows,
      const std::function<Result<int64_t>()>& count_file_rows, SplitFunction list_splits = nullptr,
      std::shared_ptr<parquet::FileMetaData> metadata = nullptr) {
    auto reader = std::make_unique<ColumnarReader>();
    ARROW_ASSIGN_OR_RAISE(reader->range_indexes_, FindRangeIndexes(*schema, count_file_rows));
    reader->read_rows_ = std::move(read_rows);
    reader->list_splits_ = std::move(list_splits);
    reader->schema_ = schema;
    reader->parquet_metadata_ = std::move(metadata);
    for (const DeclaredColumn& column : reader->GetDeclaredColumns()) {
      reader->encoded_columns_.push_back(HasEncodedValues(column));
    }
    // Arrow has no builder, and thus no empty array, for a nested extension type.
    arrow::FieldVector fields;
    for (const auto& field : schema->fields()) {
      fields.push_back(field->WithType(GetPlainType(field->type())));
    }
    ARROW_ASSIGN_OR_RAISE(reader->remaining_rows_,
                          arrow::RecordBatch::MakeEmpty(arrow::schema(fields)));
    return reader;
  }

  Result<FileChunk> ReadChunk() override {
    if (remaining_rows_ == nullptr) {
      ARROW_ASSIGN_OR_RAISE(remaining_rows_, read_rows_());
      if (remaining_rows_ == nullptr) return nullptr;
      ARROW_ASSIGN_OR_RAISE(remaining_rows_, SimplifyNestedColumns(remaining_rows_));
      const int64_t slice_count =
          1 + (arrow::util::TotalBufferSize(*remaining_rows_) / kMaxSliceBytes);
      slice_row_count_ =
          std::min(kMaxBlockRowCount, 1 + (remaining_rows_->num_rows() / slice_count));
    }
    const RecordBatchPointer rows = remaining_rows_->Slice(0, slice_row_count_);
    remaining_rows_ = remaining_rows_->num_rows() > slice_row_count_
                          ? remaining_rows_->Slice(slice_row_count_)
                          : nullptr;
    FileBlock block{.row_count = rows->num_rows()};
    for (int index = 0; index < rows->num_columns(); ++index) {
      block.columns.push_back({.name = rows->column_name(index),
                               .values = rows->column(index),
                               .has_encoded_bytes = encoded_columns_[index]});
    }
    return [block = std::move(block),
            indexes = range_indexes_](int64_t first_row_index) -> Result<std::vector<FileBlock>> {
      std::vector blocks{block};
      for (const RangeIndex& index : indexes) {
        if (index.has_values) {
          blocks.front().columns.push_back(index.MakeColumn(first_row_index, block.row_count));
        } else {
          blocks.front().omitted_index_names.push_back(index.name);
        }
      }
      return blocks;
    };
  }

  std::vector<FileSplit> ListSplits(uint64_t byte_count) const override {
    return list_splits_ ? list_splits_(byte_count) : std::vector<FileSplit>();
  }

  std::vector<DeclaredColumn> GetDeclaredColumns() const override {
    return ListDeclaredColumns(*schema_, parquet_metadata_ ? parquet_metadata_->schema() : nullptr);
  }

  bool IsText() const override { return false; }

 private:
  std::shared_ptr<arrow::Schema> schema_;
  // Null for Arrow IPC.
  std::shared_ptr<parquet::FileMetaData> parquet_metadata_;
  // FileColumn::has_encoded_bytes of each field.
  std::vector<bool> encoded_columns_;
  std::vector<RangeIndex> range_indexes_;
  ReadFunction read_rows_;
  SplitFunction list_splits_;
  RecordBatchPointer remaining_rows_;
  int64_t slice_row_count_ = kMaxBlockRowCount;
};

// Arrow's IPC readers trust the offsets and indices of a file.
Result<RecordBatchPointer> ValidateRows(Result<RecordBatchPointer> rows) {
  if (rows.ok() && *rows != nullptr) ARROW_RETURN_NOT_OK((*rows)->ValidateFull());
  return rows;
}

arrow::ipc::IpcReadOptions GetIpcOptions(arrow::MemoryPool* pool) {
  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.memory_pool = pool;
  options.use_threads = false;
  options.ensure_alignment = arrow::ipc::Alignment::kDataTypeSpecificAlignment;
  return options;
}

// Arrow's format makes the end-of-stream marker optional, but only that tells a complete stream
// from one whose writer was killed between two record batches.
class TerminatedMessageReader final : public arrow::ipc::MessageReader {
 public:
  explicit TerminatedMessageReader(std::shared_ptr<arrow::io::InputStream> stream)
      : stream_(std::move(stream)) {}

  Result<std::unique_ptr<arrow::ipc::Message>> ReadNextMessage() override {
    constexpr int64_t kMarkerBytes = 8;
    ARROW_ASSIGN_OR_RAISE(const int64_t begin, stream_->Tell());
    ARROW_ASSIGN_OR_RAISE(auto message, arrow::ipc::ReadMessage(stream_.get()));
    ARROW_ASSIGN_OR_RAISE(const int64_t end, stream_->Tell());
    if (message != nullptr || end - begin == kMarkerBytes) return message;
    return Status::Invalid(
        "the Arrow IPC stream has no end-of-stream marker, so rows may be missing; its producer "
        "must close the stream's writer");
  }

 private:
  const std::shared_ptr<arrow::io::InputStream> stream_;
};

Result<int64_t> CountStreamRows(const std::shared_ptr<arrow::io::RandomAccessFile>& file,
                                arrow::MemoryPool* pool) {
  ARROW_ASSIGN_OR_RAISE(auto stream, OpenDecompressed(file));
  stream = MakePooledStream(stream, pool);
  ARROW_ASSIGN_OR_RAISE(const auto reader,
                        arrow::ipc::RecordBatchStreamReader::Open(stream, GetIpcOptions(pool)));
  int64_t row_count = 0;
  for (const Result<RecordBatchPointer>& rows : *reader) {
    ARROW_RETURN_NOT_OK(rows);
    if (__builtin_add_overflow(row_count, (*rows)->num_rows(), &row_count)) {
      return Status::Invalid("the stream's row count overflows");
    }
  }
  return row_count;
}

// Little-endian. Bytes past the end of `bytes` are zero.
template <typename Integer>
Integer LoadInteger(std::string_view bytes, size_t offset) {
  Integer value = 0;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value, std::min(offset, bytes.size()));
  return value;
}

// A Parquet or IPC file starts and ends with `magic`, and its reader sees only the last footer.
// `unreferenced_bytes` lie between that footer and the last byte that it references. In a
// concatenation they are at least as many as precede the last file, which bounds the search.
Status CheckIsSingleFile(arrow::io::RandomAccessFile& file, const std::string& magic,
                         int64_t unreferenced_bytes) {
  if (unreferenced_bytes <= 0) return Status::OK();
  const std::string boundary = magic + magic;
  for (int64_t end = unreferenced_bytes + std::ssize(magic); end > 0; end -= kBlockBytes) {
    const int64_t begin = std::max<int64_t>(0, end - kBlockBytes - std::ssize(boundary));
    ARROW_ASSIGN_OR_RAISE(const Bytes window, file.ReadAt(begin, end - begin));
    if (ViewBytes(window).contains(boundary)) {
      return Status::Invalid("the input is a concatenation of files; pass each file separately");
    }
  }
  return Status::OK();
}

// Arrow does not expose the blocks of the footer, which is the FlatBuffers table of File.fbs.
uint64_t FindIpcDataEnd(std::string_view footer) {
  constexpr size_t kDictionariesSlot = 8;
  constexpr size_t kRecordBatchesSlot = 10;
  constexpr size_t kBlockStructBytes = 24;
  const int64_t table = LoadInteger<uint32_t>(footer, 0);
  const size_t vtable = table - LoadInteger<int32_t>(footer, table);
  uint64_t end = 0;
  for (const size_t slot : {kDictionariesSlot, kRecordBatchesSlot}) {
    const size_t field_offset = LoadInteger<uint16_t>(footer, vtable + slot);
    if (slot >= LoadInteger<uint16_t>(footer, vtable) || field_offset == 0) continue;
    const size_t blocks =
        table + field_offset + LoadInteger<uint32_t>(footer, table + field_offset);
    for (size_t index = 0; index < LoadInteger<uint32_t>(footer, blocks); ++index) {
      // A block has the offset, metadata length and body length of a message.
      const size_t block = blocks + sizeof(uint32_t) + (index * kBlockStructBytes);
      end = std::max(end, LoadInteger<uint64_t>(footer, block) +
                              LoadInteger<uint32_t>(footer, block + 8) +
                              LoadInteger<uint64_t>(footer, block + 16));
    }
  }
  return end;
}

// Requires that Arrow has verified the footer.
Status CheckIsSingleIpcFile(arrow::io::RandomAccessFile& file) {
  constexpr int64_t kTrailerBytes = 10;
  ARROW_ASSIGN_OR_RAISE(const int64_t size, file.GetSize());
  ARROW_ASSIGN_OR_RAISE(const Bytes trailer, file.ReadAt(size - kTrailerBytes, kTrailerBytes));
  const int64_t footer_bytes = LoadInteger<uint32_t>(ViewBytes(trailer), 0);
  const int64_t footer_offset = size - kTrailerBytes - footer_bytes;
  ARROW_ASSIGN_OR_RAISE(const Bytes footer, file.ReadAt(footer_offset, footer_bytes));
  const uint64_t data_end = std::min<uint64_t>(FindIpcDataEnd(ViewBytes(footer)), footer_offset);
  return CheckIsSingleFile(file, "ARROW1", footer_offset - static_cast<int64_t>(data_end));
}

uint64_t FindParquetChunkEnd(const parquet::ColumnChunkMetaData& chunk) {
  const bool has_dictionary = chunk.has_dictionary_page() && chunk.dictionary_page_offset() > 0;
  const uint64_t begin = has_dictionary ? chunk.dictionary_page_offset() : chunk.data_page_offset();
  uint64_t end = std::max(begin + chunk.total_compressed_size(),
                          static_cast<uint64_t>(chunk.bloom_filter_offset().value_or(0)) +
                              chunk.bloom_filter_length().value_or(0));
  for (const auto& index : {chunk.GetColumnIndexLocation(), chunk.GetOffsetIndexLocation()}) {
    if (index) end = std::max(end, static_cast<uint64_t>(index->offset) + index->length);
  }
  return end;
}

Status CheckIsSingleParquetFile(arrow::io::RandomAccessFile& file,
                                const parquet::FileMetaData& metadata) try {
  constexpr int64_t kTrailerBytes = 8;
  ARROW_ASSIGN_OR_RAISE(const int64_t size, file.GetSize());
  const int64_t footer_offset = size - kTrailerBytes - metadata.size();
  uint64_t data_end = 0;
  for (int index = 0; index < metadata.num_row_groups(); ++index) {
    const auto group = metadata.RowGroup(index);
    for (int column = 0; column < group->num_columns(); ++column) {
      data_end = std::max(data_end, FindParquetChunkEnd(*group->ColumnChunk(column)));
    }
  }
  data_end = std::min<uint64_t>(data_end, footer_offset);
  return CheckIsSingleFile(file, "PAR1", footer_offset - static_cast<int64_t>(data_end));
} catch (const parquet::ParquetException& error) {
  return Status::Invalid(error.what());
}

struct Int96Requirements {
  bool needs_nanoseconds = false;
  bool exceeds_nanosecond_range = false;
  bool exceeds_microsecond_range = false;
};

void ScanInt96Column(parquet::Int96Reader& reader, Int96Requirements& requirements) {
  constexpr int64_t kMaxNanosecondDays = 106'750;
  constexpr int64_t kMaxMicrosecondDays = 106'751'991;
  std::vector<parquet::Int96> values(1024);
  std::vector<int16_t> definition_levels(values.size());
  std::vector<int16_t> repetition_levels(values.size());
  while (reader.HasNext()) {
    int64_t value_count = 0;
    reader.ReadBatch(std::ssize(values), definition_levels.data(), repetition_levels.data(),
                     values.data(), &value_count);
    for (int64_t index = 0; index < value_count; ++index) {
      const auto nanoseconds =
          static_cast<int64_t>(parquet::DecodeInt96Timestamp(values[index]).nanoseconds);
      const int64_t julian_day = static_cast<int32_t>(values[index].value[2]);
      const int64_t day = julian_day - parquet::kJulianToUnixEpochDays;
      requirements.needs_nanoseconds |= nanoseconds % 1000 != 0;
      requirements.exceeds_nanosecond_range |= std::abs(day) > kMaxNanosecondDays;
      // Spark's overflow yields Julian days down to this bound.
      requirements.exceeds_microsecond_range |=
          julian_day < -kMaxMicrosecondDays || day > kMaxMicrosecondDays;
    }
  }
}

// Arrow converts legacy INT96 timestamps without checking for overflow or truncation.
Result<arrow::TimeUnit::type> ChooseInt96Unit(parquet::ParquetFileReader& file) try {
  Int96Requirements requirements;
  const parquet::FileMetaData& metadata = *file.metadata();
  for (int column = 0; column < metadata.num_columns(); ++column) {
    if (metadata.schema()->Column(column)->physical_type() != parquet::Type::INT96) continue;
    for (int group = 0; group < metadata.num_row_groups(); ++group) {
      const auto reader = file.RowGroup(group)->Column(column);
      ScanInt96Column(static_cast<parquet::Int96Reader&>(*reader), requirements);
    }
  }
  if (requirements.exceeds_microsecond_range) {
    return Status::Invalid("an INT96 timestamp is more than 292,000 years from 1970");
  }
  if (!requirements.exceeds_nanosecond_range) return arrow::TimeUnit::NANO;
  if (!requirements.needs_nanoseconds) return arrow::TimeUnit::MICRO;
  return Status::Invalid(
      "the INT96 timestamps have both nanoseconds and years outside 1678 to 2261, which no "
      "timestamp type holds");
} catch (const parquet::ParquetException& error) {
  return Status::Invalid(error.what());
}

// A dictionary stores a long value once, so the rows can be far larger than the file.
uint64_t EstimateDecodedBytes(const parquet::RowGroupMetaData& group) {
  uint64_t string_bytes = 0;
  for (int index = 0; index < group.num_columns(); ++index) {
    const auto chunk = group.ColumnChunk(index);
    if (chunk->type() == parquet::Type::FIXED_LEN_BYTE_ARRAY) {
      string_bytes +=
          static_cast<uint64_t>(chunk->num_values()) * group.schema()->Column(index)->type_length();
    } else if (const auto statistics = chunk->size_statistics()) {
      string_bytes += statistics->unencoded_byte_array_data_bytes.value_or(0);
    }
  }
  return std::max<uint64_t>(string_bytes, group.total_byte_size());
}

// Returns 0 if the chunk has size statistics or no dictionary of strings.
uint64_t FindLongestUnmeasuredValue(parquet::RowGroupReader& group, int column) {
  const auto chunk = group.metadata()->ColumnChunk(column);
  const auto statistics = chunk->size_statistics();
  const bool may_have_dictionary = std::ranges::any_of(chunk->encodings(), [](auto encoding) {
    return encoding == parquet::Encoding::PLAIN_DICTIONARY ||
           encoding == parquet::Encoding::RLE_DICTIONARY;
  });
  if (chunk->type() != parquet::Type::BYTE_ARRAY || chunk->num_values() == 0 ||
      !may_have_dictionary ||
      (statistics != nullptr && statistics->unencoded_byte_array_data_bytes)) {
    return 0;
  }
  const auto pages = group.GetColumnPageReader(column);
  const auto page = pages->NextPage();
  if (page == nullptr || page->type() != parquet::PageType::DICTIONARY_PAGE) return 0;
  const std::string_view values(reinterpret_cast<const char*>(page->data()), page->size());
  uint64_t longest = 0;
  for (size_t offset = 0; offset < values.size();) {
    const uint64_t size = LoadInteger<uint32_t>(values, offset);
    longest = std::max(longest, size);
    offset += sizeof(uint32_t) + size;
  }
  return longest;
}

Result<int64_t> ChooseBatchRowCount(parquet::ParquetFileReader& file) try {
  // A block exceeds kBlockBytes by this factor if every row has the longest values.
  constexpr uint64_t kWorstCaseFactor = 16;
  uint64_t row_bytes = 1;
  for (int index = 0; index < file.metadata()->num_row_groups(); ++index) {
    const auto group = file.RowGroup(index);
    const parquet::RowGroupMetaData& metadata = *group->metadata();
    uint64_t worst_case_bytes = 0;
    for (int column = 0; column < metadata.num_columns(); ++column) {
      worst_case_bytes += FindLongestUnmeasuredValue(*group, column);
    }
    row_bytes =
        std::max({row_bytes, worst_case_bytes / kWorstCaseFactor,
                  EstimateDecodedBytes(metadata) / std::max<int64_t>(metadata.num_rows(), 1)});
  }
  return std::clamp<int64_t>(kBlockBytes / row_bytes, 1, kMaxBlockRowCount);
} catch (const parquet::ParquetException& error) {
  return Status::Invalid(error.what());
}

// What the readers of one Parquet file share.
struct ParquetFile {
  parquet::ReaderProperties file_properties;
  parquet::ArrowReaderProperties arrow_properties;
  std::shared_ptr<parquet::FileMetaData> metadata;
  std::vector<std::string> ignored_columns;
};

std::vector<FileSplit> SplitRowGroups(const ParquetFile& file, uint64_t byte_count);

Result<std::unique_ptr<BlockReader>> OpenRowGroups(
    const ParquetFile& file, int begin, int end,
    const std::shared_ptr<arrow::io::RandomAccessFile>& contents) {
  std::unique_ptr<parquet::ParquetFileReader> pages;
  PARQUET_CATCH_NOT_OK(
      pages = parquet::ParquetFileReader::Open(contents, file.file_properties, file.metadata));
  if (file.arrow_properties.coerce_int96_timestamp_unit() == arrow::TimeUnit::MICRO) {
    pages = TranscodeSignedInt96(std::move(pages));
  }
  ARROW_ASSIGN_OR_RAISE(auto file_reader,
                        parquet::arrow::FileReader::Make(arrow::default_memory_pool(),
                                                         TranscodeDuckDbDeltas(std::move(pages)),
                                                         file.arrow_properties));
  ARROW_ASSIGN_OR_RAISE(const auto reader,
                        ReadRowGroups(std::move(file_reader),
                                      std::ranges::to<std::vector>(std::views::iota(begin, end))));
  return ColumnarReader::Make(
      reader->schema(),
      [reader, quirks = ParquetWriterQuirks(*file.metadata, file.ignored_columns)] {
        return quirks.CheckRows(reader->Next());
      },
      [&] { return file.metadata->num_rows(); }, std::bind_front(SplitRowGroups, file),
      file.metadata);
}

std::vector<FileSplit> SplitRowGroups(const ParquetFile& file, uint64_t byte_count) {
  std::vector<FileSplit> splits;
  int64_t row_count = 0;
  for (int end = 0; end < file.metadata->num_row_groups();) {
    FileSplit& split = splits.emplace_back(row_count);
    const int begin = end;
    while (end < file.metadata->num_row_groups() && split.byte_count < byte_count) {
      const auto group = file.metadata->RowGroup(end++);
      row_count += group->num_rows();
      // Dictionary encoding makes the stored size far less than that in memory.
      split.byte_count += std::max<uint64_t>(
          EstimateDecodedBytes(*group), sizeof(int64_t) * group->num_rows() * group->num_columns());
    }
    split.open_reader = std::bind_front(OpenRowGroups, file, begin, end);
  }
  return splits;
}

}  // namespace

Result<std::unique_ptr<BlockReader>> OpenParquetReader(
    const std::shared_ptr<arrow::io::RandomAccessFile>& contents,
    const std::vector<std::string>& ignored_columns) {
  ParquetFile file;
  file.ignored_columns = ignored_columns;
  file.file_properties.enable_buffered_stream();
  file.file_properties.set_buffer_size(64 * kKiB);
  file.file_properties.set_page_checksum_verification(true);
  parquet::arrow::FileReaderBuilder builder;
  ARROW_RETURN_NOT_OK(builder.Open(contents, file.file_properties));
  file.metadata = builder.raw_reader()->metadata();
  ARROW_RETURN_NOT_OK(CheckIsSingleParquetFile(*contents, *file.metadata));

  file.arrow_properties.set_pre_buffer(false);
  ARROW_ASSIGN_OR_RAISE(const int64_t batch_row_count, ChooseBatchRowCount(*builder.raw_reader()));
  file.arrow_properties.set_batch_size(batch_row_count);
  ARROW_ASSIGN_OR_RAISE(const auto int96_unit, ChooseInt96Unit(*builder.raw_reader()));
  file.arrow_properties.set_coerce_int96_timestamp_unit(int96_unit);
  return OpenRowGroups(file, 0, file.metadata->num_row_groups(), contents);
}

Result<std::unique_ptr<BlockReader>> OpenIpcFileReader(
    const std::shared_ptr<arrow::io::RandomAccessFile>& file, arrow::MemoryPool* pool) {
  ARROW_ASSIGN_OR_RAISE(const auto reader, arrow::ipc::RecordBatchFileReader::Open(
                                               MakePooledFile(file, pool), GetIpcOptions(pool)));
  ARROW_RETURN_NOT_OK(CheckIsSingleIpcFile(*file));
  return ColumnarReader::Make(
      reader->schema(),
      [reader, index = 0]() mutable -> Result<RecordBatchPointer> {
        if (index == reader->num_record_batches()) return nullptr;
        return ValidateRows(reader->ReadRecordBatch(index++));
      },
      [&] { return reader->CountRows(); });
}

Result<std::unique_ptr<BlockReader>> OpenIpcStreamReader(
    const std::shared_ptr<arrow::io::RandomAccessFile>& file, arrow::MemoryPool* pool) {
  ARROW_ASSIGN_OR_RAISE(auto stream, OpenDecompressed(file));
  stream = MakePooledStream(stream, pool);
  ARROW_ASSIGN_OR_RAISE(const auto reader, arrow::ipc::RecordBatchStreamReader::Open(
                                               std::make_unique<TerminatedMessageReader>(stream),
                                               GetIpcOptions(pool)));
  const auto read_rows = [reader, stream]() -> Result<RecordBatchPointer> {
    ARROW_ASSIGN_OR_RAISE(RecordBatchPointer rows, ValidateRows(reader->Next()));
    if (rows != nullptr) return rows;
    ARROW_ASSIGN_OR_RAISE(const Bytes next_byte, stream->Read(1));
    if (next_byte->size() == 0) return nullptr;
    return Status::Invalid(
        "data follows the end of the Arrow IPC stream; pass each stream as a file of its own");
  };
  return ColumnarReader::Make(reader->schema(), read_rows,
                              [&] { return CountStreamRows(file, pool); });
}

}  // namespace buftree
