#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/runtime.h"
#include "control/transitions.h"

namespace buftree {

// Applies client requests to a cluster of one node with the table kTable.
class ControlLogTest : public testing::Test {
 protected:
  static constexpr char kTable[] = "payments";
  static constexpr uint64_t kStateLimitBytes = 8 * kMiB;

  void SetUp() override {
    wire::Command command;
    command.mutable_start_term()->set_cluster_id(1);
    command.mutable_start_term()->set_replication_factor(1);
    ApplyCommand(command);
    state_.nodes[0].set_state(wire::NODE_STATE_UP);
    for (const uint32_t gateway : {0, 1}) {
      command.mutable_register_gateway()->mutable_process()->set_id(gateway);
      command.mutable_register_gateway()->set_nonce(gateway + 1);
      ApplyCommand(command);
    }
    next_request_id_ = state_.gateways.at(0).incarnation() << kRequestCounterBits;
    AdvanceTime({});
    ASSERT_EQ(CreateTable(kTable), Status::OK());
  }

  wire::Outcome ApplyCommand(const wire::Command& command) {
    wire::ControlEntry entry;
    entry.set_format_version(entry_version_);
    *entry.add_commands() = command;
    return ApplyEntry(state_, entry.SerializeAsString())->front();
  }

  wire::Outcome ApplyRequest(wire::ClientRequest request) {
    wire::Command command;
    request.set_id(next_request_id_++);
    *command.mutable_client_request() = std::move(request);
    wire::Outcome outcome = ApplyCommand(command);
    state_.outcomes.clear();
    return outcome;
  }

  void AdvanceTime(Duration duration) {
    wire::Command command;
    wire::RecordProgress& progress = *command.mutable_record_progress();
    progress.set_elapsed_time(duration.count());
    progress.set_state_limit_bytes(kStateLimitBytes);
    progress.set_result_retention(Duration::max().count());
    progress.set_history_retention(Duration::max().count());
    ApplyCommand(command);
  }

  void ReloadSnapshot() { state_ = *ControlState::ParseSnapshot(state_.SerializeSnapshot()); }

  Status CreateTable(const std::string& name, const std::string& schema = "{}") {
    wire::ClientRequest request;
    request.mutable_create_table()->set_name(name);
    request.mutable_create_table()->set_schema(schema);
    return GetStatus(ApplyRequest(request));
  }

  Status DropTable(const std::string& name) {
    wire::ClientRequest request;
    request.set_drop_table(name);
    return GetStatus(ApplyRequest(request));
  }

  wire::Outcome SubmitBatch(uint64_t owner, const wire::BatchId& id = {},
                            bool has_queries = false) {
    wire::ClientRequest request;
    wire::CommitBatch& commit = *request.mutable_commit_batch();
    *commit.mutable_id() = id;
    commit.set_table_id(state_.tables.at(kTable).id());
    commit.set_owner(owner);
    commit.set_has_queries(has_queries);
    return ApplyRequest(request);
  }

  wire::Outcome BeginExport(uint64_t owner, std::optional<uint64_t> sequence = std::nullopt) {
    wire::ClientRequest request;
    request.mutable_begin_export()->set_table_name(kTable);
    request.mutable_begin_export()->set_owner(owner);
    request.mutable_begin_export()->set_idle_timeout(Duration::max().count());
    if (sequence) request.mutable_begin_export()->set_sequence(*sequence);
    return ApplyRequest(request);
  }

  ControlState state_;
  uint32_t entry_version_ = kControlFormatVersion;
  uint64_t next_request_id_ = 0;
};

}  // namespace buftree
