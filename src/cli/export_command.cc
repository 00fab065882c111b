#include <algorithm>
#include <format>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <arrow/scalar.h>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/pushdown_options.h"
#include "console/command.h"
#include "console/progress_bar.h"
#include "output/export_directory.h"
#include "output/output_directory.h"

namespace buftree {
namespace {

struct ExportCommandOptions {
  ConnectionOptions connection;
  std::string table;
  ColumnNames columns;
  std::optional<std::string> since;
  std::vector<std::string> bounds;
  nlohmann::json filter_fields = nlohmann::json::object();
  ExportOptions output;
};

Result<ExportShare> ParseShare(std::string_view text) {
  const size_t slash_index = std::min(text.find('/'), text.size() - 1);
  const uint64_t number = ParseSequence(text.substr(0, slash_index)).ValueOr(0);
  const uint64_t count = ParseSequence(text.substr(slash_index + 1)).ValueOr(0);
  if (number >= 1 && number <= count) return ExportShare{number - 1, count};
  return Status::Invalid("'", text, "' is not of the form I/N with I from 1 to N");
}

Result<ExportSelection> MakeSelection(const ExportCommandOptions& options) {
  auto selection = options.filter_fields.get<ExportSelection>();
  if (options.columns) selection["columns"] = *options.columns;
  if (options.since) selection["since"] = *options.since;
  for (const std::string& bound : options.bounds) {
    const size_t equals_index = bound.find('=');
    const std::string name = bound.substr(0, equals_index);
    if (equals_index == std::string::npos || selection["range"].contains(name)) {
      return Status::Invalid("--range '", bound,
                             "' is not of the form COLUMN=VALUE, or repeats a column");
    }
    if (!arrow::StringScalar(bound).ValidateFull().ok())
      return Status::Invalid("--range is not valid UTF-8");
    const auto value = ParseOptionValue(std::string_view(bound).substr(equals_index + 1));
    if (!value) {
      return Status::Invalid("--range '", bound,
                             "' needs exactly one value; repeat --range for each column, and put a "
                             "value in quotes only if it is the empty string, or if its outer "
                             "spaces, operators, brackets, commas or words such as 'and' and "
                             "'null' are part of the string");
    }
    selection["range"][name] = *value;
  }
  return selection;
}

Status ExportTable(const ExportCommandOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ProgressBar progress("export:");
  ExportOptions output = options.output;
  ARROW_ASSIGN_OR_RAISE(output.selection, MakeSelection(options));
  output.report_progress = [&progress](uint64_t row_count, double fraction) {
    progress.SetProgress(fraction, std::format("{} rows", row_count));
  };
  ARROW_ASSIGN_OR_RAISE(const ExportSummary summary,
                        ExportToDirectory(client, options.table, output));
  if (output.is_plan_only) {
    progress.PrintLine(std::format("pinned sequence {} in {}", summary.sequence,
                                   (output.directory / kPlanName).string()));
    return Status::OK();
  }
  progress.PrintLine(std::format("exported {} rows as of sequence {} to {} ({} {})",
                                 summary.row_count, summary.sequence, output.directory.string(),
                                 summary.part_count, summary.part_count == 1 ? "part" : "parts"));
  if (output.share) {
    progress.PrintNotice(
        "note: to complete the export, copy all writers' files into one directory, and run "
        "`export --resume` on it");
  }
  return Status::OK();
}

}  // namespace

void AddExportCommand(CLI::App& app) {
  auto options = std::make_shared<ExportCommandOptions>();
  ExportOptions& output = options->output;
  CLI::App& command =
      AddCommand(app, "export", "Write a table as sorted Parquet files, as of one sequence number",
                 "buftree export payments --output snapshot\n"
                 "buftree export payments --output snapshot --at 42 --overwrite\n"
                 "buftree export payments --output changes --since monday\n"
                 "buftree export payments --output day --columns amount --range merchant_id=7 \\\n"
                 "    --range ts=2027-01-07 --range end_ts=2027-01-08\n"
                 "buftree export payments --output /shared/snapshot --resume  # on each writer",
                 [options] { return ExportTable(*options); });
  command.add_option("TABLE", options->table, "The table")->required();
  command.add_option("--output", output.directory, "A new or empty directory")
      ->type_name("DIR")
      ->required();
  AddParsedOption(
      command, "--at", ParseSequence, [&output](uint64_t sequence) { output.sequence = sequence; },
      "The last batch to include (default: the latest acknowledged one)")
      ->type_name("SEQUENCE");
  command
      .add_option("--since", options->since,
                  "Write only the changes since this snapshot, as inserts and deletes")
      ->type_name("SNAPSHOT")
      ->excludes(AddColumnsOption(command, options->columns),
                 AddFilterOption(command, options->filter_fields));
  command
      .add_option("--range", options->bounds,
                  "One key column or end_ column of a range operation; only its keys are written")
      ->allow_extra_args(false)
      ->type_name("COLUMN=VALUE");
  CLI::Option* overwrite =
      command.add_flag("--overwrite", output.overwrites, "Replace an earlier export in DIR");
  command
      .add_flag("--resume", output.resumes,
                "Join or continue the export in DIR at its sequence number, or start one")
      ->excludes(overwrite);
  AddDurationOption(command, "--resume-timeout", output.resume_timeout,
                    "How long an interrupted export can be resumed (default: 1h)");
  CLI::Option* plan_only = command.add_flag(
      "--plan-only", output.is_plan_only, "Only pin the sequence number and write DIR/_plan.json");
  AddParsedOption(
      command, "--share", ParseShare, [&output](ExportShare share) { output.share = share; },
      "Write one of N shares of the plan in DIR, for writers without a shared directory")
      ->type_name("I/N")
      ->excludes(overwrite, plan_only);
  AddSizeOption(command, "--part-size", output.part_bytes,
                "The most data in one part, before compression (default: 512MiB)");
  command.add_option("--threads", output.thread_count, "Key ranges written at once (default: 32)")
      ->check(CLI::Range(1, 256));
  AddConnectionOptions(command, options->connection);
}

}  // namespace buftree
