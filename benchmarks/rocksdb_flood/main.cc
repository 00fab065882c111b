#include <malloc.h>

#include <map>
#include <print>
#include <string>

#include "bench/benchmark.h"
#include "console/command.h"
#include "rocksdb_flood/flood.h"
#include "rocksdb_flood/store.h"

namespace buftree::rocksdb_flood {
namespace {

Status RunFloodCommand(const Options& options) {
  // Freed memtables and read buffers go back to the kernel, and do not fragment the heap.
  mallopt(M_MMAP_THRESHOLD, 192 * kKiB);
  mallopt(M_ARENA_MAX, 2);
  ARROW_ASSIGN_OR_RAISE(const bench::Report report, RunFlood(options));
  std::println("{}", report.dump());
  return bench::CheckNoMismatch(report);
}

void AddOptions(CLI::App& command, Options& options) {
  const std::map<std::string, Mode> modes = {{"per-batch", Mode::kPerBatch},
                                             {"deferred", Mode::kDeferred}};
  const std::map<std::string, bench::Mix> mixes = {{"steady", bench::Mix::kSteady},
                                                   {"growth", bench::Mix::kGrowth}};
  command.option_defaults()->take_last();
  command.add_option("--dir", options.directory, "The database")->required();
  command.add_option("--mode", options.mode, "When queries are answered")
      ->transform(CLI::CheckedTransformer(modes));
  command.add_option("--mix", options.mix, "Shares of the operations")
      ->transform(CLI::CheckedTransformer(mixes));
  command.add_option("--seed", options.seed, "Seed of the workload");
  command.add_option("--records-per-node", options.record_count, "Records in each replica");
  command.add_option("--batch-size", options.batch_size, "Operations per batch")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--result-delay-bound", options.result_delay_bound_seconds,
                  "Bound on the result delay's p99, in seconds")
      ->check(CLI::PositiveNumber);
  command.add_option("--warmup-seconds", options.warmup_seconds, "Default: 1 result delay bound");
  command.add_option("--seconds", options.measured_seconds, "Default: 3 result delay bounds");
  command.add_flag("--whole-cycles", options.measures_whole_cycles,
                   "Extend the warm-up and the measurement to the end of a full compaction");
  command.add_option("--query-threads", options.query_thread_count, "Threads that answer queries")
      ->check(CLI::Range(1, 64));
  AddSizeOption(command, "--memtable-memory", options.memtable_bytes, "All memtables together");
  AddSizeOption(command, "--sweep-readahead", options.sweep_readahead_bytes,
                "Per sorted run, in deferred mode");
  command.add_option("--max-space-amplification", options.max_space_amplification,
                     "Writes wait above this ratio of a replica's files to its last level");
  command.option_defaults()->take_all();
  command.add_option("--database-options", options.database_options, "A DBOptions string");
  command.add_option("--column-family-options", options.column_family_options,
                     "A ColumnFamilyOptions string for both replicas");
  command.add_option("--primary-options", options.primary_options,
                     "The same for the replica that is queried");
  command.add_option("--secondary-options", options.secondary_options,
                     "The same for the other replica");
}

int RunMain(int argument_count, char** arguments) {
  CLI::App app("The flood of `buftree bench flood` on one node of a range-sharded RocksDB",
               "rocksdb_flood");
  app.require_subcommand(1);
  Options options;
  AddOptions(AddCommand(app, "load", "Create a fully compacted database",
                        "rocksdb_flood load --dir db --seed 7 --records-per-node 1000000",
                        [&] { return Store::Load(options); }),
             options);
  AddOptions(AddCommand(app, "run", "Flood a newly loaded database, and print the figures as JSON",
                        "rocksdb_flood run --dir db --seed 7 --records-per-node 1000000",
                        [&] { return RunFloodCommand(options); }),
             options);
  return RunCommandLine(app, argument_count, arguments);
}

}  // namespace
}  // namespace buftree::rocksdb_flood

int main(int argument_count, char** arguments) {
  return buftree::rocksdb_flood::RunMain(argument_count, arguments);
}
