#include "cluster/cluster_health.h"

#include <chrono>
#include <map>
#include <ranges>
#include <set>
#include <thread>

#include <fmt/ranges.h>

#include "console/command.h"
#include "console/progress_bar.h"
#include "control/holder_set.h"
#include "control/recovery_transitions.h"
#include "security/credentials.h"

namespace buftree {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr size_t kMaxListedNameCount = 4;
constexpr std::chrono::milliseconds kPollInterval(200);

std::string FormatNames(const std::vector<std::string>& names) {
  std::string text =
      fmt::format("{}", fmt::join(names | std::views::take(kMaxListedNameCount), ", "));
  if (names.size() > kMaxListedNameCount) {
    text += fmt::format(" and {} more", names.size() - kMaxListedNameCount);
  }
  return text;
}

// With an external etcd, a coordinator reports other counters but not this one.
bool IsEtcdVoter(const json& counters) {
  return !counters.empty() && counters.value("is_etcd_voter", 1) == 1;
}

bool HasNonzeroCounter(const json& process, const char* name) {
  return process.contains("counters") && process["counters"].contains(name) &&
         process["counters"][name] != 0;
}

// A gateway has no state, and a drained node no data.
bool IsRequired(const json& process) {
  return process.at("role") != "gateway" && process.value("mode", "") != "drained";
}

std::string FindProblem(const json& process) {
  if (IsProcessServing(process) && HasNonzeroCounter(process, "disconnected_node_count")) {
    return "cannot exchange data with nodes that are up";
  }
  if (IsProcessServing(process) && HasNonzeroCounter(process, "has_unreadable_tokens")) {
    return "refuses every call, because its tokens.json is unreadable";
  }
  if (!IsRequired(process)) return "";
  if (const std::string fault = process.value("disk_fault", "none"); fault != "none") {
    return fault + " disk";
  }
  if (process.value("is_port_closed", false)) return "answers no call to its port";
  if (process.value("stall", "") == "rounds") return "applies no rounds";
  if (process.value("stall", "") == "checkpoints") return "cannot checkpoint on its full disk";
  if (process.value("stall", "") == "restarts") return "restarts without writing a checkpoint";
  if (!IsProcessServing(process)) return process.at("state");
  if (HasNonzeroCounter(process, "unverified_bytes")) return "verifying a damaged disk";
  if (HasNonzeroCounter(process, "needs_etcd_rebuild")) return "etcd is being rebuilt";
  if (process.at("role") != "coordinator") return "";
  const json& counters = process.at("counters");
  if (!IsEtcdVoter(counters)) return "etcd is not a voter";
  return counters.value("can_read_etcd", 1) == 1 ? "" : "cannot read the control log from etcd";
}

std::string FindWarning(const json& process) {
  if (process.value("mode", "active") != "active") return process.at("mode");
  if (!IsRequired(process) && !IsProcessServing(process)) return process.at("state");
  if (HasNonzeroCounter(process, "etcd_damage_count")) return "etcd's directory was damaged";
  return process.value("is_slow", false) ? "slow disk" : "";
}

std::string FindDiskWarning(const json& process) {
  const json counters = process.value("counters", json::object());
  if (counters.value("is_backfill_suspended", 0) != 0) return "copies wait for disk space";
  return counters.value("damage_count", 0) != 0 ? "found damaged data" : "";
}

std::string FindOldCopyWarning(const json& process) {
  if (HasNonzeroCounter(process, "has_damaged_tree")) {
    return "damaged-* files are kept until they are replaced";
  }
  if (HasNonzeroCounter(process, "first_missing_sequence")) {
    return fmt::format(
        "an outdated copy, which may lack the batches from sequence {} on, is set aside until it "
        "is replaced",
        process["counters"]["first_missing_sequence"].dump());
  }
  return HasNonzeroCounter(process, "set_aside_bytes")
             ? "a damaged or former copy is set aside until it is replaced"
             : "";
}

std::string FindReplicaDifference(const json& process) {
  if (process.at("state") == "down" || !HasNonzeroCounter(process, "differing_bytes")) return "";
  return "replicas differ after the upgrade, so their keys are not served; stop the node whose "
         "tree-data is outdated, and drain it or start it with an empty directory. It is one of";
}

std::string FindComparisonWarning(const json& process) {
  if (process.at("state") == "down" || !HasNonzeroCounter(process, "uncompared_bytes")) return "";
  return "keys from before version 0.3.0 wait for a comparison with their other replica; if its "
         "node is down, start it or drain it";
}

std::string FindCertificateWarning(const json& process) {
  const std::chrono::seconds lifetime(
      process.value("counters", json::object())
          .value("certificate_lifetime_seconds", std::chrono::seconds::max().count()));
  if (lifetime > kCertificateWarningPeriod) return "";
  return fmt::format("the certificate expires in {} days",
                     std::chrono::floor<std::chrono::days>(lifetime).count());
}

// Adds one phrase for each non-empty result of `find_condition`, with the processes that have it.
void AddProcessPhrases(const json& status, std::string (*find_condition)(const json&),
                       std::vector<std::string>& phrases) {
  std::map<std::string, std::vector<std::string>> names_by_condition;
  for (const json& process : status.at("processes")) {
    const std::string condition = find_condition(process);
    if (!condition.empty()) names_by_condition[condition].push_back(GetProcessName(process));
  }
  for (const auto& [condition, names] : names_by_condition) {
    phrases.push_back(condition + ": " + FormatNames(names));
  }
}

// The outdated replica may be on a node that is down, whose counters are unknown.
void AddReplicaDifference(const json& status, std::vector<std::string>& phrases) {
  const size_t phrase_count = phrases.size();
  AddProcessPhrases(status, FindReplicaDifference, phrases);
  std::vector<std::string> down_names;
  for (const json& process : status.at("processes")) {
    if (process.at("role") == "node" && process.at("state") == "down") {
      down_names.push_back(GetProcessName(process));
    }
  }
  if (phrases.size() == phrase_count || down_names.empty()) return;
  phrases.back() += ", or one that is down: " + FormatNames(down_names);
}

size_t CountHostsWithActiveNodes(const json& status) {
  std::set<std::string> hosts;
  for (const json& process : status.at("processes")) {
    if (process.value("mode", "") == "active" && process.at("state") == "up") {
      hosts.insert(process.value("host", ""));
    }
  }
  return hosts.size();
}

bool HasEnoughHosts(const json& status) {
  return status.at("available_host_count") >= status.at("replication_factor");
}

// Draining nodes take no segments, so a batch then needs every remaining host.
bool IsLastSpareHostDraining(const json& status) {
  std::set<std::string> hosts;
  for (const json& process : status.at("processes")) {
    if (process.at("role") == "node" && process.at("state") != "down") {
      hosts.insert(process.at("host").get<std::string>());
    }
  }
  const json& host_count = status.at("available_host_count");
  return host_count == status.at("replication_factor") && hosts.size() > host_count.get<size_t>();
}

void AddCountPhrase(const json& status, const char* field, const char* description,
                    std::vector<std::string>& phrases) {
  const auto count = status.value(field, uint64_t{0});
  if (count > 0) phrases.push_back(fmt::format("{}: {}", description, count));
}

std::vector<std::string> ListOutages(const json& status) {
  std::vector<std::string> problems;
  if (status.value("awaits_init", false)) {
    problems.push_back(MakeHaltedError(/*awaits_creation=*/true).message());
  } else if (status.at("is_halted") == true) {
    problems.push_back(fmt::format("halted: the control log lost entries; {}", kRecoveryAdvice));
  } else if (status.value("is_log_unverified", false)) {
    problems.emplace_back(kUnfencedTermMessage);
  }
  if (!HasEnoughHosts(status)) {
    problems.push_back(fmt::format("every batch is refused: it needs {} hosts, and has {}",
                                   status["replication_factor"].dump(),
                                   status["available_host_count"].dump()));
    if (CountHostsWithActiveNodes(status) >= status.at("replication_factor")) {
      problems.back() +=
          "; the others take batches once the nodes that are down return; if those are lost, "
          "restart the coordinators and recover with --allow-missing-hosts";
    }
  }
  AddCountPhrase(status, "unreachable_shard_count", "unreachable shards", problems);
  AddCountPhrase(status, "damaged_shard_count", "shards whose last copy is damaged", problems);
  AddReplicaDifference(status, problems);
  return problems;
}

std::vector<std::string> ListMissingCopies(const json& status) {
  std::vector<std::string> problems;
  AddProcessPhrases(status, FindProblem, problems);
  AddCountPhrase(status, "underreplicated_shard_count", "under-replicated shards", problems);
  AddCountPhrase(status, "underreplicated_segment_count", "under-replicated log segments",
                 problems);
  if (IsLastSpareHostDraining(status)) {
    problems.emplace_back(
        "the last spare host is draining, so every batch needs all others; add a host, cancel the "
        "drain, or finish the removal");
  }
  if (problems.empty() && status.at("is_ready") == false && ListOutages(status).empty()) {
    problems.emplace_back("a node is silent, or too few hosts can take data");
  }
  return problems;
}

std::map<std::string, std::vector<std::string>> GroupServingProcessesByHost(const json& status,
                                                                            const char* role) {
  std::map<std::string, std::vector<std::string>> names_by_host;
  for (const json& process : status.at("processes")) {
    if (process.at("role") != role || !IsProcessServing(process)) continue;
    names_by_host[process.at("host")].push_back(GetProcessName(process));
  }
  return names_by_host;
}

// Describes each host whose loss would leave too few coordinators to write the control log.
std::vector<std::string> ListEssentialCoordinatorHosts(const json& status) {
  size_t coordinator_count = 0;
  bool has_bundled_etcd = false;
  for (const json& process : status.at("processes")) {
    if (process.at("role") != "coordinator") continue;
    ++coordinator_count;
    has_bundled_etcd |= process.at("counters").contains("is_etcd_voter");
  }
  const size_t required_count = has_bundled_etcd ? (coordinator_count / 2) + 1 : 1;
  std::vector<std::string> problems;
  for (const auto& [host, names] : GroupServingProcessesByHost(status, "coordinator")) {
    if (coordinator_count - names.size() >= required_count) continue;
    problems.push_back(fmt::format("no batch commits while host {} is down, because it runs {}",
                                   host, FormatNames(names)));
  }
  return problems;
}

std::vector<std::string> ListWarnings(const json& status) {
  std::vector<std::string> warnings;
  const std::string wait_reason = status.value("commit_wait_reason", "none");
  if (wait_reason != "none") warnings.push_back("commits wait for: " + wait_reason);
  AddProcessPhrases(status, FindWarning, warnings);
  AddProcessPhrases(status, FindDiskWarning, warnings);
  AddProcessPhrases(status, FindOldCopyWarning, warnings);
  AddProcessPhrases(status, FindComparisonWarning, warnings);
  AddProcessPhrases(status, FindCertificateWarning, warnings);
  if (const auto gateways = GroupServingProcessesByHost(status, "gateway");
      gateways.size() == 1 && gateways.begin()->second.size() > 1) {
    warnings.push_back("all running gateways are on host " + gateways.begin()->first);
  }
  return warnings;
}

std::string DescribeLowDiskSpace(const json& status) {
  std::map<uint64_t, std::string> names_by_bytes;
  for (const json& process : status.at("processes")) {
    const json& counters = process.at("counters");
    if (process.at("state") == "down" || !counters.contains("available_disk_bytes")) continue;
    names_by_bytes.emplace(counters["available_disk_bytes"], GetProcessName(process));
  }
  std::string text = "disk space is low, so inserts are refused";
  if (names_by_bytes.empty()) return text;
  const auto& [byte_count, name] = *names_by_bytes.begin();
  return text + fmt::format("; {} has {} free", name, FormatByteSize(byte_count));
}

std::string DescribeLateResults(const json& status) {
  std::vector<std::string> table_names;
  for (const json& table : status.at("tables")) {
    if (table.at("late_batch_count") > 0) table_names.push_back(table.at("table"));
  }
  const auto get_seconds = [&](const char* field) { return status.at(field).get<double>() / 1e6; };
  return fmt::format(
      "late results: {}, of {}; the oldest has waited {:.1f} s, and the default deadline is {:g} s",
      status.at("late_batch_count").dump(), FormatNames(table_names),
      get_seconds("result_delay_microseconds"), get_seconds("result_deadline_microseconds"));
}

}  // namespace

std::string GetProcessName(const json& process) {
  return process.at("role").get<std::string>() + process.at("id").dump();
}

bool IsProcessServing(const json& process) {
  return process.at("state") != "down" && process.at("state") != "joining";
}

bool HasProcessStarted(const json& process) {
  return IsRequired(process) ? IsProcessServing(process) : process.at("state") != "down";
}

bool AcceptsBatches(const json& status) {
  return status.at("is_halted") == false && !status.value("is_log_unverified", false) &&
         HasEnoughHosts(status);
}

Health AssessHealth(const json& status) {
  Health health{.state = "healthy", .warnings = ListWarnings(status)};
  const auto add_condition = [&](const char* state, Severity severity,
                                 const std::vector<std::string>& problems) {
    if (health.problems.empty() && !problems.empty()) {
      health.state = state;
      health.severity = severity;
    }
    health.problems.append_range(problems);
  };
  add_condition("unavailable", Severity::kError, ListOutages(status));
  if (status.at("is_disk_space_low") == true && AcceptsBatches(status)) {
    add_condition("inserts refused", Severity::kError, {DescribeLowDiskSpace(status)});
  }
  add_condition("degraded", Severity::kWarning, ListMissingCopies(status));
  if (status.value("foreign_node_count", 0) > 0) {
    add_condition("degraded", Severity::kWarning, {std::string(kForeignNodesMessage)});
  }
  if (status.value("late_batch_count", 0) > 0) {
    add_condition("results late", Severity::kWarning, {DescribeLateResults(status)});
  }
  if (status.at("replication_factor") == 1) {
    add_condition("not replicated", Severity::kWarning,
                  {"the replication factor is 1, so the loss of a node's disk loses data"});
  }
  if (health.problems.empty() &&
      status.at("available_host_count") == status.at("replication_factor")) {
    add_condition("no spare host", Severity::kWarning,
                  {"every batch needs all hosts, so it is refused while one is down or restarts"});
  }
  if (health.problems.empty()) {
    add_condition("no spare host", Severity::kWarning, ListEssentialCoordinatorHosts(status));
  }
  return health;
}

std::string SummarizeProblems(const json& status) {
  std::vector<std::string> problems = ListOutages(status);
  problems.append_range(ListMissingCopies(status));
  return fmt::format("{}", fmt::join(problems, "; "));
}

Result<json> WaitForStatus(const Client& client, const std::string& label,
                           const ObstacleFinder& find_obstacle, std::optional<Duration> timeout) {
  const Clock::time_point start_time = Clock::now();
  ProgressBar progress(label);
  while (true) {
    Result<json> status = client.GetStatus();
    if (!status.ok() && !IsRefusal(status.status())) return status;
    std::string obstacle = status.status().message();
    if (status.ok() && !status->contains("available_host_count")) {
      return Status::Invalid(
          "the cluster runs version 0.2.0 or older, whose processes cannot run together with this "
          "version's; to upgrade, stop all of them, and then start all");
    }
    if (status.ok()) {
      ARROW_ASSIGN_OR_RAISE(obstacle, find_obstacle(*status));
      if (obstacle.empty()) return status;
    }
    if (timeout && Clock::now() - start_time >= *timeout) {
      return MakeRefusal("--timeout has passed: ", obstacle);
    }
    progress.SetProgress(std::nullopt, obstacle);
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace buftree
