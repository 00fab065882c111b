// What a gateway releases after a commit that has failed.

#include <chrono>
#include <optional>
#include <string>

#include "block/entry.h"
#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class FailedCommitTest : public ClusterFixture {
 protected:
  // Stores a batch that exceeds the gateway's share of the segment caches, and commits it.
  Task<> CommitBatch(Gateway& gateway, uint64_t counter) {
    const BatchId id{"session", attempt_, counter};
    const UploadInfo upload = *co_await gateway.BeginUpload(SimulatedClient::kTableName, id);
    std::string packed;
    AppendEntry({GetTableRange(upload.table.id).lower + "key",
                 cluster_->random().GenerateString(100 * kKiB), 0, EntryKind::kInsert},
                packed);
    EXPECT_EQ(co_await gateway.StoreSegment(upload.id, BuildSegment(packed, 1)), Status::OK());
    const BatchSummary summary{.operation_count = 1,
                               .is_cancelled = [this] { return is_cancelled_; }};
    failure_count_ += (co_await gateway.CommitBatch(upload.id, id, summary)).ok() ? 0 : 1;
  }

  Task<> WaitForTurn(Gateway& gateway, uint64_t counter) {
    co_await gateway.WaitForUploadTurn({"session", attempt_, counter});
    has_turn_ = true;
  }

  uint64_t attempt_ = 0;
  bool is_cancelled_ = false;
  int failure_count_ = 0;
  bool has_turn_ = false;
};

TEST_F(FailedCommitTest, ReleasesTheUploadWindowOfItsSession) {
  StartCluster();
  Process& process = cluster_->GetProcess(Role::kGateway, 0);
  Gateway& gateway = *process.gateway;
  const auto open_session = [](Gateway& target) { return target.OpenSession("session", 0); };
  attempt_ = cluster_->RunTask(cluster_->CallGateway<SessionInfo>(process, open_session, kTimeout))
                 ->attempt;
  // These wait for the counter 0, which never arrives.
  for (const uint64_t counter : {1, 2, 3}) {
    process.client_calls->Spawn(CommitBatch(gateway, counter));
    RunFor(seconds(1));
  }
  process.client_calls->Spawn(WaitForTurn(gateway, 10));
  RunFor(seconds(20));
  ASSERT_EQ(failure_count_, 0);
  ASSERT_FALSE(has_turn_);

  is_cancelled_ = true;
  RunFor(seconds(20));
  EXPECT_EQ(failure_count_, 3);
  EXPECT_TRUE(has_turn_);
}

}  // namespace
}  // namespace buftree
