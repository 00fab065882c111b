#include "gateway/stripe_merger.h"

#include <bit>
#include <chrono>
#include <memory>
#include <set>
#include <string>

#include <gtest/gtest.h>

#include "control/calls.pb.h"
#include "control/layout.h"
#include "sim_runtime/simulated_network.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kTableId = 1;
constexpr uint32_t kStripeCount = 256;
// 256 consecutive records, or about 32 KiB, share a stripe.
constexpr uint64_t kChunkRecordCount = 256;
constexpr uint64_t kChunkCount = 1024;
constexpr uint64_t kRecordCount = kChunkCount * kChunkRecordCount;
constexpr size_t kMemoryBytes = 4 * kMiB;
constexpr Duration kLatency = 10ms;

std::string MakeKey(uint64_t number) {
  const uint64_t big_endian = std::byteswap(number);
  return GetTableRange(kTableId).lower +
         std::string(reinterpret_cast<const char*>(&big_endian), sizeof big_endian);
}

// One replica, which has all stripes and answers after kLatency.
class StripeMergerTest : public testing::Test {
 protected:
  StripeMergerTest() {
    *striping_.mutable_range() = ToWire(GetTableRange(kTableId));
    striping_.set_id(1);
    striping_.set_stripe_count(kStripeCount);
    striping_.set_hashed_bits(8 * (MakeKey(0).size() - 1));
    for (uint64_t number = 0; number < kRecordCount; ++number) {
      std::string stored_key;
      const std::string key = MakeKey(number);
      AppendStoredKey(striping_, ChooseStripe(striping_, key), key, stored_key);
      stored_keys_.insert(std::move(stored_key));
    }
    state_.nodes[0].set_state(wire::NODE_STATE_UP);
    state_.nodes[0].mutable_process()->set_address("node");
    state_.directory->EditShards({}, [](wire::Shard& shard) {
      shard.add_replicas()->set_node(0);
      shard.set_query_node(0);
    });
    node_rpc_.Serve<wire::ReadRange>(
        [this](Message<wire::ReadRange> request) { return ServeRead(std::move(request.body)); });
    merger_ = std::make_shared<StripeMerger>(
        rpc_, state_, scope_, Layout::Interval{GetTableRange(kTableId), &striping_}, kMemoryBytes);
  }
  ~StripeMergerTest() override { runtime_.Kill(); }

  Task<Reply<wire::ReadRange>> ServeRead(wire::ReadRange request) {
    co_await Sleep(runtime_, kLatency);
    if (!error_.ok() && GetStripeIndex(request.range().lower()) % 2 == 0) co_return error_;
    Message<wire::ReadRange::Response> response;
    std::string packed;
    const std::string value(100, 'v');
    for (auto key = stored_keys_.lower_bound(request.range().lower());
         key != stored_keys_.end() && *key < request.range().upper(); ++key) {
      AppendEntry({*key, value, 1, EntryKind::kInsert}, packed);
      if (packed.size() < request.credit_bytes()) continue;
      response.body.mutable_next_request()->mutable_range()->set_lower(*key + '\0');
      break;
    }
    served_bytes_ += packed.size();
    response.payloads.push_back(MakeBytes(std::move(packed)));
    co_return response;
  }

  // Checks that the records are the next ones.
  Status ReadChunk() {
    ARROW_ASSIGN_OR_RAISE(const ExportChunk chunk,
                          simulator_.RunTask(scope_, merger_->ReadChunk({}, kMiB)));
    for (const Entry entry : EntryRange(ViewBytes(chunk.packed))) {
      if (entry.key != MakeKey(record_count_++)) return Status::UnknownError("unexpected key");
    }
    returned_bytes_ += chunk.packed->size();
    return Status::OK();
  }

  void ReadRemainingChunks() {
    while (!merger_->remaining_range().IsEmpty()) ASSERT_EQ(ReadChunk(), Status::OK());
    EXPECT_EQ(record_count_, kRecordCount);
  }

  Simulator simulator_{1};
  SimulatedNetwork network_{simulator_};
  SimulatedRuntime runtime_{simulator_};
  std::unique_ptr<Transport> transport_ = network_.CreateTransport(runtime_, "gateway");
  std::unique_ptr<Transport> node_transport_ = network_.CreateTransport(runtime_, "node");
  Rpc rpc_{runtime_, *transport_};
  Rpc node_rpc_{runtime_, *node_transport_};
  ControlState state_;
  wire::Striping striping_;
  std::set<std::string> stored_keys_;
  // Of the stripes with even indexes.
  Status error_;
  size_t served_bytes_ = 0;
  size_t returned_bytes_ = 0;
  uint64_t record_count_ = 0;
  std::shared_ptr<StripeMerger> merger_;
  TaskScope scope_{runtime_};
};

TEST_F(StripeMergerTest, ManyChunksShareOneRoundTrip) {
  ReadRemainingChunks();
  EXPECT_LT(simulator_.GetTime(), kChunkCount * kLatency / 8);
}

TEST_F(StripeMergerTest, ReadsAheadWithinItsMemory) {
  for (int count = 0; count < 8; ++count) {
    ASSERT_EQ(ReadChunk(), Status::OK());
    simulator_.RunFor(10s);
    EXPECT_GT(served_bytes_ - returned_bytes_, kMemoryBytes / 2);
    // The served keys have the prefixes of their stripes.
    EXPECT_LT(served_bytes_ - served_bytes_ / 16 - returned_bytes_, kMemoryBytes);
  }
}

TEST_F(StripeMergerTest, ContinuesAfterErrors) {
  ASSERT_EQ(ReadChunk(), Status::OK());
  for (const Status& error : {MakeRefusal("busy"), Status::IOError("down")}) {
    error_ = error;
    Status status;
    while (status.ok()) status = ReadChunk();
    EXPECT_EQ(status.code(), error.code());
    error_ = Status::OK();
    simulator_.RunFor(1s);
  }
  ReadRemainingChunks();
}

TEST_F(StripeMergerTest, ReadsMayOutlastTheMerger) {
  ASSERT_EQ(ReadChunk(), Status::OK());
  merger_.reset();
  simulator_.RunFor(2 * kLatency);
  const size_t byte_count = served_bytes_;
  simulator_.RunFor(1s);
  EXPECT_EQ(served_bytes_, byte_count);
}

}  // namespace
}  // namespace buftree
