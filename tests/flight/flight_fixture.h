#pragma once

#include <chrono>
#include <future>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include <arrow/api.h>
#include <arrow/flight/client.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "flight/fake_gateway.h"
#include "flight/flight_server.h"
#include "io/asio_runtime.h"

namespace buftree {

MATCHER_P2(IsGatewayError, prefix, text, "") {
  *result_listener << arg.ToString();
  return arg.message().starts_with(prefix) && arg.message().contains(text);
}

inline void CheckOk(const Status& status) {
  if (!status.ok()) status.Abort();
}

// Rows of the table "notes", with the ids [first_id, first_id + row_count).
inline std::shared_ptr<arrow::RecordBatch> MakeNotes(int64_t first_id, int64_t row_count,
                                                     size_t text_bytes = 10) {
  arrow::Int64Builder ids;
  arrow::StringBuilder texts;
  for (int64_t id = first_id; id < first_id + row_count; ++id) {
    CheckOk(ids.Append(id));
    CheckOk(texts.Append(std::string(text_bytes, static_cast<char>('a' + id % 26))));
  }
  return arrow::RecordBatch::Make(arrow::schema({arrow::field("id", arrow::int64(), false),
                                                 arrow::field("text", arrow::utf8())}),
                                  row_count, {*ids.Finish(), *texts.Finish()});
}

// A FlightServer over a FakeGateway with the table "notes", and Arrow's Flight client.
class FlightFixture : public testing::Test {
 protected:
  using Json = nlohmann::json;
  using Upload = arrow::flight::FlightClient::DoPutResult;

  // One encoder, 4 MiB of incoming messages and 8 MiB of outgoing ones.
  static constexpr size_t kMemoryBytes = 64 * kMiB;

  explicit FlightFixture(size_t memory_bytes = kMemoryBytes)
      : server_(*FlightServer::Start(runtime_, gateway_, {"127.0.0.1:0", memory_bytes})),
        thread_([this] { runtime_.Run(); }),
        client_(*arrow::flight::FlightClient::Connect(
            *arrow::flight::Location::ForGrpcTcp("127.0.0.1", server_->GetPort()))) {
    CheckOk(CallAction("create_table", R"({"table": "notes", "schema": {"key": ["id"], "columns":
        [{"name": "id", "type": "int64"}, {"name": "text", "type": "string"}]}})")
                .status());
  }

  ~FlightFixture() override {
    server_->Shutdown();
    runtime_.Stop();
    thread_.join();
  }

  // Runs `function` on the gateway's event loop.
  template <typename Function>
  auto RunOnGateway(Function function) {
    std::packaged_task task([&] {
      gateway_.changed.NotifyAll();
      return function();
    });
    auto result = task.get_future();
    runtime_.Post(std::move(task));
    return result.get();
  }

  template <typename Predicate>
  void WaitUntil(Predicate is_ready) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(2);
    while (!RunOnGateway(is_ready)) {
      BUFTREE_CHECK(std::chrono::steady_clock::now() < deadline);
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }

  Result<Json> CallAction(const std::string& name, const std::string& body) {
    ARROW_ASSIGN_OR_RAISE(const auto results, client_->DoAction({name, MakeBytes(body)}));
    ARROW_ASSIGN_OR_RAISE(const auto result, results->Next());
    ARROW_RETURN_NOT_OK(results->Drain());
    return Json::parse(ViewBytes(result->body));
  }

  Result<Upload> BeginUpload(const std::string& command,
                             const std::shared_ptr<arrow::Schema>& schema,
                             const arrow::flight::FlightCallOptions& options = {}) {
    return client_->DoPut(options, arrow::flight::FlightDescriptor::Command(command), schema);
  }

  static Status WriteMarker(const Upload& upload) {
    ARROW_RETURN_NOT_OK(upload.writer->WriteMetadata(MakeBytes(R"({"commit": true})")));
    return upload.writer->DoneWriting();
  }

  static Result<Json> ReadAcknowledgement(const Upload& upload) {
    Json reply;
    for (Bytes metadata; upload.reader->ReadMetadata(&metadata).ok() && metadata != nullptr;) {
      reply = Json::parse(ViewBytes(metadata));
    }
    ARROW_RETURN_NOT_OK(upload.writer->Close());
    return reply;
  }

  Result<Json> Submit(const arrow::RecordBatchVector& messages,
                      const std::string& command = R"({"table": "notes"})",
                      const arrow::flight::FlightCallOptions& options = {}) {
    ARROW_ASSIGN_OR_RAISE(const Upload upload,
                          BeginUpload(command, messages.front()->schema(), options));
    for (const auto& rows : messages) ARROW_RETURN_NOT_OK(upload.writer->WriteRecordBatch(*rows));
    std::ignore = WriteMarker(upload);  // Closing the writer reports the gateway's error.
    return ReadAcknowledgement(upload);
  }

  // Returns the packed entries of a committed batch, in segment order.
  std::string GetCommittedEntries(size_t batch_index) {
    std::string entries;
    for (const Segment& segment :
         RunOnGateway([&] { return gateway_.committed.at(batch_index).segments; })) {
      CheckOk(DecodeSegment(ViewBytes(segment.contents), 0, entries));
    }
    return entries;
  }

  AsioRuntime runtime_;
  FakeGateway gateway_{runtime_};
  std::unique_ptr<FlightServer> server_;
  std::thread thread_;
  std::unique_ptr<arrow::flight::FlightClient> client_;
};

}  // namespace buftree
