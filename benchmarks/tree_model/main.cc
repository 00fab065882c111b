// Runs the flood on production trees in virtual time. See docs/internals/tree.md.

#include <chrono>
#include <format>
#include <iostream>
#include <map>
#include <string>
#include <string_view>

#include <CLI/CLI.hpp>

#include "tree_model/flood_model.h"

namespace buftree::tree_model {
namespace {

constexpr double kSearchPrecision = 0.02;

struct RunOptions {
  double rate = 165'000;
  int warmup_bound_count = 4;
  int measured_bound_count = 3;
  bool finds_peak = false;
  bool overloads = false;
  bool prints_timeline = false;
};

void PrintHeader() {
  std::cout << "phase      offered   acked   compl  ack_s delay_s  rd_MB/s wr_MB/s rd_req wr_req "
               "log_MB/s  rd_B/op wr_B/op req/kop  space leaf_B buf_B height cache_MB\n";
}

// Bytes and requests are per completed operation.
void PrintReport(std::string_view phase, const PhaseReport& report) {
  const double rate = std::max(report.completed_rate, 1.0);
  std::cout << std::format(
                   "{:9} {:8.0f} {:7.0f} {:7.0f} {:6.2f} {:7.0f} {:8.1f} {:7.1f} {:6.0f} {:6.0f} "
                   "{:8.1f} {:8.0f} {:7.0f} {:7.2f} {:6.2f} {:6.1f} {:5.1f} {:6} {:8.0f}",
                   phase, report.offered_rate, report.acknowledged_rate, report.completed_rate,
                   report.acknowledgement_p99, report.result_delay_p99, report.read_bytes / 1e6,
                   report.written_bytes / 1e6, report.read_count, report.write_count,
                   report.log_read_bytes / 1e6, report.read_bytes / rate,
                   report.written_bytes / rate,
                   1000 * (report.read_count + report.write_count) / rate, report.space_ratio,
                   report.leaf_bytes_per_record, report.buffered_bytes_per_record, report.height,
                   report.cached_bytes / 1e6)
            << '\n';
  if (const std::vector<double>& delays = report.small_batch_delays; !delays.empty()) {
    std::cout << std::format(
        "          {} parts of small batches: p50 {:.2f} s, p90 {:.2f} s, p99 {:.2f} s, maximum "
        "{:.2f} s\n",
        delays.size(), delays[delays.size() / 2], delays[delays.size() * 9 / 10],
        delays[delays.size() * 99 / 100], delays.back());
  }
  std::cout << std::flush;
}

// Returns whether the measurement kept the rate and both bounds.
bool RunFlood(const ModelOptions& options, const RunOptions& run) {
  FloodModel model(options);
  const auto run_phase = [&](std::string_view phase, double rate, int bound_count) {
    const int line_count = run.prints_timeline ? 4 * bound_count : 1;
    PhaseReport report;
    for (int line = 0; line < line_count; ++line) {
      report = model.RunPhase(rate, options.delay_bound * bound_count / line_count);
      PrintReport(phase, report);
    }
    return report;
  };
  if (run.overloads) {
    run_phase("warm-up", 0.8 * run.rate, run.warmup_bound_count);
    run_phase("overload", 1.5 * run.rate, run.measured_bound_count);
    run_phase("recovery", 0.8 * run.rate, 1);
  } else {
    run_phase("warm-up", run.rate, run.warmup_bound_count);
  }
  const PhaseReport report = run.overloads
                                 ? run_phase("after", 0.8 * run.rate, 1)
                                 : run_phase("measured", run.rate, run.measured_bound_count);
  return report.dropped_count == 0 && report.acknowledgement_p99 <= 1 &&
         std::chrono::duration<double>(report.result_delay_p99) <= options.delay_bound;
}

// Bisects between half and one and a half times `run.rate`.
void FindPeak(const ModelOptions& options, RunOptions run) {
  double held_rate = 0;
  double lower = run.rate / 2;
  for (double upper = 3 * lower; upper - lower > kSearchPrecision * lower;) {
    run.rate = (lower + upper) / 2;
    if (RunFlood(options, run)) {
      held_rate = lower = run.rate;
    } else {
      upper = run.rate;
    }
  }
  std::cout << std::format("highest rate that was held: {:.0f}\n", held_rate);
}

int RunCommand(int argument_count, char** arguments) {
  CLI::App app("Runs the flood on production trees in virtual time. A seed replays exactly.");
  app.option_defaults()->always_capture_default();
  ModelOptions options;
  RunOptions run;
  std::string profile = "hdd";
  std::string mix = "steady";
  int bound_seconds = 0;
  const auto add_positive = [&](const char* name, auto& value, const char* description) {
    return app.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  add_positive("--rate", run.rate, "Offered operations per second and node");
  app.add_flag("--find-peak", run.finds_peak, "Search between 50% and 150% of --rate");
  app.add_flag("--overload", run.overloads, "Offer 80%, then 150%, then 80% of --rate");
  app.add_flag("--timeline", run.prints_timeline, "Print four lines per delay bound");
  app.add_flag("--respect-horizon", options.respects_horizon, "Never merge past the horizon");
  app.add_flag("--abandoned-result", options.has_abandoned_result, "Pin the flood's first stamp");
  app.add_flag("--ignore-gaps", options.ignores_gaps, "Let that pin hold the horizon");
  app.add_flag("--small-batches", options.has_small_batches,
               "Add a batch of 10 uniform lookups per second, as for eight nodes");
  app.add_flag("--query-both-copies", options.queries_both_copies,
               "With twice the --bound, models replicas that sweep in turn");
  add_positive("--log-data-fragments", options.log_data_fragment_count, "1 logs two copies");
  add_positive("--extent-data-fragments", options.extent_data_fragment_count,
               "Models one tree per range, with a parity extent for this many");
  app.add_option("--degraded-reads", options.degraded_read_share,
                 "The share of its reads that need every node")
      ->check(CLI::Range(0.0, 1.0));
  add_positive("--read-cpu", options.read_cpu_nanoseconds, "Nanoseconds per byte read");
  app.add_option("--profile", profile)->check(CLI::IsMember({"hdd", "ssd"}));
  app.add_option("--mix", mix)->check(CLI::IsMember({"steady", "growth"}));
  app.add_option("--seed", options.seed);
  add_positive("--bound", bound_seconds, "The result delay bound in seconds, if not the profile's");
  const CLI::Option* warmup =
      add_positive("--warmup", run.warmup_bound_count, "Delay bounds; 1 on growth");
  add_positive("--length", run.measured_bound_count, "Delay bounds that are measured");
  add_positive("--nodes", options.node_count, "Nodes, which share the horizon and the backlog");
  add_positive("--records", options.record_count, "Per node, without those of its second copy");
  add_positive("--imbalance", options.imbalance, "The first node's load over that of the others");
  app.add_option("--shards", options.shard_count, "Per node")->check(CLI::Range(2, 65536));
  app.add_option("--tree-memory", options.tree_memory_bytes, "55% of a node's above 36 MiB")
      ->transform(CLI::AsSizeValue(false));
  add_positive("--leaf-bytes", options.leaf_record_bytes, "Stored bytes per leaf record");
  add_positive("--update-bytes", options.buffered_update_bytes, "Per buffered update of steady");
  add_positive("--log-put-bytes", options.log_put_bytes, "Per put in one copy of the log");
  add_positive("--byte-scale", options.byte_scale, "Divides memory, tables and bandwidth");
  add_positive("--entry-scale", options.entry_scale, "Multiplies the size of an entry");
  CLI11_PARSE(app, argument_count, arguments);
  if (profile == "ssd") {
    options.disk = {64 * kMiB, 4000};
    options.delay_bound = std::chrono::seconds(100);
  }
  if (bound_seconds != 0) options.delay_bound = std::chrono::seconds(bound_seconds);
  if (mix == "growth") {
    options.mix = Mix::kGrowth;
    if (warmup->empty()) run.warmup_bound_count = 1;
  }
  PrintHeader();
  if (!run.finds_peak) return RunFlood(options, run) ? 0 : 1;
  run.prints_timeline = false;
  FindPeak(options, run);
  return 0;
}

}  // namespace
}  // namespace buftree::tree_model

int main(int argument_count, char** arguments) {
  return buftree::tree_model::RunCommand(argument_count, arguments);
}
