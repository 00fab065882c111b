// Runs a simulated cluster under the cost model, and prints the counts of each phase.

#include <chrono>
#include <cstdlib>
#include <format>
#include <iostream>
#include <map>
#include <string>
#include <vector>

#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include "simulation/scale_run.h"

namespace buftree {
namespace {

using std::chrono::seconds;

struct Schedule {
  std::vector<std::string> phases = {"load", "flood", "burst", "pauses"};
  uint32_t warmup_seconds = 3;
  uint32_t phase_seconds = 8;
  uint32_t burst_timeout_seconds = 40;
  std::vector<size_t> export_thread_counts = {16};
};

void AddOptions(CLI::App& app, ScaleRunOptions& options, Schedule& schedule) {
  CostModelOptions& costs = options.cost_model;
  app.option_defaults()->always_capture_default();
  app.add_option("--phases", schedule.phases,
                 "In order. The flood goes on through the phases after it")
      ->delimiter(',')
      ->check(CLI::IsMember({"idle", "load", "flood", "burst", "pauses", "restart", "export"}));
  app.add_option("--warmup-seconds", schedule.warmup_seconds, "Before a load or flood is measured");
  app.add_option("--seconds", schedule.phase_seconds, "The duration of a load or flood");
  app.add_option("--burst-timeout-seconds", schedule.burst_timeout_seconds);
  app.add_option("--export-threads", schedule.export_thread_counts,
                 "Per client. The table is exported once for each count")
      ->delimiter(',');
  app.add_option("--seed", options.seed);
  app.add_option("--nodes", options.node_count)->check(CLI::Range(4, 4096));
  app.add_option("--group-size", options.group_size,
                 "By default the square root of --nodes; 0 omits the routing level");
  app.add_option("--nodes-per-host", options.nodes_per_host)->check(CLI::PositiveNumber);
  app.add_flag("--consecutive-ids", options.has_consecutive_ids,
               "The nodes of a host have consecutive ids, as with `deploy`");
  app.add_option("--nodes-per-gateway", options.nodes_per_gateway)->check(CLI::PositiveNumber);
  app.add_option("--nodes-per-client", options.nodes_per_client)->check(CLI::PositiveNumber);
  app.add_option("--memory", options.node_memory_bytes, "Of a node")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--data-scale", costs.data_scale, "How many times smaller the simulated data is")
      ->check(CLI::PositiveNumber);
  app.add_option("--cores-per-host", costs.cores_per_host)->check(CLI::PositiveNumber);
  app.add_option("--shared-cores", costs.shared_core_count,
                 "Runs all processes on one machine with this many cores");
  app.add_flag("--isolate-coordinators", costs.isolates_coordinators,
               "Keeps the coordinators off the shared cores");
  app.add_option("--speed", costs.speed, "Of the mean core")->check(CLI::PositiveNumber);
  app.add_option("--speed-spread", costs.speed_spread, "The fastest host over the slowest")
      ->check(CLI::Range(1.0, 100.0));
  app.add_option("--slow-hosts", costs.slow_host_count, "From the second host on");
  app.add_option("--slow-host-stride", costs.slow_host_stride, "Between their indexes")
      ->check(CLI::PositiveNumber);
  app.add_option_function<uint32_t>(
      "--slow-seconds", [&costs](uint32_t count) { costs.slow_duration = seconds(count); },
      "After this long on average, a slow host recovers and a random one becomes slow");
  app.add_option("--slow-host-speed", costs.slow_host_speed, "Relative to the other hosts")
      ->check(CLI::PositiveNumber);
  app.add_option_function<uint32_t>(
      "--max-steal-milliseconds",
      [&costs](uint32_t count) { costs.max_steal_duration = std::chrono::milliseconds(count); },
      "A slow host is stopped for half of the time, in random intervals of up to this length");
  app.add_option_function<uint32_t>(
      "--result-deadline-seconds",
      [&options](uint32_t count) { options.result_deadline = seconds(count); }, "10 by default");
  app.add_option("--disk-bandwidth", costs.disk_bytes_per_second,
                 "A node's bytes per second, each way; 0 is no cap")
      ->transform(CLI::AsSizeValue(false));
  app.add_flag("--shared-merchants", options.shares_merchants,
               "All clients write to the same merchants, unlike those of `bench flood`");
  const std::map<std::string, TableStart> table_starts = {{"together", TableStart::kTogether},
                                                          {"uneven", TableStart::kUneven},
                                                          {"trickle", TableStart::kTrickle},
                                                          {"key-order", TableStart::kKeyOrder}};
  app.add_option("--table-start", options.table_start, "How the table gets its first records")
      ->transform(CLI::CheckedTransformer(table_starts));
  app.add_option("--sorted-records-per-node", options.sorted_records_per_node,
                 "Of --table-start key-order");
  app.add_option("--load-batch-size", options.load_batch_size,
                 "Also of each client's first batch, which places the table");
  app.add_option("--batch-size", options.flood_batch_size, "Of the flood")
      ->check(CLI::PositiveNumber);
  app.add_option("--rate", options.flood_operations_per_node_second,
                 "The flood's operations per node and second")
      ->check(CLI::PositiveNumber);
  app.add_option("--hot-fraction", options.hot_fraction,
                 "Of the flood's inserts, which append to one merchant");
  app.add_option("--burst-records-per-node", options.burst_records_per_node);
  const std::map<std::string, BurstTarget> burst_targets = {{"empty", BurstTarget::kEmptyTable},
                                                            {"tiny", BurstTarget::kTinyTable},
                                                            {"range", BurstTarget::kRange}};
  app.add_option("--burst-target", options.burst_target,
                 "An empty table, one with a few records, or one merchant of the flood's table")
      ->transform(CLI::CheckedTransformer(burst_targets));
}

// Returns the number of wrong results.
uint64_t RunPhases(const ScaleRunOptions& options, const Schedule& schedule) {
  const auto start_time = std::chrono::steady_clock::now();
  uint64_t mismatch_count = 0;
  const auto print_report = [&](const std::string& name, const ScaleReport& report) {
    const std::chrono::duration<double> wall_time = std::chrono::steady_clock::now() - start_time;
    std::cout << std::format("{} (wall time {:.0f} s)\n", name, wall_time.count())
              << FormatScaleReport(report) << std::flush;
    mismatch_count += report.mismatch_count;
  };
  ScaleRun run(options);
  const auto run_workload = [&](const std::string& name) {
    print_report(name + " warm-up", run.RunFor(seconds(schedule.warmup_seconds)));
    print_report(name, run.RunFor(seconds(schedule.phase_seconds)));
  };
  for (const std::string& phase : schedule.phases) {
    if (phase == "idle") {
      print_report(phase, run.RunFor(seconds(schedule.phase_seconds)));
    } else if (phase == "load") {
      run.StartLoad();
      run_workload(phase);
      if (&phase != &schedule.phases.back()) print_report("drain", run.RunLoadDrain(seconds(60)));
    } else if (phase == "flood") {
      run.StartFlood();
      run_workload(phase);
    } else if (phase == "burst") {
      print_report(phase, run.RunBurst(seconds(schedule.burst_timeout_seconds)));
    } else if (phase == "export") {
      for (const size_t thread_count : schedule.export_thread_counts) {
        const ScaleExportReport report = run.RunExport(thread_count, seconds(300));
        std::cout << std::format("export with {} threads\n", thread_count)
                  << FormatScaleExportReport(report) << std::flush;
        mismatch_count += report.mismatch_count;
      }
    } else if (phase == "restart") {
      print_report(phase, run.RunHostRestart(seconds(8), seconds(8)));
    } else {
      using enum ScaleRun::PauseTarget;
      print_report("pause of a node", run.RunPause(kNode, seconds(2), seconds(2)));
      print_report("pause of an aggregator", run.RunPause(kAggregator, seconds(2), seconds(2)));
      print_report("pause of the coordinator", run.RunPause(kCoordinator, seconds(2), seconds(2)));
    }
  }
  return mismatch_count;
}

}  // namespace
}  // namespace buftree

int main(int argument_count, char** arguments) {
  CLI::App app(
      "Runs a simulated cluster whose processes take modelled CPU time. Sizes and rates are those "
      "of the modelled cluster. The same options give the same counts.");
  buftree::ScaleRunOptions options;
  buftree::Schedule schedule;
  bool is_verbose = false;
  buftree::AddOptions(app, options, schedule);
  app.add_flag("--verbose", is_verbose, "Print the processes' logs");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_pattern("%v");
  spdlog::set_level(is_verbose ? spdlog::level::info : spdlog::level::critical);
  return buftree::RunPhases(options, schedule) == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}
