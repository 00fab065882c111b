#include "net/tls_stream.h"

#include <array>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <asio/io_context.hpp>

#include "os/temporary_directory.h"
#include "security/credential_issuer.h"
#include "sim_runtime/random.h"

namespace buftree {
namespace {

// Counts the KeyUpdate messages that the connections of a context receive.
void CountKeyUpdates(int is_sent, int, int content_type, const void* message, size_t, SSL*,
                     void* count) {
  if (is_sent == 0 && content_type == SSL3_RT_HANDSHAKE &&
      *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
    ++*static_cast<int*>(count);
  }
}

// Writes each byte as a TLS record of its own.
void WriteRecords(ByteStream& stream, std::string_view bytes) {
  if (bytes.empty()) return;
  std::vector<asio::const_buffer> buffers;
  for (const char& byte : bytes.substr(0, 1000)) buffers.emplace_back(&byte, 1);
  stream.WriteSome(buffers, [&stream, bytes](const asio::error_code& error, size_t byte_count) {
    ASSERT_FALSE(error);
    WriteRecords(stream, bytes.substr(byte_count));
  });
}

TEST(TlsStreamTest, BothSidesRenewTheirKeys) {
  const TemporaryDirectory directory;
  const std::string host = "127.0.0.1";
  const std::filesystem::path authority = directory.path() / "authority";
  ASSERT_TRUE(IssueCredentials({.directory = authority, .hosts = {{host}}}).ok());
  const TlsContext tls = *MakeTlsContext(*HostCredentials::Load(GetHostDirectory(authority, host)),
                                         TlsPeers::kProcesses);
  int key_update_count = 0;
  SSL_CTX_set_msg_callback(tls.get(), CountKeyUpdates);
  SSL_CTX_set_msg_callback_arg(tls.get(), &key_update_count);

  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  Socket socket(context);
  socket.connect(acceptor.local_endpoint());
  struct Side {
    std::unique_ptr<ByteStream> stream;
    std::string received;
  };
  std::array<Side, 2> sides = {{{MakeConnectedStream(std::move(socket), tls, host)},
                                {MakeAcceptedStream(acceptor.accept(), tls)}}};
  const std::string sent = SeededRandom(1).GenerateString(300'000);
  for (Side& side : sides) {
    side.received.resize(sent.size());
    side.stream->Start([&](const Status& status) {
      ASSERT_TRUE(status.ok());
      WriteRecords(*side.stream, sent);
      side.stream->Read(asio::buffer(side.received),
                        [](const asio::error_code& error, size_t) { EXPECT_FALSE(error); });
    });
  }
  context.run();
  for (const Side& side : sides) EXPECT_TRUE(side.received == sent);
  EXPECT_EQ(key_update_count, 2);
}

}  // namespace
}  // namespace buftree
