#include "columnar/parquet_writer.h"

#include <algorithm>
#include <format>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <arrow/util/byte_size.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/exception.h>
#include <parquet/file_writer.h>
#include <parquet/properties.h>

#include "base/bytes.h"
#include "columnar/chunk_writer.h"
#include "columnar/library_chunk_writer.h"
#include "record/conversion.h"

namespace buftree {
namespace {

using PropertiesPointer = std::shared_ptr<parquet::WriterProperties>;
using OutputPointer = std::shared_ptr<arrow::io::OutputStream>;

// A row group ends once it has either size. It may exceed the first by kSlackBytes, which saves
// dividing a record batch.
constexpr int64_t kRowGroupBytes = 15 * kMiB;
constexpr int64_t kRowGroupRowCount = 1 << 18;
constexpr int64_t kSlackBytes = 2 * kMiB;
constexpr int kZstdLevel = 1;

int CountLeaves(const arrow::DataType& type) {
  int count = 0;
  for (const auto& field : type.fields()) count += CountLeaves(*field->type());
  return std::max(count, 1);
}

std::vector<parquet::SortingColumn> ListSortingColumns(const arrow::Schema& schema,
                                                       const std::vector<int>& key_indices) {
  std::vector<parquet::SortingColumn> columns;
  for (const int key_index : key_indices) {
    int leaf_index = 0;
    for (int index = 0; index < key_index; ++index) {
      leaf_index += CountLeaves(*schema.field(index)->type());
    }
    columns.push_back({.column_idx = leaf_index, .descending = false, .nulls_first = false});
  }
  return columns;
}

// The settings of encodings apply only to WriteChunksWithLibrary. See
// journal/client-parquet-settings.md. The page index is never copied to the output, but it keeps
// unreliable bounds out of the page headers.
PropertiesPointer MakeWriterProperties(const arrow::Schema& schema, const ParquetOptions& options) {
  parquet::WriterProperties::Builder builder;
  if (options.allows_deltas) builder.enable_store_decimal_as_integer();
  if (options.compression == arrow::Compression::ZSTD) builder.compression_level(kZstdLevel);
  builder.compression(options.compression)
      ->dictionary_pagesize_limit(64 * kKiB)
      ->write_batch_size(4096)
      ->data_pagesize(256 * kKiB)
      ->enable_page_checksum()
      ->enable_write_page_index()
      ->disable_dictionary()
      ->set_sorting_columns(ListSortingColumns(schema, options.key_indices));
  return builder.build();
}

bool HasNestedTimestamps(const arrow::DataType& type) {
  return std::ranges::any_of(type.fields(), [](const auto& field) {
    return field->type()->id() == arrow::Type::TIMESTAMP || HasNestedTimestamps(*field->type());
  });
}

template <typename ListArray>
Result<arrow::ArrayVector> FlattenList(const arrow::Array& column) {
  ARROW_ASSIGN_OR_RAISE(auto values, static_cast<const ListArray&>(column).Flatten());
  return arrow::ArrayVector{std::move(values)};
}

// Returns the children without the values under a null or outside a slice, which are not written.
Result<arrow::ArrayVector> FlattenColumn(const arrow::Array& column) {
  switch (column.type_id()) {
    case arrow::Type::STRUCT:
      return static_cast<const arrow::StructArray&>(column).Flatten();
    case arrow::Type::LIST:
    case arrow::Type::MAP:
      return FlattenList<arrow::ListArray>(column);
    case arrow::Type::LARGE_LIST:
      return FlattenList<arrow::LargeListArray>(column);
    case arrow::Type::FIXED_SIZE_LIST:
      return FlattenList<arrow::FixedSizeListArray>(column);
    default:
      return Status::NotImplemented("Parquet cannot store the type ", column.type()->ToString());
  }
}

Status CheckNestedSecondsFitMilliseconds(const arrow::Array& column, const std::string& name) {
  if (!HasNestedTimestamps(*column.type())) return Status::OK();
  ARROW_ASSIGN_OR_RAISE(const arrow::ArrayVector children, FlattenColumn(column));
  for (const auto& child : children) {
    const int64_t index = FindOverflowingTimestamp(*child);
    if (index < child->length()) {
      return Status::Invalid("column '", name, "': ", child->data()->GetValues<int64_t>(1)[index],
                             " seconds overflow Parquet's milliseconds");
    }
    ARROW_RETURN_NOT_OK(CheckNestedSecondsFitMilliseconds(*child, name));
  }
  return Status::OK();
}

// Neither encoder checks this when it converts them.
Status CheckSecondsFitMilliseconds(const arrow::RecordBatch& rows,
                                   const std::vector<int>& key_indices) {
  for (int index = 0; index < rows.num_columns(); ++index) {
    ARROW_RETURN_NOT_OK(
        CheckNestedSecondsFitMilliseconds(*rows.column(index), rows.column_name(index)));
    const int64_t row = FindOverflowingTimestamp(*rows.column(index));
    if (row == rows.num_rows()) continue;
    std::string key;
    for (const int key_index : key_indices) {
      key +=
          std::format("{}{} = {}", key.empty() ? " in the row with " : ", ",
                      rows.column_name(key_index), FormatColumnValue(*rows.column(key_index), row));
    }
    return Status::Invalid("column '", rows.column_name(index),
                           "': ", rows.column_data(index)->GetValues<int64_t>(1)[row],
                           " seconds overflow Parquet's milliseconds", key,
                           "; replace or delete that row");
  }
  return Status::OK();
}

// Divides record batches into row groups. Leaves the page headers, the compression and the footer
// to the library.
class ParquetWriter final : public arrow::ipc::RecordBatchWriter {
 public:
  ParquetWriter(OutputPointer output, const arrow::Schema& schema,
                std::shared_ptr<parquet::SchemaDescriptor> file_schema,
                PropertiesPointer properties,
                std::shared_ptr<const arrow::KeyValueMetadata> key_values, ParquetOptions options)
      : output_(std::move(output)),
        fields_(schema.fields()),
        file_schema_(std::move(file_schema)),
        properties_(std::move(properties)),
        key_values_(std::move(key_values)),
        options_(std::move(options)),
        metadata_(parquet::FileMetaDataBuilder::Make(file_schema_.get(), properties_)),
        columns_(fields_.size()) {}

  using RecordBatchWriter::WriteRecordBatch;
  Status WriteRecordBatch(const arrow::RecordBatch& rows) override {
    if (rows.num_rows() == 0) return Status::OK();
    ARROW_RETURN_NOT_OK(CheckSecondsFitMilliseconds(rows, options_.key_indices));
    ARROW_ASSIGN_OR_RAISE(const int64_t byte_count, arrow::util::ReferencedBufferSize(rows));
    const int64_t row_bytes = byte_count / rows.num_rows() + 1;
    for (int64_t begin = 0, count = 0; begin < rows.num_rows(); begin += count) {
      if (row_group_bytes_ >= kRowGroupBytes || row_group_row_count_ >= kRowGroupRowCount) {
        PARQUET_CATCH_NOT_OK(WriteRowGroup());
      }
      count = std::min({rows.num_rows() - begin, kRowGroupRowCount - row_group_row_count_,
                        (kRowGroupBytes + kSlackBytes - row_group_bytes_) / row_bytes + 1});
      for (int index = 0; index < rows.num_columns(); ++index) {
        columns_[index].push_back(rows.column_data(index)->Slice(begin, count));
      }
      row_group_bytes_ += count * row_bytes;
      row_group_row_count_ += count;
    }
    return Status::OK();
  }

  Status Close() override {
    if (row_group_row_count_ > 0) {
      PARQUET_CATCH_NOT_OK(WriteRowGroup());
    }
    PARQUET_CATCH_NOT_OK(
        parquet::WriteFileMetaData(*metadata_->Finish(key_values_), output_.get()));
    return Status::OK();
  }

  arrow::ipc::WriteStats stats() const override { return {}; }

 private:
  void WriteRowGroup() {
    parquet::RowGroupMetaDataBuilder& row_group = *metadata_->AppendRowGroup();
    row_group.set_num_rows(row_group_row_count_);
    int64_t uncompressed_bytes = 0;
    for (size_t index = 0; index < fields_.size(); ++index) {
      const arrow::ArrayDataVector arrays = std::exchange(columns_[index], {});
      uncompressed_bytes +=
          CanWriteColumnChunk(*fields_[index]->type())
              ? WriteFlatColumn(arrays, *row_group.NextColumnChunk())
              : WriteChunksWithLibrary(fields_[index], arrays, properties_, row_group, *output_);
    }
    row_group.Finish(uncompressed_bytes);
    row_group_bytes_ = row_group_row_count_ = 0;
  }

  int64_t WriteFlatColumn(const arrow::ArrayDataVector& arrays,
                          parquet::ColumnChunkMetaDataBuilder& chunk) {
    const auto pages = parquet::PageWriter::Open(
        output_, options_.compression, &chunk, /*row_group_ordinal=*/-1,
        /*column_chunk_ordinal=*/-1, arrow::default_memory_pool(), /*buffered_row_group=*/false,
        /*header_encryptor=*/nullptr, /*data_encryptor=*/nullptr,
        /*page_write_checksum_enabled=*/true, /*column_index_builder=*/nullptr,
        /*offset_index_builder=*/nullptr,
        options_.compression == arrow::Compression::ZSTD ? parquet::CodecOptions(kZstdLevel)
                                                         : parquet::CodecOptions());
    return WriteColumnChunk(arrays, options_.allows_deltas, chunk, *pages);
  }

  const OutputPointer output_;
  const arrow::FieldVector fields_;
  const std::shared_ptr<parquet::SchemaDescriptor> file_schema_;
  const PropertiesPointer properties_;
  const std::shared_ptr<const arrow::KeyValueMetadata> key_values_;
  const ParquetOptions options_;
  const std::unique_ptr<parquet::FileMetaDataBuilder> metadata_;
  // Of the open row group.
  std::vector<arrow::ArrayDataVector> columns_;
  int64_t row_group_row_count_ = 0;
  int64_t row_group_bytes_ = 0;
};

}  // namespace

Result<std::shared_ptr<arrow::ipc::RecordBatchWriter>> MakeParquetWriter(
    const OutputPointer& output, const arrow::Schema& schema, const ParquetOptions& options) {
  PropertiesPointer properties = MakeWriterProperties(schema, options);
  ARROW_ASSIGN_OR_RAISE(auto file_schema,
                        MakeParquetSchema(schema, options.declared_columns, *properties));
  ARROW_ASSIGN_OR_RAISE(auto key_values, SerializeDeclaredFields(options.declared_columns));
  if (!options.metadata.empty()) {
    auto all_key_values =
        key_values ? key_values->Copy() : std::make_shared<arrow::KeyValueMetadata>();
    for (const auto& [key, value] : options.metadata) all_key_values->Append(key, value);
    key_values = std::move(all_key_values);
  }
  ARROW_RETURN_NOT_OK(output->Write(std::string_view("PAR1")));
  return std::make_shared<ParquetWriter>(output, schema, std::move(file_schema),
                                         std::move(properties), std::move(key_values), options);
}

}  // namespace buftree
