#include "flight/segment_pipeline.h"

#include <chrono>
#include <future>
#include <memory>

#include <gtest/gtest-spi.h>

#include "flight/flight_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;

// A pipeline on the gateway's event loop, beside uploads that take all memory for paused rows.
class SegmentPipelineTest : public FlightFixture {
 protected:
  // Other uploads give their memory only to one that waits for it.
  static Task<> HoldRowMemory(ServerContext& context, const bool& is_stopped) {
    Budget& budget = context.paused_rows;
    Budget::Reservation memory = co_await budget.Reserve(0, budget.capacity());
    while (!is_stopped) {
      if (budget.HasWaiters()) {
        memory = {};
        memory = co_await budget.Reserve(0, budget.capacity());
      }
      co_await Sleep(context.runtime, milliseconds(1));
    }
  }

  // Returns the number of segments. Each message is followed by a yield, as in a slow upload.
  Task<size_t> UploadSlowly(int64_t message_count) {
    ServerContext context(runtime_, runtime_, gateway_, memory_bytes_);
    bool is_stopped = false;
    TaskScope scope(runtime_);
    scope.Spawn(HoldRowMemory(context, is_stopped));
    gateway_.keeps_contents = false;
    const UploadInfo upload = *co_await gateway_.BeginUpload("notes");
    SegmentPipeline pipeline(context, upload, *context.schemas.GetTableSchema(upload.table.schema),
                             {});
    const auto rows = MakeNotes(0, 1, 33 * kKiB);
    for (int64_t count = 0; count < message_count; ++count) {
      co_await pipeline.AcquireEncoder();
      EXPECT_EQ(co_await pipeline.AddRows(*rows), Status::OK());
      co_await pipeline.YieldEncoder();
      co_await pipeline.ReserveRowMemory();
    }
    co_await pipeline.AcquireEncoder();
    co_await pipeline.ReleaseEncoder();
    EXPECT_EQ(co_await pipeline.WaitForStores(), Status::OK());
    is_stopped = true;
    while (context.paused_rows.GetAvailableAmount() != context.paused_rows.capacity()) {
      co_await Sleep(runtime_, milliseconds(1));
    }
    // Lets the scopes release their finished tasks.
    for (int count = 0; count < 2; ++count) co_await Sleep(runtime_, milliseconds(1));
    co_return gateway_.uploads.at(upload.id).size();
  }

  Task<> ReportUpload(int64_t message_count, std::promise<size_t>& segment_count) {
    segment_count.set_value(co_await UploadSlowly(message_count));
  }

  size_t memory_bytes_ = kMemoryBytes;
};

TEST_F(SegmentPipelineTest, SegmentsOfALargeSlowUploadGrowWithTheirNumber) {
  std::promise<size_t> segment_count;
  std::future<size_t> result = segment_count.get_future();
  auto scope = std::make_unique<TaskScope>(runtime_);
  runtime_.Post([&] { scope->Spawn(ReportUpload(1024 + 400, segment_count)); });
  EXPECT_LE(result.get(), 1024 + 200);
  RunOnGateway([] {});
  RunOnGateway([&] { scope.reset(); });
}

// Known issue: segments grow only to 1/128 of the gateway's memory, here to two messages. From the
// 2,048th on they should have four.
TEST_F(SegmentPipelineTest, SegmentsOfASlowUploadGrowBeyondItsShareOfTheMemory) {
  memory_bytes_ = 8 * kMiB;
  std::promise<size_t> segment_count;
  std::future<size_t> result = segment_count.get_future();
  auto scope = std::make_unique<TaskScope>(runtime_);
  runtime_.Post([&] { scope->Spawn(ReportUpload(1024 + 2 * 1024 + 400, segment_count)); });
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(result.get(), 2048 + 110), "result");
  RunOnGateway([] {});
  RunOnGateway([&] { scope.reset(); });
}

// With this memory, an upload keeps 32 KiB of rows at a yield, or 64 KiB after a reservation.
class SmallGatewayTest : public FlightFixture {
 protected:
  SmallGatewayTest() : FlightFixture(8 * kMiB) {}
};

TEST_F(SmallGatewayTest, UploadThatYieldsWhileItsClientIsIdleReservesMemoryForItsRows) {
  RunOnGateway([&] { gateway_.keeps_contents = false; });
  const auto rows = MakeNotes(0, 1, 33 * kKiB);
  const Upload upload = *BeginUpload(R"({"table": "notes"})", rows->schema());
  // Returns the upload's segments so far. The second batch makes it yield the one encoder.
  const auto send_message = [&] {
    CheckOk(upload.writer->WriteRecordBatch(*rows));
    CheckOk(Submit({MakeNotes(0, 1)}).status());
    return RunOnGateway(
        [&] { return gateway_.uploads.empty() ? 0 : gateway_.uploads.begin()->second.size(); });
  };
  while (send_message() < 1024) {
  }
  size_t segment_count = 0;
  for (int count = 0; count < 100; ++count) segment_count = send_message();
  EXPECT_LE(segment_count, 1024 + 60);
  CheckOk(WriteMarker(upload));
  CheckOk(ReadAcknowledgement(upload).status());
}

}  // namespace
}  // namespace buftree
