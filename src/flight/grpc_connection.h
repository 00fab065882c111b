#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "flight/grpc_call.h"
#include "net/byte_stream.h"

struct nghttp2_session;

namespace buftree {

// Carries gRPC calls over one HTTP/2 connection. It replaces the gRPC library's server, which
// buffers a whole message before it applies a size limit; see journal/gateways.md.
class GrpcConnection : public std::enable_shared_from_this<GrpcConnection> {
 public:
  // Shared by all connections of an event loop, and outlives them.
  struct Context {
    Runtime& runtime;
    // The handler must eventually call GrpcCall::Finish.
    std::function<void(std::shared_ptr<GrpcCall>)> start_call;
    std::function<void(const std::shared_ptr<GrpcConnection>&)> remove_connection;
    // Runs after each read, and may close any connection.
    std::function<void()> limit_backlog;
    uint32_t max_stream_count;
    // The sum of GetBacklogCount over the open connections.
    size_t backlog_count = 0;
    std::vector<uint8_t> read_buffer = std::vector<uint8_t>(256 * kKiB);
    size_t large_write_count = 0;
    // Of the open connections, by owner.
    std::map<uint64_t, size_t> connection_counts;
  };

  GrpcConnection(Context& context, std::unique_ptr<ByteStream> stream);
  ~GrpcConnection();

  void Start();

  // Returns the number of streams and unsent frames. A client that reads nothing makes it grow,
  // because even a refused call stays until its status is sent.
  size_t GetBacklogCount() const { return backlog_count_; }

  // Of the first call that was admitted.
  std::optional<uint64_t> owner() const { return owner_; }

  // Has the connection closed after a timeout, unless a call assigns it to an owner before that.
  void RemoveOwner();

  // Sends GOAWAY, which tells the client the calls that were not started, and then calls Close.
  void Terminate();

  // Closes the socket and every call. Idempotent.
  void Close();

 private:
  class Stream;
  struct Callbacks;

  GrpcCall* FindCall(int32_t stream_id) const;
  void StartSession();
  void ReleaseQuota();
  void ReadInput();
  void ScheduleFlush();
  void FlushOutput();
  void CountBacklog();

  Context& context_;
  const std::unique_ptr<ByteStream> stream_;
  bool is_started_ = false;
  bool is_closed_ = false;
  std::optional<uint64_t> owner_;
  nghttp2_session* session_ = nullptr;
  std::map<int32_t, std::unique_ptr<Stream>> streams_;
  GrpcCall::Headers request_headers_;  // Of the header block that is being received.
  std::string output_;
  bool is_flushing_ = false;
  size_t backlog_count_ = 0;
};

}  // namespace buftree
