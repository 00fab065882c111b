// What a generic gRPC client relies on.

#include <array>

#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "flight/flight_fixture.h"
#include "flight/grpc_call.h"
#include "flight/http2_frames.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using namespace std::string_literals;

class GrpcTest : public FlightFixture {
 protected:
  struct Frame {
    uint8_t type = 0;
    uint8_t flags = 0;
    int stream_id = 0;
    std::string payload;
  };

  GrpcTest() {
    socket_.connect({asio::ip::address_v4::loopback(), static_cast<uint16_t>(server_->GetPort())});
    WriteFrames("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + MakeFrame(kSettings, 0, 0, ""));
  }

  void WriteFrames(const std::string& frames) { asio::write(socket_, asio::buffer(frames)); }

  Frame ReadFrame(FrameType type) {
    while (true) {
      std::array<uint8_t, 9> header{};
      asio::read(socket_, asio::buffer(header));
      Frame frame{header[3], header[4], header[7] << 8 | header[8],
                  std::string(header[0] << 16 | header[1] << 8 | header[2], '\0')};
      asio::read(socket_, asio::buffer(frame.payload));
      if (frame.type == type) return frame;
    }
  }

  asio::io_context context_;
  asio::ip::tcp::socket socket_{context_};
};

TEST_F(GrpcTest, AnErrorWithoutMessagesHasOnlyTrailers) {
  WriteFrames(MakeRequestFrame(1, "DoAction"));
  EXPECT_EQ(ReadFrame(kHeaders).flags, kEndHeaders | kEndStream);
}

TEST_F(GrpcTest, AnUploadGetsHeadersBeforeItsBatch) {
  WriteFrames(MakeRequestFrame(1, "DoPut", "1H"));
  EXPECT_EQ(ReadFrame(kHeaders).flags, kEndHeaders);
}

TEST_F(GrpcTest, ACallIsCancelledAtItsTimeout) {
  WriteFrames(MakeRequestFrame(1, "DoAction", "99999999H") + MakeRequestFrame(3, "DoAction", "1m"));
  const Frame frame = ReadFrame(kReset);
  EXPECT_EQ(frame.stream_id, 3);
  EXPECT_EQ(frame.payload, "\0\0\0\x08"s);
}

TEST_F(GrpcTest, ShutdownNamesTheLastCallThatStarted) {
  WriteFrames(MakeRequestFrame(5, "DoPut", "1H"));
  ReadFrame(kHeaders);
  server_->Shutdown();
  EXPECT_EQ(ReadFrame(kGoAway).payload, "\0\0\0\5\0\0\0\0"s);
}

TEST(GrpcTimeoutTest, ParsesEveryUnit) {
  const std::map<std::string, Duration> durations = {{"2H", 2h},  {"3M", 3min}, {"4S", 4s},
                                                     {"5m", 5ms}, {"6u", 6us},  {"1500n", 2us}};
  for (const auto& [text, expected] : durations) EXPECT_EQ(ParseGrpcTimeout(text), expected);
  for (const char* text : {"", "S", "5", "-5S", "5s", "123456789S"}) {
    EXPECT_EQ(ParseGrpcTimeout(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace buftree
