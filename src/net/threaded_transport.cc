#include "net/threaded_transport.h"

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

#include "io/asio_runtime.h"

namespace buftree {
namespace {

// The memory of a waiting frame beyond its contents.
constexpr size_t kFrameOverheadBytes = 256;

class ThreadedTransport final : public Transport {
 public:
  ThreadedTransport(Runtime& runtime, FrameResponder responder)
      : runtime_(runtime), responder_(std::move(responder)) {}

  ~ThreadedTransport() override {
    if (!thread_.joinable()) return;
    network_runtime_.Stop();
    thread_.request_stop();
    thread_.join();
  }

  Status Start(const TcpOptions& options) {
    max_waiting_bytes_ = options.bulk_limits.receive_bytes;
    ARROW_ASSIGN_OR_RAISE(transport_, OpenTcpTransport(network_runtime_, options));
    thread_ = std::jthread([this](const std::stop_token& stop_token) { RunThread(stop_token); });
    return Status::OK();
  }

  void SetHandlers(Handlers handlers) override { handlers_ = std::move(handlers); }

  void Send(const std::string& peer, Frame frame) override {
    network_runtime_.Post([this, peer, frame = std::move(frame)]() mutable {
      transport_->Send(peer, std::move(frame));
    });
  }

  const std::string& GetAddress() const override { return transport_->GetAddress(); }

  NetworkCounters GetCounters() const override {
    const std::scoped_lock lock(mutex_);
    return counters_;
  }

 private:
  void RunThread(const std::stop_token& stop_token) {
    const auto forward_frame = [this, stop_token](const std::string& peer, Frame frame) {
      if (auto reply = responder_ ? responder_(frame) : std::nullopt) {
        transport_->Send(peer, *std::move(reply));
      }
      ForwardFrame(peer, std::move(frame), stop_token);
    };
    const auto forward_disconnect = [this](const std::string& peer) {
      runtime_.Post([this, peer] {
        if (handlers_.on_disconnect) handlers_.on_disconnect(peer);
      });
    };
    transport_->SetHandlers({.on_frame = forward_frame, .on_disconnect = forward_disconnect});
    network_runtime_.Run();
  }

  void ForwardFrame(const std::string& peer, Frame frame, const std::stop_token& stop_token) {
    const size_t byte_count = CountFrameBytes(frame) + kFrameOverheadBytes;
    std::unique_lock lock(mutex_);
    frame_taken_.wait(lock, stop_token, [this] { return waiting_bytes_ < max_waiting_bytes_; });
    waiting_bytes_ += byte_count;
    counters_ = transport_->GetCounters();
    lock.unlock();
    runtime_.Post([this, peer, byte_count, frame = std::move(frame)]() mutable {
      ReleaseBytes(byte_count);
      if (handlers_.on_frame) handlers_.on_frame(peer, std::move(frame));
    });
  }

  void ReleaseBytes(size_t byte_count) {
    const std::scoped_lock lock(mutex_);
    waiting_bytes_ -= byte_count;
    frame_taken_.notify_one();
  }

  Runtime& runtime_;
  const FrameResponder responder_;
  Handlers handlers_;
  size_t max_waiting_bytes_ = 0;

  AsioRuntime network_runtime_;
  std::unique_ptr<Transport> transport_;  // Runs on `network_runtime_`.

  mutable std::mutex mutex_;
  std::condition_variable_any frame_taken_;
  // Guarded by `mutex_`.
  size_t waiting_bytes_ = 0;
  NetworkCounters counters_;

  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Transport>> OpenThreadedTransport(Runtime& runtime,
                                                         const TcpOptions& options,
                                                         FrameResponder responder) {
  auto transport = std::make_unique<ThreadedTransport>(runtime, std::move(responder));
  ARROW_RETURN_NOT_OK(transport->Start(options));
  return transport;
}

}  // namespace buftree
