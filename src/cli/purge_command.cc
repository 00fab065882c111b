#include <chrono>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "client/gateway_pool.h"
#include "console/command.h"
#include "console/progress_bar.h"

namespace buftree {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(500);

struct PurgeOptions {
  ConnectionOptions connection;
  std::string table;
  Duration blocked_timeout = std::chrono::seconds(10);
};

std::string JoinTexts(const nlohmann::json& texts) {
  return fmt::format("{}", fmt::join(texts.get<std::vector<std::string>>(), "; "));
}

Status PurgeTable(const PurgeOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options.connection));
  ProgressBar progress("purge:");
  nlohmann::json request = {{"table", options.table}};
  for (Clock::time_point unblocked_time = Clock::now();;) {
    ARROW_ASSIGN_OR_RAISE(const auto reply, client.gateways().CallAction("purge_table", request));
    if (reply.at("is_complete")) break;
    if (reply.at("blockers").empty()) {
      unblocked_time = Clock::now();
    } else if (Clock::now() - unblocked_time >= options.blocked_timeout) {
      return MakeRefusal("the purge is blocked by ", JoinTexts(reply.at("blockers")));
    }
    progress.SetProgress(std::nullopt, JoinTexts(reply.at("steps")));
    request = {{"purge", reply.at("purge")}};
    std::this_thread::sleep_for(kPollInterval);
  }
  progress.PrintLine("Purged " + options.table);
  return Status::OK();
}

}  // namespace

void AddPurgeCommand(CLI::App& app) {
  auto options = std::make_shared<PurgeOptions>();
  CLI::App& command =
      AddCommand(app, "purge", "Remove a table's deleted and replaced versions from every disk",
                 "buftree purge payments", [options] { return PurgeTable(*options); });
  command.add_option("TABLE", options->table, "The table")->required();
  AddDurationOption(command, "--blocked-timeout", options->blocked_timeout,
                    "Fail once a pin or a down node has blocked it for this long (default: 10s)");
  AddConnectionOptions(command, options->connection);
}

}  // namespace buftree
