// The control store is rolled back among paused coordinators, stopped hosts and empty disks.

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <list>
#include <set>
#include <tuple>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

// The parameter is a seed.
class RandomRollbackTest : public ClusterFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static ClusterShape GenerateShape(SeededRandom random) {
    ClusterShape shape = MakeShape();
    shape.coordinator.replication_factor = random.GenerateBool(0.7) ? 2 : 3;
    shape.host_count = shape.coordinator.replication_factor + random.GenerateBelow(5);
    shape.node_count = shape.coordinator.replication_factor + random.GenerateBelow(6);
    shape.coordinator.group_size = random.GenerateBool(0.7) ? 0 : 3;
    shape.coordinator.repair_delay = seconds(random.GenerateBetween(1, 10));
    return shape;
  }

  SeededRandom& random() { return cluster_->random(); }
  uint32_t PickHost() { return cluster_->PickProcess(Role::kNode).host; }

  // The process takes no part in anything between the copy and the rollback.
  void Suspend(Process& process) {
    if (!suspended_processes_.insert(&process).second) return;
    if (process.role == Role::kCoordinator || random().GenerateBool(0.5)) {
      process.runtime->Pause();
    } else {
      cluster_->KillProcess(process);
    }
  }

  void SuspendRandomProcesses() {
    Process& active = GetActiveCoordinator();
    if (random().GenerateBool(0.6)) {
      Suspend(random().GenerateBool(0.3) ? active : cluster_->PickProcess(Role::kCoordinator));
    }
    resumes_old_term_ = suspended_processes_.contains(&active);
    for (uint64_t count = random().GenerateBelow(4); count > 0; --count) {
      const uint32_t host = PickHost();
      std::set<uint32_t> remaining_hosts;
      for (const auto& process : cluster_->processes()) {
        if (process->role == Role::kNode && process->host != host &&
            !suspended_processes_.contains(process.get())) {
          remaining_hosts.insert(process->host);
        }
      }
      if (remaining_hosts.size() < cluster_->shape().coordinator.replication_factor) return;
      for (const auto& process : cluster_->processes()) {
        if (process->role == Role::kNode && process->host == host) Suspend(*process);
      }
    }
  }

  void ChangeCluster() {
    if (const uint64_t choice = random().GenerateBelow(4); choice < 2) {
      cluster_->AddNode();
    } else if (choice == 2) {
      std::ignore = cluster_->RunTask(
          cluster_->SetNodeMode(cluster_->PickProcess(Role::kNode).id, NodeMode::kDraining));
    } else {
      for (const auto& process : cluster_->processes()) {
        if (process->role != Role::kCoordinator || suspended_processes_.contains(process.get())) {
          continue;
        }
        cluster_->KillProcess(*process);
        cluster_->StartProcess(*process);
      }
    }
    RunFor(random().GenerateDuration({}, seconds(8)));
  }

  // Returns whether a batch was acknowledged within a minute.
  bool TrySubmit() {
    SimulatedClient& client = clients_.emplace_back(*cluster_, histories_.emplace_back(),
                                                    std::to_string(clients_.size()));
    cluster_->Spawn([](SimulatedClient& submitter, Batch batch) -> Task<> {
      std::vector<Batch> batches = {std::move(batch)};
      co_await submitter.SubmitBatches(std::move(batches));
    }(client, MakeInserts(0, 50)));
    return cluster_->simulator().RunUntil([this] { return !histories_.back().batches.empty(); },
                                          seconds(60));
  }

  void RollBackStore(const SimulatedControlStore::Contents& old_contents) {
    const double kill_probability = random().GenerateBool(0.8) ? 1 : 0.7;
    for (const auto& process : cluster_->processes()) {
      if (!suspended_processes_.contains(process.get()) &&
          random().GenerateBool(kill_probability)) {
        cluster_->KillProcess(*process);
        process->disk.LosePower();
      }
    }
    cluster_->store().contents() = old_contents;
    const bool has_empty_host = random().GenerateBool(0.5);
    const uint32_t empty_host = PickHost();
    const double start_probability = random().GenerateBool(0.7) ? 0 : 0.3;
    for (const auto& process : cluster_->processes()) {
      const bool is_empty =
          has_empty_host && process->role == Role::kNode && process->host == empty_host;
      if (is_empty) {
        cluster_->KillProcess(*process);
        process->disk.Wipe();
      }
      const bool was_suspended = suspended_processes_.erase(process.get()) == 1;
      if (was_suspended && process->IsRunning()) process->runtime->Resume();
      if (was_suspended || is_empty || process->role != Role::kNode ||
          random().GenerateBool(start_probability)) {
        cluster_->StartProcess(*process);
      }
    }
  }

  Status ListTables() {
    return cluster_
        ->RunTask(cluster_->CallGateway<std::vector<TableInfo>>(
            cluster_->PickProcess(Role::kGateway), &Gateway::ListTables, seconds(30)))
        .status();
  }

  // The cluster's tasks refer to the clients.
  void TearDown() override { cluster_.reset(); }

  std::set<const Process*> suspended_processes_;
  bool resumes_old_term_ = false;
  std::list<History> histories_;
  std::list<SimulatedClient> clients_;
};

TEST_P(RandomRollbackTest, LogThatLacksAnAcknowledgedBatchCommitsNothing) {
  StartCluster(GenerateShape(SeededRandom(~GetParam())), GetParam());
  SubmitUntilSaved(MakeInserts(0, random().GenerateBool(0.5) ? 10 : kKeyCount));
  RunFor(random().GenerateDuration({}, seconds(5)));
  SuspendRandomProcesses();
  RunFor(std::chrono::milliseconds(50));
  const SimulatedControlStore::Contents old_contents = cluster_->store().contents();
  RunFor(seconds(1));
  for (uint64_t count = random().GenerateBelow(6); count > 0; --count) ChangeCluster();
  const bool lacks_batch = TrySubmit();
  // --gtest_output shows what the seeds cover.
  RecordProperty("lacks_batch", lacks_batch);
  RecordProperty("resumes_old_term", resumes_old_term_);
  if (!lacks_batch) {
    // The suspended hosts have stopped the cluster, which must continue when they return.
    for (const auto& process : cluster_->processes()) {
      if (suspended_processes_.contains(process.get())) cluster_->KillProcess(*process);
    }
    suspended_processes_.clear();
    resumes_old_term_ = false;
    StartAllProcesses();
    RunFor(seconds(10));
    ASSERT_TRUE(TrySubmit());
  }
  RunFor(random().GenerateDuration({}, seconds(2)));

  RollBackStore(old_contents);
  RunFor(random().GenerateDuration({}, seconds(40)));
  for (uint64_t count = random().GenerateBelow(3); count > 0; --count) cluster_->AddNode();
  RunFor(seconds(5));
  if (!resumes_old_term_) EXPECT_FALSE(ListTables().ok());
  EXPECT_FALSE(TrySubmit());
}

// BUFTREE_ROLLBACK_SEEDS sets another number of seeds.
uint64_t GetSeedCount() {
  const char* const text = std::getenv("BUFTREE_ROLLBACK_SEEDS");
  return text != nullptr ? std::stoull(text) : 30;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRollbackTest, testing::Range(uint64_t{0}, GetSeedCount()));

}  // namespace
}  // namespace buftree
