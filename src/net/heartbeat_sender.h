#pragma once

#include <atomic>
#include <chrono>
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

  // Returns whether the thread has stood still within the last `duration`, as in a paused process:
  // for kMinSuspension if `duration` is at least twice that, and else for kMinShortSuspension. A
  // process that is short of CPU time still runs the thread. Thread-safe.
  bool WasSuspendedWithin(Duration duration) const;

  static constexpr Duration kMinSuspension = std::chrono::seconds(5);
  static constexpr Duration kMinShortSuspension = std::chrono::seconds(1);

 private:
  HeartbeatSender() = default;

  void SendHeartbeats();

  std::vector<std::string> peers_;
  Duration interval_{};
  Frame heartbeat_;
  AsioRuntime runtime_;
  std::atomic<Time> send_time_ = runtime_.GetTime();
  std::atomic<Time> resume_time_ = Time::min();
  std::atomic<Time> short_resume_time_ = Time::min();
  std::unique_ptr<Transport> transport_;
  std::jthread thread_;
};

}  // namespace buftree
