// Runs simulated fault scenarios for a range of seeds, on all cores.

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <format>
#include <iostream>
#include <map>
#include <mutex>
#include <ranges>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include "simulation/scenario.h"

namespace {

thread_local std::string abort_message;

// A failed invariant check aborts the process, in the thread that runs its seed.
void ReportAbort(int /*signal*/) {
  std::ignore = write(STDOUT_FILENO, abort_message.data(), abort_message.size());
}

}  // namespace

int main(int argument_count, char** arguments) {
  CLI::App app("Runs simulated fault scenarios. A seed replays exactly.");
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  unsigned thread_count = std::thread::hardware_concurrency();
  bool has_drains = false;
  bool has_readers = false;
  bool has_starvation = false;
  bool is_verbose = false;
  bool stops_at_failure = false;
  app.add_option("--seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of seeds");
  app.add_option("--threads", thread_count, "The number of seeds to run at once");
  app.add_flag("--drains", has_drains, "Also drain and erase nodes, and keep uploads open");
  app.add_flag("--readers", has_readers, "Also read large batches twice, and take queries away");
  app.add_flag("--starvation", has_starvation, "Also starve hosts of CPU time, in routing groups");
  app.add_flag("--verbose", is_verbose, "Print the faults and the processes' logs");
  app.add_flag("--stop-at-failure", stops_at_failure, "Exit after the first seed that fails");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_pattern("%v");
  spdlog::set_level(is_verbose ? spdlog::level::debug : spdlog::level::critical);
  std::signal(SIGABRT, ReportAbort);

  std::atomic<uint64_t> next_seed = first_seed;
  std::mutex mutex;
  std::map<std::string, uint64_t> counts;
  uint64_t failure_count = 0;
  const auto run_seeds = [&] {
    for (uint64_t seed = next_seed++; seed < first_seed + seed_count; seed = next_seed++) {
      abort_message = std::format("seed {}: aborted\n", seed);
      const buftree::ScenarioReport report =
          buftree::RunScenario(seed, has_drains, has_readers, has_starvation);
      const std::scoped_lock lock(mutex);
      for (const auto& [name, count] : report.counts) counts[name] += count;
      failure_count += report.violations.empty() ? 0 : 1;
      for (const std::string& violation : report.violations | std::views::take(3)) {
        std::cout << "seed " << seed << ": " << violation << '\n' << std::flush;
      }
      if (stops_at_failure && failure_count > 0) std::quick_exit(1);
    }
  };
  {
    std::vector<std::jthread> threads(thread_count);
    for (std::jthread& thread : threads) thread = std::jthread(run_seeds);
  }
  for (const auto& [name, count] : counts) std::cout << name << ": " << count << '\n';
  std::cout << seed_count - failure_count << " passed, " << failure_count << " failed\n";
  return failure_count == 0 ? 0 : 1;
}
