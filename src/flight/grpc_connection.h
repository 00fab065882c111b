#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <asio/ip/tcp.hpp>

#include "base/runtime.h"
#include "flight/grpc_call.h"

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
    uint32_t max_stream_count;
    std::vector<uint8_t> read_buffer = std::vector<uint8_t>(256 * kKiB);
  };

  GrpcConnection(Context& context, asio::ip::tcp::socket socket);
  ~GrpcConnection();

  void Start();

  // Closes the socket and every call. Idempotent.
  void Close();

 private:
  class Stream;
  struct Callbacks;

  void AwaitInput();
  void ReadInput();
  void ScheduleFlush();
  void FlushOutput();

  Context& context_;
  asio::ip::tcp::socket socket_;
  nghttp2_session* session_ = nullptr;
  std::map<int32_t, std::unique_ptr<Stream>> streams_;
  std::string request_path_;  // Of the header block that is being received.
  std::string output_;
  bool is_flushing_ = false;
};

}  // namespace buftree
