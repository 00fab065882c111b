#include "cluster/tuning_options.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <format>
#include <map>
#include <ranges>
#include <string>

#include "console/command.h"

namespace buftree {
namespace {

std::string FormatDuration(Duration duration) {
  using std::chrono::hours;
  using std::chrono::milliseconds;
  using std::chrono::seconds;
  if (duration % hours(1) == Duration::zero()) return std::format("{}h", duration / hours(1));
  if (duration % seconds(1) == Duration::zero()) return std::format("{}s", duration / seconds(1));
  return std::format("{}ms", duration / milliseconds(1));
}

// Rejects 0. A malformed value is left to the option's own parser.
template <typename Value>
CLI::Validator RequireNonZero(Result<Value> (*parse)(std::string_view)) {
  const auto validate = [parse](const std::string& text) -> std::string {
    const Result<Value> value = parse(text);
    return value.ok() && *value == Value{} ? "must be greater than 0" : "";
  };
  return CLI::Validator(validate, "");
}

void AddInterval(CLI::App& command, const std::string& name, Duration& duration,
                 const std::string& description) {
  AddDurationOption(command, name, duration, description)
      ->check(RequireNonZero(ParseDuration))
      ->default_str(FormatDuration(duration));
}

void AddPositiveSize(CLI::App& command, const std::string& name, uint64_t& bytes,
                     const std::string& description) {
  AddSizeOption(command, name, bytes, description)
      ->check(RequireNonZero(ParseByteSize))
      ->default_str(FormatByteSize(bytes));
}

}  // namespace

void AddNodeTuningOptions(CLI::App& command, TreeOptions& options) {
  AddSizeOption(command, "--disk-bandwidth", options.disk_bytes_per_second,
                "Cap on a node's bytes per second, each way; 0 is no cap")
      ->default_str("0");
  command
      .add_option("--disk-iops", options.disk_requests_per_second,
                  "Cap on a node's disk requests per second, each way; 0 is no cap")
      ->capture_default_str();
  AddInterval(command, "--result-deadline", options.result_deadline,
              "Time within which queries are answered while updates compete for the disk");
  AddInterval(command, "--flush-interval", options.flush_interval,
              "Time after which updates move from the log into durable runs");
  AddInterval(command, "--scrub-interval", options.scrub_interval,
              "Time within which every stored block is verified");
  command
      .add_option("--threads", options.thread_count,
                  "Concurrent merges and sweeps; by default one per 128 MiB, up to the core count")
      ->check(CLI::Range(1, 256));
}

void AddCoordinatorTuningOptions(CLI::App& command, CoordinatorOptions& options) {
  AddInterval(command, "--history-retention", options.history_retention,
              "Time for which `export --at` accepts a superseded sequence number");
  command.add_option("--round-window", options.round_window, "Rounds that may be open at once")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command
      .add_option("--log-data-fragments", options.max_data_fragment_count,
                  "Most fragments into which a logged segment is divided, beside its parity; 1 "
                  "stores whole copies")
      ->check(CLI::Range(1, 14))
      ->capture_default_str();
  command.add_flag("--await-all-nodes", options.awaits_all_nodes,
                   "Close a round only when every live node has applied it; for measurements");
  AddPositiveSize(command, "--round-bytes-per-node", options.round_bytes_per_node,
                  "Bytes of operations in a round, per live node");
  AddInterval(command, "--takeover-timeout", options.takeover_timeout,
              "Silence after which a standby coordinator takes over");
  AddInterval(command, "--node-timeout", options.node_timeout,
              "Silence after which a node counts as down");
  AddInterval(command, "--repair-delay", options.repair_delay,
              "Time after which the data of a node that is down is copied elsewhere");
  AddInterval(command, "--result-retention", options.result_retention,
              "Time for which unconfirmed results can be fetched");
  AddSizeOption(command, "--control-state-limit", options.control_state_limit_bytes,
                "Memory for retained batches and rounds, above which commits wait (default: a "
                "fifth of each process's --memory)");
  AddPositiveSize(command, "--min-move-bytes", options.min_move_bytes,
                  "Smallest difference in stored bytes between nodes that is balanced");
  const std::map<std::string, HotRangePolicy> policies = {{"mixed", HotRangePolicy::kMixed},
                                                          {"stripe", HotRangePolicy::kStripe},
                                                          {"scatter", HotRangePolicy::kScatter},
                                                          {"none", HotRangePolicy::kNone}};
  command
      .add_option_function<std::string>(
          "--hot-range-policy",
          [&options, policies](const std::string& name) {
            options.hot_range_policy = policies.at(name);
          },
          "How a key range that overloads its nodes is spread; others are for measurements")
      ->check(CLI::IsMember(policies))
      ->default_str("mixed");
  AddPositiveSize(
      command, "--cooling-bytes-per-node", options.cooling_bytes_per_node,
      "Traffic per node after which a striped range that had little of it is unstriped");
}

uint32_t GetDefaultGroupSize(uint32_t node_count) {
  constexpr uint32_t kMaxUngroupedNodeCount = 64;
  if (node_count <= kMaxUngroupedNodeCount) return 0;
  // The members of a smaller last group each relay for several positions of the others.
  const auto get_last_fraction = [node_count](uint32_t size) {
    return static_cast<double>(((node_count - 1) % size) + 1) / size;
  };
  const auto max_size = static_cast<uint32_t>(std::ceil(std::sqrt(node_count)));
  return std::ranges::max(
      std::views::iota(max_size - (max_size / 4), max_size + 1) | std::views::reverse, {},
      get_last_fraction);
}

Status ValidateMemory(uint64_t memory_bytes) {
  if (memory_bytes >= kMinMemoryBytes) return Status::OK();
  return Status::Invalid("--memory is ", FormatByteSize(memory_bytes), ", but must be at least ",
                         FormatByteSize(kMinMemoryBytes));
}

Status ValidateReplication(uint32_t replication_factor, uint32_t group_size) {
  if (replication_factor < 1 || replication_factor > kMaxReplicationFactor) {
    return Status::Invalid("--replication-factor is ", replication_factor,
                           ", but must be from 1 to ", kMaxReplicationFactor);
  }
  if (group_size != 0 && group_size < replication_factor) {
    return Status::Invalid("--group-size is ", group_size, ", but must be 0 or at least ",
                           "--replication-factor, which is ", replication_factor);
  }
  return Status::OK();
}

}  // namespace buftree
