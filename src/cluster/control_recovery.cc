#include "cluster/control_recovery.h"

#include <csignal>
#include <iostream>
#include <optional>

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "console/command.h"
#include "console/progress_bar.h"
#include "coordinator/sequencing/log_recovery.h"
#include "io/asio_runtime.h"
#include "net/tcp_transport.h"
#include "security/credentials.h"

namespace buftree {
namespace {

using Response = wire::RecoverControlLog::Response;

template <typename T>
Task<> RunRequest(AsioRuntime& runtime, Task<Result<T>> request, Result<T>& result) {
  result = co_await request;
  runtime.Stop();
}

template <typename T>
Result<T> CallCoordinators(const std::filesystem::path& credentials_directory,
                           const std::function<Task<Result<T>>(Rpc&)>& make_request) {
  TcpOptions network;
  if (!credentials_directory.empty()) {
    ARROW_ASSIGN_OR_RAISE(const auto credentials, HostCredentials::Load(credentials_directory));
    ARROW_ASSIGN_OR_RAISE(network.tls, MakeTlsContext(credentials, TlsPeers::kProcesses));
  }
  // A command with a temporary cluster continues after the call.
  const absl::Cleanup restore_settings = [handler = std::signal(SIGPIPE, SIG_IGN),
                                          level = spdlog::get_level()] {
    std::signal(SIGPIPE, handler);
    spdlog::set_level(level);
  };
  // The transport would log the connection failures of coordinators that are starting.
  spdlog::set_level(spdlog::level::off);
  AsioRuntime runtime;
  ARROW_ASSIGN_OR_RAISE(const auto transport, OpenTcpTransport(runtime, network));
  Rpc rpc(runtime, *transport);
  Result<T> result;
  TaskScope scope(runtime);
  scope.Spawn(RunRequest(runtime, make_request(rpc), result));
  runtime.Run();
  return result;
}

void PrintRecovery(const Response& response, bool prints_json) {
  const uint64_t complete_sequence = response.recovery().complete_sequence();
  const uint64_t next_sequence = response.recovery().reserved_sequence() + 1;
  const std::vector missing_nodes(response.missing_nodes().begin(), response.missing_nodes().end());
  if (prints_json) {
    std::cout << nlohmann::json{{"complete_sequence", complete_sequence},
                                {"next_sequence", next_sequence},
                                {"table_count", response.table_count()},
                                {"missing_nodes", missing_nodes}}
              << '\n';
    return;
  }
  std::cout << fmt::format(
      "Recovered the control log. Tables: {}.\n"
      "Every batch up to sequence {} is complete. No later batch is applied: submit those "
      "again, in new sessions.\n"
      "The next batch gets sequence {}. Earlier sessions, results and exports have ended.\n",
      response.table_count(), complete_sequence, next_sequence);
  if (!missing_nodes.empty()) {
    std::cout << fmt::format("Nodes that are down or empty, or have a damaged backup: {}\n",
                             fmt::join(missing_nodes, ", "));
  }
}

}  // namespace

void AddRecoverOptions(CLI::App& command, RecoverOptions& options) {
  command.add_flag(
      "--allow-missing-hosts", options.allows_missing_hosts,
      "Use the newest backup that was found, although a lost host may have had a newer "
      "one. Key ranges may stay unavailable, and sequence numbers may repeat");
  command.add_flag("--json", options.prints_json, "Print the outcome as JSON");
  AddDurationOption(command, "--timeout", options.timeout,
                    "How long to wait for the coordinators and the nodes")
      ->default_str("2m");
}

Status RecoverControlLog(const CoordinatorAccess& coordinators, const RecoverOptions& options) {
  const auto recover = [&](Rpc& rpc) -> Task<Result<Response>> {
    const auto progress = std::make_shared<ProgressBar>("Recovering");
    return RequestRecovery(rpc, coordinators.addresses, options.allows_missing_hosts,
                           options.timeout, [progress](const Status& reason) {
                             progress->SetProgress(std::nullopt, reason.message());
                           });
  };
  ARROW_ASSIGN_OR_RAISE(const Response response,
                        CallCoordinators<Response>(coordinators.credentials_directory, recover));
  PrintRecovery(response, options.prints_json);
  // The caller may go on to start processes.
  std::cout.flush();
  return Status::OK();
}

Status InitializeCluster(const CoordinatorAccess& coordinators, bool are_nodes_stopped,
                         Duration timeout) {
  const auto create = [&](Rpc& rpc) {
    return RequestClusterCreation(rpc, coordinators.addresses, are_nodes_stopped, timeout,
                                  [](const Status&) {});
  };
  return CallCoordinators<wire::CreateCluster::Response>(coordinators.credentials_directory, create)
      .status();
}

}  // namespace buftree
