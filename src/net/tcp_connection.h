#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/runtime.h"
#include "net/byte_stream.h"
#include "net/channel_budget.h"
#include "net/frame_format.h"
#include "net/transport.h"

namespace buftree {

// Sends and receives the frames of one channel of one peer. Its pending socket operations share
// ownership of it, so its owner calls Close before releasing it.
class TcpConnection : public std::enable_shared_from_this<TcpConnection> {
 public:
  // Both run from socket completions, and neither runs after Close.
  struct Handlers {
    std::function<void(Frame)> on_frame;
    std::function<void(const Status&)> on_error;
  };

  TcpConnection(Channel channel, ChannelBudget& budget, NetworkCounters& counters,
                Handlers handlers)
      : channel_(channel), budget_(budget), counters_(counters), handlers_(std::move(handlers)) {}

  // Starts receiving, and sends the queued frames. REQUIRES: !IsConnected() && !IsClosed().
  void AttachStream(std::unique_ptr<ByteStream> stream);

  // Queues `frame`. Returns false if that would exceed a send limit.
  bool Send(Frame frame);

  void Close();

  bool IsConnected() const { return stream_ != nullptr; }
  bool IsClosed() const { return is_closed_; }
  // Returns whether it holds receive memory and waits for the rest of a frame.
  bool IsReceivingBody() const { return reserved_receive_bytes_ > 0; }

  // Adds `elapsed` to the two durations below, which traffic resets.
  void AddElapsedTime(Duration elapsed);
  Duration GetTimeSinceSend() const { return time_since_send_; }
  Duration GetTimeSinceReceive() const { return time_since_receive_; }

 private:
  // Returns a completion handler that calls `on_transferred` with the byte count on success.
  auto MakeCompletion(void (TcpConnection::*on_transferred)(size_t));

  void WriteQueuedBuffers();
  void HandleWrite(size_t size);
  void ReadAhead();
  void HandleReadAhead(size_t size);
  bool BeginBody();
  void ReadBody();
  void HandleBody(size_t size);
  // Returns false if the connection is closed afterwards.
  bool DeliverFrame();
  void CountReceivedBytes(size_t size);

  const Channel channel_;
  ChannelBudget& budget_;
  NetworkCounters& counters_;
  const Handlers handlers_;
  std::unique_ptr<ByteStream> stream_;
  bool is_closed_ = false;
  Duration time_since_send_{0};
  Duration time_since_receive_{0};

  // A write is pending whenever it is connected and `send_queue_` is not empty.
  std::deque<Bytes> send_queue_;
  // The sent bytes of the first buffer.
  size_t send_offset_ = 0;
  size_t queued_bytes_ = 0;

  // One read takes a frame's prefix and what follows it, which is all of most requests.
  std::array<char, 256> read_ahead_buffer_;
  // The part of it that has been received and not yet used.
  std::string_view buffered_;
  FramePrefix prefix_{};
  std::string body_;
  size_t body_offset_ = 0;
  size_t reserved_receive_bytes_ = 0;
};

}  // namespace buftree
