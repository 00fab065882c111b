#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/task.h"
#include "flight/budget.h"

namespace buftree {

enum class ResetReason : uint8_t { kLimit, kDeadline };

// The HTTP/2 stream below a GrpcCall.
class Http2Stream {
 public:
  // Lets the client send `byte_count` more bytes.
  virtual void GrantWindow(size_t byte_count) = 0;
  // Has GrpcCall::TakeOutput called when the client can receive.
  virtual void ResumeOutput() = 0;
  // Sends the response headers now. Otherwise they precede the first message, and a call without
  // one has only trailers.
  virtual void StartResponse() = 0;
  virtual void Reset(ResetReason reason) = 0;
  virtual bool AssignConnection(uint64_t owner, size_t max_connection_count) = 0;

 protected:
  ~Http2Stream() = default;
};

// The server side of one gRPC call, on one event loop. The client can send only kWindowBytes beyond
// the messages that the handler has asked for, and the handler learns a message's size first.
class GrpcCall {
 public:
  static constexpr size_t kWindowBytes = 16 * kKiB;
  static constexpr Duration kPollInterval = std::chrono::milliseconds(250);

  struct Headers {
    std::string method;
    std::string authorization;
    bool requests_heartbeats = false;
    bool is_retry = false;
    bool is_grpc_go = false;
    std::optional<Duration> timeout;
  };

  GrpcCall(Runtime& runtime, Headers headers, Http2Stream& stream);

  // For the handler.

  const std::string& GetMethod() const { return headers_.method; }
  const std::string& GetAuthorization() const { return headers_.authorization; }
  bool RequestsHeartbeats() const { return headers_.requests_heartbeats; }
  // Returns whether the client's gRPC library has sent this call before, by its `retryPolicy`.
  bool IsRetry() const { return headers_.is_retry; }
  bool IsGrpcGo() const { return headers_.is_grpc_go; }
  bool IsClosed() const { return stream_ == nullptr; }
  // Returns whether the client's `grpc-timeout` has passed.
  bool IsExpired() const {
    return headers_.timeout && runtime_.GetTime() - start_time_ >= *headers_.timeout;
  }
  // Returns a thread-safe equivalent of IsClosed that may outlive the call.
  std::function<bool()> MakeClosedPredicate() const;

  // Returns whether, within `timeout`, the next input step has become possible: GetMessageSize or,
  // after BeginMessage, TakeMessage.
  Task<bool> WaitForInput(Duration timeout);

  // Returns the size of the next message, or nothing if the client has closed its writing side.
  Result<std::optional<size_t>> GetMessageSize() const;

  // Allocates the next message and lets the client send it. REQUIRES: GetMessageSize has a value.
  Status BeginMessage();

  // Returns the message in a mutable, aligned buffer.
  Result<Bytes> TakeMessage();

  // Sends the response headers. Once they arrive, a client's `retryPolicy` does not repeat the
  // call.
  void DisableRetries();

  // Queues the concatenation of `parts` as one message, and returns its size.
  size_t QueueMessage(std::vector<Bytes> parts);
  bool HasQueuedOutput() const { return !output_.empty(); }

  // Waits until the connection has taken the queued messages, which `memory` covers. Resets the
  // call if CheckTransferTime fails.
  Task<Status> WaitForOutput(const Budget::Reservation& memory);

  // WaitForOutput, which then releases `memory`.
  Task<Status> FlushOutput(Budget::Reservation memory);

  // QueueMessage and FlushOutput, for a small message.
  Task<Status> WriteMessage(std::vector<Bytes> parts);

  // Returns a refusal if a message transfer that began at `start_time` has taken too long. The
  // limit is short while other calls wait for the budget of `memory`.
  Status CheckTransferTime(Time start_time, const Budget::Reservation& memory) const;

  // Sends `status` after the queued messages.
  void Finish(Status status);

  // Ends the call at once, without a status.
  void Reset(ResetReason reason = ResetReason::kLimit);

  // Counts the connection as `owner`'s, unless it has an owner. Returns false if `owner` already
  // has `max_connection_count` others. A connection without an owner is closed after a timeout.
  bool AssignConnection(uint64_t owner, size_t max_connection_count);

  // For the connection.

  void AppendInput(std::string_view data);
  void EndInput();
  // Moves queued bytes to `buffer`, and returns their number.
  size_t TakeOutput(std::span<uint8_t> buffer);
  const std::optional<Status>& GetFinalStatus() const { return final_status_; }
  void DetachStream();

 private:
  bool HasInput() const;
  uint32_t ReadLengthPrefix() const;

  Runtime& runtime_;
  const Headers headers_;
  const Time start_time_ = runtime_.GetTime();
  Http2Stream* stream_;
  const std::shared_ptr<std::atomic<bool>> is_closed_ = std::make_shared<std::atomic<bool>>(false);
  Notifier input_changed_;
  Notifier output_changed_;

  std::string lookahead_;  // Received bytes that are not in `message_`.
  Bytes message_;          // Between BeginMessage and TakeMessage.
  size_t missing_bytes_ = 0;
  bool is_input_ended_ = false;

  std::deque<Bytes> output_;
  size_t output_offset_ = 0;  // Within the first element of `output_`.
  std::optional<Status> final_status_;
};

// Parses the value of a `grpc-timeout` header, such as "250m". Returns nothing if it is malformed.
std::optional<Duration> ParseGrpcTimeout(std::string_view text);

}  // namespace buftree
