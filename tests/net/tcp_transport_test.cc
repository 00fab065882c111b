#include "net/tcp_transport.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <deque>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "os/temporary_directory.h"
#include "security/credential_issuer.h"
#include "sim_runtime/random.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using testing::ElementsAre;

struct Endpoint {
  Endpoint(AsioRuntime& runtime, const TcpOptions& options)
      : transport(OpenTcpTransport(runtime, options).ValueOrDie()),
        address(transport->GetAddress()) {
    transport->SetHandlers({[this](const std::string& peer, Frame frame) {
                              last_sender = peer;
                              frames.push_back(std::move(frame));
                            },
                            [this](const std::string& peer) { hints.push_back(peer); }});
  }

  std::unique_ptr<Transport> transport;
  std::string address;
  std::string last_sender;
  std::vector<Frame> frames;
  std::vector<std::string> hints;
};

Frame MakeBulkFrame(size_t size) { return {"bulk", {MakeBytes(std::string(size, 'x'))}}; }

// All endpoints share one event loop, which runs on the test's thread inside RunUntil.
class TcpTransportTest : public testing::Test {
 protected:
  Endpoint& AddEndpoint(const TcpOptions& options = {}) {
    return endpoints_.emplace_back(runtime_, options);
  }

  void RunUntil(const std::function<bool()>& is_done) {
    const Time deadline = runtime_.GetTime() + 60s;
    while (!is_done()) {
      ASSERT_LT(runtime_.GetTime(), deadline);
      runtime_.GetContext().run_one_for(10ms);
    }
  }

  // Connects a plain socket to `server` and sends `handshake`, then `bytes`.
  tcp::socket ConnectRawSocket(const Endpoint& server, const Handshake& handshake,
                               std::string_view bytes = "") {
    tcp::socket socket(runtime_.GetContext());
    socket.connect({asio::ip::address_v4::loopback(), HostPort::Parse(server.address)->port});
    asio::write(socket, asio::buffer(&handshake, sizeof(handshake)));
    asio::write(socket, asio::buffer(bytes));
    return socket;
  }

  void RunUntilClosed(tcp::socket& socket) {
    std::string received;
    bool is_closed = false;
    asio::async_read(socket, asio::dynamic_buffer(received),
                     [&](const asio::error_code&, size_t) { is_closed = true; });
    RunUntil([&] { return is_closed; });
  }

  void ExpectDelivery(Endpoint& sender, const std::string& peer, Endpoint& receiver, Frame frame) {
    receiver.frames.clear();
    sender.transport->Send(peer, frame);
    ASSERT_NO_FATAL_FAILURE(RunUntil([&] { return !receiver.frames.empty(); }));
    EXPECT_TRUE(receiver.frames[0].header == frame.header);
    EXPECT_TRUE(
        std::ranges::equal(receiver.frames[0].payloads, frame.payloads, {}, ViewBytes, ViewBytes));
  }

  TlsContext MakeContext(const std::string& authority_name,
                         const std::vector<std::string>& host_names,
                         TlsPeers peers = TlsPeers::kProcesses) {
    const std::filesystem::path directory = directory_.path() / authority_name;
    EXPECT_TRUE(IssueCredentials({.directory = directory, .hosts = {host_names}}).ok());
    return *MakeTlsContext(*HostCredentials::Load(GetHostDirectory(directory, host_names[0])),
                           peers);
  }

  void ExpectRejection(const TlsContext& client_tls, const TlsContext& server_tls) {
    Endpoint& client = AddEndpoint({.tls = client_tls});
    const Endpoint& server = AddEndpoint({.tls = server_tls});
    client.transport->Send(server.address, {"secret"});
    RunUntil([&] { return !client.hints.empty(); });
    EXPECT_EQ(client.transport->GetCounters().sent_bytes, 0);
    EXPECT_TRUE(server.frames.empty());
  }

  TemporaryDirectory directory_;
  AsioRuntime runtime_;
  std::deque<Endpoint> endpoints_;
};

Handshake MakeClientHandshake(Channel channel) {
  return {.role = Handshake::Role::kClient, .channel = channel, .peer_id = 1};
}

class FrameShapeTest : public TcpTransportTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(UsesTls, FrameShapeTest, testing::Bool());

TEST_P(FrameShapeTest, DeliversEveryFrameShapeInBothDirections) {
  const TlsContext tls =
      GetParam() ? MakeContext("authority", {"localhost", "127.0.0.1"}) : nullptr;
  Endpoint& client = AddEndpoint({.tls = tls});
  Endpoint& server = AddEndpoint({.listen_address = "localhost:0", .tls = tls});
  SeededRandom random(1);
  Frame many_payloads;
  for (size_t index = 0; index < kMaxFramePayloadCount; ++index) {
    many_payloads.payloads.push_back(MakeBytes(random.GenerateString(index % 40)));
  }
  for (const Frame& frame :
       {Frame{}, Frame{"header"}, Frame{random.GenerateString(kMiB)}, many_payloads,
        Frame{"", {MakeBytes(random.GenerateString(kMaxFrameBytes))}}}) {
    ExpectDelivery(client, server.address, server, frame);
    ExpectDelivery(server, server.last_sender, client, frame);
    EXPECT_EQ(client.last_sender, server.address);
  }
  EXPECT_EQ(client.transport->GetCounters().connection_count, 2);
  EXPECT_GT(client.transport->GetCounters().sent_bytes, kMaxFrameBytes);
  EXPECT_EQ(client.transport->GetCounters().sent_bytes,
            server.transport->GetCounters().received_bytes);
  ExpectDelivery(client, client.address, client, {"to itself"});
}

TEST_P(FrameShapeTest, SeparatesFramesThatArriveTogether) {
  const TlsContext tls = GetParam() ? MakeContext("authority", {"127.0.0.1"}) : nullptr;
  Endpoint& client = AddEndpoint({.tls = tls});
  const Endpoint& server = AddEndpoint({.tls = tls});
  SeededRandom random(1);
  // The reads end at every offset of a prefix and of a short body.
  std::vector<std::string> headers(3000);
  for (std::string& header : headers) {
    header = random.GenerateString(random.GenerateBelow(random.GenerateBool(0.1) ? 600 : 60));
    client.transport->Send(server.address, {header});
  }
  RunUntil([&] { return server.frames.size() == headers.size(); });
  EXPECT_TRUE(std::ranges::equal(server.frames, headers, {}, &Frame::header));
}

TEST_F(TcpTransportTest, DeliversToItsOwnAddressWithoutASocket) {
  Endpoint& endpoint = AddEndpoint();
  ExpectDelivery(endpoint, endpoint.address, endpoint, MakeBulkFrame(kMiB));
  EXPECT_EQ(endpoint.last_sender, endpoint.address);
  EXPECT_EQ(endpoint.transport->GetCounters().connection_count, 0);
}

// Returns the descriptor of this process's socket that is connected to `peer`, or -1.
int FindConnectedSocket(const tcp::endpoint& peer) {
  constexpr int kMaxDescriptor = 1024;
  for (int descriptor = 0; descriptor < kMaxDescriptor; ++descriptor) {
    tcp::endpoint endpoint;
    socklen_t size = endpoint.capacity();
    if (getpeername(descriptor, endpoint.data(), &size) == 0 && endpoint == peer) return descriptor;
  }
  return -1;
}

TEST_F(TcpTransportTest, SmallChannelDelaysAcknowledgementsAfterALateReply) {
  Endpoint& server = AddEndpoint({.timeouts = {.connect = 1h}});
  const tcp::socket socket = ConnectRawSocket(server, MakeClientHandshake(Channel::kSmall),
                                              ViewBytes(EncodeFrame({"request"})[0]));
  RunUntil([&] { return !server.frames.empty(); });
  // After a quick reply, the kernel would delay them by itself.
  const Time reply_time = runtime_.GetTime() + 300ms;
  RunUntil([&] { return runtime_.GetTime() > reply_time; });
  const int descriptor = FindConnectedSocket(socket.local_endpoint());
  int is_quick = 1;
  socklen_t size = sizeof is_quick;
  ASSERT_EQ(setsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_quick, size), 0);

  server.transport->Send(server.last_sender, {"reply"});
  RunUntil([&] { return server.transport->GetCounters().sent_bytes > 0; });
  ASSERT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_quick, &size), 0);
  EXPECT_EQ(is_quick, 0);
}

TEST_F(TcpTransportTest, TlsRejectsPeersWithoutValidCertificates) {
  const TlsContext valid = MakeContext("authority", {"127.0.0.1"});
  ExpectRejection(nullptr, valid);
  ExpectRejection(valid, nullptr);
  ExpectRejection(valid, MakeContext("other", {"127.0.0.1"}));
  // This client does not verify the server, so the rejection is the server's.
  ExpectRejection(MakeContext("other", {"127.0.0.1"}, TlsPeers::kHttp1Clients), valid);
  ExpectRejection(valid, MakeContext("authority", {"localhost"}));
}

TEST_F(TcpTransportTest, ConnectionsBeyondTheTlsHandshakeLimitWait) {
  const TcpOptions options{.tls = MakeContext("authority", {"127.0.0.1"}),
                           .max_tls_handshake_count = 1,
                           .timeouts = {.connect = 1h}};
  Endpoint& client = AddEndpoint(options);
  Endpoint& server = AddEndpoint(options);
  Endpoint& other_server = AddEndpoint(options);
  tcp::socket silent_socket(runtime_.GetContext());
  silent_socket.connect({asio::ip::address_v4::loopback(), HostPort::Parse(server.address)->port});
  client.transport->Send(server.address, {"waiting"});
  for (int index = 0; index < 100; ++index) {
    ExpectDelivery(client, other_server.address, other_server, {"unaffected"});
  }
  EXPECT_TRUE(server.frames.empty());
  silent_socket.close();
  RunUntil([&] { return server.frames.size() == 1; });
}

TEST_F(TcpTransportTest, TlsHandshakeTimesOut) {
  const Endpoint& server =
      AddEndpoint({.tls = MakeContext("authority", {"127.0.0.1"}), .timeouts = {.connect = 50ms}});
  tcp::socket socket(runtime_.GetContext());
  socket.connect({asio::ip::address_v4::loopback(), HostPort::Parse(server.address)->port});
  RunUntilClosed(socket);
  EXPECT_EQ(server.transport->GetCounters().connection_count, 0);
}

TEST_F(TcpTransportTest, SmallFramePassesBulkFramesThatWaitForReceiveMemory) {
  Endpoint& client = AddEndpoint();
  TcpOptions options{.timeouts = {.connect = 1h, .silence = 1h}};
  options.bulk_limits.receive_bytes = kMiB;
  Endpoint& server = AddEndpoint(options);
  // This connection sends only the start of a frame, and so keeps all the receive memory.
  tcp::socket socket = ConnectRawSocket(server, MakeClientHandshake(Channel::kBulk),
                                        ViewBytes(EncodeFrame(MakeBulkFrame(kMiB))[0]));
  RunUntil([&] { return server.transport->GetCounters().received_bytes > 0; });

  for (int index = 0; index < 4; ++index)
    client.transport->Send(server.address, MakeBulkFrame(kMiB));
  for (int index = 0; index < 100; ++index)
    ExpectDelivery(client, server.address, server, {"small"});
  EXPECT_LT(server.transport->GetCounters().received_bytes, 10 * kKiB);
  server.frames.clear();
  socket.close();
  RunUntil([&] { return server.frames.size() == 4; });
}

TEST_F(TcpTransportTest, DropsFramesBeyondTheSendLimits) {
  TcpOptions options;
  options.bulk_limits.send_bytes_per_peer = 3 * kMiB + kKiB;
  options.bulk_limits.send_bytes = 5 * kMiB + kKiB;
  Endpoint& client = AddEndpoint(options);
  Endpoint& first = AddEndpoint();
  Endpoint& second = AddEndpoint();
  for (Endpoint* server : {&first, &second}) {
    client.transport->Send(server->address, MakeBulkFrame(kMaxFrameBytes + 1));
    for (int index = 0; index < 9; ++index) {
      client.transport->Send(server->address, MakeBulkFrame(kMiB));
    }
  }
  RunUntil([&] { return first.frames.size() == 3 && second.frames.size() == 2; });
  // Nothing else was queued, and the memory is available again.
  ExpectDelivery(client, first.address, first, MakeBulkFrame(3 * kMiB));
  ExpectDelivery(client, second.address, second, MakeBulkFrame(2 * kMiB));
}

TEST_F(TcpTransportTest, ReconnectsToARestartedServer) {
  Endpoint& client = AddEndpoint();
  std::string address;
  {
    AsioRuntime server_runtime;
    Endpoint server(server_runtime, {});
    address = server.address;
    client.transport->Send(address, {"before"});
    RunUntil([&] {
      server_runtime.GetContext().poll();
      return !server.frames.empty();
    });
  }
  RunUntil([&] { return !client.hints.empty(); });
  EXPECT_THAT(client.hints, ElementsAre(address));
  ExpectDelivery(client, address, AddEndpoint({.listen_address = address}), {"after"});
}

TEST_F(TcpTransportTest, ReportsUnreachablePeersOutsideSend) {
  Endpoint& client = AddEndpoint({.timeouts = {.connect = 100ms}});
  const tcp::endpoint free_port(asio::ip::address_v4::loopback(), 0);
  tcp::socket not_listening(runtime_.GetContext(), free_port);
  tcp::acceptor not_answering(runtime_.GetContext(), free_port);
  const std::vector<std::string> peers{
      "no port", "#1234", HostPort{"127.0.0.1", not_listening.local_endpoint().port()}.ToString(),
      HostPort{"127.0.0.1", not_answering.local_endpoint().port()}.ToString()};
  for (const std::string& peer : peers) client.transport->Send(peer, {"frame"});
  EXPECT_TRUE(client.hints.empty());
  RunUntil([&] { return client.hints.size() == peers.size(); });
  EXPECT_THAT(client.hints, testing::UnorderedElementsAreArray(peers));
}

TEST_F(TcpTransportTest, MalformedInputClosesOnlyItsConnection) {
  Endpoint& client = AddEndpoint();
  Endpoint& server = AddEndpoint({.timeouts = {.connect = 1h, .silence = 1h}});
  ExpectDelivery(client, server.address, server, {"before"});
  const Handshake valid = MakeClientHandshake(Channel::kSmall);
  Handshake future_version = valid;
  ++future_version.version;
  std::string damaged_body(ViewBytes(EncodeFrame({"header"})[0]));
  damaged_body.back() ^= 1;
  const std::string too_large(ViewBytes(EncodeFrame(MakeBulkFrame(kMiB))[0]));
  for (const auto& [handshake, bytes] :
       {std::pair(future_version, std::string()), std::pair(valid, std::string(100, 'x')),
        std::pair(valid, damaged_body), std::pair(valid, too_large)}) {
    tcp::socket socket = ConnectRawSocket(server, handshake, bytes);
    RunUntilClosed(socket);
  }
  EXPECT_EQ(server.frames.size(), 1);
  ExpectDelivery(client, server.address, server, {"after"});
  EXPECT_TRUE(client.hints.empty());
}

TEST_F(TcpTransportTest, ClosesAPeerThatStopsInsideAFrame) {
  Endpoint& server = AddEndpoint({.timeouts = {.connect = 1h, .silence = 200ms}});
  tcp::socket socket = ConnectRawSocket(server, MakeClientHandshake(Channel::kBulk),
                                        ViewBytes(EncodeFrame(MakeBulkFrame(kMiB))[0]));
  RunUntilClosed(socket);
  EXPECT_EQ(server.transport->GetCounters().connection_count, 0);
}

TEST_F(TcpTransportTest, ClosesIdleConnectionsAndReconnects) {
  Endpoint& client = AddEndpoint({.idle_timeout = 1s});
  Endpoint& server = AddEndpoint();
  ExpectDelivery(client, server.address, server, {"before"});
  RunUntil([&] { return server.transport->GetCounters().connection_count == 0; });
  EXPECT_EQ(client.transport->GetCounters().connection_count, 0);
  ExpectDelivery(client, server.address, server, {"after"});
}

TEST_F(TcpTransportTest, RefusesConnectionsBeyondThePeerLimit) {
  Endpoint& client = AddEndpoint();
  Endpoint& server = AddEndpoint({.max_peer_count = 0});
  client.transport->Send(server.address, {"frame"});
  RunUntil([&] { return !client.hints.empty(); });
  EXPECT_TRUE(server.frames.empty());
}

TEST_F(TcpTransportTest, ValidatesAddresses) {
  for (const char* address : {"", "host", ":1", "host:", "host:65536", "host:1x"}) {
    EXPECT_TRUE(HostPort::Parse(address).status().IsInvalid()) << address;
  }
  EXPECT_EQ(HostPort::Parse("[::1]:80")->ToString(), "[::1]:80");
  const Endpoint& server = AddEndpoint();
  EXPECT_THAT(OpenTcpTransport(runtime_, {.listen_address = server.address}).status().message(),
              testing::HasSubstr("cannot listen on " + server.address));
  EXPECT_EQ(AddEndpoint({.advertised_address = "example:9000"}).address, "example:9000");
}

}  // namespace
}  // namespace buftree
