#include <limits>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include <asio/ip/tcp.hpp>

#include "cluster/commands.h"
#include "cluster/server_process.h"
#include "cluster/tuning_options.h"
#include "console/command.h"
#include "coordinator/coordinator.h"
#include "etcd/etcd_control_store.h"
#include "etcd/member_supervisor.h"
#include "etcd/store_probe.h"
#include "net/heartbeat_sender.h"
#include "net/peer_version.h"
#include "os/machine.h"

namespace buftree {
namespace {

constexpr int kHeartbeatsPerTimeout = 6;

struct CoordinatorArguments {
  // The listen address is by default the advertised one.
  ServerArguments server{.network = {.listen_address = ""}};
  CoordinatorOptions coordinator;
  // Without endpoints, the coordinator runs a bundled member.
  EtcdStoreOptions store;
  std::filesystem::path etcd_credentials_directory;
  // Restores service while another coordinator cannot start. Off because an old copy of the
  // directory would then vote, and lose batches. For one start, by hand; see journal/etcd.md.
  bool trusts_etcd_directory = false;
  // Restores service from this directory alone. Off because it discards the writes that only the
  // other members have. For one start, after their directories are lost; see journal/etcd.md.
  bool is_sole_survivor = false;
};

Result<HostPort> ParseCoordinatorAddress(const std::string& text) {
  constexpr int kMaxPort = std::numeric_limits<uint16_t>::max() - kCoordinatorPortCount + 1;
  ARROW_ASSIGN_OR_RAISE(HostPort address, HostPort::Parse(text));
  if (address.port == 0 || address.port > kMaxPort) {
    return Status::Invalid("the port of coordinator address ", text, " must be from 1 to ",
                           kMaxPort);
  }
  return address;
}

// etcd listens only on numeric addresses.
Result<HostPort> ResolveHost(asio::io_context& context, const HostPort& address) {
  std::error_code error;
  const auto endpoints = asio::ip::tcp::resolver(context).resolve(address.host, "", error);
  if (error) return Status::IOError("cannot resolve host ", address.host, ": ", error.message());
  return HostPort{endpoints.begin()->endpoint().address().to_string(), address.port};
}

Result<MemberOptions> MakeMemberOptions(ServerProcess& process, const std::string& listen_address) {
  MemberOptions options{.id = process.options().id,
                        .data_directory = process.options().data_directory,
                        .credentials = process.credentials()};
  if (options.data_directory.empty()) {
    return Status::Invalid("--dir is required without --etcd-endpoints");
  }
  for (const std::string& text : process.options().coordinator_addresses) {
    ARROW_ASSIGN_OR_RAISE(options.coordinator_addresses.emplace_back(),
                          ParseCoordinatorAddress(text));
  }
  ARROW_ASSIGN_OR_RAISE(const HostPort address, ParseCoordinatorAddress(listen_address));
  ARROW_ASSIGN_OR_RAISE(options.listen_address,
                        ResolveHost(process.runtime().GetContext(), address));
  ARROW_ASSIGN_OR_RAISE(options.executable, FindEtcdExecutable());
  return options;
}

// How to connect to the other coordinators.
struct Peers {
  TcpOptions network;
  std::vector<std::string> addresses;
};

Result<Peers> DescribePeers(const ServerProcess& process, const TcpOptions& network) {
  Peers peers{network, process.options().coordinator_addresses};
  if (const auto& credentials = process.credentials()) {
    ARROW_ASSIGN_OR_RAISE(peers.network.tls, MakeTlsContext(*credentials, TlsPeers::kProcesses));
  }
  std::erase(peers.addresses, network.advertised_address);
  return peers;
}

EtcdRecovery GetRecovery(const CoordinatorArguments& arguments) {
  if (arguments.is_sole_survivor) return EtcdRecovery::kSoleSurvivor;
  return arguments.trusts_etcd_directory ? EtcdRecovery::kTrustDirectory : EtcdRecovery::kNone;
}

Status RunCoordinator(CoordinatorArguments arguments) {
  ARROW_RETURN_NOT_OK(ValidateReplication(arguments.coordinator.replication_factor,
                                          arguments.coordinator.group_size));
  const auto& addresses = arguments.server.process.coordinator_addresses;
  const uint32_t id = arguments.server.process.id;
  if (id >= addresses.size()) {
    return Status::Invalid("--id is ", id, ", but --coordinators has only ", addresses.size(),
                           " addresses");
  }
  TcpOptions& network = arguments.server.network;
  network.advertised_address = addresses[id];
  if (network.listen_address.empty()) network.listen_address = addresses[id];
  arguments.server.has_network_thread = true;
  arguments.server.has_probe_responder = true;
  ARROW_ASSIGN_OR_RAISE(const auto process, ServerProcess::Open("coordinator", arguments.server));
  ARROW_ASSIGN_OR_RAISE(const Peers peers, DescribePeers(*process, network));
  ARROW_ASSIGN_OR_RAISE(
      const auto heartbeat_sender,
      HeartbeatSender::Start(peers.network, peers.addresses,
                             arguments.coordinator.takeover_timeout / kHeartbeatsPerTimeout));
  arguments.coordinator.check_peer_versions = [peers] {
    return CheckPeerVersions(peers.addresses, peers.network);
  };
  arguments.coordinator.measure_cpu_slowdown = MeasureCpuSlowdown;
  arguments.coordinator.was_suspended_within = [&heartbeat_sender](Duration duration) {
    return heartbeat_sender->WasSuspendedWithin(duration);
  };

  std::stop_source store_stop;
  Status exit_status;
  const auto stop_with_error = [&](Status cause) {
    process->runtime().Post([&, cause = std::move(cause)] {
      exit_status = cause;
      store_stop.request_stop();
      process->runtime().Stop();
    });
  };
  std::unique_ptr<MemberSupervisor> supervisor;
  if (arguments.store.endpoints.empty()) {
    ARROW_ASSIGN_OR_RAISE(auto member, MakeMemberOptions(*process, network.listen_address));
    member.key_prefix = arguments.store.key_prefix;
    ARROW_ASSIGN_OR_RAISE(supervisor,
                          MemberSupervisor::Start(member, GetRecovery(arguments), stop_with_error));
    arguments.store.endpoints = GetEtcdEndpoints(member.coordinator_addresses);
    std::swap(arguments.store.endpoints.front(), arguments.store.endpoints[id]);
  }
  const bool has_one_endpoint = arguments.store.endpoints.size() == 1;
  // Any member can become the only voter, but only while no other one votes.
  arguments.store.may_have_single_voter = [&] {
    return has_one_endpoint || (supervisor && !supervisor->IsVoter());
  };
  arguments.store.asks_second_member =
      supervisor && !has_one_endpoint && GetRecovery(arguments) == EtcdRecovery::kNone;
  arguments.store.credentials = process->credentials();
  if (!arguments.etcd_credentials_directory.empty()) {
    ARROW_ASSIGN_OR_RAISE(arguments.store.credentials,
                          HostCredentials::Load(arguments.etcd_credentials_directory));
  }
  arguments.store.stop_token = store_stop.get_token();
  const auto store = CreateEtcdControlStore(arguments.store);
  arguments.coordinator.process = process->options();
  if (supervisor) {
    arguments.coordinator.process.counter_readers["is_etcd_voter"] = [&supervisor] {
      return supervisor->IsVoter();
    };
    arguments.coordinator.process.counter_readers["needs_etcd_rebuild"] = [&supervisor] {
      return supervisor->NeedsRebuild();
    };
    arguments.coordinator.process.counter_readers["etcd_damage_count"] = [&supervisor] {
      return supervisor->GetDamageCount();
    };
    arguments.coordinator.process.counter_readers["is_etcd_leader"] = [&supervisor] {
      return supervisor->IsLeader();
    };
  }
  std::optional<StoreProbe> store_probe;
  if (!supervisor) {
    store_probe.emplace(arguments.store);
    arguments.coordinator.process.counter_readers["can_read_etcd"] = [&store_probe] {
      return store_probe->HasReadLog();
    };
  }
  const auto coordinator =
      Coordinator::Start(process->runtime(), process->transport(), *store, arguments.coordinator);
  process->RunUntilSignal([&] { store_stop.request_stop(); });
  return exit_status;
}

void AddEtcdOptions(CLI::App& command, CoordinatorArguments& arguments) {
  CLI::Option* endpoints =
      command
          .add_option("--etcd-endpoints", arguments.store.endpoints,
                      "The client addresses of an external etcd, separated by commas")
          ->delimiter(',')
          ->check(MakeAddressValidator())
          ->type_name("HOST:PORT");
  command
      .add_option("--etcd-credentials", arguments.etcd_credentials_directory,
                  "A directory with ca.pem, cert.pem and key.pem for the external etcd; by default "
                  "--credentials")
      ->type_name("DIR")
      ->needs(endpoints);
  command.add_option("--etcd-prefix", arguments.store.key_prefix, "The prefix of all etcd keys")
      ->capture_default_str();
  CLI::Option* trust =
      command
          .add_flag("--etcd-trust-directory", arguments.trusts_etcd_directory,
                    "Recovery: vote at once, although another coordinator is unreachable. Loses "
                    "batches if --dir was restored from a copy")
          ->excludes(endpoints);
  command
      .add_flag("--etcd-sole-survivor", arguments.is_sole_survivor,
                "Recovery: rebuild etcd from --dir alone, after the other coordinators' "
                "directories are lost. Can lose the latest batches")
      ->excludes(endpoints)
      ->excludes(trust);
}

}  // namespace

void AddCoordinatorCommand(CLI::App& app) {
  auto arguments = std::make_shared<CoordinatorArguments>();
  CLI::App& command =
      AddCommand(app, "coordinator", "Run one coordinator, with its etcd member, until SIGTERM",
                 "buftree coordinator --id 0 --dir /var/lib/buftree/coordinator \\\n"
                 "    --coordinators db0:7000,db1:7000,db2:7000 --credentials /etc/buftree/db0",
                 [arguments] { return RunCoordinator(*arguments); });
  AddServerOptions(command, arguments->server);
  command
      .add_option("--dir", arguments->server.process.data_directory,
                  "The data directory of the bundled etcd member")
      ->type_name("DIR");
  command
      .add_option("--listen", arguments->server.network.listen_address,
                  "Where to listen; by default this coordinator's entry in --coordinators. The "
                  "bundled etcd member takes the next three ports")
      ->check(MakeAddressValidator())
      ->type_name("HOST:PORT");
  command
      .add_option("--replication-factor", arguments->coordinator.replication_factor,
                  "Copies of all data; fixed when the cluster is created")
      ->capture_default_str();
  command
      .add_option("--group-size", arguments->coordinator.group_size,
                  "Nodes per routing group, or 0 for none; fixed when the cluster is created")
      ->capture_default_str();
  AddCoordinatorTuningOptions(command, arguments->coordinator);
  AddEtcdOptions(command, *arguments);
}

}  // namespace buftree
