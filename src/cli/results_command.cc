#include <memory>
#include <string>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/pushdown_options.h"
#include "console/command.h"
#include "console/progress_bar.h"
#include "output/result_directory.h"

namespace buftree {
namespace {

struct ResultsOptions {
  ConnectionOptions connection;
  uint64_t sequence = 0;
  std::string directory;
  ColumnNames columns;
  nlohmann::json pushdown = nlohmann::json::object();
};

Status FetchResults(const ResultsOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ARROW_ASSIGN_OR_RAISE(const TableDescription table, client.FindResultTable(options.sequence));
  ARROW_ASSIGN_OR_RAISE(const auto results, ResultDirectory::Open(client, table,
                                                                  {.directory = options.directory,
                                                                   .columns = options.columns,
                                                                   .pushdown = options.pushdown}));
  ProgressBar progress("results:");
  progress.SetProgress(std::nullopt, "waiting for the cluster");
  results->FetchResult(options.sequence);
  ARROW_RETURN_NOT_OK(results->WaitForResults());
  progress.PrintLine(results->GetPath(options.sequence).string());
  return Status::OK();
}

}  // namespace

void AddResultsCommand(CLI::App& app) {
  auto options = std::make_shared<ResultsOptions>();
  CLI::App& command = AddCommand(app, "results", "Fetch and confirm a batch's unconfirmed results",
                                 "buftree results 42 --results results",
                                 [options] { return FetchResults(*options); });
  AddParsedOption(
      command, "SEQUENCE", ParseSequence,
      [options](uint64_t sequence) { options->sequence = sequence; }, "The batch's sequence number")
      ->type_name("NUMBER")
      ->required();
  command.add_option("--results", options->directory, "Write DIR/<sequence>.parquet")
      ->type_name("DIR")
      ->required();
  AddColumnsOption(command, options->columns);
  AddPushdownOptions(command, options->pushdown);
  AddConnectionOptions(command, options->connection);
}

}  // namespace buftree
