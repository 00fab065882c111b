// A gateway waits for a segment while its bytes arrive at the holders, and no longer.

#include <chrono>
#include <string>
#include <utility>
#include <vector>

#include "record/entry.h"
#include "record/segment.h"
#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

// A segment takes about 20 s to reach each of the two nodes.
class SlowLinkTest : public ClusterFixture {
 protected:
  static constexpr size_t kValueBytes = 200;

  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 2;
    // The gateway gets no help from the failure detector.
    shape.coordinator.node_timeout = kTimeout;
    StartCluster(shape);
    for (const uint32_t id : {0, 1}) {
      cluster_->network().LimitBulkRate(GetNode(id).address, kKeyCount * kValueBytes / 20);
    }
  }

  Process& GetGateway() { return cluster_->GetProcess(Role::kGateway, 0); }

  Task<Result<bool>> StoreSegment(Gateway& gateway) {
    BUFTREE_CO_ASSIGN(const UploadInfo upload,
                      co_await gateway.BeginUpload(SimulatedClient::kTableName, {}));
    std::string packed;
    for (uint64_t index = 0; index < kKeyCount; ++index) {
      const std::string key = GetTableRange(1).lower + WorkloadGenerator::MakeKey(index);
      std::string value;
      while (value.size() < kValueBytes)
        value.push_back(static_cast<char>(cluster_->runtime().GenerateRandom()));
      AppendEntry({key, value, index, EntryKind::kInsert}, packed);
    }
    BUFTREE_CO_RETURN_NOT_OK(co_await gateway.StoreSegment(upload.id, BuildSegment(packed, 0)));
    co_return true;
  }

  Task<> RunUpload() {
    const auto store = [this](Gateway& gateway) { return StoreSegment(gateway); };
    const Result<bool> result = co_await cluster_->CallGateway<bool>(GetGateway(), store, kTimeout);
    statuses_.push_back(result.status());
  }

  void StartTransfer() {
    cluster_->Spawn(RunUpload());
    RunFor(seconds(15));
    EXPECT_THAT(statuses_, testing::IsEmpty());
  }

  void ExpectRefusalAfter(Duration duration) {
    RunFor(duration);
    EXPECT_THAT(statuses_, testing::ElementsAre(testing::Truly(IsRefusal)));
  }

  std::vector<Status> statuses_;
};

TEST_F(SlowLinkTest, SegmentsAreStoredOneBehindTheOther) {
  for (int index = 0; index < 3; ++index) {
    cluster_->Spawn(RunUpload());
    RunFor(seconds(2));
  }
  RunFor(seconds(70));
  EXPECT_EQ(statuses_, std::vector(3, Status::OK()));
}

TEST_F(SlowLinkTest, PausedNodeEndsTheUpload) {
  StartTransfer();
  GetNode(1).runtime->Pause();
  ExpectRefusalAfter(seconds(11));
}

TEST_F(SlowLinkTest, PartitionEndsTheUpload) {
  cluster_->network().SetConditions({.disconnect_hint_probability = 0});
  StartTransfer();
  cluster_->network().Partition({GetGateway().address}, {GetNode(1).address});
  ExpectRefusalAfter(seconds(11));
}

TEST_F(SlowLinkTest, HungDiskEndsTheUploadAfterOneTransfer) {
  StartTransfer();
  GetNode(1).disk.SetHung(true);
  ExpectRefusalAfter(seconds(17));
}

}  // namespace
}  // namespace buftree
