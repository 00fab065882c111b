#include "cli/status_text.h"

#include <algorithm>
#include <array>
#include <format>
#include <iostream>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include <fmt/ranges.h>

#include "cli/text_table.h"
#include "cluster/cluster_health.h"
#include "console/command.h"

namespace buftree {
namespace {

using nlohmann::json;

constexpr size_t kMaxFullListCount = 32;
constexpr size_t kMaxShortListCount = 16;
constexpr size_t kMaxTableCount = 4;

struct CounterColumn {
  std::string FormatValue(uint64_t value) const {
    return std::string_view(name).ends_with("_bytes") ? FormatByteSize(value)
                                                      : std::to_string(value);
  }

  const char* name;
  const char* title;
};

constexpr auto kCounterColumns = std::to_array<CounterColumn>({
    {"memory_bytes", "MEMORY"},
    {"tree_disk_bytes", "TREE"},
    {"log_disk_bytes", "LOG"},
    {"available_disk_bytes", "FREE"},
    {"applied_round", "ROUND"},
    {"waiting_query_count", "QUERIES"},
});

std::string FormatField(const json& object, const char* name) {
  const json& value = object.at(name);
  const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  return text.empty() ? "-" : text;
}

std::string FormatState(const json& process) {
  const std::string mode = process.value("mode", "active");
  return FormatField(process, "state") + (mode == "active" ? "" : "," + mode) +
         (process.value("is_slow", false) ? ",slow" : "");
}

// Returns, for example, "996 up, 4 down, on 250 hosts".
std::string SummarizeRole(const json& processes, const std::string& role) {
  std::map<std::string, size_t, std::greater<>> counts;
  std::set<std::string> hosts;
  for (const json& process : processes) {
    if (process.at("role") != role) continue;
    ++counts[FormatField(process, "state")];
    hosts.insert(FormatField(process, "host"));
  }
  std::string text;
  for (const auto& [state, count] : counts) text += std::format("{} {}, ", count, state);
  return text + std::format("on {} host{}", hosts.size(), hosts.size() == 1 ? "" : "s");
}

// Returns, for example, "0.3.0 (9 processes)".
std::string SummarizeVersions(const json& processes) {
  std::map<std::string, size_t> counts;
  for (const json& process : processes) {
    if (process.at("state") != "down") ++counts[FormatField(process, "version")];
  }
  const auto format_count = [](const auto& entry) {
    return std::format("{} ({} processes)", entry.first, entry.second);
  };
  return fmt::format("{}", fmt::join(counts | std::views::transform(format_count), ", "));
}

std::string FormatSeconds(const json& microseconds) {
  return std::format("{:.1f} s", microseconds.get<double>() / 1e6);
}

// Those with late results come first, and then the largest.
void PrintTables(json tables, bool lists_all) {
  if (tables.empty()) return;
  std::ranges::stable_sort(tables.get_ref<json::array_t&>(), std::greater(), [](const json& table) {
    return std::pair(table.at("late_batch_count"), table.at("stored_bytes"));
  });
  TextTable rows = {
      {"TABLE", "SIZE", "SHARDS", "OPERATIONS", "UNCONFIRMED", "LATE", "LONGEST WAIT"}};
  for (const json& table : tables) {
    if (!lists_all && rows.size() > kMaxTableCount) break;
    const auto get = [&](const char* name) { return FormatField(table, name); };
    const json& size = table.at("stored_bytes");
    rows.push_back({get("table"), size.is_null() ? "-" : FormatByteSize(size), get("shard_count"),
                    get("operation_count"), get("unconfirmed_batch_count"), get("late_batch_count"),
                    FormatSeconds(table.at("result_delay_microseconds"))});
  }
  PrintTextTable(rows);
  if (const size_t omitted_count = tables.size() + 1 - rows.size(); omitted_count > 0) {
    std::cout << std::format("and {} more tables, which --all lists\n", omitted_count);
  }
  std::cout << '\n';
}

void PrintSummary(const json& status) {
  const auto get = [&](const char* name) { return FormatField(status, name); };
  const Health health = AssessHealth(status);
  const std::string state = health.problems.empty() ? health.state : "NOT HEALTHY: " + health.state;
  TextTable rows = {{"cluster", std::format("{}, {}, replication factor {}",
                                            status.at("is_ready") == true ? "ready" : "NOT READY",
                                            state, get("replication_factor"))}};
  for (const std::string& problem : health.problems) rows.push_back({"problem", problem});
  for (const std::string& warning : health.warnings) rows.push_back({"warning", warning});
  rows.append_range(TextTable{
      {"nodes", SummarizeRole(status.at("processes"), "node")},
      {"gateways", SummarizeRole(status.at("processes"), "gateway")},
      {"versions", SummarizeVersions(status.at("processes"))},
      {"batches",
       std::format("latest sequence {}, {} operations", get("sequence"), get("operation_count"))},
      {"results", std::format("{} unconfirmed, {} late, longest wait {}, deadline {}",
                              get("unconfirmed_batch_count"), get("late_batch_count"),
                              FormatSeconds(status.at("result_delay_microseconds")),
                              FormatSeconds(status.at("result_deadline_microseconds")))},
      {"rounds", std::format("{} planned, {} closed, {} answered, {} durable", get("planned_round"),
                             get("closed_round"), get("answered_round"), get("durable_round"))},
      {"backlog", std::format("{} of {}", FormatByteSize(status.at("backlog_bytes")),
                              FormatByteSize(status.at("backlog_limit_bytes")))},
      {"shards", std::format("{} in all, {} backfilling, {} under-replicated, {} unreachable",
                             get("shard_count"), get("backfilling_shard_count"),
                             get("underreplicated_shard_count"), get("unreachable_shard_count"))},
  });
  const json hot_ranges = status.value("hot_ranges", json::array());
  for (const json& range : hot_ranges | std::views::take(4)) {
    rows.push_back(
        {"striped",
         std::format("a range in table {}, {} stripes on {} nodes, {}", FormatField(range, "table"),
                     FormatField(range, "stripe_count"), range.value("nodes", json::array()).size(),
                     FormatField(range, "state"))});
  }
  for (const json& range : status.at("busiest_ranges") | std::views::take(3)) {
    const json& nodes = range.at("nodes");
    rows.push_back(
        {"busiest",
         std::format("a range in table {}, {}% of the latest traffic, on {}",
                     FormatField(range, "table"), FormatField(range, "traffic_percent"),
                     range.at("hot_range_id").is_null() ? "nodes " + nodes.dump()
                                                        : std::format("{} nodes", nodes.size()))});
  }
  PrintTextTable(rows);
}

void PrintProcesses(const std::vector<const json*>& processes) {
  TextTable rows = {{"ROLE", "ID", "HOST", "STATE", "PID", "ADDRESS"}};
  for (const CounterColumn& column : kCounterColumns) rows.front().emplace_back(column.title);
  for (const json* process : processes) {
    const auto get = [&](const char* name) { return FormatField(*process, name); };
    rows.push_back(
        {get("role"), get("id"), get("host"), FormatState(*process), get("pid"), get("address")});
    const json& counters = process->at("counters");
    for (const CounterColumn& column : kCounterColumns) {
      const bool is_known = process->at("state") != "down" && counters.contains(column.name);
      rows.back().push_back(is_known ? column.FormatValue(counters[column.name]) : "-");
    }
  }
  PrintTextTable(rows);
}

void PrintNodeDistribution(const json& processes) {
  TextTable rows = {{"PER NODE", "MINIMUM", "MEDIAN", "MAXIMUM"}};
  for (const CounterColumn& column : kCounterColumns) {
    std::vector<std::pair<uint64_t, std::string>> values;
    for (const json& process : processes) {
      const json& counters = process.at("counters");
      if (process.at("role") != "node" || process.at("state") == "down") continue;
      if (counters.contains(column.name)) {
        values.emplace_back(counters[column.name], GetProcessName(process));
      }
    }
    if (values.empty()) continue;
    std::ranges::sort(values);
    const auto format_extreme = [&](const auto& entry) {
      return std::format("{} ({})", column.FormatValue(entry.first), entry.second);
    };
    rows.push_back({column.title, format_extreme(values.front()),
                    column.FormatValue(values[values.size() / 2].first),
                    format_extreme(values.back())});
  }
  PrintTextTable(rows);
}

}  // namespace

void PrintStatusText(const json& status, bool lists_all_processes) {
  PrintSummary(status);
  std::cout << '\n';
  PrintTables(status.at("tables"), lists_all_processes);
  const json& processes = status.at("processes");
  std::vector<const json*> listed;
  for (const json& process : processes) listed.push_back(&process);
  if (lists_all_processes || processes.size() <= kMaxFullListCount) {
    PrintProcesses(listed);
    return;
  }
  PrintNodeDistribution(processes);
  std::cout << '\n';
  std::erase_if(listed, [](const json* process) { return FormatState(*process) == "up"; });
  std::ranges::stable_partition(
      listed, [](const json* process) { return process->at("role") == "coordinator"; });
  listed.resize(std::min(listed.size(), kMaxShortListCount));
  PrintProcesses(listed);
  std::cout << std::format("and {} more processes, which --all lists\n",
                           processes.size() - listed.size());
}

}  // namespace buftree
