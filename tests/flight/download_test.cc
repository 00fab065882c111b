#include "flight/flight_fixture.h"

namespace buftree {
namespace {

using testing::ElementsAre;

class DownloadTest : public FlightFixture {
 protected:
  // Fills gateway_.records with `rows`.
  void StoreRecords(const std::shared_ptr<arrow::RecordBatch>& rows) {
    CheckOk(Submit({rows}).status());
    const std::string entries = GetCommittedEntries(0);
    RunOnGateway([&] {
      for (const Entry entry : EntryRange(entries)) {
        gateway_.records.emplace(entry.key, entry.value);
      }
    });
  }

  Bytes MakeResultRow(int64_t id, Stamp stamp, std::optional<uint64_t> limit = std::nullopt) {
    auto [key, value] = RunOnGateway([&] { return *std::next(gateway_.records.begin(), id); });
    if (limit) value.append(reinterpret_cast<const char*>(&*limit), sizeof *limit);
    std::string packed;
    AppendEntry({key, value, stamp, limit ? EntryKind::kLimitedResult : EntryKind::kResult},
                packed);
    return MakeBytes(std::move(packed));
  }

  Result<std::unique_ptr<arrow::flight::FlightStreamReader>> OpenStream(const std::string& ticket) {
    return client_->DoGet(arrow::flight::Ticket(ticket));
  }

  static Json ParseMetadata(const arrow::flight::FlightStreamChunk& chunk) {
    return chunk.app_metadata ? Json::parse(ViewBytes(chunk.app_metadata)) : Json::object();
  }

  static std::string FormatRow(const arrow::RecordBatch& rows, int64_t index) {
    std::string text;
    for (const auto& column : rows.columns()) text += (*column->GetScalar(index))->ToString() + ' ';
    return text;
  }
};

TEST_F(DownloadTest, RoutesRowsByStampAndEndsWhenAllBatchesHave) {
  StoreRecords(MakeNotes(0, 4, 1));
  const std::deque<ResultEvents> events = {
      {.subscribed = {{7, 200, 10}, {5, 100, 10}, {8, 210, 1}},
       .rows = {MakeResultRow(0, 100), MakeResultRow(0, 99), MakeResultRow(0, 110)}},
      {.rows = {MakeResultRow(1, 209, 3), MakeResultRow(2, 109)}, .completed_sequences = {5}},
      {.rows = {MakeResultRow(3, 105), MakeResultRow(3, 210)}},
      {.completed_sequences = {7}, .expired_sequences = {8}}};
  RunOnGateway([&] { gateway_.result_events = events; });

  const auto stream = *OpenStream(R"({"type": "results", "sequences": [5, 7, 8]})");
  EXPECT_THAT((*stream->GetSchema())->field_names(),
              ElementsAre("sequence", "op_index", "limit", "id", "text"));
  std::vector<std::string> transcript;
  for (auto chunk = *stream->Next(); chunk.data != nullptr; chunk = *stream->Next()) {
    CheckOk(chunk.data->ValidateFull());
    for (int64_t row = 0; row < chunk.data->num_rows(); ++row) {
      transcript.push_back(FormatRow(*chunk.data, row));
    }
    if (chunk.app_metadata) transcript.push_back(chunk.app_metadata->ToString());
  }
  EXPECT_THAT(transcript, ElementsAre(R"({"stream":"9007199254740993"})", "5 0 null 0 a ",
                                      "7 9 3 1 b ", "5 9 null 2 c ", R"({"complete":[5]})",
                                      "8 0 null 3 d ", R"({"complete":[7],"expired":[8]})"));
  EXPECT_EQ(RunOnGateway([&] { return gateway_.open_stream_count; }), 0);
}

TEST_F(DownloadTest, FollowedStreamSendsHeartbeatsUntilCancelled) {
  StoreRecords(MakeNotes(0, 1, 1));
  const ResultEvents events = {
      .subscribed = {{5, 100, 10}}, .rows = {MakeResultRow(0, 103)}, .completed_sequences = {5}};
  RunOnGateway([&] { gateway_.result_events = {events}; });
  const auto stream = *OpenStream(R"({"type": "results", "table": "notes", "follow": true})");
  const Json stream_id = ParseMetadata(*stream->Next())["stream"];
  EXPECT_EQ(stream->Next()->data->num_rows(), 0);

  CheckOk(
      CallAction("subscribe", Json({{"stream", stream_id}, {"sequences", {5}}}).dump()).status());
  int64_t row_count = 0;
  for (Json metadata; !metadata.contains("complete");) {
    const auto chunk = *stream->Next();
    row_count += chunk.data->num_rows();
    metadata = ParseMetadata(chunk);
  }
  EXPECT_EQ(row_count, 1);
  EXPECT_EQ(stream->Next()->data->num_rows(), 0);
  stream->Cancel();
  WaitUntil([&] { return gateway_.open_stream_count == 0; });
}

TEST_F(DownloadTest, StalledReadersDoNotBlockOthers) {
  StoreRecords(MakeNotes(0, 1, 1'000'000));
  const ResultEvents events = {.subscribed = {{5, 100, 10}}, .rows = {MakeResultRow(0, 100)}};
  RunOnGateway([&] {
    gateway_.result_events = {events};
    gateway_.repeats_results = true;
  });
  const std::string ticket = R"({"type": "results", "sequences": [5]})";
  constexpr size_t kStalledStreamCount = 10;
  std::vector<std::unique_ptr<arrow::flight::FlightStreamReader>> stalled_streams;
  while (stalled_streams.size() < kStalledStreamCount) {
    stalled_streams.push_back(*OpenStream(ticket));
  }
  WaitUntil([&] { return gateway_.open_stream_count < kStalledStreamCount; });

  const auto stream = *OpenStream(ticket);
  for (int64_t row_count = 0; row_count < 20;) {
    const auto chunk = stream->Next();
    ASSERT_TRUE(chunk.ok()) << chunk.status();
    row_count += chunk->data->num_rows();
  }
}

TEST_F(DownloadTest, ExportsInKeyOrderAndResumes) {
  const auto rows = MakeNotes(0, 1'001);
  StoreRecords(rows);
  const auto info = *client_->GetFlightInfo(arrow::flight::FlightDescriptor::Command(
      R"({"type": "export", "table": "notes", "sequence": 41})"));
  EXPECT_TRUE(info->ordered());
  EXPECT_EQ(Json::parse(info->app_metadata()), Json({{"export", "77"},
                                                     {"sequence", 41},
                                                     {"lineage", ""},
                                                     {"table_id", "0000000000000000-1"}}));

  // Reads one message per call, then resumes with its metadata.
  arrow::RecordBatchVector parts;
  for (const arrow::flight::FlightEndpoint& endpoint : info->endpoints()) {
    for (std::string ticket = endpoint.ticket.ticket;;) {
      const auto chunk = *(*OpenStream(ticket))->Next();
      if (chunk.data == nullptr) break;
      parts.push_back(chunk.data);
      ticket = chunk.app_metadata->ToString();
    }
  }
  EXPECT_EQ(parts.size(), 11);
  EXPECT_TRUE((*arrow::ConcatenateRecordBatches(parts))->Equals(*rows));
}

TEST_F(DownloadTest, ExportWithALongTicketDoesNotBlockOtherRequests) {
  RunOnGateway([&] { gateway_.segment_bytes = kMiB; });
  arrow::RecordBatchVector messages;
  for (int64_t id = 0; id < 60; ++id) messages.push_back(MakeNotes(id, 1, 1'000'000));
  CheckOk(Submit(messages).status());
  const std::string entries = GetCommittedEntries(0);
  RunOnGateway([&] {
    for (const Entry entry : EntryRange(entries)) gateway_.records.emplace(entry.key, entry.value);
  });
  const auto info = *client_->GetFlightInfo(
      arrow::flight::FlightDescriptor::Command(R"({"type": "export", "table": "notes"})"));
  const std::string padding(500 * kKiB, ' ');
  Json ticket = Json::parse(info->endpoints().front().ticket.ticket);
  ticket["upper"] = Json::parse(info->endpoints().back().ticket.ticket)["upper"];
  const auto stream = *OpenStream(ticket.dump() + padding);
  CheckOk(stream->GetSchema().status());

  // Each of the two requests reserves all of the memory for requests.
  CheckOk(CallAction("list_tables", "{}" + padding).status());
  const auto rows = stream->ToTable();
  ASSERT_TRUE(rows.ok()) << rows.status();
  EXPECT_EQ((*rows)->num_rows(), 60);
}

TEST_F(DownloadTest, RejectsMalformedTickets) {
  for (const std::string ticket :
       {"", "results", R"({"type": "rows"})", R"({"type": "results"})",
        R"({"type": "results", "sequences": []})", R"({"type": "results", "follow": true})",
        R"({"type": "export", "export": "77", "lower": "?", "upper": ""})",
        R"({"type": "export", "export": "78", "lower": "", "upper": ""})"}) {
    EXPECT_THAT(OpenStream(ticket).status(), IsGatewayError("invalid: ", "")) << ticket;
  }
}

}  // namespace
}  // namespace buftree
