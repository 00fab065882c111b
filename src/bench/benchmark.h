#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "bench/flood_report.h"
#include "bench/flood_run.h"
#include "cluster/local_cluster.h"

namespace buftree::bench {

struct BenchmarkOptions {
  // RunBenchmark() sets its keeps_table, result_stream_count and export_directory, and its table if
  // that is empty.
  FloodOptions flood;
  // A `--cluster` value. If it is empty, a temporary cluster is started with `local_cluster`.
  std::string cluster;
  std::filesystem::path credentials_directory;
  LocalClusterOptions local_cluster;
  // Gets a temporary subdirectory for the cluster and the export. If it is empty, the system's
  // temporary directory does.
  std::filesystem::path parent_directory;
  // If not empty, receives the timeline, also after an error.
  std::filesystem::path timeline_path;
  // The same for this process's timings.
  std::filesystem::path timings_path;
};

// Runs a flood. Removes an unnamed table, the temporary cluster and the temporary directory before
// it returns, and also if a signal interrupts it. Of several processes the first returns the report
// of all, and the others only their own mismatches.
Result<Report> RunBenchmark(BenchmarkOptions options);

// Returns an error that describes the mismatches of `report`, if it has any.
Status CheckNoMismatch(const Report& report);

}  // namespace buftree::bench
