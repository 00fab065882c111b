#include <unistd.h>

#include <format>
#include <iostream>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include <arrow/util/iterator.h>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "client/atomic_source.h"
#include "client/gateway_pool.h"
#include "client/session.h"
#include "console/command.h"
#include "input/input_survey.h"
#include "input/operation_reader.h"
#include "input/table_formats.h"

namespace buftree {
namespace {

struct SubmitAtomicOptions {
  ConnectionOptions connection;
  std::vector<std::string> arguments;
  std::string session_name;
  std::vector<std::string> update_columns;
  InputOptions input;
  bool prints_json = false;
};

struct AtomicBatch {
  std::vector<TableDescription> tables;
  std::vector<TableSource> sources;
};

Result<BatchSource> OpenSource(const TableDescription& table, const std::string& path,
                               InputOptions options) {
  ARROW_RETURN_NOT_OK(CheckAreOutsideTableFormats({path}));
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, TableSchema::Parse(table.schema.dump()));
  options.peer_files = MakePeerFiles({path});
  Result<InputFile> file = InputFile::Open(path, std::move(options));
  ARROW_RETURN_NOT_OK(AddFileName(file.status(), path));
  std::vector<std::string> names = schema.GetArrowSchema()->field_names();
  names.emplace_back(kOpColumn);
  for (const std::string& name : file->RemovePartitionColumnsExcept(names)) {
    std::cerr << std::format(
        "warning: {}: table '{}' has no column '{}' for the directory of that name\n", path,
        table.name, name);
  }
  return [file = *std::move(file), schema]() -> Result<std::shared_ptr<arrow::RecordBatchReader>> {
    const auto reader = OpenOperationReader(file, schema);
    ARROW_RETURN_NOT_OK(AddFileName(reader.status(), file.path()));
    const auto read_rows = [reader = *reader, path = file.path()] {
      auto rows = reader->Next();
      return rows.ok() ? rows : AddFileName(rows.status(), path);
    };
    return arrow::RecordBatchReader::MakeFromIterator(arrow::MakeFunctionIterator(read_rows),
                                                      (*reader)->schema());
  };
}

Result<AtomicBatch> OpenBatch(const Client& client, const SubmitAtomicOptions& options,
                              bool is_repeated) {
  AtomicBatch batch;
  InputOptions input = options.input;
  input.is_repeated = is_repeated;
  for (const std::string& argument : options.arguments) {
    const size_t equals_index = argument.find('=');
    if (equals_index == std::string::npos) {
      return Status::Invalid("'", argument, "' is not of the form TABLE=FILE");
    }
    ARROW_ASSIGN_OR_RAISE(const TableDescription table,
                          client.DescribeTable(argument.substr(0, equals_index)));
    ARROW_ASSIGN_OR_RAISE(BatchSource source,
                          OpenSource(table, argument.substr(equals_index + 1), input));
    batch.tables.push_back(table);
    batch.sources.push_back({table.name, std::move(source)});
  }
  return batch;
}

void PrintAcknowledgement(const Acknowledgement& acknowledgement, bool prints_json) {
  if (prints_json) {
    std::cout << nlohmann::ordered_json{{"sequence", acknowledgement.sequence},
                                        {"operations", acknowledgement.operation_count}}
              << '\n';
  } else {
    std::cout << std::format("saved as sequence {}, {} operations\n", acknowledgement.sequence,
                             acknowledgement.operation_count);
  }
}

Status SubmitAtomicBatch(const SubmitAtomicOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  // First, so that an unreachable cluster is an unknown outcome if the session is a repeated one.
  ARROW_ASSIGN_OR_RAISE(const auto session,
                        Session::Open(client, {.name = options.session_name,
                                               .max_pending_batch_count = 1,
                                               .update_columns = options.update_columns}));
  const bool is_repeated = session->repeated_batch_count() > 0;
  Result<AtomicBatch> batch = OpenBatch(client, options, is_repeated);
  if (is_repeated && !batch.ok()) {
    return MakeUnknownOutcome(batch.status().message(), "; the session has already saved a batch");
  }
  ARROW_RETURN_NOT_OK(MarkAsNotApplied(batch.status()));
  const bool prints_json = options.prints_json || isatty(STDOUT_FILENO) != 1;
  ARROW_RETURN_NOT_OK(session->SubmitAtomicBatch(
      batch->tables, MakeAtomicSource(std::move(batch->sources)), [&](const auto& outcome) {
        if (outcome.ok()) PrintAcknowledgement(*outcome, prints_json);
      }));
  Status status = session->Finish();
  if (!IsUnknownOutcome(status)) return status;
  return status.WithMessage(status.message(), "\nThe outcome is unknown. Repeat the command with ",
                            "--session ", session->name(), ", which applies nothing twice.");
}

}  // namespace

void AddSubmitAtomicCommand(CLI::App& app) {
  auto options = std::make_shared<SubmitAtomicOptions>();
  CLI::App& command =
      AddCommand(app, "submit-atomic", "Apply updates of several tables as one batch",
                 "buftree submit-atomic payments=hour.parquet by_card=index.parquet",
                 [options] { return SubmitAtomicBatch(*options); });
  command
      .add_option("UPDATES", options->arguments,
                  "A table and its file, in a format that submit reads, without queries")
      ->type_name("TABLE=FILE")
      ->required();
  command
      .add_option("--session", options->session_name,
                  "Repeating the command with the same ID applies nothing twice")
      ->type_name("ID")
      ->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
  command.add_flag("--json", options->prints_json,
                   "Print JSON even if standard output is a terminal");
  AddUpdateColumnsOption(command, options->update_columns);
  AddInputOptions(command, options->input);
  AddConnectionOptions(command, options->connection);
}

}  // namespace buftree
