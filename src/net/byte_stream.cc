#include "net/byte_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <tuple>
#include <utility>

#include <asio/post.hpp>

namespace buftree {
namespace {

class PlaintextStream final : public ByteStream {
 public:
  explicit PlaintextStream(Socket socket) : socket_(std::move(socket)) {}

  void Start(StatusHandler handler) override {
    asio::error_code error;
    const Status status =
        socket_.non_blocking(true, error) ? Status::IOError(error.message()) : Status::OK();
    asio::post(socket_.get_executor(),
               [handler = std::move(handler), status]() mutable { handler(status); });
  }

  void ReadSome(asio::mutable_buffer buffer, Handler handler) override {
    socket_.async_read_some(buffer, std::move(handler));
  }

  void WriteSome(const std::vector<asio::const_buffer>& buffers, Handler handler) override {
    socket_.async_write_some(buffers, std::move(handler));
  }

  void ReadChunk(std::span<uint8_t> scratch, ChunkHandler handler) override {
    socket_.async_wait(Socket::wait_read, [this, scratch, handler = std::move(handler)](
                                              asio::error_code error) mutable {
      const size_t size =
          error ? 0 : socket_.read_some(asio::buffer(scratch.data(), scratch.size()), error);
      handler(error == asio::error::would_block ? asio::error_code() : error, scratch.first(size));
    });
  }

  void Close() override {
    asio::error_code ignored_error;
    std::ignore = socket_.close(ignored_error);
  }

 private:
  Socket& GetSocket() override { return socket_; }

  Socket socket_;
};

// Repeats `transfer_some`, which takes a buffer and a handler, until `buffer` is used up.
template <typename Buffer, typename TransferSome>
void TransferAll(Buffer buffer, size_t offset, TransferSome transfer_some,
                 ByteStream::Handler handler) {
  transfer_some(buffer + offset, [=, handler = std::move(handler)](const asio::error_code& error,
                                                                   size_t size) mutable {
    if (error || offset + size == buffer.size()) return handler(error, offset + size);
    TransferAll(buffer, offset + size, transfer_some, std::move(handler));
  });
}

}  // namespace

void ByteStream::DelayAcknowledgement() {
  const int is_quick = 0;
  // A failure costs only a packet.
  setsockopt(GetSocket().native_handle(), IPPROTO_TCP, TCP_QUICKACK, &is_quick, sizeof is_quick);
}

void ByteStream::Read(asio::mutable_buffer buffer, Handler handler) {
  TransferAll(
      buffer, 0,
      [this](asio::mutable_buffer rest, Handler on_done) { ReadSome(rest, std::move(on_done)); },
      std::move(handler));
}

void ByteStream::Write(asio::const_buffer buffer, Handler handler) {
  TransferAll(
      buffer, 0,
      [this](asio::const_buffer rest, Handler on_done) { WriteSome({rest}, std::move(on_done)); },
      std::move(handler));
}

std::unique_ptr<ByteStream> MakePlaintextStream(Socket socket) {
  return std::make_unique<PlaintextStream>(std::move(socket));
}

}  // namespace buftree
