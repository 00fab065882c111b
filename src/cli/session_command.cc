#include <memory>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "client/gateway_pool.h"
#include "console/command.h"

namespace buftree {
namespace {

Status ForgetExpiredSessions(const ConnectionOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(options));
  return client.gateways().CallAction("forget_expired_sessions", nlohmann::json::object()).status();
}

}  // namespace

void AddSessionCommand(CLI::App& app) {
  auto options = std::make_shared<ConnectionOptions>();
  CLI::App& command = AddCommand(
      app, "forget-expired-sessions",
      "Free the names of expired sessions; a submit with such a name then applies its files again",
      "buftree forget-expired-sessions", [options] { return ForgetExpiredSessions(*options); });
  AddConnectionOptions(command, *options);
}

}  // namespace buftree
