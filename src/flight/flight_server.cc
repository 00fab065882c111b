#include "flight/flight_server.h"

#include <netinet/tcp.h>

#include <chrono>
#include <set>
#include <thread>
#include <utility>

#include "flight/flight_service.h"
#include "flight/grpc_connection.h"
#include "flight/server_context.h"
#include "io/asio_runtime.h"
#include "net/tcp_socket.h"

namespace buftree {
namespace {

// Without a reservation, a call holds up to its window, and a connection one write.
constexpr size_t kMemoryPerCall = 128 * kKiB;
constexpr size_t kMemoryPerConnection = 256 * kKiB;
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
            .remove_connection = [this](const auto& connection) { connections_.erase(connection); },
            // Higher than the limit on calls, so that excess calls are refused and not queued.
            .max_stream_count = static_cast<uint32_t>(2 * max_call_count_)} {}

  ~FlightServerImpl() override { Shutdown(); }

  Status Listen(const std::string& address) {
    ARROW_ASSIGN_OR_RAISE(const HostPort host_port, HostPort::Parse(address));
    ARROW_ASSIGN_OR_RAISE(acceptor_, OpenListener(runtime_.GetContext(), host_port));
    port_ = acceptor_.local_endpoint().port();
    AcceptConnection();
    thread_ = std::thread([this] { runtime_.Run(); });
    return Status::OK();
  }

  int GetPort() const override { return port_; }

  void Shutdown() override {
    if (!thread_.joinable()) return;
    runtime_.Stop();
    thread_.join();
    asio::error_code ignored_error;
    std::ignore = acceptor_.close(ignored_error);
    for (const auto& connection : std::exchange(connections_, {})) connection->Close();
    context_.DestroyTasks();
  }

 private:
  void AcceptConnection() {
    acceptor_.async_accept([this](const asio::error_code& error, Socket socket) {
      if (error) return runtime_.Schedule(kAcceptRetryDelay, [this] { AcceptConnection(); });
      if (connections_.size() < max_connection_count_ && ConfigureSocket(socket)) {
        const auto connection =
            std::make_shared<GrpcConnection>(connection_context_, std::move(socket));
        connections_.insert(connection);
        connection->Start();
      }
      AcceptConnection();
    });
  }

  Task<> ServeCall(std::shared_ptr<GrpcCall> call) {
    if (call_count_ >= max_call_count_) {
      call->Finish(
          MakeRefusal("the gateway has reached its limit of ", max_call_count_, " open calls"));
      co_return;
    }
    ++call_count_;
    call->Finish(co_await ServeFlightCall(context_, call));
    --call_count_;
  }

  const size_t max_call_count_;
  const size_t max_connection_count_;
  AsioRuntime runtime_;
  ServerContext context_;
  GrpcConnection::Context connection_context_;
  asio::ip::tcp::acceptor acceptor_{runtime_.GetContext()};
  std::set<std::shared_ptr<GrpcConnection>> connections_;
  size_t call_count_ = 0;
  int port_ = 0;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<FlightServer>> FlightServer::Start(Runtime& runtime, Gateway& gateway,
                                                          const FlightServerOptions& options) {
  auto server = std::make_unique<FlightServerImpl>(runtime, gateway, options.memory_bytes);
  ARROW_RETURN_NOT_OK(server->Listen(options.address));
  return server;
}

}  // namespace buftree
