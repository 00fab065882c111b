#include "net/tcp_transport.h"

#include <algorithm>
#include <array>
#include <format>
#include <unordered_map>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "net/tcp_connection.h"
#include "os/machine.h"

namespace buftree {
namespace {

using asio::ip::tcp;

// Timeouts are counted in these intervals, not read from the clock, so that a process that was
// paused does not take its own pause for the silence of its peers.
constexpr Duration kTimeoutCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMinWarningInterval = std::chrono::seconds(1);
// Starts the name of a peer that connected to this process.
constexpr char kAcceptedPeerPrefix = '#';

class TcpTransport final : public Transport {
 public:
  TcpTransport(AsioRuntime& runtime, const TcpOptions& options, tcp::acceptor acceptor,
               std::string address)
      : runtime_(runtime),
        options_(options),
        acceptor_(std::move(acceptor)),
        address_(std::move(address)),
        budgets_{ChannelBudget(options.small_limits), ChannelBudget(options.bulk_limits)} {
    AcceptNextSocket();
    CheckTimeouts();
  }

  ~TcpTransport() override {
    for (const auto& [name, peer] : peers_) CloseConnections(peer);
  }

  void SetHandlers(Handlers handlers) override { handlers_ = std::move(handlers); }
  const std::string& GetAddress() const override { return address_; }
  NetworkCounters GetCounters() const override { return counters_; }

  bool IsReceivingFrame(const std::string& name) const override {
    const auto peer = peers_.find(name);
    return peer != peers_.end() &&
           peer->second[std::to_underlying(Channel::kBulk)]->IsReceivingBody();
  }

  void Send(const std::string& name, Frame frame) override {
    if (!IsWithinFrameLimits(frame)) {
      LogWarning(std::format("dropped an oversized frame of {} bytes and {} payloads for {}",
                             CountFrameBytes(frame), frame.payloads.size(), name));
      return;
    }
    if (name == address_) {
      runtime_.Post([this, frame = std::move(frame)]() mutable {
        if (handlers_.on_frame) handlers_.on_frame(address_, std::move(frame));
      });
      return;
    }
    if (!peers_.contains(name)) {
      if (name.starts_with(kAcceptedPeerPrefix)) {
        PostDisconnectHint(name);
        return;
      }
      ConnectPeer(name);
    }
    const Channel channel = SelectChannel(frame);
    if (!peers_.at(name)[std::to_underlying(channel)]->Send(std::move(frame))) {
      LogWarning(std::format("dropped a frame for {}: the send queue is full", name));
    }
  }

 private:
  // Indexed by Channel. The connections of a peer close together.
  using Peer = std::array<std::shared_ptr<TcpConnection>, kChannelCount>;

  static void CloseConnections(const Peer& peer) {
    for (const auto& connection : peer) connection->Close();
  }

  Peer& FindOrAddPeer(const std::string& name) {
    const auto [entry, is_new] = peers_.try_emplace(name);
    for (size_t index = 0; is_new && index < kChannelCount; ++index) {
      entry->second[index] = std::make_shared<TcpConnection>(
          static_cast<Channel>(index), budgets_[index], counters_,
          TcpConnection::Handlers{
              [this, name](Frame frame) {
                if (handlers_.on_frame) handlers_.on_frame(name, std::move(frame));
              },
              [this, name](const Status& reason) { DisconnectPeer(name, reason); }});
    }
    return entry->second;
  }

  void ConnectPeer(const std::string& address) {
    Handshake handshake{.role = Handshake::Role::kClient, .peer_id = runtime_.GenerateRandom()};
    const Peer& peer = FindOrAddPeer(address);
    for (size_t index = 0; index < kChannelCount; ++index) {
      handshake.channel = static_cast<Channel>(index);
      ConnectSocket(runtime_.GetContext(), address, handshake, options_.timeouts, options_.tls,
                    [this, address, connection = peer[index]](Result<EstablishedSocket> result) {
                      if (connection->IsClosed()) return;
                      if (result.ok()) {
                        connection->AttachStream(std::move(result->stream));
                      } else {
                        DisconnectPeer(address, result.status());
                      }
                    });
    }
  }

  void AcceptNextSocket() {
    is_accept_paused_ = options_.tls && handshake_count_ >= options_.max_tls_handshake_count;
    if (is_accept_paused_) return;
    acceptor_.async_accept([this](const asio::error_code& error, Socket socket) {
      if (error) {
        LogWarning("cannot accept a connection: " + error.message());
        runtime_.Schedule(kAcceptRetryDelay, [this] { AcceptNextSocket(); });
        return;
      }
      if (peers_.size() + handshake_count_ < options_.max_peer_count) {
        ++handshake_count_;
        asio::error_code ignored_error;
        const asio::ip::address origin = socket.remote_endpoint(ignored_error).address();
        AcceptHandshake(
            std::move(socket), options_.timeouts, options_.tls,
            [this, origin](auto result) { AddAcceptedSocket(origin, std::move(result)); });
      } else {
        LogWarning(std::format("refused a connection at {} peers", options_.max_peer_count));
      }
      AcceptNextSocket();
    });
  }

  void AddAcceptedSocket(const asio::ip::address& origin, Result<EstablishedSocket> result) {
    --handshake_count_;
    if (is_accept_paused_) AcceptNextSocket();
    if (!result.ok()) {
      LogFailure("a connecting peer at " + origin.to_string(), result.status());
      return;
    }
    const Handshake& handshake = result->peer_handshake;
    const Peer& peer = FindOrAddPeer(std::format("{}{:x}", kAcceptedPeerPrefix, handshake.peer_id));
    TcpConnection& connection = *peer[std::to_underlying(handshake.channel)];
    if (!connection.IsConnected()) connection.AttachStream(std::move(result->stream));
  }

  void DisconnectPeer(const std::string& name, const Status& reason) {
    LogFailure(name, reason);
    PostDisconnectHint(name);
    CloseConnections(peers_.extract(name).mapped());
  }

  void PostDisconnectHint(const std::string& name) {
    runtime_.Post([this, name] {
      if (handlers_.on_disconnect) handlers_.on_disconnect(name);
    });
  }

  void CheckTimeouts() {
    std::vector<std::pair<std::string, Status>> expired_peers;
    for (const auto& [name, peer] : peers_) {
      if (Status status = CheckPeerTimeouts(peer); !status.ok()) {
        expired_peers.emplace_back(name, std::move(status));
      }
      for (const auto& connection : peer) connection->AddElapsedTime(kTimeoutCheckInterval);
    }
    for (const auto& [name, reason] : expired_peers) DisconnectPeer(name, reason);
    runtime_.Schedule(kTimeoutCheckInterval, [this] { CheckTimeouts(); });
  }

  Status CheckPeerTimeouts(const Peer& peer) const {
    Duration idle_time = Duration::max();
    for (const auto& connection : peer) {
      const Duration silence = connection->GetTimeSinceReceive();
      if (!connection->IsConnected() && silence > options_.timeouts.connect) {
        return Status::IOError("connection set-up timed out");
      }
      if (connection->IsReceivingBody() && silence > options_.timeouts.silence) {
        return Status::IOError("the peer stopped in the middle of a frame");
      }
      idle_time = std::min({idle_time, silence, connection->GetTimeSinceSend()});
    }
    return idle_time > options_.idle_timeout ? Status::IOError("idle timeout") : Status::OK();
  }

  // Network errors are routine, and the layers above report their effects.
  void LogFailure(const std::string& name, const Status& reason) {
    const std::string message = std::format("disconnected from {}: {}", name, reason.message());
    if (reason.IsIOError()) {
      spdlog::debug(message);
    } else {
      LogWarning(message);
    }
  }

  void LogWarning(const std::string& message) {
    if (runtime_.GetTime() < next_warning_time_) return;
    next_warning_time_ = runtime_.GetTime() + kMinWarningInterval;
    spdlog::warn(message);
  }

  AsioRuntime& runtime_;
  const TcpOptions options_;
  tcp::acceptor acceptor_;
  const std::string address_;
  Handlers handlers_;
  NetworkCounters counters_;
  std::array<ChannelBudget, kChannelCount> budgets_;
  std::unordered_map<std::string, Peer> peers_;
  size_t handshake_count_ = 0;
  bool is_accept_paused_ = false;
  Time next_warning_time_ = Time::min();
};

}  // namespace

Result<std::unique_ptr<Transport>> OpenTcpTransport(AsioRuntime& runtime,
                                                    const TcpOptions& options) {
  ARROW_ASSIGN_OR_RAISE(HostPort address, HostPort::Parse(options.listen_address));
  ARROW_ASSIGN_OR_RAISE(tcp::acceptor acceptor,
                        OpenListener(runtime.GetContext(), address, options.allows_remote_peers));
  address.port = acceptor.local_endpoint().port();
  if (!options.advertised_address.empty()) {
    ARROW_ASSIGN_OR_RAISE(address, HostPort::Parse(options.advertised_address));
  } else if (acceptor.local_endpoint().address().is_unspecified()) {
    return Status::Invalid("listening on ", options.listen_address,
                           " requires an advertised address");
  }
  RaiseOpenFileLimit();
  return std::make_unique<TcpTransport>(runtime, options, std::move(acceptor), address.ToString());
}

}  // namespace buftree
