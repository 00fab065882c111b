#include <csignal>
#include <memory>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/server_process.h"
#include "console/command.h"
#include "monitor/monitor_server.h"
#include "security/credentials.h"

namespace buftree {
namespace {

// Short, so that a request gets the cause of an outage instead of the monitor's own timeout.
constexpr std::chrono::seconds kRetryTimeout(2);

struct MonitorArguments {
  ConnectionOptions connection{
      .client = {.refusal_timeout = kRetryTimeout, .retry_timeout = kRetryTimeout}};
  MonitorOptions monitor{.listen_address = {"127.0.0.1", 9815}};
};

Status RunMonitor(const MonitorArguments& arguments) {
  ConfigureServerLog("monitor", "info");
  std::signal(SIGPIPE, SIG_IGN);
  // Credentials that are not mounted yet must not give the exit code of the client's invalid ones.
  if (const auto& directory = arguments.monitor.credentials_directory; !directory.empty()) {
    ARROW_RETURN_NOT_OK(HostCredentials::Load(directory));
  }
  ARROW_ASSIGN_OR_RAISE(Client client, ConnectToCluster(arguments.connection));
  const auto fetch_status = [&] {
    Result<nlohmann::json> status = client.GetStatus();
    // A local cluster that was created again has other ports.
    if (!status.ok()) client = ConnectToCluster(arguments.connection).ValueOr(client);
    return status;
  };
  return RunMonitorServer(fetch_status, arguments.monitor);
}

}  // namespace

void AddMonitorCommand(CLI::App& app) {
  auto arguments = std::make_shared<MonitorArguments>();
  CLI::App& command = AddCommand(
      app, "monitor", "Serve a status page and Prometheus metrics until SIGTERM",
      "buftree monitor --cluster /tmp/cluster\n"
      "buftree monitor --cluster db0:8815,db1:8815 --credentials secrets/clients/reader \\\n"
      "    --listen db0:9815 --host-credentials secrets/hosts/db0",
      [arguments] { return RunMonitor(*arguments); });
  MonitorOptions& options = arguments->monitor;
  AddParsedOption<HostPort>(
      command, "--listen", [](std::string_view text) { return HostPort::Parse(std::string(text)); },
      [&options](const HostPort& address) { options.listen_address = address; },
      "Where to listen for HTTP; port 0 selects a free port")
      ->type_name("HOST:PORT")
      ->default_str(options.listen_address.ToString());
  CLI::Option* credentials =
      command
          .add_option("--host-credentials", options.credentials_directory,
                      "Use HTTPS and require a token, with this host directory of `buftree "
                      "credentials`")
          ->type_name("DIR");
  command
      .add_flag("--insecure", options.is_insecure,
                "Allow an address beyond loopback without --host-credentials")
      ->excludes(credentials);
  AddConnectionOptions(command, arguments->connection);
}

}  // namespace buftree
