#include "bench/commands.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <print>
#include <random>
#include <string>

#include "base/bytes.h"
#include "bench/benchmark.h"
#include "console/command.h"

namespace buftree {
namespace bench {
namespace {

struct Profile {
  // Per node and direction; 0 means no cap.
  uint64_t disk_bytes_per_second;
  uint64_t disk_requests_per_second;
  std::chrono::seconds result_delay_bound;
};

const std::map<std::string, Profile> kProfiles = {
    {"hdd", {32 * kMiB, 200, std::chrono::seconds(200)}},
    {"ssd", {64 * kMiB, 4000, std::chrono::seconds(100)}},
    {"none", {0, 0, std::chrono::seconds(30)}}};
const std::map<std::string, Mix> kMixes = {{"steady", Mix::kSteady}, {"growth", Mix::kGrowth}};
const std::map<std::string, HotMode> kHotModes = {
    {"none", HotMode::kNone},     {"append", HotMode::kAppend}, {"fixed", HotMode::kFixed},
    {"moving", HotMode::kMoving}, {"reads", HotMode::kReads},   {"key", HotMode::kKey}};

const std::map<std::string, PauseTarget> kPauseTargets = {
    {"none", PauseTarget::kNone},       {"node", PauseTarget::kNode},
    {"gateway", PauseTarget::kGateway}, {"coordinator", PauseTarget::kCoordinator},
    {"etcd", PauseTarget::kEtcd},       {"random", PauseTarget::kRandom}};
const std::map<std::string, BurstMode> kBurstModes = {{"none", BurstMode::kNone},
                                                      {"empty", BurstMode::kEmpty},
                                                      {"range", BurstMode::kRange},
                                                      {"spread", BurstMode::kSpread}};
const std::map<std::string, SmallBatchMode> kSmallBatchModes = {{"none", SmallBatchMode::kNone},
                                                                {"flood", SmallBatchMode::kFlood},
                                                                {"other", SmallBatchMode::kOther}};

// Sweeps aim at this fraction of the result delay bound.
constexpr double kResultDeadlineFraction = 0.9;

struct FloodArguments {
  BenchmarkOptions benchmark;
  std::string profile = "hdd";
  std::string mix = "steady";
  std::string hot_mode = "none";
  std::string pause_target = "none";
  std::string burst_mode = "none";
  std::string small_batch_mode = "none";
  std::optional<uint64_t> seed;
  std::optional<Duration> result_delay_bound;
  std::optional<double> measured_seconds;
  std::optional<double> warmup_seconds;
  std::optional<double> step_seconds;
  std::optional<double> search_seconds;
  std::optional<double> max_drain_seconds;
  bool prints_json = false;
};

Result<BenchmarkOptions> ResolveArguments(const FloodArguments& arguments) {
  BenchmarkOptions options = arguments.benchmark;
  const Profile& profile = kProfiles.at(arguments.profile);
  const Seconds bound = arguments.result_delay_bound.value_or(profile.result_delay_bound);
  if (bound < Seconds(1)) return Status::Invalid("--result-delay-bound is below 1s");

  FloodOptions& flood = options.flood;
  flood.workload.seed = arguments.seed.value_or(std::random_device()());
  flood.workload.mix = kMixes.at(arguments.mix);
  flood.workload.hot_mode = kHotModes.at(arguments.hot_mode);
  flood.result_delay_bound_seconds = bound.count();
  flood.measured_seconds = arguments.measured_seconds.value_or(3 * bound.count());
  const double unit_seconds = std::min(bound.count(), flood.measured_seconds / 3);
  flood.warmup_seconds = arguments.warmup_seconds.value_or(unit_seconds);
  flood.step_seconds = arguments.step_seconds.value_or(2 * bound.count());
  flood.search_seconds = arguments.search_seconds.value_or(std::max(2 * unit_seconds, 15.0));
  flood.max_drain_seconds = arguments.max_drain_seconds.value_or(std::max(3 * bound.count(), 60.0));
  flood.pause_target = kPauseTargets.at(arguments.pause_target);
  flood.small_batches.mode = kSmallBatchModes.at(arguments.small_batch_mode);
  flood.burst.mode = kBurstModes.at(arguments.burst_mode);
  flood.burst.reclaim_timeout_seconds = std::max(3 * bound.count(), 120.0);
  if (flood.share.index >= flood.share.count) {
    return Status::Invalid("--process-index ", flood.share.index, " is not below --process-count ",
                           flood.share.count);
  }
  if (flood.share.count > 1)
    flood.workload.client_count = std::max(flood.workload.client_count, flood.share.count);

  LocalClusterOptions& cluster = options.local_cluster;
  cluster.disk_bytes_per_second = profile.disk_bytes_per_second;
  cluster.disk_requests_per_second = profile.disk_requests_per_second;
  cluster.result_deadline = std::chrono::round<Duration>(kResultDeadlineFraction * bound);
  return options;
}

Status RunFloodCommand(const FloodArguments& arguments) {
  ARROW_ASSIGN_OR_RAISE(const BenchmarkOptions options, ResolveArguments(arguments));
  ARROW_ASSIGN_OR_RAISE(const Report figures, RunBenchmark(options));
  if (options.flood.share.index > 0) return CheckNoMismatch(figures);
  Report report = {
      {"profile", arguments.profile}, {"mix", arguments.mix}, {"hot", arguments.hot_mode}};
  report.update(figures);
  std::print("{}", arguments.prints_json ? report.dump() + "\n" : FormatReport(report));
  return CheckNoMismatch(report);
}

Status RunDemoCommand(const std::filesystem::path& parent_directory) {
  constexpr uint32_t kNodeCount = 3;
  constexpr uint64_t kMemoryBytes = 64 * kMiB;
  constexpr uint64_t kMemoryMultiple = 3;
  FloodArguments arguments;
  arguments.profile = "none";
  arguments.result_delay_bound = std::chrono::seconds(20);
  arguments.measured_seconds = 12;
  arguments.warmup_seconds = 2;
  arguments.max_drain_seconds = 30;
  BenchmarkOptions& benchmark = arguments.benchmark;
  benchmark.flood.records_per_node = kMemoryMultiple * kMemoryBytes / sizeof(Record);
  benchmark.flood.batch_size = 20'000;
  benchmark.flood.load_rate_fraction = 0.15;
  benchmark.flood.checks_export = true;
  benchmark.local_cluster = {.node_count = kNodeCount, .memory_bytes = kMemoryBytes};
  benchmark.parent_directory = parent_directory;
  ARROW_ASSIGN_OR_RAISE(const BenchmarkOptions options, ResolveArguments(arguments));
  std::println(
      "Starting {} nodes with {} of memory each and loading {} card transactions, {} times\n"
      "their memory. Then flooding them with inserts, deletes, overwrites, lookups and ranges,\n"
      "exporting the table to Parquet, and checking every result and every exported row.\n",
      kNodeCount, FormatByteSize(kMemoryBytes), kNodeCount * options.flood.records_per_node,
      kMemoryMultiple);
  std::fflush(stdout);
  ARROW_ASSIGN_OR_RAISE(Report report, RunBenchmark(options));
  // The buffers are empty when the flood starts, and take minutes to level off at any rate.
  report.erase("is_sustained");
  std::println("{}", FormatReport(report));
  ARROW_RETURN_NOT_OK(CheckNoMismatch(report));
  std::println(
      "Every result and every exported row was correct. The cluster is stopped and its files are\n"
      "removed. This flood had a low fixed rate, and was too short to show what is sustainable;\n"
      "`buftree bench flood` measures that.");
  return Status::OK();
}

void AddDirectoryOption(CLI::App& command, std::filesystem::path& parent_directory) {
  command
      .add_option("--dir", parent_directory,
                  "Create the temporary files in a new subdirectory of this one (default: $TMPDIR)")
      ->type_name("DIR");
}

void AddClusterOptions(CLI::App& command, BenchmarkOptions& options) {
  // BUFTREE_CLUSTER is ignored, so that no cluster is flooded by accident.
  CLI::Option* cluster = command.add_option(
      "--cluster", options.cluster,
      "Flood a new table of this cluster instead of a temporary cluster; the cluster keeps its "
      "own node count and disk caps");
  AddCredentialsOption(command, options.credentials_directory);
  LocalClusterOptions& local = options.local_cluster;
  for (CLI::Option* option : {
           command.add_option("--hosts", local.host_count, "Failure domains (default: 4)"),
           command.add_option("--gateways", local.gateway_count,
                              "Gateways (default: one per 4 nodes, at least 2)"),
           command.add_option("--group-size", local.group_size,
                              "Nodes per routing group; 0 omits the routing level"),
           AddSizeOption(command, "--memory", local.memory_bytes,
                         "Memory per process (default: 256MiB)"),
           command.add_flag("--secure", local.is_secure, "Use TLS and tokens everywhere"),
           command.add_option("--node-argument", local.node_arguments,
                              "A further option of every node, as --name=value"),
           command.add_option("--coordinator-argument", local.coordinator_arguments,
                              "A further option of every coordinator, as --name=value"),
       }) {
    option->excludes(cluster);
  }
  command.add_option("--nodes", local.node_count, "Nodes of the temporary cluster (default: 8)");
  AddDirectoryOption(command, options.parent_directory);
}

// REQUIRES: the command has --cluster and --rate.
void AddSharedTableOptions(CLI::App& command, FloodOptions& flood) {
  command
      .add_option("--table", flood.table,
                  "Keep the table under this name, and continue without a load if it exists")
      ->needs("--cluster");
  command
      .add_option("--process-count", flood.share.count,
                  "Drive one flood from this many processes, which all have the same options")
      ->check(CLI::Range(1, 1000))
      ->needs("--table")
      ->needs("--rate");
  command
      .add_option("--process-index", flood.share.index,
                  "Which of those this process is; process 0 prints the report of all")
      ->needs("--process-count");
}

// REQUIRES: the command has --cluster.
void AddFaultOptions(CLI::App& command, FloodArguments& arguments) {
  command
      .add_option("--pause", arguments.pause_target,
                  "Stop one such process for 2 s in every 10 s of the measurement")
      ->check(CLI::IsMember(kPauseTargets))
      ->excludes("--cluster");
  command
      .add_flag("--lose-host", arguments.benchmark.flood.loses_host,
                "Kill the active coordinator's host when the measurement begins")
      ->excludes("--cluster", "--pause");
  command
      .add_option("--small-batches", arguments.small_batch_mode,
                  "Measure a batch of 10 lookups per second, in the flood's table or a small one")
      ->check(CLI::IsMember(kSmallBatchModes));
  command.add_flag("--overload", arguments.benchmark.flood.tests_overload,
                   "Offer 150% of the rate during the measurement, and then 80% for two bounds");
  command
      .add_option(
          "--burst", arguments.burst_mode,
          "During the measurement, insert and then delete --burst-records in one batch each")
      ->check(CLI::IsMember(kBurstModes));
  command
      .add_option("--burst-records", arguments.benchmark.flood.burst.record_count,
                  "Records of the burst")
      ->check(CLI::Range(RecordStream::kMinLoadCount, uint64_t{1'000'000'000}))
      ->capture_default_str();
}

void AddWorkloadOptions(CLI::App& command, FloodArguments& arguments) {
  FloodOptions& flood = arguments.benchmark.flood;
  command.option_defaults()->always_capture_default();
  command.add_option("--profile", arguments.profile, "Disk caps and result delay bound")
      ->check(CLI::IsMember(kProfiles));
  command.add_option("--mix", arguments.mix, "Shares of the operations")
      ->check(CLI::IsMember(kMixes));
  command.add_option("--hot", arguments.hot_mode, "Send 30% of each batch to one merchant or key")
      ->check(CLI::IsMember(kHotModes));
  command.add_option("--records-per-node", flood.records_per_node, "Records to load per node")
      ->check(CLI::Range(uint64_t{1}, uint64_t{100'000'000'000}));
  command.add_option("--batch-size", flood.batch_size, "Operations per batch")
      ->check(CLI::Range(1, 100'000'000));
  command.add_option("--clients", flood.workload.client_count, "Independent sessions");
  command.add_flag("--shared-merchants", flood.workload.shares_merchants,
                   "Give all clients the same merchant ids; ranges then return fewer rows");
  command.option_defaults()->always_capture_default(false);
  command.add_option("--seed", arguments.seed, "Seed of the workload (default: random)");
}

void AddMeasurementOptions(CLI::App& command, FloodArguments& arguments) {
  BenchmarkOptions& benchmark = arguments.benchmark;
  CLI::Option* rate =
      command
          .add_option("--rate", benchmark.flood.rate,
                      "Operations per second over all nodes (default: the highest sustainable)")
          ->check(CLI::Range(1.0, 1e10));
  command
      .add_option("--step-rates", benchmark.flood.step_rates,
                  "Offer these comma-separated rates in turn before the warm-up")
      ->delimiter(',')
      ->check(CLI::Range(1.0, 1e10))
      ->needs(rate);
  command
      .add_option("--step-seconds", arguments.step_seconds,
                  "Length of each of those steps (default: 2 result delay bounds)")
      ->check(CLI::Range(1.0, 1e7))
      ->needs("--step-rates");
  command
      .add_option("--seconds", arguments.measured_seconds,
                  "Length of the measurement (default: 3 result delay bounds)")
      ->check(CLI::Range(1.0, 1e7));
  command
      .add_option("--warmup-seconds", arguments.warmup_seconds,
                  "Length of the warm-up (default: a third of --seconds, at most one bound)")
      ->check(CLI::Range(0.0, 1e7));
  command
      .add_option("--search-seconds", arguments.search_seconds,
                  "Length of the rate search (default: twice the default warm-up, at least 15)")
      ->check(CLI::Range(5.0, 1e7))
      ->excludes(rate);
  command
      .add_option("--drain-seconds", arguments.max_drain_seconds,
                  "Longest wait for idle disks before the flood (default: 3 bounds, at least 60)")
      ->check(CLI::Range(0.0, 1e7));
  AddDurationOption(command, "--result-delay-bound", arguments.result_delay_bound,
                    "Bound on the result delay's p99 (default: hdd 200s, ssd 100s, none 30s)");
  command.add_flag("--check-export", benchmark.flood.checks_export,
                   "Afterwards export the table to Parquet and check every row");
  command.add_option("--timeline", benchmark.timeline_path, "Write one JSON line per second")
      ->type_name("FILE");
  command
      .add_option("--timings", benchmark.timings_path,
                  "Write the times of this process's phases and requests as JSON")
      ->type_name("FILE");
  command.add_flag("--json", arguments.prints_json, "Print all figures as one JSON object");
}

}  // namespace
}  // namespace bench

void AddBenchCommands(CLI::App& app) {
  auto arguments = std::make_shared<bench::FloodArguments>();
  CLI::App& flood =
      AddCommand(AddCommandGroup(app, "bench", "Run a benchmark"), "flood",
                 "Measure sustained mixed operations per second, and check every result",
                 "buftree bench flood --nodes 8 --profile hdd --mix steady --json\n"
                 "buftree bench flood --nodes 4 --profile none --records-per-node 1000000 "
                 "--seconds 30 --rate 100000",
                 [arguments] { return bench::RunFloodCommand(*arguments); });
  arguments->benchmark.local_cluster = {.node_count = 8, .memory_bytes = 256 * kMiB};
  bench::AddWorkloadOptions(flood, *arguments);
  bench::AddMeasurementOptions(flood, *arguments);
  bench::AddClusterOptions(flood, arguments->benchmark);
  bench::AddFaultOptions(flood, *arguments);
  bench::AddSharedTableOptions(flood, arguments->benchmark.flood);

  auto parent_directory = std::make_shared<std::filesystem::path>();
  CLI::App& demo = AddCommand(
      app, "demo", "Load, flood, export and verify a table on a temporary local cluster",
      "buftree demo", [parent_directory] { return bench::RunDemoCommand(*parent_directory); });
  bench::AddDirectoryOption(demo, *parent_directory);
}

}  // namespace buftree
