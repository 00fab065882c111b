#include "output/export_directory.h"

#include <atomic>
#include <memory>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include "client/table_export.h"
#include "os/parallel.h"
#include "output/export_plan.h"
#include "output/output_directory.h"
#include "output/part_writer.h"
#include "record/column_selection.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;

ExportSummary SummarizeManifest(const Manifest& manifest) {
  return {manifest.sequence, manifest.CountRows(), manifest.parts.size()};
}

Manifest StartManifest(const ExportPlan& plan) {
  return {.table = plan.table,
          .sequence = plan.pin.sequence,
          .schema = plan.schema,
          .selection = plan.selection};
}

// The plan goes first; see RangeLog::Claim.
Status RemoveProgressFiles(const fs::path& directory) {
  RemoveReplacedOutput(directory);
  ARROW_RETURN_NOT_OK(
      RemoveOutputFiles(directory, [](const std::string& name) { return name == kPlanName; }));
  return RemoveOutputFiles(directory,
                           [](const std::string& name) { return name.starts_with("_range-"); });
}

// One writer's work on one plan.
class ExportWriter {
 public:
  ExportWriter(const Client& client, const ExportPlan& plan, TableSchema schema,
               const ExportOptions& options)
      : client_(client),
        plan_(plan),
        schema_(std::move(schema)),
        options_(options),
        share_(options.share.value_or(ExportShare())),
        range_parts_(plan.pin.tickets.size()) {}

  Result<ExportSummary> WriteFiles() {
    // The second pass waits for the ranges of other writers, and finishes those of failed ones.
    ARROW_RETURN_NOT_OK(WriteRanges(/*is_blocking=*/false));
    ARROW_RETURN_NOT_OK(WriteRanges(/*is_blocking=*/true));
    Manifest manifest = StartManifest(plan_);
    for (const auto& parts : range_parts_) {
      if (parts) manifest.parts.append_range(*parts);
    }
    if (!options_.share) ARROW_RETURN_NOT_OK(CompleteExport(manifest));
    return SummarizeManifest(manifest);
  }

 private:
  Status WriteRanges(bool is_blocking) {
    return RunInParallel(range_parts_.size(), options_.thread_count, [&](size_t index) {
      if (index % share_.count != share_.index || range_parts_[index]) return Status::OK();
      Status status = WriteRange(index, is_blocking);
      if (!status.ok()) has_failed_ = true;
      // The error that matters is that of the range which failed first.
      return status.IsCancelled() ? Status::OK() : status;
    });
  }

  // Needs the cluster only if a range remains, so that finished shares can be joined at any time.
  Result<const TableExport*> GetExport() {
    const std::scoped_lock lock(mutex_);
    if (!export_) export_ = TableExport::Resume(client_, plan_.table, plan_.pin, plan_.selection);
    ARROW_RETURN_NOT_OK(export_->status());
    return (*export_)->get();
  }

  Status WriteRange(size_t range_index, bool is_blocking) {
    ARROW_ASSIGN_OR_RAISE(std::optional<RangeLog> log,
                          RangeLog::Claim(options_.directory, plan_, range_index, is_blocking));
    if (!log) return Status::OK();
    for (const PartDescription& part : log->parts()) row_count_ += part.row_count;
    if (!log->IsComplete()) ARROW_RETURN_NOT_OK(WriteRemainingRows(range_index, *log));
    range_parts_[range_index] = log->parts();
    ++finished_range_count_;
    return Status::OK();
  }

  Status WriteRemainingRows(size_t range_index, RangeLog& log) {
    std::unique_ptr<PartWriter> writer;
    const auto handle_rows = [&](const auto& rows, const std::string& next_ticket) -> Status {
      if (has_failed_) return Status::Cancelled("another range has failed");
      if (!rows->schema()->Equals(*schema_.GetArrowSchema())) {
        return Status::IOError("the table was replaced by one with other columns");
      }
      if (writer == nullptr) {
        ARROW_ASSIGN_OR_RAISE(writer, CreatePart(range_index, log.parts().size()));
      }
      ARROW_RETURN_NOT_OK(writer->WriteRows(*rows));
      ReportProgress(rows->num_rows());
      if (writer->uncompressed_bytes() < options_.part_bytes) return Status::OK();
      ARROW_ASSIGN_OR_RAISE(const PartDescription part, CommitPart(std::move(writer)));
      return log.Append(part, next_ticket);
    };
    ARROW_ASSIGN_OR_RAISE(const TableExport* table_export, GetExport());
    ARROW_RETURN_NOT_OK(table_export->ReadRows(log.ticket(), handle_rows));
    std::optional<PartDescription> last_part;
    if (writer != nullptr) {
      ARROW_ASSIGN_OR_RAISE(last_part, CommitPart(std::move(writer)));
    }
    return log.Append(last_part, "");
  }

  Result<std::unique_ptr<PartWriter>> CreatePart(size_t range_index, size_t part_index) const {
    return PartWriter::Create(options_.directory / FormatPartName(range_index, part_index),
                              schema_.GetArrowSchema(), schema_.GetKeyIndices());
  }

  static Result<PartDescription> CommitPart(std::unique_ptr<PartWriter> writer) {
    ARROW_ASSIGN_OR_RAISE(const auto file, writer->Finish());
    ARROW_RETURN_NOT_OK(file->Commit());
    return writer->description();
  }

  void ReportProgress(uint64_t new_row_count) {
    row_count_ += new_row_count;
    if (!options_.report_progress) return;
    options_.report_progress(row_count_, static_cast<double>(finished_range_count_ * share_.count) /
                                             static_cast<double>(range_parts_.size()));
  }

  Status CompleteExport(Manifest& manifest) const {
    const bool has_rows = !manifest.parts.empty();
    if (!has_rows) {
      // Readers take the schema from a part. Every writer produces the same bytes here.
      ARROW_ASSIGN_OR_RAISE(auto writer, CreatePart(0, 0));
      ARROW_ASSIGN_OR_RAISE(manifest.parts.emplace_back(), CommitPart(std::move(writer)));
    }
    std::set<std::string> part_names;
    for (const PartDescription& part : manifest.parts) {
      ARROW_RETURN_NOT_OK(VerifyPart(options_.directory, part, /*reads_contents=*/false));
      part_names.insert(part.file);
    }
    // Left by killed writers.
    ARROW_RETURN_NOT_OK(RemoveOutputFiles(options_.directory, [&](const std::string& name) {
      if (name.starts_with("part-")) return !part_names.contains(name);
      return name.starts_with(".part-") && has_rows;
    }));
    ARROW_RETURN_NOT_OK(WriteManifest(options_.directory, manifest));
    EndExport(client_, plan_.pin.id);
    return RemoveProgressFiles(options_.directory);
  }

  const Client& client_;
  const ExportPlan& plan_;
  const TableSchema schema_;
  const ExportOptions& options_;
  const ExportShare share_;
  std::mutex mutex_;
  std::optional<Result<std::unique_ptr<TableExport>>> export_;
  // By range, each set by one thread once the range is complete.
  std::vector<std::optional<std::vector<PartDescription>>> range_parts_;
  std::atomic<uint64_t> row_count_ = 0;
  std::atomic<size_t> finished_range_count_ = 0;
  std::atomic<bool> has_failed_ = false;
};

Result<nlohmann::json> SelectSchema(const TableDescription& table,
                                    const ExportSelection& selection) {
  if (!selection.contains("columns")) return table.schema;
  ARROW_ASSIGN_OR_RAISE(TableSchema schema, TableSchema::Parse(table.schema.dump()));
  ARROW_ASSIGN_OR_RAISE(
      const auto columns,
      ColumnSelection::Make(std::move(schema),
                            selection.at("columns").get<std::vector<std::string>>()));
  return nlohmann::json::parse(columns.output().Serialize());
}

// Pins a sequence number and stores the plan, unless another writer is faster.
Status StartExport(const Client& client, const std::string& table, const ExportOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const TableDescription description, client.DescribeTable(table));
  ARROW_ASSIGN_OR_RAISE(const auto table_export,
                        TableExport::Begin(client, table, options.sequence, options.resume_timeout,
                                           options.selection));
  ARROW_ASSIGN_OR_RAISE(const nlohmann::json schema, SelectSchema(description, options.selection));
  Descriptor lock;
  if (options.resumes) {
    ARROW_RETURN_NOT_OK(CheckOutputDirectory(options.directory));
  } else {
    const std::string replaced_id =
        OpenedPlan::Open(options.directory).ValueOr(OpenedPlan()).plan.pin.id;
    ARROW_ASSIGN_OR_RAISE(lock, ClaimOutputDirectory(options.directory, options.overwrites));
    if (!replaced_id.empty()) EndExport(client, replaced_id);
  }
  const ExportPlan plan{
      .table = table, .schema = schema, .pin = table_export->pin(), .selection = options.selection};
  ARROW_ASSIGN_OR_RAISE(const bool is_created, CreatePlan(options.directory, plan));
  if (is_created && !PathExists(options.directory / kManifestName)) table_export->KeepPin();
  if (is_created || options.resumes) return Status::OK();
  return Status::Invalid("another export is writing to '", options.directory.string(), "'");
}

Status CheckIsRequestedExport(const Manifest& actual, const std::string& table,
                              const ExportOptions& options) {
  if (actual.table == table && options.sequence.value_or(actual.sequence) == actual.sequence &&
      actual.selection == options.selection) {
    return Status::OK();
  }
  return Status::Invalid("'", options.directory.string(), "' holds an export of table '",
                         actual.table, "' as of sequence ", actual.sequence,
                         actual.selection == options.selection
                             ? ""
                             : " with the selection " + nlohmann::json(actual.selection).dump());
}

Result<ExportSummary> WritePlan(const Client& client, const std::string& table,
                                const ExportOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const OpenedPlan opened, OpenedPlan::Open(options.directory));
  const ExportPlan& plan = opened.plan;
  ARROW_RETURN_NOT_OK(CheckIsRequestedExport(StartManifest(plan), table, options));
  if (PathExists(options.directory / kManifestName)) return Status::Cancelled("it is complete");
  if (options.is_plan_only) return ExportSummary{.sequence = plan.pin.sequence};
  ARROW_ASSIGN_OR_RAISE(TableSchema schema, TableSchema::Parse(plan.schema.dump()));
  auto summary = ExportWriter(client, plan, std::move(schema), options).WriteFiles();
  if (summary.ok()) return summary;
  return Status::IOError("the export failed: ", summary.status().message(),
                         summary.status().IsInvalid() ? "\nWithout --resume it starts over."
                                                      : "\nWith --resume it continues.");
}

}  // namespace

Result<ExportSummary> ExportToDirectory(const Client& client, const std::string& table,
                                        const ExportOptions& options) {
  const fs::path& directory = options.directory;
  // In this order, because the manifest is written before the plan is removed.
  const bool has_export =
      PathExists(directory / kPlanName) || PathExists(directory / kManifestName);
  if (options.share && !has_export) {
    return Status::Invalid("'", directory.string(), "' has no ", kPlanName,
                           "; create one with --plan-only, and copy it to every writer");
  }
  if (!has_export || (!options.resumes && !options.share)) {
    ARROW_RETURN_NOT_OK(StartExport(client, table, options));
  }
  Result<ExportSummary> summary = WritePlan(client, table, options);
  if (summary.ok() || !PathExists(directory / kManifestName)) return summary;
  // Another writer has completed the export.
  ARROW_ASSIGN_OR_RAISE(const Manifest manifest, ReadManifest(directory));
  ARROW_RETURN_NOT_OK(CheckIsRequestedExport(manifest, table, options));
  ARROW_RETURN_NOT_OK(RemoveProgressFiles(directory));
  return SummarizeManifest(manifest);
}

}  // namespace buftree
