#include "cluster/server_process.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <asio/ip/host_name.hpp>

#include "cluster/heap_limiter.h"
#include "cluster/tuning_options.h"
#include "console/command.h"
#include "io/resource_usage.h"
#include "net/probe_responder.h"
#include "net/threaded_transport.h"
#include "os/machine.h"

namespace buftree {
namespace {

constexpr size_t kReceiveMemoryDivisor = 8;

Task<> StopRuntime(AsioRuntime& runtime, std::function<void()> on_stop,
                   std::function<Task<>()> before_stop) {
  if (before_stop) co_await before_stop();
  on_stop();
  runtime.Stop();
}

}  // namespace

void AddServerOptions(CLI::App& command, ServerArguments& arguments) {
  ProcessOptions& process = arguments.process;
  command.add_option("--id", process.id, "This process's number within its role, from 0")
      ->required();
  command
      .add_option("--coordinators", process.coordinator_addresses,
                  "The addresses of all coordinators in id order, separated by commas")
      ->delimiter(',')
      ->check(MakeAddressValidator())
      ->type_name("HOST:PORT")
      ->required();
  command.add_option("--host", process.host,
                     "The failure domain, which copies never share; by default the host name");
  AddSizeOption(command, "--memory", process.memory_bytes, "The memory budget of this process")
      ->default_str(FormatByteSize(process.memory_bytes));
  command.add_option("--log-level", arguments.log_level, "What to log to standard error")
      ->check(CLI::IsMember({"debug", "info", "warn", "error"}))
      ->capture_default_str();
  CLI::Option* credentials =
      command
          .add_option("--credentials", arguments.credentials_directory,
                      "Use TLS and tokens, with this host directory of `buftree credentials`")
          ->type_name("DIR");
  command
      .add_flag("--insecure", arguments.network.allows_remote_peers,
                "Allow addresses beyond loopback without --credentials. Anyone who can reach them "
                "can read and change all data")
      ->excludes(credentials);
}

void AddListenOptions(CLI::App& command, TcpOptions& network) {
  command
      .add_option("--listen", network.listen_address,
                  "Where to listen for the cluster's processes; port 0 selects a free port")
      ->check(MakeAddressValidator())
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command
      .add_option("--advertise", network.advertised_address,
                  "Where they reach this process, if that differs from --listen")
      ->check(MakeAddressValidator())
      ->type_name("HOST:PORT");
}

CLI::Validator MakeAddressValidator() {
  return {[](const std::string& text) { return HostPort::Parse(text).status().message(); }, ""};
}

void ConfigureServerLog(const std::string& role, const std::string& level) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(role));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(level));
}

ServerProcess::ServerProcess(ProcessOptions options)
    : options_(std::move(options)), signals_(runtime_.GetContext(), SIGTERM, SIGINT) {
  options_.pid = getpid();
  options_.machine_id = ReadMachineId();
  options_.counter_readers["start_time_milliseconds"] = [now = std::chrono::system_clock::now()] {
    return now.time_since_epoch() / std::chrono::milliseconds(1);
  };
  options_.measure_usage = MeasureResourceUsage;
  if (options_.host.empty()) options_.host = asio::ip::host_name();
  if (!options_.data_directory.empty()) {
    options_.data_directory = std::filesystem::absolute(options_.data_directory);
  }
}

Result<std::unique_ptr<ServerProcess>> ServerProcess::Open(const std::string& role,
                                                           const ServerArguments& arguments) {
  ARROW_RETURN_NOT_OK(ValidateMemory(arguments.process.memory_bytes));
  ConfigureServerLog(role, arguments.log_level);
  std::signal(SIGPIPE, SIG_IGN);
  LimitHeap(arguments.process.memory_bytes);

  std::unique_ptr<ServerProcess> process(new ServerProcess(arguments.process));
  ARROW_RETURN_NOT_OK(process->OpenTransport(arguments));
  spdlog::info("{} {} of host {} is starting at {} with pid {}", role, process->options_.id,
               process->options_.host, process->transport_->GetAddress(), process->options_.pid);
  return process;
}

Status ServerProcess::OpenTransport(const ServerArguments& arguments) {
  TcpOptions network = arguments.network;
  // A network thread may hold as much again for the event loop.
  size_t& receive_bytes = network.bulk_limits.receive_bytes;
  receive_bytes = std::min(receive_bytes, options_.memory_bytes / kReceiveMemoryDivisor);
  if (!arguments.credentials_directory.empty()) {
    ARROW_ASSIGN_OR_RAISE(const HostCredentials credentials,
                          HostCredentials::Load(arguments.credentials_directory));
    ARROW_ASSIGN_OR_RAISE(network.tls, MakeTlsContext(credentials, TlsPeers::kProcesses));
    network.allows_remote_peers = true;
    credentials_ = credentials;
    WarnOfExpiry(credentials.expiry_time);
    options_.counter_readers["certificate_lifetime_seconds"] = [end = credentials.expiry_time] {
      const auto lifetime =
          std::chrono::floor<std::chrono::seconds>(end - std::chrono::system_clock::now());
      return std::max<int64_t>(lifetime.count(), 0);
    };
  }
  allows_remote_peers_ = network.allows_remote_peers;
  const FrameResponder responder = arguments.has_probe_responder ? RespondToProbe : nullptr;
  ARROW_ASSIGN_OR_RAISE(transport_, arguments.has_network_thread
                                        ? OpenThreadedTransport(runtime_, network, responder)
                                        : OpenTcpTransport(runtime_, network));
  return CheckAdvertisedAddress(transport_->GetAddress());
}

Status ServerProcess::CheckAdvertisedAddress(const std::string& address) const {
  ARROW_ASSIGN_OR_RAISE(const HostPort host_port, HostPort::Parse(address));
  return credentials_ ? credentials_->CheckHostName(host_port.host) : Status::OK();
}

void ServerProcess::WarnOfExpiry(std::chrono::system_clock::time_point expiry_time) {
  const auto remaining_time =
      std::chrono::ceil<std::chrono::days>(expiry_time - std::chrono::system_clock::now());
  if (remaining_time <= kCertificateWarningPeriod) {
    spdlog::warn("the certificate expires in {} days; renew it and restart this process",
                 remaining_time.count());
  }
  runtime_.Schedule(std::chrono::days(1), [this, expiry_time] { WarnOfExpiry(expiry_time); });
}

void ServerProcess::RunUntilSignal(const std::function<void()>& on_stop,
                                   const std::function<Task<>()>& before_stop) {
  TaskScope scope(runtime_);
  signals_.async_wait([&](std::error_code error, int signal_number) {
    if (error) return;
    spdlog::info("stopping on signal {}", signal_number);
    scope.Spawn(StopRuntime(runtime_, on_stop, before_stop));
  });
  runtime_.Run();
}

}  // namespace buftree
