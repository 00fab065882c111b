// A batch that its session has saved is recognized by its digest, and is not stored again.

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

class RepeatedBatchTest : public ClusterFixture {
 protected:
  Batch MakeLargeInserts(uint64_t first_index, uint64_t end_index) {
    Batch batch = MakeInserts(first_index, end_index);
    for (Operation& operation : batch) operation.value += cluster_->random().GenerateString(4000);
    return batch;
  }

  template <typename T, typename Call>
  Result<T> CallGateway(Call call) {
    return cluster_->RunTask(
        cluster_->CallGateway<T>(cluster_->GetProcess(Role::kGateway, 0), call, kTimeout));
  }
};

TEST_F(RepeatedBatchTest, GetsItsSequenceNumberWhileInsertsAreRefused) {
  ClusterShape shape = MakeShape();
  shape.node_count = shape.host_count = 2;
  shape.node_memory_bytes = 4 * kMiB;
  StartCluster(shape);
  for (const uint32_t id : {0, 1}) GetNode(id).disk.SetCapacity(24 * kMiB);
  const Batch batch = MakeLargeInserts(0, 500);
  SimulatedClient first_run(*cluster_, history_, "job");
  ASSERT_EQ(cluster_->RunTask(first_run.SubmitBatches({batch})), 1);
  for (uint64_t index = 500; Submit(MakeLargeInserts(index, index + 50)); index += 50) {
    RunFor(std::chrono::seconds(3));
  }
  ASSERT_FALSE(Submit(batch));

  History repeated_history;
  SimulatedClient second_run(*cluster_, repeated_history, "job");
  ASSERT_EQ(cluster_->RunTask(second_run.SubmitBatches({batch})), 1);
  EXPECT_EQ(second_run.last_sequence(), first_run.last_sequence());
  EXPECT_THAT(repeated_history.violations, testing::IsEmpty());
  ASSERT_FALSE(Submit(batch));
}

// The commit has the current attempt and the next counter of the new session.
TEST_F(RepeatedBatchTest, IsNotAppendedWithoutItsSegmentsIfTheSessionIsReplaced) {
  StartCluster();
  const auto repeat_batch = [](Gateway& gateway) -> Task<Result<uint64_t>> {
    BUFTREE_CO_ASSIGN(const std::vector<TableInfo> tables, co_await gateway.ListTables());
    BUFTREE_CO_ASSIGN(SessionInfo session, co_await gateway.OpenSession("session", 0));
    BatchId id{.session = "session", .attempt = session.attempt};
    BUFTREE_CO_ASSIGN(const UploadInfo upload, co_await gateway.BeginUpload(tables.at(0).name, id));
    const std::string key = GetTableRange(upload.table.id).lower + "key";
    std::string packed;
    AppendEntry({key, "value", 0, EntryKind::kInsert}, packed);
    Segment segment = BuildSegment(packed, upload.sample_count);
    BUFTREE_CO_RETURN_NOT_OK(co_await gateway.StoreSegment(upload.id, std::move(segment)));
    BUFTREE_CO_RETURN_NOT_OK(co_await gateway.CloseSession("session", std::nullopt));
    BUFTREE_CO_ASSIGN(session, co_await gateway.OpenSession("session", 0));
    id.attempt = session.attempt;
    co_return co_await gateway.CommitBatch(upload.id, id, {.operation_count = 1});
  };
  ASSERT_TRUE(Submit(MakeInserts(0, 10)));
  const Result<uint64_t> sequence = CallGateway<uint64_t>(repeat_batch);
  EXPECT_TRUE(IsRefusal(sequence.status())) << sequence.status();
  EXPECT_EQ(GetStatus()["sequence"], client_->last_sequence());
}

}  // namespace
}  // namespace buftree
