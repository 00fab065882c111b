#include "net/heartbeat_sender.h"

#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "net/rpc.pb.h"

namespace buftree {
namespace {

TEST(HeartbeatSenderTest, NamesItsProcessInEveryHeartbeat) {
  AsioRuntime runtime;
  const auto peer = OpenTcpTransport(runtime).ValueOrDie();
  int heartbeat_count = 0;
  peer->SetHandlers({.on_frame = [&](const std::string& /*peer*/, const Frame& frame) {
    wire::RpcEnvelope envelope;
    EXPECT_TRUE(envelope.ParseFromString(frame.header));
    EXPECT_EQ(envelope.kind(), wire::RpcEnvelope::KIND_PROBE_REPLY);
    EXPECT_EQ(envelope.body(), "coordinator:1");
    if (++heartbeat_count == 3) runtime.Stop();
  }});
  const auto sender = HeartbeatSender::Start({.advertised_address = "coordinator:1"},
                                             {peer->GetAddress()}, std::chrono::milliseconds(1));
  ASSERT_TRUE(sender.ok());
  runtime.Run();
  EXPECT_GE(heartbeat_count, 3);
}

}  // namespace
}  // namespace buftree
