#include "net/peer_version.h"

#include <format>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <asio/io_context.hpp>

#include "net/tcp_socket.h"

namespace buftree {
namespace {

using testing::HasSubstr;

TEST(PeerVersionTest, SingleProcessIsTheMajority) {
  EXPECT_TRUE(CheckPeerVersions({}, TcpOptions()).ok());
}

TEST(PeerVersionTest, UnreachablePeersLeaveNoMajority) {
  // An address without a port fails without a connection.
  const std::vector<std::string> addresses = {"first", "second"};
  EXPECT_THAT(CheckPeerVersions(addresses, TcpOptions()).message(), HasSubstr("only 1 of 3"));
}

TEST(PeerVersionTest, PeerThatSendsNoHandshakeIsAnError) {
  asio::io_context context;
  const auto listener =
      OpenListener(context, {.host = "127.0.0.1", .port = 0}, /*allows_remote_peers=*/false);
  ASSERT_TRUE(listener.ok());
  const std::vector addresses = {std::format("127.0.0.1:{}", listener->local_endpoint().port())};
  EXPECT_THAT(CheckPeerVersions(addresses, TcpOptions()).message(), HasSubstr(addresses.front()));
}

}  // namespace
}  // namespace buftree
