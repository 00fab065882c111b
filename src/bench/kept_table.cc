#include "bench/kept_table.h"

#include <algorithm>
#include <format>
#include <random>

#include "bench/flood_driver.h"
#include "bench/message_table.h"
#include "bench/message_types.h"
#include "client/gateway_pool.h"

namespace buftree::bench {
namespace {

// Changes with the format of the state, and with the records that a seed generates.
constexpr const char* kStateTopic = "state_version_1";

MessageTable GetStateTable(const Client& client, const std::string& table) {
  return {client, table + "_state"};
}

Result<StepsByStream> RecoverSteps(const Client& client, const TableState& state,
                                   const OpenRun& run) {
  if (run.hot_mode == HotMode::kMoving && run.fixed_rate == 0) {
    return Status::Invalid(
        "a run with --hot moving and without --rate was interrupted; drop the table");
  }
  WorkloadOptions options = state.workload;
  options.hot_mode = run.hot_mode;
  ARROW_ASSIGN_OR_RAISE(Workload workload, Workload::Create(options));
  workload.RestoreSteps(state.next_steps);
  for (uint32_t client_index = 0; client_index < options.client_count; ++client_index) {
    ARROW_ASSIGN_OR_RAISE(const nlohmann::json reply,
                          client.gateways().CallAction(
                              "open_session", {{"session", state.GetSessionPrefix() +
                                                               std::to_string(client_index)}}));
    ARROW_ASSIGN_OR_RAISE(const auto batch_count, GetReplyField<uint64_t>(reply, "next_counter"));
    for (uint64_t counter = 0; counter < batch_count; ++counter) {
      workload.PlanBatch(client_index, run.batch_size,
                         run.fixed_rate > 0
                             ? ComputeHotPhase(workload, run.batch_size, run.fixed_rate, counter)
                             : 0);
    }
  }
  return workload.SaveSteps();
}

Result<TableState> CreateKeptTable(const Client& client, const std::string& table,
                                   const WorkloadOptions& workload) {
  TableState state{.workload = workload, .table_nonce = std::random_device()()};
  state.workload.supports_all_hot_modes = true;
  ARROW_RETURN_NOT_OK(Workload::Create(state.workload));
  ARROW_RETURN_NOT_OK(GetStateTable(client, table).Create());
  ARROW_RETURN_NOT_OK(SaveTableState(client, table, state));
  ARROW_RETURN_NOT_OK(client.CreateTable(table, MakeTableSchemaJson()));
  return state;
}

}  // namespace

std::string TableState::GetSessionPrefix() const {
  return std::format("flood-{:08x}-{}-", table_nonce, run_count);
}

Result<TableState> OpenKeptTable(const Client& client, const std::string& table,
                                 const WorkloadOptions& workload) {
  ARROW_ASSIGN_OR_RAISE(const std::vector<TableDescription> tables, client.ListTables());
  if (!std::ranges::contains(tables, table, &TableDescription::name)) {
    return CreateKeptTable(client, table, workload);
  }
  const auto messages = GetStateTable(client, table).ReadMessages(kStateTopic, {0});
  if (messages.status().IsInvalid() || (messages.ok() && messages->empty())) {
    return Status::Invalid("table '", table,
                           "' exists, and this version of the benchmark did not create it");
  }
  ARROW_RETURN_NOT_OK(messages);
  auto state = messages->at(0).get<TableState>();
  if (state.workload.mix != workload.mix || state.workload.client_count != workload.client_count ||
      state.workload.shares_merchants != workload.shares_merchants) {
    return Status::Invalid("table '", table, "' needs --mix ",
                           state.workload.mix == Mix::kSteady ? "steady" : "growth", " --clients ",
                           state.workload.client_count,
                           state.workload.shares_merchants ? " --shared-merchants" : "");
  }
  if (state.open_run) {
    ARROW_ASSIGN_OR_RAISE(state.next_steps, RecoverSteps(client, state, *state.open_run));
    state.open_run.reset();
  }
  state.workload.hot_mode = workload.hot_mode;
  return state;
}

Status SaveTableState(const Client& client, const std::string& table, const TableState& state) {
  return GetStateTable(client, table).WriteMessages(kStateTopic, {{0, state}});
}

}  // namespace buftree::bench
