#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <format>
#include <iostream>
#include <map>
#include <memory>
#include <ranges>
#include <string>
#include <string_view>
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
#include "input/partition_columns.h"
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

// One argument TABLE=FILE.
struct TableFile {
  TableDescription table;
  TableSchema schema;
  std::string path;
};

Result<TableFile> ParseArgument(const Client& client, const std::string& argument) {
  const size_t equals_index = argument.find('=');
  if (equals_index == std::string::npos) {
    return Status::Invalid("'", argument, "' is not of the form TABLE=FILE");
  }
  ARROW_ASSIGN_OR_RAISE(TableDescription table,
                        client.DescribeTable(argument.substr(0, equals_index)));
  ARROW_ASSIGN_OR_RAISE(TableSchema schema, TableSchema::Parse(table.schema.dump()));
  return TableFile{std::move(table), std::move(schema), argument.substr(equals_index + 1)};
}

// Returns whether both paths name one file, and give it the same partition columns.
bool IsSameInput(const std::filesystem::path& path, const std::filesystem::path& other_path) {
  const auto list_partitions = [](const std::filesystem::path& file) {
    std::vector<std::string> names;
    for (const std::filesystem::path& directory : file.lexically_normal().parent_path()) {
      if (IsPartitionName(directory.native())) names.push_back(directory);
    }
    return names;
  };
  std::error_code ignored_error;
  return std::filesystem::equivalent(path, other_path, ignored_error) &&
         list_partitions(path) == list_partitions(other_path);
}

// An option applies to every file. One that is meant for a table without the column `name` must not
// take that column from another table.
Status CheckOptionFitsAllTables(std::string_view option, const std::string& name,
                                const std::vector<TableFile>& arguments) {
  const auto has_column = [&](const TableFile& argument) {
    return HasBatchColumn(argument.schema, name);
  };
  const auto owner = std::ranges::find_if(arguments, has_column);
  if (owner == arguments.end() || std::ranges::all_of(arguments, has_column)) return Status::OK();
  return Status::Invalid(option, " '", name, "' would also take that column from table '",
                         owner->table.name,
                         "'; remove the option, and either name one file for all tables or give "
                         "each table a file with only its columns");
}

// `tables` are all that read the file.
Result<InputFile> OpenFile(const std::string& path, const std::vector<TableSchema>& tables,
                           InputOptions options) {
  ARROW_RETURN_NOT_OK(CheckAreOutsideTableFormats({path}));
  options.peer_files = MakePeerFiles({path});
  Result<InputFile> file = InputFile::Open(path, std::move(options));
  ARROW_RETURN_NOT_OK(AddFileName(file.status(), path));
  ARROW_ASSIGN_OR_RAISE(const auto unused_names, RemoveUnusedPartitionColumns(*file, tables));
  for (const std::string& name : unused_names) {
    std::cerr << std::format(
        "warning: {}: its table has no column '{}' for the directory of that name\n", path, name);
  }
  return file;
}

BatchSource MakeSource(const TableFile& argument, const InputFile& file,
                       const OperationOptions& options) {
  const auto add_context = [name = argument.table.name, path = file.path()](const Status& status) {
    return status.WithMessage("table '", name, "': ", AddFileName(status, path).message());
  };
  return [file, schema = argument.schema, options,
          add_context]() -> Result<std::shared_ptr<arrow::RecordBatchReader>> {
    const auto reader = OpenOperationReader(file, schema, options);
    if (!reader.ok()) return add_context(reader.status());
    const auto read_rows = [reader = *reader, add_context] {
      auto rows = reader->Next();
      return rows.ok() ? rows : add_context(rows.status());
    };
    return arrow::RecordBatchReader::MakeFromIterator(arrow::MakeFunctionIterator(read_rows),
                                                      (*reader)->schema());
  };
}

Result<AtomicBatch> OpenBatch(const Client& client, const SubmitAtomicOptions& options,
                              bool is_repeated) {
  std::vector<TableFile> arguments;
  for (const std::string& text : options.arguments) {
    ARROW_ASSIGN_OR_RAISE(TableFile argument, ParseArgument(client, text));
    for (const TableFile& earlier : arguments) {
      if (IsSameInput(earlier.path, argument.path)) argument.path = earlier.path;
    }
    arguments.push_back(std::move(argument));
  }
  InputOptions input = options.input;
  input.is_repeated = is_repeated;
  for (const std::string& name : input.ignored_columns) {
    ARROW_RETURN_NOT_OK(CheckOptionFitsAllTables("--ignore-column", name, arguments));
  }
  for (const std::string& name : std::views::keys(input.renamed_columns)) {
    ARROW_RETURN_NOT_OK(CheckOptionFitsAllTables("--rename", name, arguments));
  }
  AtomicBatch batch;
  // Each is opened once, because a pipe can be read only once.
  std::map<std::string, InputFile> files;
  for (const TableFile& argument : arguments) {
    OperationOptions operation_options{.update_columns = options.update_columns};
    for (const TableFile& other : arguments) {
      if (&other == &argument || other.path != argument.path) continue;
      operation_options.other_tables.push_back(other.schema);
    }
    if (!files.contains(argument.path)) {
      std::vector<TableSchema> tables = operation_options.other_tables;
      tables.push_back(argument.schema);
      ARROW_ASSIGN_OR_RAISE(InputFile file, OpenFile(argument.path, tables, input));
      files.emplace(argument.path, std::move(file));
    }
    batch.tables.push_back(argument.table);
    batch.sources.push_back(
        {argument.table.name, MakeSource(argument, files.at(argument.path), operation_options)});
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
      ->type_name("ID");
  command.add_flag("--json", options->prints_json,
                   "Print JSON even if standard output is a terminal");
  AddUpdateColumnsOption(command, options->update_columns);
  AddInputOptions(command, options->input);
  AddConnectionOptions(command, options->connection);
}

}  // namespace buftree
