#include "flight/flight_server.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <thread>
#include <utility>

#include "control/quotas.h"
#include "flight/caller_scope.h"
#include "flight/flight_service.h"
#include "flight/grpc_connection.h"
#include "flight/server_context.h"
#include "io/asio_runtime.h"
#include "net/tcp_socket.h"
#include "net/tls_stream.h"
#include "security/token_store.h"

namespace buftree {
namespace {

// Without a reservation, a call holds up to its window, and a connection one write.
constexpr size_t kMemoryPerCall = 128 * kKiB;
constexpr size_t kMemoryPerConnection = 256 * kKiB;
// Streams and unsent frames, of up to 3 KiB each.
constexpr size_t kBacklogPerCall = 8;
// Of calls and of connections. Among very many tokens, each can still pipeline its batches.
constexpr size_t kMinQuotaPerToken = 32;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr int kKeepaliveSeconds = 10;
constexpr int kMaxUnsentKernelBytes = 256 * kKiB;

bool ConfigureSocket(Socket& socket) {
  const auto set_option = [&](int level, int name, int value) {
    return setsockopt(socket.native_handle(), level, name, &value, sizeof value) == 0;
  };
  return set_option(IPPROTO_TCP, TCP_NODELAY, 1) && set_option(SOL_SOCKET, SO_KEEPALIVE, 1) &&
         set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveSeconds) &&
         set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveSeconds) &&
         set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentKernelBytes);
}

class FlightServerImpl final : public FlightServer {
 public:
  FlightServerImpl(Runtime& gateway_runtime, Gateway& gateway, size_t memory_bytes)
      : max_call_count_(memory_bytes / kMemoryPerCall),
        max_connection_count_(memory_bytes / kMemoryPerConnection),
        context_(runtime_, gateway_runtime, gateway, memory_bytes),
        connection_context_{
            .runtime = runtime_,
            .start_call = [this](auto call) { context_.Spawn(ServeCall(std::move(call))); },
            .remove_connection = [this](const auto& connection) { RemoveConnection(connection); },
            .limit_backlog = [this] { LimitBacklog(); },
            // Higher than the limit on calls, so that excess calls are refused and not queued.
            .max_stream_count = static_cast<uint32_t>(2 * max_call_count_)} {}

  ~FlightServerImpl() override { Shutdown(); }

  Status Listen(const FlightServerOptions& options) {
    if (options.credentials) {
      ARROW_ASSIGN_OR_RAISE(tls_, MakeTlsContext(*options.credentials, TlsPeers::kHttp2Clients));
      ARROW_ASSIGN_OR_RAISE(tokens_, TokenStore::Open(*options.credentials));
      on_token_list_change_ = options.on_token_list_change;
      runtime_.Post([this] {
        PublishTokenOwners();
        ReloadTokens();
      });
    }
    ARROW_ASSIGN_OR_RAISE(const HostPort host_port, HostPort::Parse(options.address));
    ARROW_ASSIGN_OR_RAISE(
        acceptor_, OpenListener(runtime_.GetContext(), host_port, options.allows_remote_peers));
    port_ = acceptor_.local_endpoint().port();
    AcceptConnection();
    runtime_.Post([this] { ResetExpiredCalls(); });
    thread_ = std::thread([this] { runtime_.Run(); });
    return Status::OK();
  }

  int GetPort() const override { return port_; }

  void Shutdown() override {
    if (!thread_.joinable()) return;
    runtime_.Post([this] { TerminateConnections(); });
    thread_.join();
    context_.DestroyTasks();
    calls_.clear();
  }

 private:
  // The event loop stops when the last one is closed.
  void TerminateConnections() {
    asio::error_code ignored_error;
    std::ignore = acceptor_.close(ignored_error);
    if (connections_.empty()) return runtime_.Stop();
    for (const auto& connection : std::set(connections_)) connection->Terminate();
  }

  void RemoveConnection(const std::shared_ptr<GrpcConnection>& connection) {
    connections_.erase(connection);
    if (connections_.empty() && !acceptor_.is_open()) runtime_.Stop();
  }

  // A timer per call could not be cancelled, and would take memory until its deadline.
  void ResetExpiredCalls() {
    for (const auto& [call, caller] : calls_) {
      if (call->IsExpired()) call->Reset(ResetReason::kDeadline);
    }
    runtime_.Schedule(GrpcCall::kPollInterval, [this] { ResetExpiredCalls(); });
  }

  void AcceptConnection() {
    acceptor_.async_accept([this](const asio::error_code& error, Socket socket) {
      if (!acceptor_.is_open()) return;
      if (error) return runtime_.Schedule(kAcceptRetryDelay, [this] { AcceptConnection(); });
      if (connections_.size() < max_connection_count_ && ConfigureSocket(socket)) {
        const auto connection = std::make_shared<GrpcConnection>(
            connection_context_, MakeAcceptedStream(std::move(socket), tls_));
        connections_.insert(connection);
        connection->Start();
      }
      AcceptConnection();
    });
  }

  // Closes connections of the owner whose backlog is the largest multiple of its quota of calls.
  void LimitBacklog() {
    while (connection_context_.backlog_count > kBacklogPerCall * max_call_count_) {
      std::map<std::optional<uint64_t>, double> quota_multiples;
      for (const auto& connection : connections_) {
        const std::optional<uint64_t> owner = connection->owner();
        const size_t quota = owner ? GetQuota(max_call_count_, *owner) : kMinQuotaPerToken;
        quota_multiples[owner] +=
            static_cast<double>(connection->GetBacklogCount()) / static_cast<double>(quota);
      }
      std::ranges::max(connections_, {}, [&](const auto& connection) {
        return std::pair(quota_multiples.at(connection->owner()), connection->GetBacklogCount());
      })->Close();
    }
  }

  Result<Caller> Authenticate(const GrpcCall& call) {
    return tokens_ ? tokens_->Authenticate(call.GetAuthorization()) : Caller{};
  }

  // Also lets the connections of revoked tokens time out.
  void PublishTokenOwners() {
    std::set<uint64_t> owners;
    context_.token_callers = tokens_->GetCallers();
    for (const Caller& caller : context_.token_callers) owners.insert(GetOwnerId(caller));
    context_.token_counts = {};
    for (const uint64_t owner : owners) context_.token_counts.AddOwner(owner);
    for (const auto& connection : std::set(connections_)) {
      if (connection->owner() && !owners.contains(*connection->owner())) connection->RemoveOwner();
    }
    std::set<uint64_t> revoked_owners(
        std::from_range, tokens_->revoked_callers() | std::views::transform(GetOwnerId));
    context_.Spawn(context_.CallGateway(&Gateway::SetTokenOwners, std::move(owners),
                                        std::move(revoked_owners)));
  }

  // Also ends the open calls of revoked tokens.
  void ReloadTokens() {
    if (tokens_->Reload()) {
      on_token_list_change_(tokens_->is_expired());
      for (const auto& [call, caller] : calls_) {
        if (!Authenticate(*call).Equals(caller)) call->Reset();
      }
      PublishTokenOwners();
    }
    runtime_.Schedule(TokenStore::kReloadInterval, [this] { ReloadTokens(); });
  }

  size_t GetQuota(size_t total, uint64_t owner) const {
    return std::max(context_.token_counts.GetShare(total, owner), kMinQuotaPerToken);
  }

  Status AdmitCall(GrpcCall& call, uint64_t owner) {
    if (const size_t quota = GetQuota(max_connection_count_, owner);
        !call.AssignConnection(owner, quota)) {
      return MakeRefusal("the token's quota of ", quota, " connections to this gateway is used up");
    }
    if (calls_.size() >= max_call_count_) {
      return MakeRefusal("the gateway has reached its limit of ", max_call_count_, " open calls");
    }
    if (const size_t quota = GetQuota(max_call_count_, owner); call_counts_[owner] >= quota) {
      return MakeRefusal("the token's quota of ", quota, " open calls on this gateway is used up");
    }
    return Status::OK();
  }

  Task<> ServeCall(std::shared_ptr<GrpcCall> call) {
    const Result<Caller> caller = Authenticate(*call);
    if (!caller.ok()) {
      call->Finish(caller.status());
      co_return;
    }
    const uint64_t owner = GetOwnerId(*caller);
    if (Status status = AdmitCall(*call, owner); !status.ok()) {
      call->Finish(std::move(status));
      co_return;
    }
    ++call_counts_[owner];
    calls_.emplace(call, *caller);
    call->Finish(co_await ServeFlightCall(context_, call, *caller));
    calls_.erase(call);
    --call_counts_[owner];
  }

  const size_t max_call_count_;
  const size_t max_connection_count_;
  AsioRuntime runtime_;
  ServerContext context_;
  GrpcConnection::Context connection_context_;
  asio::ip::tcp::acceptor acceptor_{runtime_.GetContext()};
  std::set<std::shared_ptr<GrpcConnection>> connections_;
  std::map<std::shared_ptr<GrpcCall>, Caller> calls_;
  // By owner.
  std::map<uint64_t, size_t> call_counts_;
  TlsContext tls_;
  std::optional<TokenStore> tokens_;
  std::function<void(bool)> on_token_list_change_;
  int port_ = 0;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<FlightServer>> FlightServer::Start(Runtime& runtime, Gateway& gateway,
                                                          const FlightServerOptions& options) {
  auto server = std::make_unique<FlightServerImpl>(runtime, gateway, options.memory_bytes);
  ARROW_RETURN_NOT_OK(server->Listen(options));
  return server;
}

}  // namespace buftree
