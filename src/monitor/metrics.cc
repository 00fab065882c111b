#include "monitor/metrics.h"

#include <algorithm>
#include <array>
#include <limits>
#include <vector>

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "cluster/cluster_health.h"

namespace buftree {
namespace {

using nlohmann::json;
using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

constexpr double kMicrosecondsPerSecond = 1e6;

// A name that ends in "_total" is a counter, and any other a gauge.
struct MetricDefinition {
  const char* field;
  const char* name;
  const char* help;
  double divisor = 1;
};

constexpr auto kClusterMetrics = std::to_array<MetricDefinition>({
    {"is_ready", "ready", "Whether every node is up and every range is reachable"},
    {"is_halted", "halted", "Whether the cluster has halted because the control log lost entries"},
    {"is_disk_space_low", "disk_space_low", "Whether inserts are refused for lack of disk space"},
    {"replication_factor", "replication_factor", "Copies of all data"},
    {"sequence", "batches_total", "Committed batches"},
    {"planned_round", "planned_rounds_total", "Planned rounds"},
    {"closed_round", "closed_rounds_total", "Rounds that one replica of every range has applied"},
    {"answered_round", "answered_round", "The latest round whose queries are all answered"},
    {"durable_round", "durable_rounds_total", "Rounds that every replica has in a checkpoint"},
    {"term", "terms_total", "Terms of coordinators; each takeover starts one"},
    {"backlog_bytes", "backlog_bytes", "Committed operations that no closed round includes"},
    {"backlog_limit_bytes", "backlog_limit_bytes", "The backlog above which commits wait"},
    {"control_state_bytes", "control_state_bytes", "Memory for retained batches and rounds"},
    {"control_state_limit_bytes", "control_state_limit_bytes", "The size above which commits wait"},
    {"result_delay_microseconds", "result_delay_seconds",
     "The longest time that a result stream has waited for the nodes", kMicrosecondsPerSecond},
    {"result_deadline_microseconds", "result_deadline_seconds", "The value of --result-deadline",
     kMicrosecondsPerSecond},
    {"late_batch_count", "late_batches", "Batches whose results have waited beyond the deadline"},
    {"operation_count", "operations_total", "Committed operations"},
    {"available_host_count", "available_hosts",
     "Hosts with a node that is neither down nor draining"},
    {"unconfirmed_batch_count", "unconfirmed_batches", "Batches with unconfirmed results"},
    {"shard_count", "shards", "Key ranges"},
    {"backfilling_shard_count", "backfilling_shards", "Shards that are being copied"},
    {"underreplicated_shard_count", "underreplicated_shards", "Shards that lack a copy"},
    {"unreachable_shard_count", "unreachable_shards", "Shards with no complete replica that is up"},
    {"underreplicated_segment_count", "underreplicated_segments", "Log segments that lack a copy"},
});

constexpr auto kTableMetrics = std::to_array<MetricDefinition>({
    {"stored_bytes", "table_stored_bytes", "Compressed bytes of one copy, with its old versions"},
    {"shard_count", "table_shards", "Key ranges"},
    {"operation_count", "table_operations_total", "Committed operations"},
    {"unconfirmed_batch_count", "table_unconfirmed_batches", "Batches with unconfirmed results"},
    {"late_batch_count", "table_late_batches",
     "Batches whose results have waited beyond the deadline"},
    {"result_delay_microseconds", "table_result_delay_seconds",
     "The longest time that a result stream has waited for the nodes", kMicrosecondsPerSecond},
});

constexpr auto kProcessMetrics = std::to_array<MetricDefinition>({
    {"memory_bytes", "process_memory_bytes", "Resident memory"},
    {"peak_memory_bytes", "process_peak_memory_bytes", "The peak of resident memory"},
    {"memory_budget_bytes", "process_memory_budget_bytes", "The value of --memory"},
    {"cpu_microseconds", "process_cpu_seconds_total", "CPU time", kMicrosecondsPerSecond},
    {"sent_bytes", "process_sent_bytes_total", "Bytes sent to other processes"},
    {"received_bytes", "process_received_bytes_total", "Bytes received from other processes"},
    {"connection_count", "process_connections", "Connections with other processes"},
    {"certificate_lifetime_seconds", "process_certificate_lifetime_seconds",
     "The time until the certificate or its authority expires, less up to a day"},
    {"is_etcd_voter", "coordinator_etcd_voter", "Whether the bundled etcd member votes"},
    {"etcd_damage_count", "coordinator_etcd_damages_total",
     "Times that the bundled etcd member's directory was found damaged"},
    {"is_etcd_leader", "coordinator_etcd_leader", "Whether the bundled etcd member leads"},
    {"applied_bytes", "node_applied_bytes_total", "Bytes of operations that the node has applied"},
    {"read_bytes", "node_read_bytes_total", "Bytes read from disk"},
    {"written_bytes", "node_written_bytes_total", "Bytes written to disk"},
    {"read_count", "node_reads_total", "Disk read requests"},
    {"write_count", "node_writes_total", "Disk write requests"},
    {"read_busy_microseconds", "node_read_busy_seconds_total",
     "Time with a disk read waiting or running", kMicrosecondsPerSecond},
    {"write_busy_microseconds", "node_write_busy_seconds_total",
     "Time with a disk write waiting or running", kMicrosecondsPerSecond},
    {"capacity_percent", "node_disk_capacity_ratio", "Below 1 for a slow disk", 100},
    {"available_disk_bytes", "node_available_disk_bytes", "Free disk space"},
    {"tree_disk_bytes", "node_tree_disk_bytes", "Disk space of the tree"},
    {"log_disk_bytes", "node_log_disk_bytes", "Disk space of the log"},
    {"spooled_bytes", "node_spooled_bytes", "Results on disk for slow clients"},
    {"stored_bytes", "node_stored_bytes", "Bytes of the node's replicas"},
    {"queried_bytes", "node_queried_bytes", "Bytes of the replicas whose queries the node answers"},
    {"leaf_bytes", "node_leaf_bytes", "Bytes in the tree's leaves"},
    {"buffered_bytes", "node_buffered_bytes", "Bytes in the tree's buffers"},
    {"retained_bytes", "node_retained_bytes", "Bytes in the tree's previous generations"},
    {"cached_bytes", "node_cached_bytes", "Bytes of the tree that are also in memory"},
    {"tree_height", "node_tree_height", "Levels of the tree"},
    {"merge_debt_percent", "node_merge_debt_ratio", "How full the tree's buffers are", 100},
    {"sweep_cycle_microseconds", "node_sweep_cycle_seconds",
     "The time that the passes of the sweep's latest cycle took", kMicrosecondsPerSecond},
    {"round_busy_microseconds", "node_round_busy_seconds_total", "Time spent applying rounds",
     kMicrosecondsPerSecond},
    {"tree_wait_microseconds", "node_tree_wait_seconds_total",
     "Time in which a round waited for the tree", kMicrosecondsPerSecond},
    {"credit_wait_microseconds", "node_credit_wait_seconds_total",
     "Time in which the tree's limit on updates admitted none", kMicrosecondsPerSecond},
    {"result_wait_microseconds", "node_result_wait_seconds_total",
     "Time in which the sweep waited for the delivery of results", kMicrosecondsPerSecond},
    {"waiting_query_count", "node_waiting_queries", "Queries that wait for a sweep"},
    {"applied_round", "node_applied_round", "The latest round that the node has applied"},
    {"missing_segment_count", "node_missing_segments", "Log segments that the node has to copy"},
    {"damage_count", "node_damage_total", "Findings of corrupt or unreadable data on the disk"},
    {"set_aside_bytes", "node_set_aside_bytes", "Bytes of old copies that await their replacement"},
    {"uncompared_bytes", "node_uncompared_bytes", "Upgraded bytes that await a replica's digest"},
    {"differing_bytes", "node_differing_bytes", "Upgraded bytes that differ from another replica"},
    {"has_damaged_tree", "node_has_damaged_tree", "Whether the node keeps damaged-* files"},
    {"is_backfill_suspended", "node_backfill_suspended", "Whether copies wait for disk space"},
    {"unrepaired_bytes", "node_unrepaired_bytes", "Bytes that a repair has to copy from the node"},
});

// Each is also a bound of the status document's finer histogram.
constexpr auto kRoundBoundMicroseconds =
    std::to_array<double>({5e3, 1e4, 2.5e4, 5e4, 1e5, 2.5e5, 5e5, 1e6, 2.5e6, 5e6, 1e7, 2.5e7, 5e7,
                           std::numeric_limits<double>::infinity()});

MetricFamily MakeFamily(const std::string& name, const std::string& help) {
  return {"buftree_" + name, help,
          name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge};
}

void AddSample(MetricFamily& family, double value, Labels labels = {}) {
  family.metric.push_back({.label = std::move(labels), .counter = {value}, .gauge = {value}});
}

MetricFamily MakeGauge(const std::string& name, const std::string& help, double value) {
  MetricFamily family = MakeFamily(name, help);
  AddSample(family, value);
  return family;
}

double ConvertToNumber(const json& value) {
  return value.is_boolean() ? static_cast<double>(value.get<bool>()) : value.get<double>();
}

Labels GetProcessLabels(const json& process) {
  return {{"process", GetProcessName(process)},
          {"role", process.at("role")},
          {"host", process.at("host")}};
}

// The largest bound of a round's bucket stands for its time, so the sum is up to 28% too large.
MetricFamily MakeRoundHistogram(const json& counts) {
  ClientMetric::Histogram histogram;
  for (const double bound : kRoundBoundMicroseconds) {
    histogram.bucket.push_back({.upper_bound = bound / kMicrosecondsPerSecond});
  }
  for (const auto& [microseconds, count] : counts.items()) {
    const double seconds = std::stod(microseconds) / kMicrosecondsPerSecond;
    histogram.sample_count += count.get<uint64_t>();
    histogram.sample_sum += seconds * count.get<double>();
    for (ClientMetric::Bucket& bucket : histogram.bucket) {
      if (seconds <= bucket.upper_bound) bucket.cumulative_count += count.get<uint64_t>();
    }
  }
  return {"buftree_round_duration_seconds",
          "Time from the planning of a round to its closing",
          MetricType::Histogram,
          {{.histogram = std::move(histogram)}}};
}

void AddClusterFamilies(const json& status, std::vector<MetricFamily>& families) {
  families.push_back(MakeGauge("healthy", "Whether every copy and every etcd voter exists",
                               SummarizeProblems(status).empty() ? 1 : 0));
  families.push_back(MakeGauge("accepting_batches", "Whether enough hosts are up to save a batch",
                               AcceptsBatches(status) ? 1 : 0));
  AddSample(families.emplace_back(MakeFamily("health_info", "The state that `status` prints")), 1,
            {{"state", AssessHealth(status).state}});
  for (const MetricDefinition& metric : kClusterMetrics) {
    if (!status.contains(metric.field)) continue;
    AddSample(families.emplace_back(MakeFamily(metric.name, metric.help)),
              ConvertToNumber(status[metric.field]) / metric.divisor);
  }
  families.push_back(MakeGauge("hot_ranges", "Key ranges that are striped over several nodes",
                               status.value("hot_ranges", json::array()).size()));
  families.push_back(MakeRoundHistogram(status.at("round_counts_by_microseconds")));
}

void AddTableFamilies(const json& tables, std::vector<MetricFamily>& families) {
  for (const MetricDefinition& metric : kTableMetrics) {
    MetricFamily& family = families.emplace_back(MakeFamily(metric.name, metric.help));
    for (const json& table : tables) {
      if (table.at(metric.field).is_null()) continue;
      AddSample(family, ConvertToNumber(table[metric.field]) / metric.divisor,
                {{"table", table.at("table")}});
    }
  }
}

void AddProcessFamilies(const json& processes, std::vector<MetricFamily>& families) {
  MetricFamily up = MakeFamily("process_up", "Whether the process runs and has caught up");
  MetricFamily active = MakeFamily("coordinator_active", "Whether the coordinator is active");
  MetricFamily draining = MakeFamily("node_draining", "Whether the node is draining or drained");
  MetricFamily info = MakeFamily("process_info", "The version of the process's binary");
  for (const json& process : processes) {
    const Labels labels = GetProcessLabels(process);
    AddSample(info, 1, labels);
    info.metric.back().label.push_back({"version", process.at("version")});
    AddSample(up, IsProcessServing(process) ? 1 : 0, labels);
    if (process.contains("mode")) AddSample(draining, process["mode"] == "active" ? 0 : 1, labels);
    if (process.at("role") != "coordinator") continue;
    AddSample(active, process.at("state") == "active" ? 1 : 0, labels);
  }
  families.append_range(std::array{up, active, draining, info});
  for (const MetricDefinition& metric : kProcessMetrics) {
    MetricFamily& family = families.emplace_back(MakeFamily(metric.name, metric.help));
    for (const json& process : processes) {
      // The counters of a process that is down are stale.
      const json& fields = process.contains(metric.field) ? process : process.at("counters");
      if (process.at("state") == "down" || !fields.contains(metric.field)) continue;
      AddSample(family, ConvertToNumber(fields[metric.field]) / metric.divisor,
                GetProcessLabels(process));
    }
  }
}

}  // namespace

std::string FormatMetrics(const Result<json>& status) {
  std::vector families = {
      MakeGauge("up", "Whether the cluster has answered the status request", status.ok() ? 1 : 0)};
  if (status.ok()) {
    AddClusterFamilies(*status, families);
    AddTableFamilies(status->at("tables"), families);
    AddProcessFamilies(status->at("processes"), families);
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace buftree
