#include "client/parquet_writer.h"

#include <limits>
#include <utility>

#include <arrow/array.h>
#include <arrow/type.h>
#include <arrow/util/byte_size.h>
#include <parquet/properties.h>

#include "base/bytes.h"

namespace buftree {
namespace {

constexpr int64_t kRowGroupBytes = 32 * kMiB;

// See journal/client-parquet-settings.md.
std::shared_ptr<parquet::WriterProperties> MakeWriterProperties(const arrow::Schema& schema) {
  parquet::WriterProperties::Builder builder;
  builder.compression(arrow::Compression::ZSTD)
      ->compression_level(1)
      ->enable_page_checksum()
      ->disable_dictionary();
  for (const auto& field : schema.fields()) {
    if (field->type()->id() == arrow::Type::STRING) builder.enable_dictionary(field->name());
  }
  return builder.build();
}

// The Parquet library converts seconds to milliseconds without checking for overflow.
Status CheckSecondsFitMilliseconds(const arrow::RecordBatch& rows) {
  constexpr int64_t kMaxSeconds = std::numeric_limits<int64_t>::max() / 1000;
  for (int index = 0; index < rows.num_columns(); ++index) {
    const auto* type = dynamic_cast<const arrow::TimestampType*>(rows.column(index)->type().get());
    if (type == nullptr || type->unit() != arrow::TimeUnit::SECOND) continue;
    for (const auto seconds : arrow::TimestampArray(rows.column_data(index))) {
      if (seconds && (*seconds > kMaxSeconds || *seconds < -kMaxSeconds)) {
        return Status::Invalid("column '", rows.column_name(index), "': ", *seconds,
                               " seconds overflow Parquet's milliseconds");
      }
    }
  }
  return Status::OK();
}

}  // namespace

Result<std::unique_ptr<ParquetWriter>> ParquetWriter::Create(
    const std::filesystem::path& path, const std::shared_ptr<arrow::Schema>& schema) {
  std::unique_ptr<ParquetWriter> writer(new ParquetWriter());
  writer->path_ = path;
  ARROW_ASSIGN_OR_RAISE(writer->file_, AtomicFile::Create(path));
  ARROW_ASSIGN_OR_RAISE(
      writer->writer_,
      parquet::arrow::FileWriter::Open(*schema, arrow::default_memory_pool(),
                                       writer->file_->output(), MakeWriterProperties(*schema)));
  return writer;
}

Status ParquetWriter::WriteRows(const arrow::RecordBatch& rows) {
  ARROW_RETURN_NOT_OK(AddPathToError(CheckSecondsFitMilliseconds(rows)));
  if (row_group_bytes_ >= kRowGroupBytes) {
    ARROW_RETURN_NOT_OK(AddPathToError(writer_->NewBufferedRowGroup()));
    row_group_bytes_ = 0;
  }
  ARROW_ASSIGN_OR_RAISE(const int64_t byte_count, arrow::util::ReferencedBufferSize(rows));
  row_count_ += rows.num_rows();
  uncompressed_bytes_ += byte_count;
  row_group_bytes_ += byte_count;
  return AddPathToError(writer_->WriteRecordBatch(rows));
}

Status ParquetWriter::Commit() {
  ARROW_RETURN_NOT_OK(AddPathToError(writer_->Close()));
  return file_->Commit();
}

Status ParquetWriter::AddPathToError(const Status& status) const {
  if (status.ok()) return status;
  return Status::IOError("cannot write '", path_.string(), "': ", status.message());
}

}  // namespace buftree
