#pragma once

#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "io/asio_runtime.h"
#include "net/tcp_transport.h"

namespace buftree {

// Tells the Rpc of a few peers that this process runs, from a thread and connections that do
// nothing else. The thread needs so little CPU time that it runs promptly on an overloaded machine,
// where a network thread does not. See journal/liveness.md.
class HeartbeatSender {
 public:
  // `options` are those of the transport whose advertised address the peers call.
  static Result<std::unique_ptr<HeartbeatSender>> Start(TcpOptions options,
                                                        std::vector<std::string> peers,
                                                        Duration interval);
  HeartbeatSender(const HeartbeatSender&) = delete;
  HeartbeatSender& operator=(const HeartbeatSender&) = delete;
  ~HeartbeatSender() { runtime_.Stop(); }

 private:
  HeartbeatSender() = default;

  void SendHeartbeats();

  std::vector<std::string> peers_;
  Duration interval_{};
  Frame heartbeat_;
  AsioRuntime runtime_;
  std::unique_ptr<Transport> transport_;
  std::jthread thread_;
};

}  // namespace buftree
