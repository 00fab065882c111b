#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"

namespace buftree {

// Packed entries in entry order. Each element is encoded by itself, as a segment or a run is.
using SortedRuns = std::vector<std::string>;

// What the log and the tree hold under the `steady` flood.
struct FloodSamples {
  SortedRuns log_updates;
  SortedRuns log_lookups;
  SortedRuns run_updates;
  SortedRuns spilled_lookups;
  SortedRuns leaves;
};

// The samples of runs and leaves are evenly spaced parts of the key space.
Result<FloodSamples> GenerateFloodSamples(uint64_t record_count, uint32_t client_count);

// Returns FloodSamples::leaves alone, which takes far less time.
Result<SortedRuns> GenerateFloodLeaves(uint64_t record_count);

// Returns the rows of `path` with stamp 0, as leaves hold them. The schema is inferred as by the
// command line, unless `schema_json` is given.
Result<SortedRuns> ReadTableSample(const std::string& path,
                                   const std::vector<std::string>& key_names,
                                   const std::string& schema_json);

}  // namespace buftree
