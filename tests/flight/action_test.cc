#include <deque>

#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "flight/flight_fixture.h"
#include "flight/http2_frames.h"

namespace buftree {
namespace {

using ActionTest = FlightFixture;

TEST_F(ActionTest, ManagesTablesAndSessions) {
  const Json description = *CallAction("describe_table", R"({"table": "notes", "version": 1})");
  EXPECT_EQ(description["table"], "notes");
  EXPECT_EQ(description["schema"]["key"], Json({"id"}));
  EXPECT_EQ((*CallAction("list_tables", ""))["tables"], Json::array({description}));
  EXPECT_EQ(*CallAction("open_session", R"({"session": "s"})"),
            Json({{"attempt", 3}, {"next_counter", 0}}));
  EXPECT_EQ(*CallAction("confirm", R"({"sequences": [4, 2]})"), Json::object());
  EXPECT_THAT(RunOnGateway([&] { return gateway_.confirmed; }), testing::ElementsAre(2, 4));
  EXPECT_EQ(*CallAction("status", "{}"), Json({{"is_ready", true}}));
  EXPECT_EQ(*CallAction("drop_table", R"({"table": "notes"})"), Json::object());
  EXPECT_EQ((*CallAction("list_tables", "{}"))["tables"], Json::array());
  EXPECT_EQ(client_->ListActions()->size(), 24);
}

TEST_F(ActionTest, RejectsMalformedRequests) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"explode", "{}", "unknown action 'explode'"},
      {"status", "{", "not valid JSON"},
      {"status", "\xff", "not valid JSON"},
      {"status", "[]", "must be a JSON object"},
      {"status", R"({"version": 2})", "protocol version 2"},
      {"status", R"({"tabel": "x"})", "unknown field \"tabel\""},
      {"status", std::string(100'000, '[') + std::string(100'000, ']'), "depth"},
      {"status", std::string(3 * kMiB, ' '), "the limit is"},
      {"drop_table", R"({"table": 1})", "\"table\" that is a string"},
      {"describe_table", R"({"table": "größe 100%"})", "'größe 100%' does not exist"},
      {"describe_table", R"({"table": ")" + std::string(100'000, 'x') + "\"}", "table 'xxx"},
      {"confirm", R"({"sequences": [-1]})", "non-negative integers"},
      {"subscribe", R"({"stream": "1x", "sequences": []})", "\"stream\""},
      {"create_table", R"({"table": "t", "schema": {"key": ["op"],
           "columns": [{"name": "op", "type": "int8"}]}})",
       "'op' is reserved"}};
  for (const auto& [name, body, text] : cases) {
    EXPECT_THAT(CallAction(name, body).status(), IsGatewayError("invalid: ", text));
  }
  EXPECT_THAT(client_->PollFlightInfo(arrow::flight::FlightDescriptor::Command("{}")).status(),
              IsGatewayError("invalid: ", "PollFlightInfo is not supported"));
}

TEST_F(ActionTest, ClosesAConnectionWhenTooManyRepliesAreUnread) {
  using namespace std::string_literals;
  // The SETTINGS frame sets the stream window to 0, so no call can receive its reply.
  std::string requests = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\6\4\0\0\0\0\0\0\4\0\0\0\0"s;
  for (int stream_id = 1; stream_id < 2000; stream_id += 2) {
    requests += MakeRequestFrame(stream_id, "ListActions");
  }
  asio::io_context context;
  std::deque<std::pair<asio::ip::tcp::socket, std::string>> clients;
  const auto add_client = [&] {
    auto& [socket, received] = clients.emplace_back(context, "");
    socket.connect({asio::ip::address_v4::loopback(), static_cast<uint16_t>(server_->GetPort())});
    asio::write(socket, asio::buffer(requests));
    asio::async_read(socket, asio::dynamic_buffer(received),
                     [&](const asio::error_code&, size_t) { context.stop(); });
  };
  // The limit is 4,096.
  for (int index = 0; index < 5; ++index) add_client();
  context.run_for(std::chrono::minutes(1));
  EXPECT_TRUE(context.stopped());
  EXPECT_TRUE(CallAction("status", "{}").ok());
}

}  // namespace
}  // namespace buftree
