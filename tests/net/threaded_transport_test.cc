#include "net/threaded_transport.h"

#include <string>
#include <thread>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "net/rpc.pb.h"

namespace buftree {
namespace {

// Admits one waiting frame at a time.
TcpOptions MakeSmallOptions() {
  TcpOptions options;
  options.bulk_limits.receive_bytes = 1;
  return options;
}

TEST(ThreadedTransportTest, EchoesFramesInOrderOnTheEventLoop) {
  constexpr size_t kFrameCount = 100;
  AsioRuntime runtime;
  const auto server = OpenThreadedTransport(runtime, MakeSmallOptions()).ValueOrDie();
  const auto client = OpenThreadedTransport(runtime).ValueOrDie();
  server->SetHandlers({.on_frame = [&](const std::string& peer, Frame frame) {
    server->Send(peer, std::move(frame));
  }});
  std::vector<std::string> received_payloads;
  client->SetHandlers({.on_frame = [&, loop_thread = std::this_thread::get_id()](
                                       const std::string& peer, const Frame& frame) {
    EXPECT_EQ(std::this_thread::get_id(), loop_thread);
    EXPECT_EQ(peer, server->GetAddress());
    received_payloads.emplace_back(ViewBytes(frame.payloads.at(0)));
    if (received_payloads.size() == kFrameCount) runtime.Stop();
  }});
  std::vector<std::string> sent_payloads;
  for (size_t index = 0; index < kFrameCount; ++index) {
    sent_payloads.emplace_back(128 * kKiB, static_cast<char>(index));
    client->Send(server->GetAddress(), {"echo", {MakeBytes(sent_payloads.back())}});
  }
  runtime.Run();
  EXPECT_TRUE(received_payloads == sent_payloads);
  EXPECT_GT(client->GetCounters().received_bytes, kFrameCount * 128 * kKiB);
}

TEST(ThreadedTransportTest, AnswersAProbeWhileTheEventLoopIsBlocked) {
  AsioRuntime blocked_runtime;
  const auto server = OpenThreadedTransport(blocked_runtime, {}, RespondToProbe).ValueOrDie();
  AsioRuntime runtime;
  const auto client = OpenThreadedTransport(runtime).ValueOrDie();
  wire::RpcEnvelope envelope;
  client->SetHandlers({.on_frame = [&](const std::string& /*peer*/, const Frame& frame) {
    EXPECT_TRUE(envelope.ParseFromString(frame.header));
    runtime.Stop();
  }});
  envelope.set_kind(wire::RpcEnvelope::KIND_PROBE);
  envelope.add_call_ids(1);
  client->Send(server->GetAddress(), {envelope.SerializeAsString()});
  runtime.Run();
  EXPECT_EQ(envelope.kind(), wire::RpcEnvelope::KIND_PROBE_REPLY);
  EXPECT_THAT(envelope.call_ids(), testing::IsEmpty());
}

TEST(ThreadedTransportTest, ReportsAnUnreachablePeer) {
  AsioRuntime runtime;
  const auto client = OpenThreadedTransport(runtime).ValueOrDie();
  std::vector<std::string> peers;
  client->SetHandlers({.on_disconnect = [&](const std::string& peer) {
    peers.push_back(peer);
    runtime.Stop();
  }});
  client->Send("no port", {"lost"});
  runtime.Run();
  EXPECT_THAT(peers, testing::ElementsAre("no port"));
}

TEST(ThreadedTransportTest, ClosesWhileFramesWaitForTheEventLoop) {
  AsioRuntime stopped_runtime;
  auto transport = OpenThreadedTransport(stopped_runtime, MakeSmallOptions()).ValueOrDie();
  AsioRuntime runtime;
  const auto client = OpenThreadedTransport(runtime).ValueOrDie();
  bool is_disconnected = false;
  client->SetHandlers({.on_disconnect = [&](const std::string& /*peer*/) {
    is_disconnected = true;
    runtime.Stop();
  }});
  for (int index = 0; index < 3; ++index) client->Send(transport->GetAddress(), {"frame"});
  while (transport->GetCounters().received_bytes == 0) std::this_thread::yield();
  transport.reset();
  runtime.Run();
  EXPECT_TRUE(is_disconnected);
}

TEST(ThreadedTransportTest, ReturnsTheErrorOfAnInvalidAddress) {
  AsioRuntime runtime;
  EXPECT_TRUE(OpenThreadedTransport(runtime, {.listen_address = "no port"}).status().IsInvalid());
}

}  // namespace
}  // namespace buftree
