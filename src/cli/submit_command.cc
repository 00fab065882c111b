#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <format>
#include <memory>
#include <mutex>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/error_reason.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/pushdown_options.h"
#include "cli/restore_checks.h"
#include "client/session.h"
#include "console/command.h"
#include "console/progress_bar.h"
#include "input/file_listing.h"
#include "input/input_survey.h"
#include "input/operation_reader.h"
#include "input/table_formats.h"
#include "os/files.h"
#include "output/manifest.h"
#include "output/output_directory.h"
#include "output/result_directory.h"

namespace buftree {
namespace {

constexpr size_t kMaxPendingFileCount = 16;
// Each takes a file descriptor.
constexpr size_t kMaxDirectoryLockCount = 256;

struct SubmitOptions {
  ConnectionOptions connection;
  std::string table;
  std::vector<std::string> paths;
  std::string results_directory;
  ColumnNames result_columns;
  nlohmann::json pushdown = nlohmann::json::object();
  std::string session_name;
  std::optional<Duration> result_deadline;
  std::vector<std::string> update_columns;
  InputOptions input;
  bool prints_json = false;
};

// A file to submit.
struct BatchFile {
  std::string path;
  // What the manifest says, if the file is part of an export.
  std::optional<PartDescription> part;
  // The parts of a directly named export have every column, wherever they are stored.
  bool ignores_partitions = false;
};

class CountingReader final : public arrow::RecordBatchReader {
 public:
  CountingReader(std::shared_ptr<arrow::RecordBatchReader> reader, std::atomic<uint64_t>& row_count)
      : reader_(std::move(reader)), row_count_(row_count) {}

  std::shared_ptr<arrow::Schema> schema() const override { return reader_->schema(); }

  Status ReadNext(std::shared_ptr<arrow::RecordBatch>* rows) override {
    ARROW_RETURN_NOT_OK(reader_->ReadNext(rows));
    if (*rows != nullptr) row_count_ += (*rows)->num_rows();
    return Status::OK();
  }

 private:
  std::shared_ptr<arrow::RecordBatchReader> reader_;
  std::atomic<uint64_t>& row_count_;
};

// One run of `submit`. It prints exactly one line per file, in argument order.
class Submission {
 public:
  explicit Submission(const SubmitOptions& options)
      : options_(options), prints_json_(options.prints_json || isatty(STDOUT_FILENO) != 1) {}

  Status Run() {
    Status status = ListFiles();
    const auto paths =
        files_ | std::views::transform(&BatchFile::path) | std::ranges::to<std::vector>();
    peer_files_ = MakePeerFiles(paths);
    status = CheckAreOutsideTableFormats(paths) & status;
    if (status.ok()) status = Prepare();
    if (status.ok()) status = SubmitFiles();
    const Status omission =
        session_ == nullptr ? status : MakeRefusal("not sent, because an earlier file failed");
    while (reported_count_ < files_.size()) ReportOutcome(omission);
    return status;
  }

 private:
  // Replaces each export directory by its parts, and each partitioned directory by its files.
  Status ListFiles() {
    Status status;
    for (const std::string& path : options_.paths) {
      std::error_code ignored_error;
      const bool is_directory = std::filesystem::is_directory(path, ignored_error);
      if (is_directory && status.ok()) status = AddDirectory(path);
      if (!is_directory || !status.ok()) files_.push_back({path});
    }
    return status;
  }

  Status AddDirectory(const std::filesystem::path& directory) {
    if (PathExists(directory / kManifestName)) return AddExportParts(directory);
    ARROW_ASSIGN_OR_RAISE(
        const std::vector<std::string> paths,
        ListPartitionedFiles(directory, options_.input.date_order, IsOutputDirectory));
    for (const std::string& path : paths) {
      if (IsOutputDirectory(path)) {
        ARROW_RETURN_NOT_OK(AddExportParts(path, /*is_partition=*/true));
      } else {
        files_.push_back({path});
      }
    }
    return paths.empty() ? AddExportParts(directory) : Status::OK();
  }

  Status AddExportParts(const std::filesystem::path& directory, bool is_partition = false) {
    if (directory_locks_.size() < kMaxDirectoryLockCount) {
      // It does not wait, because the holder may be a script that runs this command under flock(1).
      ARROW_ASSIGN_OR_RAISE(directory_locks_.emplace_back(),
                            LockOutputDirectory(directory, LOCK_SH, [] { return true; }));
    }
    ARROW_ASSIGN_OR_RAISE(Manifest manifest, ReadManifest(directory));
    for (const PartDescription& part : manifest.parts) {
      ARROW_RETURN_NOT_OK(VerifyPart(directory, part, /*reads_contents=*/false));
    }
    if (!manifest.table.empty()) {
      exports_.push_back({directory, manifest.schema, manifest.selection, files_.size(),
                          manifest.parts.size(), is_partition, manifest.table_id, manifest.sequence,
                          manifest.since_sequence, manifest.GetSnapshotId(),
                          manifest.since_snapshot_id, directory / manifest.parts.front().file});
      // An export's parts have no key in common. In key order they would all go to the nodes of one
      // range at a time.
      std::ranges::stable_sort(manifest.parts, {}, &PartDescription::sha256);
    }
    for (const PartDescription& part : manifest.parts) {
      files_.push_back({directory / part.file, part, !is_partition && !manifest.table.empty()});
    }
    return Status::OK();
  }

  Status Prepare() {
    ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options_.connection));
    // First, so that an unreachable cluster is an unknown outcome if the session is a repeated one.
    ARROW_ASSIGN_OR_RAISE(
        auto session, Session::Open(client, {.name = options_.session_name,
                                             .max_pending_batch_count = kMaxPendingFileCount,
                                             .result_deadline = options_.result_deadline,
                                             .has_filters = options_.pushdown.contains("filters"),
                                             .update_columns = options_.update_columns}));
    Status status = PrepareTable(client, *session);
    if (IsRefusal(status) && !options_.session_name.empty()) {
      return MakeUnknownOutcome(status.message());
    }
    if (status.ok()) session_ = std::move(session);
    return status;
  }

  Status PrepareTable(const Client& client, Session& session) {
    Result<TableDescription> table = client.DescribeTable(options_.table);
    nlohmann::json initial_schema;
    if (!exports_.empty() && !exports_.front().since_sequence) {
      ARROW_ASSIGN_OR_RAISE(initial_schema, GetInitialSchema(exports_.front()));
    }
    const bool is_created = table.status().IsInvalid() && !initial_schema.is_null();
    if (is_created) {
      ARROW_RETURN_NOT_OK(client.CreateTable(options_.table, initial_schema));
      table = client.DescribeTable(options_.table);
    }
    ARROW_RETURN_NOT_OK(table);
    TableDescription expected_table = *table;
    // An earlier run may have stopped after it created the table.
    const bool keeps_columns =
        options_.input.ignored_columns.empty() && options_.input.renamed_columns.empty();
    if (table->schema == initial_schema && (is_created || keeps_columns)) {
      expected_table.schema = exports_.front().schema;
    }
    ARROW_RETURN_NOT_OK(CheckRestores(client, expected_table, exports_, options_.input,
                                      session.repeated_batch_count()));
    ARROW_ASSIGN_OR_RAISE(const bool has_new_columns,
                          AddMissingColumns(client, *table, expected_table.schema.at("columns"),
                                            exports_, options_.input));
    if (has_new_columns) {
      ARROW_ASSIGN_OR_RAISE(table, client.DescribeTable(options_.table));
    }
    ARROW_ASSIGN_OR_RAISE(schema_, TableSchema::Parse(table->schema.dump()));
    // The files are converted with this table's types.
    session.RequireTableId(table->id);
    if (options_.results_directory.empty()) return Status::OK();
    return ResultDirectory::Open(client, *table,
                                 {.directory = options_.results_directory,
                                  .accepts_existing_files = true,
                                  .columns = options_.result_columns,
                                  .pushdown = options_.pushdown})
        .Value(&results_);
  }

  Status SubmitFiles() {
    const std::jthread progress_thread([this](const std::stop_token& stop) { DrawProgress(stop); });
    for (const BatchFile& file : files_) {
      const auto report_outcome = [this](const auto& outcome) { ReportOutcome(outcome); };
      if (!session_->SubmitBatch(options_.table, MakeSource(file), report_outcome).ok()) break;
    }
    Status status = session_->Finish();
    if (!status.ok()) status = AddFileName(status, files_[saved_count_].path);
    if (session_->IsForgotten()) {
      status = status.WithMessage(
          status.message(),
          "\nThe outcome is unknown. Do not repeat the command, which would apply the saved files "
          "again. Check which of the others are applied, and submit the rest with a new "
          "--session.");
    } else if (GetReason(status) == ErrorReason::kBatchForgotten) {
      const uint64_t count = session_->repeated_batch_count();
      status = status.WithMessage(
          status.message(), "\nThe session has saved ", count,
          " files, but can no longer compare the earliest, so a repetition fails again. If this "
          "command repeats that one, ",
          count < files_.size() ? "submit its files from " + files_[count].path +
                                      " on, in the order of the output, with a new --session."
                                : "all of its files are saved.");
    } else if (IsUnknownOutcome(status)) {
      status =
          status.WithMessage(status.message(), "\nThe outcome is unknown. Repeat the command ",
                             "with --session ", session_->name(), ", which applies no file twice.");
    }
    const Status results_status = FinishResults();
    if (results_status.ok() || status.ok()) return status & results_status;
    return status.WithMessage(status.message(), "\nerror: ", results_status.message());
  }

  Result<InputFile> OpenFile(const BatchFile& batch_file, const TableSchema& table) {
    InputOptions options = options_.input;
    options.peer_files = peer_files_;
    options.is_repeated =
        std::cmp_less(&batch_file - files_.data(), session_->repeated_batch_count());
    options.ignores_partitions |= batch_file.ignores_partitions;
    ARROW_ASSIGN_OR_RAISE(InputFile file, InputFile::Open(batch_file.path, std::move(options)));
    ARROW_ASSIGN_OR_RAISE(const auto unused_names, RemoveUnusedPartitionColumns(file, {table}));
    for (const std::string& name : unused_names) {
      if (!unused_partition_names_.insert(name).second) continue;
      progress_.PrintNotice(std::format(
          "warning: {}: the table has no column '{}' for the directory of that name; pass "
          "--rename OLD=NEW or --ignore-column NAME",
          batch_file.path, name));
    }
    return file;
  }

  BatchSource MakeSource(const BatchFile& batch_file) {
    return [this, &batch_file,
            file = OpenFile(batch_file,
                            *schema_)]() -> Result<std::shared_ptr<arrow::RecordBatchReader>> {
      ARROW_RETURN_NOT_OK(file);
      if (batch_file.part) {
        const auto directory = std::filesystem::path(batch_file.path).parent_path();
        ARROW_RETURN_NOT_OK(VerifyPart(directory, *batch_file.part, /*reads_contents=*/true));
      }
      ARROW_ASSIGN_OR_RAISE(
          auto reader,
          OpenOperationReader(*file, *schema_, {.update_columns = options_.update_columns}));
      return std::make_shared<CountingReader>(std::move(reader), sent_row_count_);
    };
  }

  Status FinishResults() {
    if (results_ == nullptr) {
      if (query_batch_count_ > 0) {
        progress_.PrintNotice(
            "note: fetch the results with: buftree results SEQUENCE --results DIR");
      }
      return Status::OK();
    }
    Status status = results_->WaitForResults();
    if (status.ok()) return status;
    // The batches are applied, which the exit codes of Invalid and of a refusal would deny.
    return Status::IOError("the acknowledged files are saved, but results are missing: ",
                           status.message());
  }

  void ReportOutcome(Result<Acknowledgement> outcome) {
    // Another gateway can acknowledge a file after an earlier acknowledgement was lost. The files
    // reported as saved remain a prefix of the arguments, and repeating the session reports the
    // rest.
    if (outcome.ok() && saved_count_ != reported_count_) {
      outcome = MakeUnknownOutcome("the outcome of an earlier file is unknown");
    }
    const std::string& path = files_[reported_count_++].path;
    nlohmann::ordered_json document = {{"file", path}};
    std::string text;
    if (outcome.ok()) {
      document["sequence"] = outcome->sequence;
      document["operations"] = outcome->operation_count;
      text = std::format("saved as sequence {}, {} operations", outcome->sequence,
                         outcome->operation_count);
      ++saved_count_;
    } else {
      document["error"] = outcome.status().message();
      text = IsUnknownOutcome(outcome.status()) ? "outcome unknown" : "not applied";
    }
    progress_.PrintLine(
        prints_json_ ? document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)
                     : path + ": " + text);
    if (outcome.ok() && outcome->has_queries) {
      ++query_batch_count_;
      if (results_ != nullptr) results_->FetchResult(outcome->sequence);
    }
  }

  void DrawProgress(const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never_notified;
    while (!stop.stop_requested()) {
      std::string detail = std::format("{} operations sent, {} of {} files saved",
                                       sent_row_count_.load(), saved_count_.load(), files_.size());
      if (results_ != nullptr && query_batch_count_ > 0) {
        detail +=
            std::format(", {} of {} results", results_->file_count(), query_batch_count_.load());
      }
      progress_.SetProgress(std::nullopt, detail);
      never_notified.wait_for(lock, stop, std::chrono::milliseconds(200), [] { return false; });
    }
  }

  const SubmitOptions& options_;
  const bool prints_json_;
  ProgressBar progress_{"submit:"};
  std::vector<BatchFile> files_;
  // Keep --overwrite from replacing a part between its checksum and its upload.
  std::vector<Descriptor> directory_locks_;
  std::shared_ptr<PeerFiles> peer_files_;
  // The first defines the table if that does not exist.
  std::vector<RestoredExport> exports_;
  std::set<std::string> unused_partition_names_;
  size_t reported_count_ = 0;
  std::atomic<size_t> saved_count_ = 0;
  std::atomic<size_t> query_batch_count_ = 0;
  std::atomic<uint64_t> sent_row_count_ = 0;
  std::optional<TableSchema> schema_;
  std::unique_ptr<ResultDirectory> results_;
  std::unique_ptr<Session> session_;
};

}  // namespace

void AddSubmitCommand(CLI::App& app) {
  auto options = std::make_shared<SubmitOptions>();
  CLI::App& command =
      AddCommand(app, "submit", "Apply files as batches, in argument order",
                 "buftree submit payments monday.parquet tuesday.csv.gz\n"
                 "buftree submit payments queries.csv --results results --session fraud-job-17\n"
                 "buftree submit payments snapshot  # restores an export",
                 [options] { return Submission(*options).Run(); });
  command.add_option("TABLE", options->table, "The table")->required();
  command
      .add_option("FILE", options->paths,
                  "Parquet, CSV, JSON Lines or Arrow IPC, one batch each; - is standard input; "
                  "an export's or a partitioned directory stands for its files")
      ->required();
  command
      .add_option("--results", options->results_directory,
                  "Wait for each batch with queries, and write DIR/<sequence>.parquet")
      ->type_name("DIR");
  command
      .add_option("--session", options->session_name,
                  "Repeating the command with the same ID applies no file twice")
      ->type_name("ID");
  AddUpdateColumnsOption(command, options->update_columns);
  AddDurationOption(command, "--result-deadline", options->result_deadline,
                    "How soon each batch's results are needed (default: at once if that is cheap)");
  command.add_flag("--json", options->prints_json,
                   "Print JSON lines even if standard output is a terminal");
  AddColumnsOption(command, options->result_columns)->needs("--results");
  for (CLI::Option* option : AddPushdownOptions(command, options->pushdown)) {
    option->needs("--results");
  }
  AddInputOptions(command, options->input);
  AddConnectionOptions(command, options->connection);
}

}  // namespace buftree
