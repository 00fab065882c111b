#include <format>
#include <memory>
#include <string>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "client/command.h"
#include "client/export_directory.h"
#include "client/progress_bar.h"

namespace buftree {
namespace {

struct ExportCommandOptions {
  ConnectionOptions connection;
  std::string table;
  ExportOptions output;
};

Status ExportTable(const ExportCommandOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ProgressBar progress("export:");
  ExportOptions output = options.output;
  output.report_progress = [&progress](uint64_t row_count, double fraction) {
    progress.SetProgress(fraction, std::format("{} rows", row_count));
  };
  ARROW_ASSIGN_OR_RAISE(const ExportSummary summary,
                        ExportToDirectory(client, options.table, output));
  progress.PrintLine(std::format("exported {} rows as of sequence {} to {} ({} {})",
                                 summary.row_count, summary.sequence, output.directory.string(),
                                 summary.part_count, summary.part_count == 1 ? "part" : "parts"));
  return Status::OK();
}

}  // namespace

void AddExportCommand(CLI::App& app) {
  auto options = std::make_shared<ExportCommandOptions>();
  ExportOptions& output = options->output;
  CLI::App& command =
      AddCommand(app, "export", "Write a table as sorted Parquet files, as of one sequence number",
                 "buftree export payments --output snapshot\n"
                 "buftree export payments --output snapshot --at 42 --overwrite",
                 [options] { return ExportTable(*options); });
  command.add_option("TABLE", options->table, "The table")->required();
  command.add_option("--output", output.directory, "A new or empty directory")
      ->type_name("DIR")
      ->required();
  AddParsedOption(
      command, "--at", ParseSequence, [&output](uint64_t sequence) { output.sequence = sequence; },
      "The last batch to include (default: the latest acknowledged one)")
      ->type_name("SEQUENCE");
  command.add_flag("--overwrite", output.overwrites, "Replace an earlier export in DIR");
  AddSizeOption(command, "--part-size", output.part_bytes,
                "The most data in one part, before compression (default: 512MiB)");
  command.add_option("--threads", output.thread_count, "Key ranges written at once (default: 8)")
      ->check(CLI::Range(1, 256));
  AddConnectionOptions(command, options->connection);
}

}  // namespace buftree
