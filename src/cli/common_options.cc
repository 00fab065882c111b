#include "cli/common_options.h"

#include <vector>

#include "base/parse_number.h"
#include "cluster/cluster_config.h"
#include "cluster/local_cluster.h"
#include "console/command.h"

namespace buftree {
namespace {

Result<DateOrder> ParseDateOrder(std::string_view text) {
  if (text == "dmy") return DateOrder::kDayFirst;
  if (text == "mdy") return DateOrder::kMonthFirst;
  return Status::Invalid("'", text, "' is neither dmy nor mdy");
}

Result<DecimalSeparator> ParseDecimalSeparator(std::string_view text) {
  if (text == "point") return DecimalSeparator::kPoint;
  if (text == "comma") return DecimalSeparator::kComma;
  return Status::Invalid("'", text, "' is neither point nor comma");
}

}  // namespace

void AddConnectionOptions(CLI::App& command, ConnectionOptions& options) {
  AddClusterOption(command, options.cluster);
  AddCredentialsOption(command, options.credentials_directory);
  AddParsedOption(
      command, "--retry-timeout", ParseDuration,
      [&options](Duration timeout) { options.client = {timeout, timeout}; },
      "How long a request is repeated (default: 5s if refused, 10s if unanswered)")
      ->type_name("DURATION");
}

Result<Client> ConnectToCluster(const ConnectionOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto addresses, ResolveGatewayAddresses(options.cluster));
  ClientOptions client_options = options.client;
  ARROW_ASSIGN_OR_RAISE(client_options.credentials,
                        ResolveCredentials(options.cluster, options.credentials_directory));
  if (LacksRecordedPath(options.cluster)) {
    client_options.check_addresses =
        std::bind_front(CheckGatewayAddresses, options.cluster, addresses);
  }
  return Client::Connect(addresses, client_options);
}

void AddInputOptions(CLI::App& command, InputOptions& options) {
  AddParsedOption(
      command, "--date-order", ParseDateOrder,
      [&options](DateOrder order) { options.date_order = order; },
      "How to read dates such as 01/02/2024")
      ->type_name("dmy|mdy");
  AddParsedOption(
      command, "--decimal-separator", ParseDecimalSeparator,
      [&options](DecimalSeparator separator) { options.decimal_separator = separator; },
      "How to read numbers such as 1,234")
      ->type_name("point|comma");
  const auto add_renames = [&options](const std::vector<std::string>& values) {
    for (const std::string& value : values) {
      const size_t index = value.rfind('=');
      if (index == std::string::npos) {
        throw CLI::ValidationError("--rename", "'" + value + "' is not of the form OLD=NEW");
      }
      const std::string new_name = value.substr(index + 1);
      const auto entry = options.renamed_columns.emplace(value.substr(0, index), new_name).first;
      if (entry->second != new_name) {
        throw CLI::ValidationError("--rename", "'" + entry->first + "' has two new names");
      }
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--rename", add_renames, "Read the file's column OLD as NEW; may be repeated")
      ->type_name("OLD=NEW")
      ->allow_extra_args(false);
  command
      .add_option("--ignore-column", options.ignored_columns,
                  "Skip a column of the file; may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_flag("--no-partition-columns", options.ignores_partitions,
                   "Do not read directories named COLUMN=VALUE as columns");
}

void AddInferenceOptions(CLI::App& command, InputOptions& options) {
  AddInputOptions(command, options);
  command
      .add_option("--text-column", options.text_columns,
                  "Keep a column of a text file as strings; may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
}

Result<uint64_t> ParseSequence(std::string_view text) {
  if (const auto sequence = ParseNumber<uint64_t>(text)) return *sequence;
  return Status::Invalid("'", text, "' is not a sequence number");
}

void AddUpdateColumnsOption(CLI::App& command, std::vector<std::string>& names) {
  command
      .add_option("--update-columns", names,
                  "The columns that rows with op 'update' assign; the others keep their values")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("A,B");
}

CLI::Option* AddColumnsOption(CLI::App& command, ColumnNames& names) {
  return command
      .add_option_function<std::vector<std::string>>(
          "--columns", [&names](const std::vector<std::string>& values) { names = values; },
          "Write only the key columns and these")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("A,B");
}

}  // namespace buftree
