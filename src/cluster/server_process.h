#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include <CLI/CLI.hpp>
#include <asio/signal_set.hpp>

#include "base/status.h"
#include "base/task.h"
#include "control/process.h"
#include "io/asio_runtime.h"
#include "net/tcp_transport.h"
#include "security/credentials.h"

namespace buftree {

// The command line that the three roles share.
struct ServerArguments {
  ProcessOptions process;
  TcpOptions network;
  bool has_network_thread = false;
  // The network thread answers probes, so the process is not silent while its event loop is busy.
  bool has_probe_responder = false;
  std::string log_level = "info";
  std::filesystem::path credentials_directory;
};

// Adds --id, --coordinators, --host, --memory, --log-level, --credentials and --insecure.
void AddServerOptions(CLI::App& command, ServerArguments& arguments);

// Adds --listen and --advertise.
void AddListenOptions(CLI::App& command, TcpOptions& network);

// Returns a validator for "host:port" options.
CLI::Validator MakeAddressValidator();

// Logs to standard error from `level` up. Call it once.
void ConfigureServerLog(const std::string& role, const std::string& level);

// The log, allocator settings, signal handlers, event loop and transport of a server process.
// Destroy it after everything that uses it.
class ServerProcess {
 public:
  // Listens at once. `role` is for the log.
  static Result<std::unique_ptr<ServerProcess>> Open(const std::string& role,
                                                     const ServerArguments& arguments);

  AsioRuntime& runtime() { return runtime_; }
  Transport& transport() { return *transport_; }

  // The command line's options, completed with the pid and the usage probe.
  const ProcessOptions& options() const { return options_; }

  // Nothing if connections are plaintext.
  const std::optional<HostCredentials>& credentials() const { return credentials_; }
  // Whether its listeners may be beyond loopback.
  bool allows_remote_peers() const { return allows_remote_peers_; }

  // Returns Status::Invalid if the process has a certificate that is not valid for "host:port".
  Status CheckAdvertisedAddress(const std::string& address) const;

  // Runs the event loop until SIGTERM or SIGINT. `on_stop` runs on the loop just before it ends,
  // and after `before_stop` if that is set.
  void RunUntilSignal(
      const std::function<void()>& on_stop = [] {},
      const std::function<Task<>()>& before_stop = {});

 private:
  explicit ServerProcess(ProcessOptions options);

  Status OpenTransport(const ServerArguments& arguments);
  void WarnOfExpiry(std::chrono::system_clock::time_point expiry_time);

  ProcessOptions options_;
  std::optional<HostCredentials> credentials_;
  bool allows_remote_peers_ = false;
  AsioRuntime runtime_;
  asio::signal_set signals_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace buftree
