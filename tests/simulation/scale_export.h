#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "simulation/simulated_cluster.h"

namespace buftree {

struct ScaleExportReport {
  // False if the export ended with its timeout.
  bool is_finished = true;
  // Until half, 90% and all of the clients had read their shares.
  double median_seconds = 0;
  double p90_seconds = 0;
  double seconds = 0;
  // The time in which the capped disks read one copy of the stored bytes.
  double disk_seconds = 0;
  double longest_endpoint_seconds = 0;
  uint64_t endpoint_count = 0;
  uint64_t simulated_row_count = 0;
  // The bytes that the disks have read for the export, over those of one copy.
  double read_ratio = 0;
  // Of the gateways.
  uint64_t read_call_count = 0;
  uint64_t failed_call_count = 0;
  // Rows whose key was not above the previous one of their endpoint, or outside it.
  uint64_t mismatch_count = 0;
};

// Exports `table` as `bench flood` does: each of the first `client_count` gateways reads
// consecutive endpoints, `thread_count` at a time. Requires the cost model.
ScaleExportReport RunScaleExport(SimulatedCluster& cluster, const std::string& table,
                                 uint32_t client_count, size_t thread_count, Duration timeout);

// Returns one line of `name=value` pairs.
std::string FormatScaleExportReport(const ScaleExportReport& report);

}  // namespace buftree
