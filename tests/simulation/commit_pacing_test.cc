// The limit that a node's tree reports for late results holds for the commits of a client.

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using Seconds = std::chrono::duration<double>;

// Both nodes receive every update. Their records are large and the updates small, so that the sweep
// is late long before the disks limit the updates.
class CommitPacingTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kBatchSize = 100;

  // In updates per second.
  struct Rates {
    double admitted = 0;
    // The mean of the lower one of the nodes' limits, or 0 if neither has reported any.
    double limit = 0;
  };

  void SetUp() override {
    ClusterShape shape = MakeShape();
    shape.node_count = shape.host_count = 2;
    shape.slow_work_probability = 0.02;
    shape.tree.result_deadline = milliseconds(200);
    StartCluster(shape);
    for (uint64_t index = 0; index < kKeyCount; index += kBatchSize) {
      Batch batch = MakeInserts(index, index + kBatchSize);
      for (Operation& insert : batch) insert.value += cluster_->random().GenerateString(4000);
      ASSERT_TRUE(Submit(batch));
    }
    // The nodes convert their limits to bytes by the size of the recent updates.
    RunFor(seconds(100));
  }

  Task<> ReadUntilStopped(std::string session) {
    SimulatedClient reader(*cluster_, history_, std::move(session));
    ++reader_count_;
    while (is_reading_) {
      co_await reader.SubmitBatches({MakeBatch(Operation::Type::kLookup, 0, kKeyCount)});
      co_await reader.FetchResults();
    }
    --reader_count_;
  }

  // Submits updates as fast as they are acknowledged.
  Rates MeasureRates(Duration duration) {
    const Batch batch = MakeBatch(Operation::Type::kDelete, kKeyCount, kKeyCount + kBatchSize);
    const Time start_time = cluster_->simulator().GetTime();
    double admitted_count = 0;
    double allowed_count = 0;
    Time time = start_time;
    while (time < start_time + duration) {
      admitted_count +=
          kBatchSize * cluster_->RunTask(client_->SubmitBatches(std::vector(8, batch)));
      const double limit = GetLowestLimit();
      const Time previous_time = std::exchange(time, cluster_->simulator().GetTime());
      allowed_count += limit * Seconds(time - previous_time).count();
    }
    const double elapsed = Seconds(time - start_time).count();
    return {.admitted = admitted_count / elapsed, .limit = allowed_count / elapsed};
  }

  double GetLowestLimit() {
    const Json status = GetStatus();
    const uint64_t first = GetNodeCounter(status, 0, "sweep_update_limit");
    const uint64_t second = GetNodeCounter(status, 1, "sweep_update_limit");
    return static_cast<double>(first == 0 || second == 0 ? first + second
                                                         : std::min(first, second));
  }

  bool is_reading_ = true;
  int reader_count_ = 0;
};

TEST_F(CommitPacingTest, LateResultsLimitCommitsUntilTheQueriesEnd) {
  const Rates unlimited = MeasureRates(seconds(8));
  EXPECT_EQ(unlimited.limit, 0);

  // With this many readers, queries are always waiting.
  for (int index = 0; index < 8; ++index) {
    cluster_->Spawn(ReadUntilStopped("reader" + std::to_string(index)));
  }
  // The first cycle has to be late, and the unused credit spent.
  MeasureRates(seconds(10));
  const Rates limited = MeasureRates(seconds(40));
  EXPECT_LT(limited.limit, unlimited.admitted / 10);
  EXPECT_NEAR(limited.admitted, limited.limit, 0.2 * limited.limit);

  is_reading_ = false;
  ASSERT_TRUE(cluster_->simulator().RunUntil([&] { return reader_count_ == 0; }, kTimeout));
  RunFor(seconds(5));
  const Rates recovered = MeasureRates(seconds(8));
  EXPECT_EQ(recovered.limit, 0);
  EXPECT_GT(recovered.admitted, 0.8 * unlimited.admitted);
}

}  // namespace
}  // namespace buftree
