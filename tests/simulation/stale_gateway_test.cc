// A gateway that has just committed begins an upload without an append to the control log.

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

class StaleGatewayTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartCluster();
    ASSERT_TRUE(CreateTable(0).ok());
  }

  template <typename T, typename Call>
  Result<T> CallGateway(uint32_t id, Call call) {
    return cluster_->RunTask(
        cluster_->CallGateway<T>(cluster_->GetProcess(Role::kGateway, id), call, kTimeout));
  }

  Result<TableInfo> CreateTable(uint32_t gateway_id) {
    return CallGateway<TableInfo>(gateway_id, [](Gateway& gateway) {
      return gateway.CreateTable("other", "schema", std::nullopt);
    });
  }

  Result<UploadInfo> BeginUpload() {
    return CallGateway<UploadInfo>(0,
                                   [](Gateway& gateway) { return gateway.BeginUpload("other"); });
  }

  void IsolateGateway() {
    const std::string& address = cluster_->GetProcess(Role::kGateway, 0).address;
    std::vector<std::string> other_addresses;
    for (const auto& process : cluster_->processes()) {
      if (process->address != address) other_addresses.push_back(process->address);
    }
    cluster_->network().Partition({address}, other_addresses);
  }
};

TEST_F(StaleGatewayTest, CommitForAReplacedTableIsRefused) {
  IsolateGateway();
  const auto replace_table = [](Gateway& gateway) -> Task<Result<TableInfo>> {
    BUFTREE_CO_RETURN_NOT_OK(co_await gateway.DropTable("other", std::nullopt));
    co_return co_await gateway.CreateTable("other", "new schema", std::nullopt);
  };
  ASSERT_TRUE(CallGateway<TableInfo>(1, replace_table).ok());
  const Result<UploadInfo> upload = BeginUpload();
  ASSERT_TRUE(upload.ok()) << upload.status();
  EXPECT_EQ(upload->table.schema, "schema");

  cluster_->network().Heal();
  const auto sequence = CallGateway<uint64_t>(
      0, [id = upload->id](Gateway& gateway) { return gateway.CommitBatch(id, {}, {}); });
  EXPECT_TRUE(IsRefusal(sequence.status())) << sequence.status();
  EXPECT_EQ(BeginUpload()->table.schema, "new schema");
}

TEST_F(StaleGatewayTest, ResultStreamEndsOnlyIfItsGatewayIsCutOff) {
  const auto stream_id = CallGateway<uint64_t>(
      0, [id = CreateTable(0)->id](Gateway& gateway) { return gateway.OpenResultStream(id, 0); });
  ASSERT_TRUE(stream_id.ok()) << stream_id.status();
  const auto read_results = [id = *stream_id](Gateway& gateway) {
    return gateway.ReadResults(id, std::chrono::milliseconds(250));
  };
  RunFor(std::chrono::seconds(25));
  EXPECT_TRUE(CallGateway<ResultEvents>(0, read_results).ok());
  IsolateGateway();
  RunFor(std::chrono::seconds(25));
  EXPECT_TRUE(IsRefusal(CallGateway<ResultEvents>(0, read_results).status()));
}

TEST_F(StaleGatewayTest, GatewayWithoutRecentStateRefusesAnUpload) {
  IsolateGateway();
  RunFor(std::chrono::seconds(2));
  EXPECT_TRUE(IsRefusal(BeginUpload().status()));
}

}  // namespace
}  // namespace buftree
