#include "output/export_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <atomic>
#include <format>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <utility>
#include <vector>

#include "client/table_export.h"
#include "os/local_file.h"
#include "os/parallel.h"
#include "output/export_plan.h"
#include "output/export_shares.h"
#include "output/output_directory.h"
#include "output/part_writer.h"
#include "output/range_writer.h"
#include "record/change_rows.h"
#include "record/column_selection.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;

ExportSummary SummarizeManifest(const Manifest& manifest) {
  return {manifest.sequence, manifest.CountRows(), manifest.parts.size()};
}

Manifest StartManifest(const ExportPlan& plan) {
  Manifest manifest{.table = plan.table,
                    .sequence = plan.pin.sequence,
                    .schema = plan.schema,
                    .selection = plan.selection,
                    .table_id = plan.table_id,
                    .export_id = plan.id,
                    .lineage = plan.lineage};
  if (!plan.selection.contains("since") || plan.pin.tickets.empty()) return manifest;
  const auto ticket =
      nlohmann::json::parse(plan.pin.tickets.front(), nullptr, /*allow_exceptions=*/false);
  const auto sequence = ticket.find("since_sequence");
  if (sequence != ticket.end() && sequence->is_number_unsigned()) {
    manifest.since_sequence = sequence->get<uint64_t>();
  }
  const auto snapshot_id = ticket.find("since_snapshot");
  if (snapshot_id != ticket.end() && snapshot_id->is_string()) {
    manifest.since_snapshot_id = snapshot_id->get<std::string>();
  }
  return manifest;
}

// Returns whether `manifest` completes `plan`. The manifests of version 1 plans may have no id.
bool IsManifestOfPlan(const Manifest& manifest, const ExportPlan& plan) {
  if (!manifest.export_id.empty() || plan.version > 1) return manifest.export_id == plan.id;
  return manifest.table == plan.table && manifest.sequence == plan.pin.sequence;
}

// The plan goes first; see RangeLog::Claim. The export is complete even if files remain.
void RemoveProgressFiles(const fs::path& directory) {
  RemoveReplacedOutput(directory);
  const auto is_plan = [](const std::string& name) { return name == kPlanName; };
  const auto is_log = [](const std::string& name) { return name.starts_with("_range-"); };
  if (RemoveOutputFiles(directory, is_plan).ok())
    ARROW_UNUSED(RemoveOutputFiles(directory, is_log));
}

// Parts that were copied from other writers' disks may not be durable yet.
Status VerifyAndSyncParts(const fs::path& directory, const Manifest& manifest) {
  for (const PartDescription& part : manifest.parts) {
    ARROW_RETURN_NOT_OK(VerifyPart(directory, part, /*reads_contents=*/false));
    const fs::path path = directory / part.file;
    ARROW_ASSIGN_OR_RAISE(const Descriptor file, OpenDescriptor(path, O_RDONLY));
    if (fsync(file.get()) != 0) return MakeSystemError("sync", path);
  }
  return SyncDirectory(directory);
}

// In another cluster or a copy of this one, the pin's id may belong to another export.
void EndPlannedExport(const Client& client, const ExportPlan& plan) {
  const Result<TableDescription> table = client.DescribeTable(plan.table);
  if (table.ok() && (plan.table_id.empty() || table->id == plan.table_id) &&
      !TableExport::Attach(client, plan.pin)->CheckPin().IsInvalid()) {
    EndExport(client, plan.pin.id);
  }
}

// One writer's work on one plan.
class ExportWriter {
 public:
  ExportWriter(const Client& client, const ExportPlan& plan, const TableSchema& table,
               const ExportOptions& options)
      : client_(client),
        plan_(plan),
        schema_(plan.selection.contains("since") ? GetChangeSchema(table) : table.GetArrowSchema()),
        key_indices_(table.GetKeyIndices()),
        options_(options),
        share_(options.share.value_or(ExportShare())),
        range_parts_(plan.pin.tickets.size()) {}

  // Returns the manifest of this writer's share, which is not written yet.
  Result<Manifest> WriteParts() {
    // The second pass waits for the ranges of other writers, and finishes those of failed ones.
    ARROW_RETURN_NOT_OK(WriteRanges(/*is_blocking=*/false));
    ARROW_RETURN_NOT_OK(WriteRanges(/*is_blocking=*/true));
    Manifest manifest = StartManifest(plan_);
    for (const auto& parts : range_parts_) {
      if (parts) manifest.parts.append_range(*parts);
    }
    if (options_.share) return manifest;
    ARROW_ASSIGN_OR_RAISE(completion_claim_,
                          RangeLog::Claim(options_.directory, plan_, 0, /*is_blocking=*/true));
    return manifest;
  }

  // Whether WriteParts has resumed the plan's pin, which only a cluster with its batches accepts.
  bool HasResumedPin() const { return export_.has_value(); }

  // REQUIRES: WriteParts has returned `manifest` for all ranges.
  Status CompleteExport(Manifest& manifest) {
    const fs::path& directory = options_.directory;
    if (manifest.parts.empty()) {
      // Readers take the schema from a part.
      ARROW_ASSIGN_OR_RAISE(const auto writer, PartWriter::Create(directory / FormatPartName(0, 0),
                                                                  schema_, key_indices_));
      ARROW_ASSIGN_OR_RAISE(const auto file, writer->Finish());
      ARROW_RETURN_NOT_OK(file->Commit());
      manifest.parts.push_back(writer->description());
    }
    ARROW_RETURN_NOT_OK(VerifyAndSyncParts(directory, manifest));
    std::set<std::string> part_names;
    for (const PartDescription& part : manifest.parts) part_names.insert(part.file);
    // Left by killed writers.
    ARROW_RETURN_NOT_OK(RemoveOutputFiles(directory, [&](const std::string& name) {
      return name.starts_with(".part-") ||
             (name.starts_with("part-") && !part_names.contains(name));
    }));
    ARROW_RETURN_NOT_OK(WriteManifest(directory, manifest));
    RemoveProgressFiles(directory);
    completion_claim_.reset();
    EndPlannedExport(client_, plan_);
    return Status::OK();
  }

 private:
  Status WriteRanges(bool is_blocking) {
    const std::vector<size_t> shares = AssignShares(plan_.range_bytes, share_.count);
    return RunInParallel(range_parts_.size(), options_.thread_count, [&](size_t index) {
      if (shares[index] != share_.index || range_parts_[index]) return Status::OK();
      Status status = WriteRange(index, is_blocking);
      if (!status.ok()) has_failed_ = true;
      // The error that matters is that of the range which failed first.
      return status.IsCancelled() ? Status::OK() : status;
    });
  }

  // Needs the cluster only if a range remains, so that finished shares can be joined at any time.
  Result<const TableExport*> GetExport() {
    const std::scoped_lock lock(mutex_);
    if (!export_)
      export_ =
          TableExport::Resume(client_, plan_.table, plan_.table_id, plan_.pin, plan_.selection);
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
    ARROW_ASSIGN_OR_RAISE(const TableExport* table_export, GetExport());
    RangeWriter writer(options_.directory, range_index, schema_, key_indices_, options_.part_bytes,
                       log);
    ARROW_RETURN_NOT_OK(writer.RemoveTemporaryFiles());
    const auto handle_rows = [&](const auto& rows, const std::string& next_ticket) -> Status {
      if (has_failed_) return Status::Cancelled("another range has failed");
      if (!rows->schema()->Equals(*schema_)) {
        return Status::IOError("the table was replaced by one with other columns");
      }
      ReportProgress(rows->num_rows());
      return writer.WriteRows(*rows, next_ticket);
    };
    ARROW_RETURN_NOT_OK(table_export->ReadRows(log.ticket(), handle_rows));
    return writer.Finish();
  }

  void ReportProgress(uint64_t new_row_count) {
    row_count_ += new_row_count;
    if (!options_.report_progress) return;
    options_.report_progress(row_count_, static_cast<double>(finished_range_count_ * share_.count) /
                                             static_cast<double>(range_parts_.size()));
  }

  const Client& client_;
  const ExportPlan& plan_;
  // Of the parts.
  const std::shared_ptr<arrow::Schema> schema_;
  const std::vector<int> key_indices_;
  const ExportOptions& options_;
  const ExportShare share_;
  std::mutex mutex_;
  std::optional<Result<std::unique_ptr<TableExport>>> export_;
  // The claim on range 0 lets one writer at a time complete the export.
  std::optional<RangeLog> completion_claim_;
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

// In this order, because the manifest is written before the plan is removed.
bool HasExport(const fs::path& directory) {
  return PathExists(directory / kPlanName) || PathExists(directory / kManifestName);
}

std::string MakeExportId() {
  std::random_device device;
  return std::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

// Reads the first rows of the first range, or of each if the cluster reports unreachable ones.
Status CheckIsReadable(const Client& client, const TableExport& table_export) {
  ARROW_ASSIGN_OR_RAISE(const nlohmann::json status, client.GetStatus());
  const bool checks_all_ranges = status.value("unreachable_shard_count", 0) > 0;
  for (const std::string& ticket : table_export.pin().tickets) {
    const Status read_status = table_export.ReadRows(
        ticket, [](const auto&, const auto&) { return Status::Cancelled("it is readable"); });
    if (!read_status.IsCancelled()) ARROW_RETURN_NOT_OK(read_status);
    if (!checks_all_ranges) break;
  }
  return Status::OK();
}

// Pins a sequence number and stores the plan, unless another writer is faster.
Status StartExport(const Client& client, const std::string& table, const ExportOptions& options) {
  const fs::path& directory = options.directory;
  ARROW_ASSIGN_OR_RAISE(const auto table_export,
                        TableExport::Begin(client, table, options.sequence, options.resume_timeout,
                                           options.selection));
  ARROW_ASSIGN_OR_RAISE(TableDescription description, client.DescribeTable(table));
  description.RevertSchemaTo(table_export->pin().sequence);
  if (table_export->table_id() != description.id) {
    return MakeRefusal("table '", table, "' was dropped and created again");
  }
  ARROW_ASSIGN_OR_RAISE(const nlohmann::json schema, SelectSchema(description, options.selection));
  Descriptor lock;
  if (options.resumes) {
    ARROW_RETURN_NOT_OK(CheckOutputDirectory(directory));
    // Once there is a plan, its writers keep shared locks.
    ARROW_ASSIGN_OR_RAISE(
        lock, LockOutputDirectory(directory, LOCK_EX, [&] { return HasExport(directory); }));
    if (HasExport(directory)) return Status::OK();
    if (PathExists(directory / kReplacingName)) {
      return Status::Invalid("'", directory.string(),
                             "' holds part of an earlier export, whose replacement was "
                             "interrupted; repeat the command without --resume");
    }
  } else {
    if (options.overwrites && PathExists(directory / kManifestName)) {
      ARROW_RETURN_NOT_OK(CheckIsReadable(client, *table_export));
    }
    const ExportPlan replaced = OpenedPlan::Open(directory).ValueOr(OpenedPlan()).plan;
    ARROW_ASSIGN_OR_RAISE(lock, ClaimOutputDirectory(directory, options.overwrites));
    if (!replaced.id.empty()) EndPlannedExport(client, replaced);
  }
  const ExportPlan plan{.id = MakeExportId(),
                        .table = table,
                        .table_id = description.id,
                        .schema = schema,
                        .pin = table_export->pin(),
                        .selection = options.selection,
                        .lineage = table_export->lineage(),
                        .range_bytes = table_export->range_bytes()};
  ARROW_ASSIGN_OR_RAISE(const bool is_created, CreatePlan(directory, plan));
  if (!is_created && !options.resumes) {
    return Status::Invalid("another export is writing to '", directory.string(), "'");
  }
  if (is_created && options.resumes && PathExists(directory / kManifestName)) {
    // Writers on other machines may have started and completed an export since the check above.
    ARROW_ASSIGN_OR_RAISE(const Manifest manifest, ReadManifest(directory));
    if (!IsManifestOfPlan(manifest, plan)) ARROW_RETURN_NOT_OK(RemovePath(directory / kPlanName));
    return Status::OK();
  }
  if (is_created) table_export->KeepPin();
  return Status::OK();
}

// The order of the values of `in` selects nothing, and differs between the clients.
ExportSelection SortFilterValues(ExportSelection selection) {
  if (!selection.contains("filters")) return selection;
  for (nlohmann::json& filter : selection["filters"]) {
    const auto values = filter.find("value");
    if (values != filter.end() && values->is_array()) {
      *values = std::set<nlohmann::json>(values->begin(), values->end());
    }
  }
  return selection;
}

Status CheckIsRequestedExport(const Manifest& actual, const std::string& table,
                              const ExportOptions& options) {
  const bool has_selection =
      SortFilterValues(actual.selection) == SortFilterValues(options.selection);
  if (actual.table == table && options.sequence.value_or(actual.sequence) == actual.sequence &&
      has_selection) {
    return Status::OK();
  }
  return Status::Invalid(
      "'", options.directory.string(), "' holds an export of table '", actual.table,
      "' as of sequence ", actual.sequence,
      has_selection ? "" : " with the selection " + nlohmann::json(actual.selection).dump());
}

// Succeeds if the manifest that another writer has written is durable and is that of `plan`, or
// without one, of the requested export.
Result<ExportSummary> AcceptManifest(const std::string& table, const ExportOptions& options,
                                     const ExportPlan* plan) {
  const fs::path& directory = options.directory;
  // That writer holds this claim until it knows whether the manifest stays.
  const Result<Descriptor> claim = OpenDescriptor(directory / FormatRangeLogName(0), O_RDWR);
  if (claim.ok()) TryLock(*claim, LOCK_EX);
  ARROW_ASSIGN_OR_RAISE(const Manifest manifest, ReadManifest(directory));
  if (plan != nullptr && !IsManifestOfPlan(manifest, *plan)) {
    return Status::Invalid("'", directory.string(), "' has the plan of one export and the ",
                           kManifestName,
                           " of another; use a new directory for each export, or remove that "
                           "manifest to continue with the plan");
  }
  ARROW_RETURN_NOT_OK(CheckIsRequestedExport(manifest, table, options));
  ARROW_RETURN_NOT_OK(VerifyAndSyncParts(directory, manifest));
  RemoveProgressFiles(directory);
  return SummarizeManifest(manifest);
}

// Returns Invalid if the cluster's table has other rows as of the sequence number of `manifest`.
Status CheckIsOfCluster(const Client& client, const Manifest& manifest, const fs::path& directory) {
  // A complete export needs neither the cluster nor its table.
  const Result<TableDescription> description = client.DescribeTable(manifest.table);
  if (!description.ok()) return Status::OK();
  const auto make_error = [&](std::string_view origin) {
    return Status::Invalid("'", directory.string(), "' holds an export of table '", manifest.table,
                           "' of ", origin);
  };
  if (!manifest.table_id.empty() && description->id != manifest.table_id) {
    return make_error("another cluster, or from before it was created again");
  }
  if (manifest.lineage.empty()) return Status::OK();
  ARROW_ASSIGN_OR_RAISE(const bool has_batches,
                        client.CheckLineage(manifest.table, manifest.sequence, manifest.lineage));
  if (has_batches) return Status::OK();
  return make_error("a copy of this cluster that may have taken other batches");
}

Result<ExportSummary> AcceptCompleteExport(const Client& client, const std::string& table,
                                           const ExportOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Manifest manifest, ReadManifest(options.directory));
  ARROW_RETURN_NOT_OK(CheckIsRequestedExport(manifest, table, options));
  ARROW_RETURN_NOT_OK(CheckIsOfCluster(client, manifest, options.directory));
  return AcceptManifest(table, options, nullptr);
}

Result<ExportSummary> WritePlan(const Client& client, const ExportPlan& plan,
                                const ExportOptions& options) {
  const fs::path& directory = options.directory;
  if (PathExists(directory / kManifestName)) {
    ARROW_RETURN_NOT_OK(CheckIsOfCluster(client, StartManifest(plan), directory));
    return AcceptManifest(plan.table, options, &plan);
  }
  if (options.is_plan_only) return ExportSummary{.sequence = plan.pin.sequence};
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, TableSchema::Parse(plan.schema.dump()));
  ExportWriter writer(client, plan, schema, options);
  Result<Manifest> manifest = writer.WriteParts();
  if (!manifest.ok() && PathExists(directory / kManifestName)) {
    return AcceptManifest(plan.table, options, &plan);
  }
  if (manifest.ok() && !options.share && !writer.HasResumedPin()) {
    ARROW_RETURN_NOT_OK(CheckIsOfCluster(client, *manifest, directory));
  }
  const Status status =
      manifest.ok() && !options.share ? writer.CompleteExport(*manifest) : manifest.status();
  if (status.ok()) return SummarizeManifest(*manifest);
  return Status::IOError(
      "the export failed: ", status.message(),
      status.IsInvalid() ? "\nWithout --resume it starts over." : "\nWith --resume it continues.",
      DescribeReplacedOutput(directory));
}

}  // namespace

Result<ExportSummary> ExportToDirectory(const Client& client, const std::string& table,
                                        const ExportOptions& options) {
  const fs::path& directory = options.directory;
  const bool has_export = HasExport(directory);
  if (options.share && !has_export) {
    return Status::Invalid("'", directory.string(), "' has no ", kPlanName,
                           "; create one with --plan-only, and copy it to every writer");
  }
  if (!has_export || (!options.resumes && !options.share)) {
    ARROW_RETURN_NOT_OK(StartExport(client, table, options));
  }
  ARROW_ASSIGN_OR_RAISE(const Descriptor lock,
                        LockOutputDirectory(directory, LOCK_SH, [] { return false; }));
  const Result<OpenedPlan> opened = OpenedPlan::Open(directory);
  if (!opened.ok()) {
    if (PathExists(directory / kPlanName) || !HasExport(directory)) return opened.status();
    return AcceptCompleteExport(client, table, options);
  }
  ARROW_RETURN_NOT_OK(CheckIsRequestedExport(StartManifest(opened->plan), table, options));
  return WritePlan(client, opened->plan, options);
}

}  // namespace buftree
