#include <algorithm>
#include <atomic>
#include <format>
#include <ranges>

#include <arrow/util/compression.h>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>

#include "flight/flight_fixture.h"

namespace buftree {
namespace {

// Forwards one loopback connection, but no more than `limit_bytes` from its client.
class StallingProxy {
 public:
  StallingProxy(int server_port, size_t limit_bytes) {
    asio::co_spawn(context_, Serve(server_port, limit_bytes), asio::detached);
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~StallingProxy() { context_.stop(); }

  int GetPort() const { return port_; }
  bool IsStalled() const { return is_stalled_; }

 private:
  using Socket = asio::ip::tcp::socket;

  static asio::awaitable<void> Forward(Socket& input, Socket& output, size_t limit_bytes) {
    std::vector<char> buffer(16 * kKiB);
    for (size_t total_bytes = 0; total_bytes < limit_bytes;) {
      const size_t size = co_await input.async_read_some(asio::buffer(buffer));
      total_bytes += co_await asio::async_write(output, asio::buffer(buffer, size));
    }
  }

  asio::awaitable<void> Serve(int server_port, size_t limit_bytes) {
    co_await acceptor_.async_accept(client_);
    server_.connect({asio::ip::address_v4::loopback(), static_cast<uint16_t>(server_port)});
    asio::co_spawn(context_, Forward(server_, client_, SIZE_MAX), asio::detached);
    co_await Forward(client_, server_, limit_bytes);
    is_stalled_ = true;
  }

  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  const int port_ = acceptor_.local_endpoint().port();
  Socket client_{context_};
  Socket server_{context_};
  std::atomic<bool> is_stalled_ = false;
  std::jthread thread_;
};

class UploadTest : public FlightFixture {
 protected:
  static std::string MakeCommand(uint64_t counter) {
    return std::format(R"({{"table": "notes", "session": "s", "attempt": 3, "counter": {}}})",
                       counter);
  }

  void ExpectOnlyAborts(size_t abort_count) {
    WaitUntil([&] { return gateway_.aborted.size() == abort_count; });
    EXPECT_TRUE(
        RunOnGateway([&] { return gateway_.committed.empty() && gateway_.uploads.empty(); }));
  }
};

TEST_F(UploadTest, StoresEveryRowOfALargeBatchInOrderedSegments) {
  constexpr size_t kSegmentBytes = 256 * kKiB;
  RunOnGateway([&] { gateway_.segment_bytes = kSegmentBytes; });
  const Json reply = *Submit({MakeNotes(0, 30'000, 100), MakeNotes(0, 0), MakeNotes(30'000, 7)});
  EXPECT_EQ(reply, Json({{"sequence", 1}, {"operations", 30'007}, {"has_queries", false}}));

  Stamp expected_stamp = 0;
  const std::string entries = GetCommittedEntries(0);
  for (const Entry entry : EntryRange(entries)) ASSERT_EQ(entry.stamp, expected_stamp++);
  EXPECT_EQ(expected_stamp, 30'007);
  for (const Segment& segment : RunOnGateway([&] { return gateway_.committed[0].segments; })) {
    EXPECT_LE(segment.packed_bytes, kSegmentBytes * 5 / 4);
  }
}

TEST_F(UploadTest, InvalidBatchIsRefusedIfItsTableWasReplaced) {
  const auto rows = MakeNotes(0, 1);
  const Upload upload = *BeginUpload(MakeCommand(0), rows->schema());
  CheckOk(upload.writer->WriteRecordBatch(*rows));
  WaitUntil([&] { return gateway_.uploads.size() == 1; });
  RunOnGateway([&] { ++gateway_.tables.at("notes").id; });
  // Without the commit marker, the batch is invalid.
  EXPECT_THAT(upload.writer->Close().message(),
              testing::StartsWith("refused: the table was replaced"));
  ExpectOnlyAborts(1);
}

TEST_F(UploadTest, CommitsAnEmptyBatch) {
  EXPECT_EQ((*Submit({MakeNotes(0, 0)}))["operations"], 0);
}

TEST_F(UploadTest, AcceptsDictionaryReplacements) {
  const auto make_rows = [](const std::string& op) {
    arrow::StringDictionaryBuilder ops;
    CheckOk(ops.Append(op));
    return *(*MakeNotes(1, 1)->SelectColumns({0}))->AddColumn(0, "op", *ops.Finish());
  };
  EXPECT_EQ((*Submit({make_rows("delete"), make_rows("LOOKUP")}))["has_queries"], true);
  std::vector<EntryKind> kinds;
  const std::string entries = GetCommittedEntries(0);
  for (const Entry entry : EntryRange(entries)) kinds.push_back(entry.kind);
  EXPECT_THAT(kinds, testing::ElementsAre(EntryKind::kDelete, EntryKind::kLookup));
}

TEST_F(UploadTest, ReportsWhetherItTouchesUnreachableRanges) {
  ASSERT_TRUE(Submit({MakeNotes(5, 1)}).ok());
  const std::string key(ReadEntry(GetCommittedEntries(0).data()).key);
  RunOnGateway([&] { gateway_.unreachable_ranges.Add(KeyRange{key, key + '\0'}); });
  ASSERT_TRUE(Submit({MakeNotes(0, 5)}).ok());
  ASSERT_TRUE(Submit({MakeNotes(0, 6)}).ok());
  const auto batches = RunOnGateway([&] { return gateway_.committed; });
  EXPECT_FALSE(batches[1].summary.touches_unreachable_ranges);
  EXPECT_TRUE(batches[2].summary.touches_unreachable_ranges);
}

TEST_F(UploadTest, RefusesAnInvalidBatchWholeAndCarriesOn) {
  arrow::StringBuilder texts;
  CheckOk(texts.AppendValues({"valid", "not\xffvalid"}));
  const auto valid_rows = MakeNotes(0, 30'000, 100);
  const auto invalid_rows = arrow::RecordBatch::Make(
      valid_rows->schema(), 2, {valid_rows->column(0)->Slice(0, 2), *texts.Finish()});
  EXPECT_THAT(Submit({valid_rows, valid_rows, invalid_rows, valid_rows}, MakeCommand(0)).status(),
              IsGatewayError("invalid: ", "row 60001, column 'text': value 'not\\xffvalid'"));
  ExpectOnlyAborts(1);
  EXPECT_EQ(RunOnGateway([&] { return gateway_.aborted[0].session; }), "s");
  EXPECT_EQ((*Submit({valid_rows}))["sequence"], 1);
}

TEST_F(UploadTest, RejectsInvalidDescriptorsAndSchemas) {
  const auto rows = MakeNotes(0, 1);
  EXPECT_THAT(Submit({rows}, "notes").status(), IsGatewayError("invalid: ", "not valid JSON"));
  EXPECT_THAT(Submit({rows}, R"({"table": "notes", "session": "s", "attempt": 1})").status(),
              IsGatewayError("invalid: ", "\"counter\""));
  EXPECT_THAT(Submit({rows}, R"({"table": "other"})").status(),
              IsGatewayError("invalid: ", "'other' does not exist"));
  EXPECT_THAT(Submit({*rows->RenameColumns({"id", "Text"})}).status(),
              IsGatewayError("invalid: ", "unknown column 'Text'"));
  ExpectOnlyAborts(2);
}

TEST_F(UploadTest, RejectsOversizedCompressedAndMalformedMessages) {
  EXPECT_THAT(Submit({MakeNotes(0, 100, kMiB)}).status(),
              IsGatewayError("invalid: ", "max_chunksize"));

  arrow::flight::FlightCallOptions options;
  options.write_options.codec = *arrow::util::Codec::Create(arrow::Compression::ZSTD);
  EXPECT_THAT(Submit({MakeNotes(0, 100)}, MakeCommand(0), options).status(),
              IsGatewayError("invalid: ", "without IPC compression"));

  const auto rows = MakeNotes(0, 3);
  rows->column_data(1)->GetMutableValues<int32_t>(1)[1] = 1 << 30;
  EXPECT_THAT(Submit({rows}).status(), IsGatewayError("invalid: ", "malformed record batch"));
  ExpectOnlyAborts(3);
}

TEST_F(UploadTest, RequiresTheCommitMarkerAsTheLastMessage) {
  const auto rows = MakeNotes(0, 10);
  for (const bool has_marker : {false, true}) {
    const Upload upload = *BeginUpload(MakeCommand(0), rows->schema());
    if (has_marker) CheckOk(upload.writer->WriteMetadata(MakeBytes(R"({"commit": true})")));
    std::ignore = upload.writer->WriteRecordBatch(*rows);
    EXPECT_THAT(upload.writer->Close(), IsGatewayError("invalid: ", "commit"));
  }
  ExpectOnlyAborts(2);
}

TEST_F(UploadTest, PrefixesEachErrorClass) {
  const auto rows = MakeNotes(0, 1);
  RunOnGateway([&] { gateway_.commit_status = MakeUnknownOutcome("no leader"); });
  EXPECT_THAT(Submit({rows}).status(), IsGatewayError("unknown: ", "no leader"));
  RunOnGateway([&] { gateway_.store_status = MakeRefusal("disk is full"); });
  EXPECT_THAT(Submit({rows}).status(), IsGatewayError("refused: ", "disk is full"));
  RunOnGateway([&] { gateway_.store_status = Status::IOError("disk is broken"); });
  EXPECT_THAT(Submit({rows}).status(), IsGatewayError("failed: ", "disk is broken"));
  RunOnGateway([&] { gateway_.abort_status = MakeUnknownOutcome("may be committed"); });
  EXPECT_THAT(Submit({rows}).status(), IsGatewayError("unknown: ", "disk is broken"));
}

TEST_F(UploadTest, EncodesWhileSegmentsAreBeingStored) {
  RunOnGateway([&] {
    gateway_.segment_bytes = 64 * kKiB;
    gateway_.are_stores_paused = true;
  });
  auto reply = std::async([&] { return Submit({MakeNotes(0, 20'000)}); });
  WaitUntil([&] { return gateway_.waiting_store_count >= 5; });
  EXPECT_TRUE(RunOnGateway([&] { return gateway_.committed.empty(); }));
  RunOnGateway([&] { gateway_.are_stores_paused = false; });
  EXPECT_EQ((*reply.get())["operations"], 20'000);
}

TEST_F(UploadTest, RequestedHeartbeatsBeginBeforeTheMarker) {
  const auto rows = MakeNotes(0, 10, 100);
  arrow::flight::FlightCallOptions options;
  options.headers.emplace_back("buftree-heartbeats", "1");
  const Upload upload = *BeginUpload(R"({"table": "notes"})", rows->schema(), options);
  CheckOk(upload.writer->WriteRecordBatch(*rows));
  Bytes metadata;
  CheckOk(upload.reader->ReadMetadata(&metadata));
  EXPECT_EQ(Json::parse(ViewBytes(metadata)), Json({{"heartbeat", true}}));
  CheckOk(WriteMarker(upload));
  EXPECT_EQ((*ReadAcknowledgement(upload))["operations"], 10);
}

TEST_F(UploadTest, IdleClientsAndWaitingSuccessorsHoldNoMemory) {
  const auto rows = MakeNotes(0, 9'000, 100);
  std::vector<Upload> idle_uploads;
  std::vector<Upload> successors;
  for (uint64_t counter = 1; counter <= 20; ++counter) {
    idle_uploads.push_back(*BeginUpload(R"({"table": "notes"})", rows->schema()));
    CheckOk(idle_uploads.back().writer->WriteRecordBatch(*rows));
    successors.push_back(*BeginUpload(MakeCommand(counter), rows->schema()));
    CheckOk(successors.back().writer->WriteRecordBatch(*rows));
    CheckOk(WriteMarker(successors.back()));
  }
  Bytes metadata;
  CheckOk(successors.back().reader->ReadMetadata(&metadata));
  EXPECT_EQ(Json::parse(ViewBytes(metadata)), Json({{"pending", true}}));

  EXPECT_EQ((*Submit({rows}, MakeCommand(0)))["sequence"], 1);
  uint64_t sequence = 1;
  for (const Upload& upload : successors) {
    EXPECT_EQ((*ReadAcknowledgement(upload))["sequence"], ++sequence);
  }
  for (const Upload& upload : idle_uploads) {
    CheckOk(WriteMarker(upload));
    EXPECT_EQ((*ReadAcknowledgement(upload))["operations"], 9'000);
  }
}

TEST_F(UploadTest, SlowUploadsThatShareAnEncoderCutNoSmallSegments) {
  constexpr int64_t kMessageCount = 20;
  constexpr int64_t kMessageRowCount = 50;
  std::vector<Upload> uploads;
  uploads.reserve(3);
  while (uploads.size() < 3) {
    uploads.push_back(*BeginUpload(R"({"table": "notes"})", MakeNotes(0, 0)->schema()));
  }
  for (int64_t index = 0; index < kMessageCount; ++index) {
    for (const Upload& upload : uploads) {
      CheckOk(upload.writer->WriteRecordBatch(
          *MakeNotes(index * kMessageRowCount, kMessageRowCount, 100)));
    }
    // It commits only after the idle uploads have given up the one encoder.
    CheckOk(Submit({MakeNotes(0, 1)}).status());
  }
  CheckOk(Submit({MakeNotes(0, kMessageCount * kMessageRowCount, 100)}).status());
  for (size_t index = 0; index < uploads.size(); ++index) {
    CheckOk(WriteMarker(uploads[index]));
    CheckOk(ReadAcknowledgement(uploads[index]).status());
    EXPECT_EQ(RunOnGateway([&] { return gateway_.committed.back().segments.size(); }), 1);
    EXPECT_TRUE(GetCommittedEntries(kMessageCount + 1 + index) ==
                GetCommittedEntries(kMessageCount));
  }
}

TEST_F(UploadTest, DozensOfSlowUploadsCutAtMostOneSegmentPerMessage) {
  constexpr size_t kUploadCount = 40;
  constexpr int64_t kMessageRowCount = 150;
  std::vector<Upload> uploads;
  uploads.reserve(kUploadCount);
  while (uploads.size() < kUploadCount) {
    uploads.push_back(*BeginUpload(R"({"table": "notes"})", MakeNotes(0, 0)->schema()));
    CheckOk(uploads.back().writer->WriteRecordBatch(*MakeNotes(0, kMessageRowCount, 1000)));
    CheckOk(Submit({MakeNotes(0, 1)}).status());
  }
  size_t segment_count = 0;
  for (const Upload& upload : uploads) {
    CheckOk(upload.writer->WriteRecordBatch(*MakeNotes(kMessageRowCount, 1)));
    CheckOk(WriteMarker(upload));
    CheckOk(ReadAcknowledgement(upload).status());
    segment_count += RunOnGateway([&] { return gateway_.committed.back().segments.size(); });
  }
  EXPECT_LE(segment_count, 2 * kUploadCount);
}

TEST_F(UploadTest, PausedUploadsLeaveMemoryForTheRowsOfASlowOne) {
  const auto add_rows = [&](const Upload& upload, int64_t first_id, int64_t row_count) {
    CheckOk(upload.writer->WriteRecordBatch(*MakeNotes(first_id, row_count, 1000)));
    CheckOk(Submit({MakeNotes(0, 1)}).status());
  };
  // Ten of these leave less than 64 KiB of the 2 MiB for paused rows.
  std::vector<Upload> uploads;
  uploads.reserve(11);
  while (uploads.size() < 10) {
    uploads.push_back(*BeginUpload(R"({"table": "notes"})", MakeNotes(0, 0)->schema()));
    add_rows(uploads.back(), 0, 230);
  }
  const auto has_stored_rows = [&] {
    return std::ranges::any_of(gateway_.uploads,
                               [](const auto& entry) { return !entry.second.empty(); });
  };
  for (int try_count = 0; !RunOnGateway(has_stored_rows); ++try_count) {
    ASSERT_LT(try_count, 600);
    // The last upload keeps the encoder until another one waits for it.
    CheckOk(Submit({MakeNotes(0, 1)}).status());
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }

  uploads.push_back(*BeginUpload(R"({"table": "notes"})", MakeNotes(0, 0)->schema()));
  for (int64_t first_id = 0; first_id < 200; first_id += 10) add_rows(uploads.back(), first_id, 10);
  for (const Upload& upload : uploads | std::views::reverse) {
    CheckOk(WriteMarker(upload));
    EXPECT_EQ((*ReadAcknowledgement(upload))["operations"], &upload == &uploads.back() ? 200 : 230);
    EXPECT_LE(RunOnGateway([&] { return gateway_.committed.back().segments.size(); }), 2);
  }
}

TEST_F(UploadTest, UploadThatNeverFillsASegmentYieldsItsEncoder) {
  const auto rows = MakeNotes(0, 0);
  const Upload upload = *BeginUpload(R"({"table": "notes"})", rows->schema());
  const std::jthread writer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) CheckOk(upload.writer->WriteRecordBatch(*rows));
  });
  for (int count = 0; count < 2; ++count) EXPECT_EQ((*Submit({MakeNotes(0, 1)}))["operations"], 1);
}

TEST_F(UploadTest, ClientThatStallsInsideAMessageLosesItsMemory) {
  const auto rows = MakeNotes(0, 30'000, 100);  // Two such messages exceed the budget.
  std::optional<StallingProxy> proxy(std::in_place, server_->GetPort(), kMiB);
  const auto stalled_client = *arrow::flight::FlightClient::Connect(
      *arrow::flight::Location::ForGrpcTcp("127.0.0.1", proxy->GetPort()));
  const Upload upload = *stalled_client->DoPut(
      arrow::flight::FlightDescriptor::Command(R"({"table": "notes"})"), rows->schema());
  const std::jthread writer([&] {
    std::ignore = upload.writer->WriteRecordBatch(*rows);
    EXPECT_FALSE(upload.writer->Close().ok());
  });
  WaitUntil([&] { return proxy->IsStalled(); });

  EXPECT_EQ((*Submit({rows}))["operations"], 30'000);
  WaitUntil([&] { return gateway_.aborted.size() == 1; });
  proxy.reset();
}

TEST_F(UploadTest, ConcurrentUploadsOfEqualRowsHaveEqualDigests) {
  const auto rows = MakeNotes(0, 16'000, 100);
  std::vector<std::future<Result<Json>>> replies;
  for (int64_t split_row = 0; split_row < 16'000; split_row += 1'000) {
    replies.push_back(std::async(std::launch::async, [&, split_row] {
      return Submit({rows->Slice(0, split_row), rows->Slice(split_row)});
    }));
  }
  for (auto& reply : replies) EXPECT_EQ((*reply.get())["operations"], 16'000);
  const auto batches = RunOnGateway([&] { return gateway_.committed; });
  for (size_t index = 0; index < batches.size(); ++index) {
    EXPECT_EQ(batches[index].summary.digest, batches[0].summary.digest);
    EXPECT_TRUE(GetCommittedEntries(index) == GetCommittedEntries(0));
  }
}

TEST_F(UploadTest, ShutdownEndsAWaitingCommit) {
  auto reply = std::async([&] { return Submit({MakeNotes(0, 1)}, MakeCommand(1)); });
  WaitUntil([&] { return gateway_.waiting_commit_count == 1; });
  server_->Shutdown();
  EXPECT_FALSE(reply.get().ok());
}

}  // namespace
}  // namespace buftree
