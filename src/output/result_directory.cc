#include "output/result_directory.h"

#include <algorithm>
#include <format>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include <arrow/util/key_value_metadata.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>
#include <parquet/schema.h>

#include "client/gateway_pool.h"
#include "os/files.h"
#include "os/local_file.h"
#include "os/machine.h"
#include "output/part_writer.h"
#include "pushdown/result_request.h"

namespace buftree {
namespace {

constexpr const char* kTableIdKey = "buftree.table_id";
constexpr const char* kPushdownKey = "buftree.pushdown";

// Rows beyond this memory are sorted twice, and stop the stream while they are spilled.
size_t GetSorterMemoryBytes() {
  return std::clamp<size_t>(GetMemoryLimit() / 16, 128 * kMiB, 4 * kGiB);
}

// Sorting and Parquet encoding take several times as long as receiving the rows. Each writer may
// hold a merge, so a small memory limits their number too.
size_t ComputeWriterCount(size_t sorter_memory_bytes) {
  return std::clamp<size_t>(std::min(GetCoreCount(), sorter_memory_bytes / (128 * kMiB)), 4, 16);
}

}  // namespace

Result<std::unique_ptr<ResultDirectory>> ResultDirectory::Open(const Client& client,
                                                               const TableDescription& table,
                                                               Options options) {
  ARROW_ASSIGN_OR_RAISE(const TableSchema table_schema, TableSchema::Parse(table.schema.dump()));
  ARROW_ASSIGN_OR_RAISE(const auto selection, ColumnSelection::Make(table_schema, options.columns));
  nlohmann::json ticket_fields = options.pushdown;
  if (options.columns) ticket_fields["columns"] = *options.columns;
  ARROW_ASSIGN_OR_RAISE(const CompiledRequest request, CompileRequest(table_schema, ticket_fields));
  const bool has_aggregates = request.pushdown.HasAggregates();
  const auto schema = has_aggregates ? arrow::schema(request.aggregate_fields)
                                     : selection.output().GetArrowSchema();
  ARROW_RETURN_NOT_OK(PrepareOutputDirectory(options.directory));
  std::unique_ptr<ResultDirectory> results(new ResultDirectory());
  results->table_ = table;
  if (!options.pushdown.empty()) results->pushdown_text_ = SerializeJson(options.pushdown);
  ARROW_ASSIGN_OR_RAISE(results->staging_directory_, StagingDirectory::Create(options.directory));
  const size_t memory_bytes = GetSorterMemoryBytes();
  results->sorter_ =
      ResultSorter::Make(has_aggregates ? std::vector<int>() : selection.output().GetKeyIndices(),
                         {.spill_directory = options.directory,
                          .memory_bytes = memory_bytes,
                          .is_descending = request.pushdown.is_descending});
  results->max_writer_count_ = ComputeWriterCount(memory_bytes);
  ARROW_ASSIGN_OR_RAISE(
      results->writer_threads_,
      arrow::internal::ThreadPool::Make(static_cast<int>(results->max_writer_count_)));
  results->options_ = std::move(options);
  ARROW_ASSIGN_OR_RAISE(
      results->file_schema_,
      schema->AddField(0, arrow::field(kOpIndexColumn, arrow::uint64(), /*nullable=*/false)));

  ResultHandlers handlers;
  handlers.handle_rows = [self = results.get()](const std::shared_ptr<arrow::RecordBatch>& rows) {
    return self->sorter_->AddRows(rows);
  };
  handlers.handle_completion = std::bind_front(&ResultDirectory::HandleCompletion, results.get());
  results->stream_ = ResultStream::Open(client, table, std::move(handlers), ticket_fields);
  return results;
}

ResultDirectory::~ResultDirectory() {
  const std::scoped_lock lock(confirmation_mutex_);
  is_closing_ = true;
}

void ResultDirectory::FetchResult(uint64_t sequence) { ARROW_UNUSED(stream_->Subscribe(sequence)); }

Status ResultDirectory::WaitForResults() {
  const Status stream_status = stream_->WaitForResults();
  const Status writer_status = WaitForWriters(0);
  ARROW_RETURN_NOT_OK(stream_status & writer_status & committer_.WaitForCommits());
  // Waits for the confirmations of the last files.
  ARROW_RETURN_NOT_OK(stream_->WaitForResults());
  return first_batch_error_;
}

std::filesystem::path ResultDirectory::GetPath(uint64_t sequence) const {
  return options_.directory / std::format("{}.parquet", sequence);
}

Status ResultDirectory::HandleCompletion(uint64_t sequence, const Status& outcome) {
  if (outcome.ok()) {
    ARROW_RETURN_NOT_OK(WaitForWriters(max_writer_count_ - 1));
    const std::scoped_lock lock(writer_mutex_);
    std::packaged_task<Status()> writer([this, sequence] { return WriteResultFile(sequence); });
    writers_.push_back(writer.get_future());
    return writer_threads_->Spawn(std::move(writer));
  }
  if (!outcome.IsInvalid() || !options_.accepts_existing_files || !HasResultFile(sequence)) {
    const bool has_other_file =
        outcome.IsInvalid() && options_.accepts_existing_files && PathExists(GetPath(sequence));
    first_batch_error_ &= outcome.WithMessage(
        "sequence ", sequence, ": ", outcome.message(),
        has_other_file
            ? "; the existing file is damaged, or has another table or other columns or options"
            : "");
    return Status::OK();
  }
  ++file_count_;
  return Status::OK();
}

std::shared_ptr<arrow::Schema> ResultDirectory::GetFileSchema(uint64_t sequence) const {
  if (options_.pushdown.contains("aggregates")) return file_schema_;
  arrow::FieldVector fields = file_schema_->fields();
  const nlohmann::json& columns = table_.schema["columns"];
  for (size_t count = 1; count <= table_.CountLaterColumns(sequence); ++count) {
    if (columns[columns.size() - count]["name"] == fields.back()->name()) fields.pop_back();
  }
  return arrow::schema(std::move(fields));
}

bool ResultDirectory::HasResultFile(uint64_t sequence) const {
  try {
    const auto footer = parquet::ParquetFileReader::OpenFile(GetPath(sequence))->metadata();
    std::vector<std::string> column_names;
    column_names.reserve(footer->num_columns());
    for (int index = 0; index < footer->num_columns(); ++index) {
      column_names.push_back(footer->schema()->Column(index)->name());
    }
    std::vector<std::string> expected_names = GetFileSchema(sequence)->field_names();
    // A stream keeps the columns that the table had when it was opened.
    if (!options_.columns &&
        std::cmp_greater_equal(column_names.size(), GetFileSchema(0)->num_fields())) {
      expected_names.resize(std::min(expected_names.size(), column_names.size()));
    }
    if (column_names != expected_names) return false;
    const auto& metadata = footer->key_value_metadata();
    if ((metadata ? metadata->Get(kPushdownKey).ValueOr("") : "") != pushdown_text_) return false;
    // The files of versions before 0.3.0 have no id.
    return metadata == nullptr || metadata->Get(kTableIdKey).ValueOr(table_.id) == table_.id;
  } catch (const parquet::ParquetException&) {
    return false;
  }
}

Status ResultDirectory::WriteResultFile(uint64_t sequence) {
  const std::filesystem::path path = GetPath(sequence);
  const std::shared_ptr<arrow::Schema> schema = GetFileSchema(sequence);
  ParquetOptions options{.metadata = {{kTableIdKey, table_.id}}};
  if (!pushdown_text_.empty()) {
    options.metadata.insert(options.metadata.end(), {kPushdownKey, pushdown_text_});
  }
  ARROW_ASSIGN_OR_RAISE(
      const auto writer,
      PartWriter::Create(staging_directory_->path() / path.filename(), schema, {}, options));
  ARROW_RETURN_NOT_OK(sorter_->FinishBatch(sequence, [&](const auto& rows) {
    arrow::ArrayDataVector columns = rows->column_data();
    columns.resize(schema->num_fields());
    return writer->WriteRows(
        *arrow::RecordBatch::Make(schema, rows->num_rows(), std::move(columns)));
  }));
  ARROW_ASSIGN_OR_RAISE(auto file, writer->Finish());
  file->SetPath(path);
  return committer_.AddFile(std::move(file), [this, sequence] { ConfirmResult(sequence); });
}

Status ResultDirectory::WaitForWriters(size_t max_count) {
  const std::scoped_lock lock(writer_mutex_);
  for (; writers_.size() > max_count; writers_.pop_front()) {
    first_writer_error_ &= writers_.front().get();
  }
  return first_writer_error_;
}

void ResultDirectory::ConfirmResult(uint64_t sequence) {
  const std::scoped_lock lock(confirmation_mutex_);
  if (!is_closing_) stream_->Confirm(sequence);
  ++file_count_;
}

}  // namespace buftree
