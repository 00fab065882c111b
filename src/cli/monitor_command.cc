#include <csignal>
#include <filesystem>
#include <memory>
#include <string>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/server_process.h"
#include "console/command.h"
#include "monitor/monitor_server.h"
#include "os/files.h"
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

// ClientCredentials::Load returns Invalid for a file that is not mounted or written yet, and that
// exit code stops the restarts of a service. It is right only for a directory of another kind.
Status CheckClientFilesAreWritten(const std::filesystem::path& directory) {
  if (PathExists(directory / kKeyFileName) || PathExists(directory / "hosts")) return Status::OK();
  for (const std::filesystem::path& path :
       {directory / kAuthorityFileName, directory / kTokenFileName}) {
    const Result<std::string> text = ReadWholeFile(path);
    if (!text.ok()) return Status::IOError(text.status().message());
    if (text->empty()) return Status::IOError(path.string(), " is empty");
  }
  return Status::OK();
}

Status RunMonitor(const MonitorArguments& arguments) {
  ConfigureServerLog("monitor", "info");
  std::signal(SIGPIPE, SIG_IGN);
  if (const auto& directory = arguments.connection.credentials_directory; !directory.empty()) {
    ARROW_RETURN_NOT_OK(CheckClientFilesAreWritten(directory));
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
