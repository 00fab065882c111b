#include "net/tls_stream.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include <openssl/ssl.h>
#include <asio/post.hpp>
#include <asio/write.hpp>

#include "base/bytes.h"
#include "base/check.h"
#include "security/openssl.h"

// Asio's own TLS stream makes a system call for each 16 KiB record, and keeps four buffers for each
// idle connection. See journal/tls.md.

namespace buftree {
namespace {

// The most that one system call transfers.
constexpr size_t kReadBytes = 64 * kKiB;
constexpr size_t kWriteBytes = 128 * kKiB;
constexpr size_t kRecordOverheadBytes = 32;
// RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key, and OpenSSL does not enforce that.
constexpr size_t kRecordsPerKey = size_t{1} << 18;

// Returns a BIO that appends to `output`, so that encrypting never blocks.
BIO* CreateAppender(std::string& output) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "appender");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<std::string*>(BIO_get_data(bio))->append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  BUFTREE_CHECK(bio != nullptr);
  BIO_set_data(bio, &output);
  BIO_set_init(bio, 1);
  return bio;
}

class TlsStream final : public ByteStream {
 public:
  // `host_name` is empty on the accepting side.
  TlsStream(Socket socket, const TlsContext& context, const std::string& host_name)
      : socket_(std::move(socket)), session_(SSL_new(context.get())) {
    SSL* session = session_.get();
    BIO* input = BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE);
    BUFTREE_CHECK(session != nullptr && input != nullptr);
    SSL_set_bio(session, input, CreateAppender(queued_records_));
    SSL_set_mode(session, SSL_MODE_RELEASE_BUFFERS);
    SSL_set_read_ahead(session, 1);
    SSL_set_default_read_buffer_len(session, kReadBytes);
    if (host_name.empty()) {
      SSL_set_accept_state(session);
    } else {
      SSL_set_connect_state(session);
      has_valid_host_name_ = SSL_set1_host(session, host_name.c_str()) == 1;
    }
  }

  void Start(StatusHandler handler) override {
    asio::post(socket_.get_executor(), [this, handler = std::move(handler)]() mutable {
      asio::error_code error;
      if (socket_.non_blocking(true, error)) return handler(Status::IOError(error.message()));
      if (!has_valid_host_name_) return handler(Status::Invalid("the host name is invalid"));
      ContinueHandshake(std::move(handler));
    });
  }

  void ReadSome(asio::mutable_buffer buffer, Handler handler) override {
    if (buffer.size() > 0 && SSL_has_pending(session_.get()) == 0) {
      return WaitAndDecrypt(buffer, std::move(handler));
    }
    asio::post(socket_.get_executor(), [this, buffer, handler = std::move(handler)]() mutable {
      Decrypt(buffer, std::move(handler));
    });
  }

  void ReadChunk(std::span<uint8_t> scratch, ChunkHandler handler) override {
    ReadSome(asio::buffer(scratch.data(), scratch.size()),
             [scratch, handler = std::move(handler)](const asio::error_code& error,
                                                     size_t size) mutable {
               handler(error, scratch.first(size));
             });
  }

  void WriteSome(const std::vector<asio::const_buffer>& buffers, Handler handler) override {
    const size_t size = std::min(asio::buffer_size(buffers), kWriteBytes);
    queued_records_.reserve(size + (buffers.size() + size / SSL3_RT_MAX_PLAIN_LENGTH) *
                                       kRecordOverheadBytes);
    if (record_count_ >= kRecordsPerKey && SSL_version(session_.get()) == TLS1_3_VERSION &&
        SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
      record_count_ = 0;
    }
    size_t remaining_bytes = size;
    for (const asio::const_buffer& buffer : buffers) {
      const int part_size = static_cast<int>(std::min(buffer.size(), remaining_bytes));
      remaining_bytes -= part_size;
      record_count_ += (part_size + SSL3_RT_MAX_PLAIN_LENGTH - 1) / SSL3_RT_MAX_PLAIN_LENGTH;
      // The write below then fails.
      if (part_size > 0 && SSL_write(session_.get(), buffer.data(), part_size) != part_size)
        Close();
    }
    SendRecords([size, handler = std::move(handler)](const asio::error_code& error) mutable {
      handler(error, error ? 0 : size);
    });
  }

  void Close() override {
    asio::error_code ignored_error;
    std::ignore = socket_.close(ignored_error);
  }

 private:
  Socket& GetSocket() override { return socket_; }

  // Runs one call that may read the socket, and returns its SSL_ERROR_ code.
  template <typename Call>
  int CallSession(Call call) {
    // Another socket may have the descriptor's number by now.
    if (!socket_.is_open()) return SSL_ERROR_SYSCALL;
    ERR_clear_error();
    return SSL_get_error(session_.get(), call());
  }

  void SendRecords(std::move_only_function<void(const asio::error_code&)> handler) {
    sent_records_ = std::exchange(queued_records_, {});
    asio::async_write(socket_, asio::buffer(sent_records_),
                      [this, handler = std::move(handler)](asio::error_code error, size_t) mutable {
                        std::string().swap(sent_records_);
                        handler(socket_.is_open() ? error : asio::error::operation_aborted);
                      });
  }

  Status GetHandshakeStatus(int code) const {
    if (code == SSL_ERROR_NONE || code == SSL_ERROR_WANT_READ) return Status::OK();
    if (code != SSL_ERROR_SSL) return Status::IOError("closed during the TLS handshake");
    const long result = SSL_get_verify_result(session_.get());
    return Status::Invalid("TLS handshake failed: ", result == X509_V_OK
                                                         ? TakeOpenSslError()
                                                         : X509_verify_cert_error_string(result));
  }

  void ContinueHandshake(StatusHandler handler) {
    const int code = CallSession([this] { return SSL_do_handshake(session_.get()); });
    // After a failure, the records hold an alert that tells the peer the reason.
    SendRecords([this, code, status = GetHandshakeStatus(code),
                 handler = std::move(handler)](const asio::error_code& error) mutable {
      if (status.ok() && error) return handler(Status::IOError(error.message()));
      if (code != SSL_ERROR_WANT_READ) return handler(status);
      socket_.async_wait(Socket::wait_read, [this, handler = std::move(handler)](
                                                const asio::error_code& wait_error) mutable {
        if (wait_error) return handler(Status::IOError(wait_error.message()));
        ContinueHandshake(std::move(handler));
      });
    });
  }

  void WaitAndDecrypt(asio::mutable_buffer buffer, Handler handler) {
    socket_.async_wait(Socket::wait_read, [this, buffer, handler = std::move(handler)](
                                              const asio::error_code& error) mutable {
      error ? handler(error, 0) : Decrypt(buffer, std::move(handler));
    });
  }

  void Decrypt(asio::mutable_buffer buffer, Handler handler) {
    size_t size = 0;
    int code = SSL_ERROR_NONE;
    while (code == SSL_ERROR_NONE && size < buffer.size()) {
      const asio::mutable_buffer rest = buffer + size;
      size_t part_size = 0;
      code = CallSession(
          [&] { return SSL_read_ex(session_.get(), rest.data(), rest.size(), &part_size); });
      size += part_size;
    }
    if (code != SSL_ERROR_NONE && code != SSL_ERROR_WANT_READ) {
      // The bytes before the end of the stream are delivered first, and the next read fails.
      Close();
      if (size == 0) return handler(asio::error::connection_reset, 0);
    }
    if (size == 0 && buffer.size() > 0) return WaitAndDecrypt(buffer, std::move(handler));
    handler({}, size);
  }

  Socket socket_;
  // A read may queue records while others are being sent.
  std::string queued_records_;
  std::string sent_records_;
  const OpenSslPointer<SSL, SSL_free> session_;
  bool has_valid_host_name_ = true;
  // Sent with the current key.
  size_t record_count_ = 0;
};

}  // namespace

std::unique_ptr<ByteStream> MakeAcceptedStream(Socket socket, const TlsContext& context) {
  return MakeConnectedStream(std::move(socket), context, "");
}

std::unique_ptr<ByteStream> MakeConnectedStream(Socket socket, const TlsContext& context,
                                                const std::string& host_name) {
  if (!context) return MakePlaintextStream(std::move(socket));
  return std::make_unique<TlsStream>(std::move(socket), context, host_name);
}

}  // namespace buftree
