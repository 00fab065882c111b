#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "bench/operation_pattern.h"

namespace buftree::rocksdb_flood {

enum class Mode { kPerBatch, kDeferred };

struct Options {
  std::filesystem::path directory;
  Mode mode = Mode::kPerBatch;
  bench::Mix mix = bench::Mix::kSteady;
  uint64_t seed = 0;
  // In each of the two replicas.
  uint64_t record_count = 32'000'000;
  // Operations on the primary replica. The updates of the secondary one come in addition.
  uint64_t batch_size = 100'000;

  double result_delay_bound_seconds = 200;
  // The defaults are 1 and 3 result delay bounds.
  std::optional<double> warmup_seconds;
  std::optional<double> measured_seconds;
  // Starts and ends the measurement when a full compaction of the primary replica has finished.
  bool measures_whole_cycles = false;

  uint32_t query_thread_count = 2;
  uint64_t memtable_bytes = 64 * kMiB;
  uint64_t sweep_readahead_bytes = 256 * kKiB;
  // Writes wait for running compactions while a replica's files exceed this multiple of its last
  // level.
  double max_space_amplification = 2;
  // RocksDB option strings, applied in order.
  std::vector<std::string> database_options;
  std::vector<std::string> column_family_options;
  std::vector<std::string> primary_options;
  std::vector<std::string> secondary_options;
};

}  // namespace buftree::rocksdb_flood
