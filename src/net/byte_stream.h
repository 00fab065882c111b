#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include <asio/buffer.hpp>
#include <asio/ip/tcp.hpp>

#include "base/status.h"

namespace buftree {

using Socket = asio::ip::tcp::socket;

// A TCP connection, with or without TLS. It may have one read and one write pending. A handler runs
// from a later event loop callback, and must keep the stream and its buffers alive until then.
class ByteStream {
 public:
  using Handler = std::move_only_function<void(const asio::error_code&, size_t byte_count)>;
  using StatusHandler = std::move_only_function<void(Status)>;
  using ChunkHandler =
      std::move_only_function<void(const asio::error_code&, std::span<const uint8_t> chunk)>;

  virtual ~ByteStream() = default;

  // Performs the TLS handshake, if there is one. It must succeed before any read or write.
  virtual void Start(StatusHandler handler) = 0;

  // These two transfer at least one byte, unless they are given none.
  virtual void ReadSome(asio::mutable_buffer buffer, Handler handler) = 0;
  virtual void WriteSome(const std::vector<asio::const_buffer>& buffers, Handler handler) = 0;

  // Reads what has arrived, which may be nothing. Several streams may share `scratch`, so that an
  // idle one holds no buffer. The chunk is valid until `handler` returns.
  virtual void ReadChunk(std::span<uint8_t> scratch, ChunkHandler handler) = 0;

  // Fails the pending operations. Idempotent.
  virtual void Close() = 0;

  // Has the kernel hold its next acknowledgement for up to 40 ms, so that a write can carry it.
  // After an idle time, it would otherwise send one at once in a packet of its own.
  void DelayAcknowledgement();

  // These two transfer all of `buffer`.
  void Read(asio::mutable_buffer buffer, Handler handler);
  void Write(asio::const_buffer buffer, Handler handler);

 private:
  virtual Socket& GetSocket() = 0;
};

std::unique_ptr<ByteStream> MakePlaintextStream(Socket socket);

}  // namespace buftree
