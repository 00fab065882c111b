#include "bench/cluster_sample.h"

#include <algorithm>
#include <array>

#include <nlohmann/json.hpp>

namespace buftree::bench {
namespace {

constexpr std::array<std::pair<const char*, double Usage::*>, 8> kUsageFields = {{
    {"cpu_microseconds", &Usage::cpu_microseconds},
    {"sent_bytes", &Usage::sent_bytes},
    {"read_bytes", &Usage::read_bytes},
    {"written_bytes", &Usage::written_bytes},
    {"read_count", &Usage::read_count},
    {"write_count", &Usage::write_count},
    {"read_busy_microseconds", &Usage::read_busy_microseconds},
    {"write_busy_microseconds", &Usage::write_busy_microseconds},
}};

Usage ParseUsage(const nlohmann::json& counters) {
  Usage usage;
  for (const auto& [name, field] : kUsageFields) usage.*field = counters.value(name, 0.0);
  for (size_t index = 0; index < kIoPurposeNames.size(); ++index) {
    const std::string purpose(kIoPurposeNames[index]);
    usage.read_bytes_by_purpose[index] = counters.value(purpose + "_read_bytes", 0.0);
    usage.written_bytes_by_purpose[index] = counters.value(purpose + "_written_bytes", 0.0);
  }
  return usage;
}

std::string DumpNodeCounters(const nlohmann::json& processes) {
  nlohmann::json nodes = nlohmann::json::array();
  for (const nlohmann::json& process : processes) {
    if (process.at("role") != "node") continue;
    nodes.emplace_back(process.at("counters"))["id"] = process.at("id");
  }
  return nodes.dump();
}

}  // namespace

void Usage::Add(const Usage& other, double factor) {
  for (const auto& [name, field] : kUsageFields) this->*field += factor * other.*field;
  for (size_t index = 0; index < kIoPurposeNames.size(); ++index) {
    read_bytes_by_purpose[index] += factor * other.read_bytes_by_purpose[index];
    written_bytes_by_purpose[index] += factor * other.written_bytes_by_purpose[index];
  }
}

void StatusAccumulator::AddProcess(const nlohmann::json& process) {
  const ProcessKey key = {process.at("role").get<std::string>(), process.at("id").get<uint32_t>()};
  if (key.first == "node") ++snapshot_.node_count;
  const nlohmann::json& counters = process.at("counters");
  if (counters.empty()) return;

  ClusterSample& sample = snapshot_.sample;
  ProcessTotals& totals = snapshot_.processes[key];
  totals.peak_memory_bytes =
      std::max(totals.peak_memory_bytes, counters.value("peak_memory_bytes", 0.0));
  totals.tree_disk_bytes = counters.value("tree_disk_bytes", 0.0);
  totals.stored_bytes = counters.value("stored_bytes", 0.0);
  totals.connection_count = counters.value("connection_count", 0.0);
  sample.tree_disk_bytes += totals.tree_disk_bytes;
  sample.buffered_bytes += counters.value("buffered_bytes", 0.0);
  sample.log_disk_bytes += counters.value("log_disk_bytes", 0.0);
  sample.waiting_query_count += counters.value("waiting_query_count", 0.0);
  sample.tree_height = std::max(sample.tree_height, counters.value("tree_height", 0.0));
  sample.merge_debt_percent =
      std::max(sample.merge_debt_percent, counters.value("merge_debt_percent", 0.0));
  sample.sweep_cycle_seconds =
      std::max(sample.sweep_cycle_seconds, counters.value("sweep_cycle_microseconds", 0.0) / 1e6);

  const Usage usage = ParseUsage(counters);
  const int64_t pid = process.at("pid");
  LastReport& last =
      last_reports_.try_emplace(key, pid, has_sample_ ? Usage() : usage).first->second;
  if (usage.cpu_microseconds < last.usage.cpu_microseconds) {
    // The pid may change before the counters do, and a paused coordinator may answer with old ones.
    if (pid == last.pid) return;
    last = {pid, {}};
    ++snapshot_.restart_count;
  }
  Usage increase = usage;
  increase.Add(last.usage, -1);
  totals.usage.Add(increase);
  sample.usage.Add(increase);
  last.usage = usage;
}

void StatusAccumulator::AddRoundTimes(const nlohmann::json& status) {
  const uint64_t term = status.value("term", uint64_t{0});
  // A coordinator may answer before it has learned that it is deposed.
  if (term < snapshot_.term) return;
  if (std::exchange(snapshot_.term, term) != term) term_round_counts_.clear();
  snapshot_.control_log_index = status.value("control_log_index", uint64_t{0});
  for (const auto& [name, count] :
       status.value("round_counts_by_microseconds", std::map<std::string, uint64_t>())) {
    const uint64_t bound = std::stoull(name);
    snapshot_.round_counts[bound] += count - std::exchange(term_round_counts_[bound], count);
  }
}

Status StatusAccumulator::AddStatus(const nlohmann::json& status, double time) {
  try {
    snapshot_.sample = {
        .time = time,
        .is_ready = status.at("is_ready"),
        .planned_sequence = status.value("planned_sequence", uint64_t{0}),
        .planned_round = status.value("planned_round", uint64_t{0}),
        .closed_round = status.value("closed_round", uint64_t{0}),
        .backlog_bytes = status.at("backlog_bytes"),
        .backlog_limit_bytes = status.at("backlog_limit_bytes"),
        .backfilling_shard_count = status.at("backfilling_shard_count"),
        .underreplicated_shard_count = status.value("underreplicated_shard_count", 0.0),
        .commit_wait_reason = status.value("commit_wait_reason", "none"),
        .usage = snapshot_.sample.usage};
    snapshot_.replication_factor = status.at("replication_factor");
    snapshot_.node_count = 0;
    AddRoundTimes(status);
    for (const nlohmann::json& process : status.at("processes")) AddProcess(process);
    if (const nlohmann::json node = status.value("slowest_node", nlohmann::json());
        !node.is_null()) {
      snapshot_.sample.slowest_node = node.get<uint32_t>();
    }
    if (snapshot_.node_count <= kMaxDetailedNodeCount) {
      snapshot_.sample.node_counters = DumpNodeCounters(status.at("processes"));
    }
  } catch (const nlohmann::json::exception& error) {
    return Status::IOError("malformed status document: ", error.what());
  }
  has_sample_ = true;
  return Status::OK();
}

}  // namespace buftree::bench
