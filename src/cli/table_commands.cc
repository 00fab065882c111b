#include <fstream>
#include <iostream>
#include <memory>
#include <ranges>
#include <sstream>
#include <string>
#include <vector>

#include <arrow/scalar.h>
#include <arrow/util/string.h>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/text_table.h"
#include "console/command.h"
#include "console/progress_bar.h"
#include "input/schema_inference.h"
#include "os/files.h"
#include "os/local_file.h"
#include "record/schema.h"

namespace buftree {
namespace {

struct TableOptions {
  ConnectionOptions connection;
  std::string table;
  bool prints_json = false;
};

struct CreateTableOptions : TableOptions {
  std::string schema_path;
  std::string data_path;
  std::vector<std::string> key_names;
  InputOptions input;
  bool is_dry_run = false;
};

struct AddColumnOptions : TableOptions {
  std::string column;
  std::string type;
};

void PrintColumns(const TableSchema& schema) {
  TextTable rows = {{"COLUMN", "TYPE", "KEY"}};
  for (const auto& field : schema.GetArrowSchema()->fields()) {
    rows.push_back({field->name(), FormatTypeName(*field->type()), ""});
  }
  for (const auto [rank, index] : std::views::enumerate(schema.GetKeyIndices())) {
    rows[index + 1].back() = std::to_string(rank + 1);
  }
  PrintTextTable(rows);
}

// Prints what --schema reads.
void PrintSchemaJson(const TableSchema& schema) {
  std::cout << nlohmann::json::parse(schema.Serialize()).dump(2) << '\n';
}

Result<TableSchema> ReadSchemaFile(const std::string& path) {
  std::ifstream file(path == "-" ? "/dev/stdin" : path, std::ios::binary);
  std::ostringstream text;
  if (!file) return Status::Invalid(MakeSystemError("open", path).message());
  text << file.rdbuf();
  // An export's manifest has the schema as a field.
  const auto document = nlohmann::json::parse(text.view(), nullptr, /*allow_exceptions=*/false);
  const bool is_manifest = document.contains("parts") && document.contains("schema");
  auto schema = TableSchema::Parse(is_manifest ? document["schema"].dump() : text.str());
  if (!schema.ok()) return AddFileName(schema.status(), path);
  return schema;
}

Result<TableSchema> InferSchemaFromFile(const CreateTableOptions& options) {
  ProgressBar progress("create-table");
  ARROW_ASSIGN_OR_RAISE(const InputFile file, InputFile::Open(options.data_path, options.input));
  progress.SetProgress(std::nullopt, "reading the whole file to infer types and check the key");
  auto schema = InferTableSchema(file, options.key_names, [&](const Status& warning) {
    progress.PrintNotice("warning: " + AddFileName(warning, options.data_path).message());
  });
  ARROW_RETURN_NOT_OK(AddFileName(schema.ok() ? CheckKeysAreUnique(file, *schema) : schema.status(),
                                  options.data_path));
  return schema;
}

Result<TableSchema> LoadSchema(const CreateTableOptions& options) {
  if (!options.data_path.empty()) return InferSchemaFromFile(options);
  if (!options.schema_path.empty()) return ReadSchemaFile(options.schema_path);
  return Status::Invalid("pass --schema FILE, or --from DATA_FILE with --key");
}

Status CreateTable(const CreateTableOptions& options) {
  if (options.is_dry_run) {
    ARROW_ASSIGN_OR_RAISE(const TableSchema schema, LoadSchema(options));
    PrintSchemaJson(schema);
    return Status::OK();
  }
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, LoadSchema(options));
  ARROW_RETURN_NOT_OK(client.CreateTable(options.table, nlohmann::json::parse(schema.Serialize())));
  options.prints_json ? PrintSchemaJson(schema) : PrintColumns(schema);
  return Status::OK();
}

Status DescribeTable(const TableOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ARROW_ASSIGN_OR_RAISE(const TableDescription table, client.DescribeTable(options.table));
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, TableSchema::Parse(table.schema.dump()));
  options.prints_json ? PrintSchemaJson(schema) : PrintColumns(schema);
  return Status::OK();
}

Status ListTables(const TableOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ARROW_ASSIGN_OR_RAISE(const auto tables, client.ListTables());
  auto documents = nlohmann::json::array();
  TextTable rows = {{"TABLE", "COLUMNS", "KEY"}};
  for (const auto& [name, schema, id, added_column_sequences] : tables) {
    documents.push_back({{"table", name}, {"schema", schema}});
    const auto key_names = schema.at("key").get<std::vector<std::string>>();
    rows.push_back({name, std::to_string(schema.at("columns").size()),
                    arrow::internal::JoinStrings(key_names, ", ")});
  }
  if (options.prints_json) {
    std::cout << nlohmann::json{{"tables", documents}}.dump(2) << '\n';
  } else {
    PrintTextTable(rows);
  }
  return Status::OK();
}

Status DropTable(const TableOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  return client.DropTable(options.table);
}

Status AddColumn(const AddColumnOptions& options) {
  if (!arrow::StringScalar(options.column).ValidateFull().ok()) {
    return Status::Invalid("the column name is not valid UTF-8");
  }
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ARROW_ASSIGN_OR_RAISE(const uint64_t sequence,
                        client.AddColumn(options.table, options.column, options.type));
  if (options.prints_json) {
    std::cout << nlohmann::json{{"sequence", sequence}} << '\n';
  } else {
    std::cout << "added as sequence " << sequence << '\n';
  }
  return Status::OK();
}

void AddTableOptions(CLI::App& command, TableOptions& options) {
  command.add_option("NAME", options.table, "The table")->required();
  AddConnectionOptions(command, options.connection);
}

void AddCreateTableCommand(CLI::App& app) {
  auto options = std::make_shared<CreateTableOptions>();
  CLI::App& command =
      AddCommand(app, "create-table", "Create a table from a schema or from a data file",
                 "buftree create-table payments --schema schema.json\n"
                 "buftree create-table payments --from payments.csv --key merchant,time,id",
                 [options] { return CreateTable(*options); });
  AddTableOptions(command, *options);
  CLI::Option* schema =
      command.add_option("--schema", options->schema_path,
                         "A JSON file with columns and key, or an export's manifest");
  CLI::Option* from = command.add_option(
      "--from", options->data_path, "Infer the columns from this data file, without loading it");
  CLI::Option* key = command.add_option("--key", options->key_names, "The key columns, in order");
  schema->type_name("FILE")->excludes(from);
  from->type_name("DATA_FILE")->needs(key);
  key->type_name("A,B,C")->delimiter(',')->allow_extra_args(false)->needs(from);
  AddInferenceOptions(command, options->input);
  command.add_flag("--dry-run", options->is_dry_run,
                   "Print the schema as JSON and create nothing; needs no cluster");
  command.add_flag("--json", options->prints_json, "Print the schema as JSON");
}

void AddColumnCommand(CLI::App& app) {
  auto options = std::make_shared<AddColumnOptions>();
  CLI::App& command = AddCommand(
      app, "add-column", "Add a value column, which is null in the existing records",
      "buftree add-column payments score float32", [options] { return AddColumn(*options); });
  AddTableOptions(command, *options);
  command.add_option("COLUMN", options->column, "The column's name")->required();
  command.add_option("TYPE", options->type, "Its type, as in a schema")->required();
  command.add_flag("--json", options->prints_json, "Print JSON");
}

}  // namespace

void AddTableCommands(CLI::App& app) {
  AddCreateTableCommand(app);
  AddColumnCommand(app);
  auto options = std::make_shared<TableOptions>();

  CLI::App& describe = AddCommand(app, "describe-table", "Show a table's columns and key",
                                  "buftree describe-table payments --json > schema.json",
                                  [options] { return DescribeTable(*options); });
  AddTableOptions(describe, *options);
  describe.add_flag("--json", options->prints_json, "Print the schema as --schema reads it");

  CLI::App& list = AddCommand(app, "list-tables", "List the tables", "buftree list-tables",
                              [options] { return ListTables(*options); });
  AddConnectionOptions(list, options->connection);
  list.add_flag("--json", options->prints_json, "Print JSON");

  CLI::App& drop =
      AddCommand(app, "drop-table", "Delete a table and all its records",
                 "buftree drop-table payments", [options] { return DropTable(*options); });
  AddTableOptions(drop, *options);
}

}  // namespace buftree
