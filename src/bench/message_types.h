#pragma once

// The values that benchmark processes store in message tables, and their conversions to JSON.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "bench/batch_log.h"
#include "bench/check_tally.h"
#include "bench/export_checker.h"
#include "bench/kept_table.h"

namespace buftree::bench {

// What one process has seen of a flood. Its times are on that process's clock.
struct ProcessObservations {
  double unix_time_offset = 0;
  double unsubmitted_lateness_seconds = 0;
  std::vector<BatchTiming> batches;
  CheckTally tally;
  StepsByStream next_steps;
};

// The endpoints of an export that one process checks.
struct ExportShare {
  uint64_t sequence = 0;
  std::vector<std::string> tickets;
};

// nlohmann/json 3.12.0 writes an optional value, but cannot read one.
template <typename Value>
// NOLINTNEXTLINE(readability-identifier-naming)
void from_json(const nlohmann::json& json, std::optional<Value>& value) {
  value = json.is_null() ? std::nullopt : std::optional(json.get<Value>());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Key, merchant_id, timestamp, transaction_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BatchTiming, scheduled_time, acknowledged_time, completed_time,
                                   operation_count, range_count, logical_update_bytes,
                                   record_count_change)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckTally, lookup_row_count, range_row_count,
                                   exported_row_count, repeated_row_count, mismatch_counts,
                                   examples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckedExportPart, first_key, last_key, tally)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessObservations, unix_time_offset,
                                   unsubmitted_lateness_seconds, batches, tally, next_steps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportShare, sequence, tickets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(WorkloadOptions, seed, mix, hot_mode, record_count,
                                                client_count, supports_all_hot_modes,
                                                shares_merchants)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OpenRun, hot_mode, batch_size, fixed_rate)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TableState, workload, table_nonce, is_loaded, run_count,
                                   next_steps, open_run)

}  // namespace buftree::bench
