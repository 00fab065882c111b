#include <atomic>
#include <memory>
#include <string>

#include "cluster/commands.h"
#include "cluster/server_process.h"
#include "console/command.h"
#include "flight/flight_server.h"
#include "gateway/gateway.h"

namespace buftree {
namespace {

struct GatewayArguments {
  ServerArguments server;
  std::string flight_listen_address = "127.0.0.1:8815";
  std::string flight_advertised_address;
};

Result<std::string> GetAdvertisedFlightAddress(const GatewayArguments& arguments) {
  if (!arguments.flight_advertised_address.empty()) return arguments.flight_advertised_address;
  ARROW_ASSIGN_OR_RAISE(const HostPort address, HostPort::Parse(arguments.flight_listen_address));
  if (address.port == 0 || address.host == "0.0.0.0" || address.host == "::") {
    return Status::Invalid("--flight-advertise is required with --flight-listen ",
                           arguments.flight_listen_address);
  }
  return arguments.flight_listen_address;
}

Status RunGateway(const GatewayArguments& arguments) {
  ARROW_ASSIGN_OR_RAISE(const std::string flight_address, GetAdvertisedFlightAddress(arguments));
  ARROW_ASSIGN_OR_RAISE(const auto process, ServerProcess::Open("gateway", arguments.server));
  ARROW_RETURN_NOT_OK(process->CheckAdvertisedAddress(flight_address));
  std::atomic<bool> has_unreadable_tokens = false;
  ProcessOptions options = process->options();
  options.counter_readers["has_unreadable_tokens"] = [&] { return has_unreadable_tokens ? 1 : 0; };
  const auto gateway = Gateway::Start(process->runtime(), process->transport(),
                                      {.process = options, .flight_address = flight_address});
  ARROW_ASSIGN_OR_RAISE(const auto server,
                        FlightServer::Start(process->runtime(), *gateway,
                                            {.address = arguments.flight_listen_address,
                                             .memory_bytes = process->options().memory_bytes,
                                             .credentials = process->credentials(),
                                             .allows_remote_peers = process->allows_remote_peers(),
                                             .on_token_list_change = [&](bool is_unreadable) {
                                               has_unreadable_tokens = is_unreadable;
                                             }}));
  process->RunUntilSignal([&] { server->Shutdown(); }, [&] { return gateway->HandOverStreams(); });
  return Status::OK();
}

}  // namespace

void AddGatewayCommand(CLI::App& app) {
  auto arguments = std::make_shared<GatewayArguments>();
  CLI::App& command =
      AddCommand(app, "gateway", "Run one Arrow Flight gateway until SIGTERM",
                 "buftree gateway --id 0 --listen db0:7200 --flight-listen db0:8815 \\\n"
                 "    --coordinators db0:7000,db1:7000,db2:7000 --credentials /etc/buftree/db0",
                 [arguments] { return RunGateway(*arguments); });
  AddServerOptions(command, arguments->server);
  command
      .add_option("--dir", arguments->server.process.data_directory,
                  "A directory for `status` to show; a gateway stores nothing")
      ->type_name("DIR");
  AddListenOptions(command, arguments->server.network);
  command
      .add_option("--flight-listen", arguments->flight_listen_address,
                  "Where to listen for clients")
      ->check(MakeAddressValidator())
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command
      .add_option("--flight-advertise", arguments->flight_advertised_address,
                  "Where clients reach this gateway, if that differs from --flight-listen")
      ->check(MakeAddressValidator())
      ->type_name("HOST:PORT");
}

}  // namespace buftree
