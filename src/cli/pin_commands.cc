#include <format>
#include <iostream>
#include <memory>
#include <string>
#include <vector>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/text_table.h"
#include "client/gateway_pool.h"
#include "console/command.h"

namespace buftree {
namespace {

using nlohmann::json;

struct PinOptions {
  ConnectionOptions connection;
  std::vector<std::string> sequences;
  std::string table;
  std::string session;
  std::string export_id;
  bool prints_json = false;
};

Result<json> CallAction(const PinOptions& options, const std::string& type, const json& body) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  return client.gateways().CallAction(type, body);
}

Status CancelQueries(const PinOptions& options) {
  json sequences = json::array();
  for (const std::string& text : options.sequences) {
    ARROW_ASSIGN_OR_RAISE(const uint64_t sequence, ParseSequence(text));
    sequences.push_back(sequence);
  }
  return CallAction(options, "cancel", {{"sequences", sequences}}).status();
}

std::vector<std::string> DescribePin(const json& pin) {
  const auto format_field = [&](const char* name) { return pin.at(name).dump(); };
  if (pin.at("kind") == "snapshot") {
    return {pin.at("table"), "-", format_field("later_operation_count"),
            std::format("snapshot {}, of sequence {}", pin.at("snapshot").get<std::string>(),
                        format_field("sequence"))};
  }
  if (pin.at("kind") == "export") {
    return {pin.at("table"), "-", format_field("later_operation_count"),
            std::format("export {}, idle for {} s", pin.at("export").get<std::string>(),
                        format_field("idle_seconds"))};
  }
  return {pin.at("table"), pin.at("session").is_null() ? "-" : pin.at("session").get<std::string>(),
          format_field("later_operation_count"),
          std::format("unconfirmed results: {}, from sequence {}, {} s old",
                      format_field("batch_count"), format_field("first_sequence"),
                      format_field("age_seconds"))};
}

Status ListPins(const PinOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const json document, CallAction(options, "list_pins", json::object()));
  if (options.prints_json) {
    std::cout << document.dump(2) << '\n';
    return Status::OK();
  }
  TextTable rows = {{"TABLE", "SESSION", "LATER OPERATIONS", "HELD BY"}};
  for (const json& pin : document.at("pins")) rows.push_back(DescribePin(pin));
  PrintTextTable(rows);
  const size_t omitted_count = document.at("pin_count").get<size_t>() - document.at("pins").size();
  if (omitted_count != 0) std::cout << "and " << omitted_count << " newer pins\n";
  return Status::OK();
}

Status ReleasePins(const PinOptions& options) {
  if (!options.export_id.empty()) {
    return CallAction(options, "end_export", {{"export", options.export_id}}).status();
  }
  if (options.table.empty() && options.session.empty()) {
    return Status::Invalid("give --table, --session or --export");
  }
  json body = json::object();
  if (!options.table.empty()) body["table"] = options.table;
  if (!options.session.empty()) body["session"] = options.session;
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ARROW_ASSIGN_OR_RAISE(const json reply, client.CallFencedAction("release_pins", body));
  std::cout << "Released results and exports: " << reply.at("released_count") << '\n';
  return Status::OK();
}

}  // namespace

void AddPinCommands(CLI::App& app) {
  auto options = std::make_shared<PinOptions>();

  CLI::App& cancel = AddCommand(
      app, "cancel", "Stop the queries of batches and discard their results; the updates stay",
      "buftree cancel 41 42", [options] { return CancelQueries(*options); });
  cancel.add_option("SEQUENCE", options->sequences, "The batches' sequence numbers")->required();
  AddConnectionOptions(cancel, options->connection);

  CLI::App& list =
      AddCommand(app, "list-pins",
                 "List the results, exports and snapshots that keep old versions, oldest first",
                 "buftree list-pins --json", [options] { return ListPins(*options); });
  AddConnectionOptions(list, options->connection);
  list.add_flag("--json", options->prints_json, "Print JSON");

  CLI::App& release = AddCommand(
      app, "release-pins", "End unconfirmed results and exports; their clients get an error",
      "buftree release-pins --session nightly", [options] { return ReleasePins(*options); });
  AddConnectionOptions(release, options->connection);
  release.add_option("--export", options->export_id, "This export, by its id in list-pins")
      ->excludes(release.add_option("--table", options->table, "Only those of this table"))
      ->excludes(release.add_option("--session", options->session, "Only this session's results"));
}

}  // namespace buftree
