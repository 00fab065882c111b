#include <format>
#include <iostream>
#include <memory>
#include <string>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/text_table.h"
#include "client/command.h"

namespace buftree {
namespace {

using nlohmann::json;

struct StatusOptions {
  ConnectionOptions connection;
  bool prints_json = false;
};

std::string FormatField(const json& object, const char* name) {
  if (!object.contains(name)) return "-";
  const json& value = object[name];
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string FormatSizeField(const json& object, const char* name) {
  return object.contains(name) ? FormatByteSize(object[name].get<uint64_t>()) : "-";
}

void PrintSummary(const json& status) {
  const auto get = [&](const char* name) { return FormatField(status, name); };
  PrintTextTable({
      {"cluster", std::format("{}, replication factor {}",
                              status.value("is_ready", false) ? "ready" : "NOT READY",
                              get("replication_factor"))},
      {"batches", std::format("latest sequence {}, {} with unconfirmed results", get("sequence"),
                              get("unconfirmed_batch_count"))},
      {"rounds", std::format("{} planned, {} closed, {} answered, {} durable", get("planned_round"),
                             get("closed_round"), get("answered_round"), get("durable_round"))},
      {"backlog", std::format("{} of {}", FormatSizeField(status, "backlog_bytes"),
                              FormatSizeField(status, "backlog_limit_bytes"))},
      {"shards", std::format("{} in all, {} backfilling, {} under-replicated, {} unreachable",
                             get("shard_count"), get("backfilling_shard_count"),
                             get("underreplicated_shard_count"), get("unreachable_shard_count"))},
  });
}

void PrintProcesses(const json& processes) {
  TextTable rows = {{"ROLE", "ID", "HOST", "STATE", "PID", "ADDRESS", "MEMORY", "TREE", "LOG",
                     "WAITING QUERIES"}};
  for (const json& process : processes) {
    auto& row = rows.emplace_back();
    for (const char* name : {"role", "id", "host", "state", "pid", "address"}) {
      row.push_back(FormatField(process, name));
    }
    const json counters = process.value("counters", json::object());
    for (const char* name : {"memory_bytes", "tree_disk_bytes", "log_disk_bytes"}) {
      row.push_back(FormatSizeField(counters, name));
    }
    row.push_back(FormatField(counters, "waiting_query_count"));
  }
  PrintTextTable(rows);
}

Status ShowStatus(const StatusOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ARROW_ASSIGN_OR_RAISE(const json status, client.GetStatus());
  if (options.prints_json) {
    std::cout << status.dump() << '\n';
    return Status::OK();
  }
  PrintSummary(status);
  std::cout << '\n';
  PrintProcesses(status.value("processes", json::array()));
  return Status::OK();
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& command = AddCommand(app, "status", "Show the cluster's state and processes",
                                 "buftree status --cluster /var/lib/buftree\n"
                                 "buftree status --cluster gateway0:7000,gateway1:7000 --json",
                                 [options] { return ShowStatus(*options); });
  command.add_flag("--json", options->prints_json, "Print JSON, with every counter");
  AddConnectionOptions(command, options->connection);
}

}  // namespace buftree
