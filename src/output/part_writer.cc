#include "output/part_writer.h"

#include <algorithm>
#include <utility>

#include <arrow/api.h>
#include <arrow/compute/cast.h>
#include <arrow/csv/writer.h>
#include <arrow/util/byte_size.h>
#include <arrow/util/string.h>

#include "output/csv_values.h"

namespace buftree {
namespace {

Result<nlohmann::ordered_json> FormatKeyValue(std::shared_ptr<arrow::Array> value) {
  if (value->IsNull(0)) return nlohmann::ordered_json();
  if (value->type_id() == arrow::Type::BINARY ||
      value->type_id() == arrow::Type::FIXED_SIZE_BINARY) {
    ARROW_ASSIGN_OR_RAISE(const auto scalar, value->GetScalar(0));
    return arrow::HexEncode(static_cast<const arrow::BaseBinaryScalar&>(*scalar).view());
  }
  if (const auto* type = dynamic_cast<const arrow::TimestampType*>(value->type().get())) {
    ARROW_ASSIGN_OR_RAISE(value, value->View(arrow::timestamp(type->unit())));
  }
  ARROW_ASSIGN_OR_RAISE(value, arrow::compute::Cast(*value, arrow::utf8()));
  return static_cast<const arrow::StringArray&>(*value).GetString(0);
}

// Returns the key of the first row.
Result<nlohmann::ordered_json> FormatKey(const arrow::RecordBatch& rows,
                                         const std::vector<int>& key_indices) {
  auto key = nlohmann::ordered_json::array();
  for (const int index : key_indices) {
    ARROW_ASSIGN_OR_RAISE(key.emplace_back(), FormatKeyValue(rows.column(index)->Slice(0, 1)));
  }
  return key;
}

// Arrow quotes names and strings. With only string columns that is every field, which readers take
// for a writer that spells null as "". An unquoted header shows that "" is an empty string.
arrow::csv::WriteOptions ChooseCsvOptions(const arrow::Schema& schema) {
  auto options = arrow::csv::WriteOptions::Defaults();
  const bool unquotes_header = std::ranges::all_of(schema.fields(), [](const auto& field) {
    return arrow::is_base_binary_like(field->type()->id()) && !field->name().empty() &&
           field->name().find_first_of("\",;|{\t\r\n") == std::string::npos;
  });
  if (unquotes_header) options.quoting_header = arrow::csv::QuotingStyle::None;
  return options;
}

}  // namespace

Result<std::unique_ptr<PartWriter>> PartWriter::Create(const std::filesystem::path& path,
                                                       const std::shared_ptr<arrow::Schema>& schema,
                                                       std::vector<int> key_indices,
                                                       ParquetOptions options,
                                                       std::vector<int> verbatim_indices) {
  std::unique_ptr<PartWriter> part(new PartWriter());
  part->path_ = path;
  options.key_indices = key_indices;
  part->key_indices_ = std::move(key_indices);
  part->description_.file = path.filename();
  ARROW_ASSIGN_OR_RAISE(part->file_, AtomicFile::Create(path));
  part->output_ = std::make_shared<ChecksumStream>(part->file_->output());
  arrow::FieldVector fields = schema->fields();
  fields.resize(fields.size() - verbatim_indices.size());
  const auto header = arrow::schema(std::move(fields));
  part->verbatim_indices_ = std::move(verbatim_indices);
  auto writer = path.extension() == ".csv"
                    ? arrow::csv::MakeCSVWriter(part->output_, header, ChooseCsvOptions(*header))
                    : MakeParquetWriter(part->output_, *schema, options);
  ARROW_RETURN_NOT_OK(part->AddPathToError(std::move(writer).Value(&part->writer_)));
  return part;
}

Status PartWriter::WriteRows(const arrow::RecordBatch& rows) {
  if (rows.num_rows() == 0) return Status::OK();
  if (last_row_ == nullptr) {
    ARROW_ASSIGN_OR_RAISE(description_.first_key, FormatKey(rows, key_indices_));
  }
  last_row_ = rows.Slice(rows.num_rows() - 1);
  ARROW_ASSIGN_OR_RAISE(const int64_t byte_count, arrow::util::ReferencedBufferSize(rows));
  uncompressed_bytes_ += byte_count;
  description_.row_count += rows.num_rows();
  if (path_.extension() != ".csv") return AddPathToError(writer_->WriteRecordBatch(rows));
  constexpr int64_t kRowsPerWrite = 1024;
  for (int64_t row = 0; row < rows.num_rows(); row += kRowsPerWrite) {
    ARROW_ASSIGN_OR_RAISE(const std::string text,
                          FormatCsvRows(*rows.Slice(row, kRowsPerWrite), verbatim_indices_));
    ARROW_RETURN_NOT_OK(AddPathToError(output_->Write(text.data(), std::ssize(text))));
  }
  return Status::OK();
}

Result<std::unique_ptr<AtomicFile>> PartWriter::Finish() {
  ARROW_RETURN_NOT_OK(AddPathToError(writer_->Close()));
  if (last_row_ != nullptr) {
    ARROW_ASSIGN_OR_RAISE(description_.last_key, FormatKey(*last_row_, key_indices_));
  }
  ARROW_ASSIGN_OR_RAISE(description_.byte_count, output_->Tell());
  description_.sha256 = output_->FinishChecksum();
  file_->StartWriteback();
  return std::move(file_);
}

Status PartWriter::AddPathToError(const Status& status) const {
  if (status.ok()) return status;
  return Status::IOError("cannot write '", path_.string(), "': ", status.message());
}

}  // namespace buftree
