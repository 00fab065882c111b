#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "control/transitions.h"
#include "simulation/fault_injector.h"
#include "simulation/scenario.h"
#include "simulation/simulated_client.h"
#include "simulation/simulated_cluster.h"

namespace buftree {

// A simulated cluster with one table and one client, for tests that inject one chosen fault. All
// durations are virtual. The history is checked when the test ends.
class ClusterFixture : public testing::Test {
 protected:
  using Batch = SimulatedClient::Batch;
  using Json = nlohmann::json;
  using Process = SimulatedCluster::Process;
  using Role = SimulatedCluster::Role;

  static constexpr uint64_t kKeyCount = 2000;
  static constexpr Duration kTimeout = std::chrono::minutes(5);

  static ClusterShape MakeShape() {
    ClusterShape shape;
    shape.coordinator.repair_delay = std::chrono::seconds(10);
    shape.coordinator.history_retention = {};
    shape.coordinator.min_move_bytes = 16 * kKiB;
    shape.tree.flush_interval = std::chrono::seconds(1);
    return shape;
  }

  static Batch MakeBatch(Operation::Type type, uint64_t first_index, uint64_t end_index) {
    Batch batch;
    for (uint64_t index = first_index; index < end_index; ++index) {
      batch.push_back({.type = type, .key = WorkloadGenerator::MakeKey(index)});
    }
    return batch;
  }

  void StartCluster(const ClusterShape& shape = MakeShape(), uint64_t seed = 1) {
    spdlog::set_level(spdlog::level::critical);
    cluster_.reset();
    history_ = {};
    cluster_.emplace(seed, shape);
    log_entries_.clear();
    cluster_->store().SetObserver([this](const std::string& entry) { RecordSalvages(entry); });
    client_.emplace(*cluster_, history_, "session");
    generator_.emplace(cluster_->random(), kKeyCount);
    WaitForStatus([&](const Json& status) {
      return status["is_ready"] == true && CountNodes(status, "up") == shape.node_count;
    });
    cluster_->RunTask(client_->CreateTable());
  }

  void TearDown() override { CheckRecordedHistory(); }
  void CheckRecordedHistory() { EXPECT_THAT(CheckHistory(history_), testing::IsEmpty()); }

  void RunFor(Duration duration) { cluster_->simulator().RunFor(duration); }
  Process& GetNode(uint32_t id) { return cluster_->GetProcess(Role::kNode, id); }

  // Returns whether the batch was acknowledged; otherwise it was refused.
  bool Submit(const Batch& batch) {
    return cluster_->RunTask(client_->SubmitBatches({batch})) == 1;
  }
  void SubmitUntilSaved(const Batch& batch) {
    for (int attempt = 0; !Submit(batch); RunFor(std::chrono::seconds(1)))
      ASSERT_LT(++attempt, 100);
  }

  Batch MakeInserts(uint64_t first_index, uint64_t end_index) {
    Batch batch = MakeBatch(Operation::Type::kInsert, first_index, end_index);
    for (Operation& operation : batch) {
      operation.value =
          "write" + std::to_string(++write_count_) + " " + cluster_->random().GenerateString(150);
    }
    return batch;
  }

  void SubmitMixedBatches(int batch_count) {
    for (int index = 0; index < batch_count; ++index) {
      SubmitUntilSaved(generator_->GenerateBatch(200));
    }
    FetchResults();
  }

  void FetchResults() {
    for (int attempt = 0; client_->HasOutstandingResults(); ++attempt) {
      ASSERT_LT(attempt, 20);
      cluster_->RunTask(client_->FetchResults());
    }
  }

  // Adds the whole table to the history, through lookups and through an export.
  void ReadTable() {
    SubmitUntilSaved(MakeBatch(Operation::Type::kLookup, 0, kKeyCount));
    FetchResults();
    EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
  }

  // Reads the table once without each host, so that every copy is read.
  void ReadEveryCopy() {
    for (uint32_t host = 0; host < cluster_->shape().host_count; ++host) {
      WaitForRepair();
      const std::vector<Process*> nodes = KillNodes(host);
      EXPECT_EQ(cluster_->RunTask(client_->ExportTable()), Status::OK());
      for (Process* node : nodes) cluster_->StartProcess(*node);
    }
  }

  std::vector<Process*> KillNodes(uint32_t host) {
    std::vector<Process*> nodes;
    for (const auto& process : cluster_->processes()) {
      if (process->role != Role::kNode || process->host != host || !process->IsRunning()) continue;
      cluster_->KillProcess(*process);
      nodes.push_back(process.get());
    }
    return nodes;
  }

  void CutAllPower() {
    for (const auto& process : cluster_->processes()) {
      cluster_->KillProcess(*process);
      process->disk.LosePower();
    }
  }

  void StartAllProcesses() {
    for (const auto& process : cluster_->processes()) cluster_->StartProcess(*process);
  }

  Json WaitForStatus(const std::function<bool(const Json&)>& is_expected) {
    Json last_status;
    for (const Time deadline = cluster_->simulator().GetTime() + kTimeout;
         cluster_->simulator().GetTime() < deadline; RunFor(std::chrono::milliseconds(50))) {
      const Result<Json> status = cluster_->RunTask(cluster_->GetStatus());
      if (!status.ok()) continue;
      if (is_expected(*status)) return *status;
      last_status = *status;
    }
    ADD_FAILURE() << "the expected status was not reached; the last one was " << last_status;
    return last_status;
  }

  Json GetStatus() {
    return WaitForStatus([](const Json&) { return true; });
  }

  Json WaitForRepair() {
    // Lets the failure detector and the reports catch up.
    RunFor(std::chrono::seconds(4));
    return WaitForStatus(IsFullyReplicated);
  }

  Process& GetActiveCoordinator() {
    const Json status = GetStatus();
    for (const Json& process : status["processes"]) {
      if (process["state"] == "active")
        return cluster_->GetProcess(Role::kCoordinator, process["id"]);
    }
    std::unreachable();
  }

  static size_t CountNodes(const Json& status, const std::string& state) {
    return std::ranges::count_if(status["processes"], [&](const Json& process) {
      return process["role"] == "node" && process["state"] == state;
    });
  }

  static uint64_t GetNodeCounter(const Json& status, uint32_t id, const std::string& name) {
    return status["processes"][id]["counters"].value(name, uint64_t{0});
  }

  // The salvage of an outdated copy saves an empty batch, which no client has sent.
  void RecordSalvages(const std::string& serialized) {
    log_entries_.push_back(serialized);
    wire::ControlEntry entry;
    ASSERT_TRUE(entry.ParseFromString(serialized));
    const auto is_salvage = [](const wire::Command& command) {
      return command.complete_backfill().is_salvaged();
    };
    if (std::ranges::none_of(entry.commands(), is_salvage)) return;
    ControlState state;
    uint64_t sequence = 0;
    std::vector<wire::Outcome> outcomes;
    for (const std::string& logged_entry : log_entries_) {
      sequence = state.cluster.last_sequence();
      outcomes = ApplyEntry(state, logged_entry).ValueOrDie();
    }
    while (++sequence <= state.cluster.last_sequence()) {
      if (!std::ranges::contains(outcomes, sequence, &wire::Outcome::sequence)) {
        history_.batches.try_emplace(sequence);
      }
    }
  }

  std::vector<std::string> log_entries_;
  History history_;
  uint64_t write_count_ = 0;
  std::optional<SimulatedClient> client_;
  std::optional<SimulatedCluster> cluster_;
  std::optional<WorkloadGenerator> generator_;
};

}  // namespace buftree
