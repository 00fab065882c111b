#pragma once

#include <ostream>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "bench/flood_run.h"

namespace buftree::bench {

using Report = nlohmann::ordered_json;

// Uses the nearest rank. Returns 0 for no values.
double ComputeQuantile(std::vector<double> values, double quantile);

// Returns the figures that docs/internals/benchmarks.md defines. REQUIRES: `run` ended without an
// error.
Report MakeReport(const FloodRun& run);

// A part of MakeReport(): the pauses and the burst.
void AddFaults(const FloodRun& run, Report& report);

// Returns the main figures of a report as lines of text.
std::string FormatReport(const Report& report);

// Writes one JSON object per line for each second of `run`, which may have ended with an error.
void WriteTimeline(const FloodRun& run, std::ostream& output);

// Returns this process's phases and requests in Unix time. `run` may have ended with an error.
Report MakeTimings(const FloodRun& run);

}  // namespace buftree::bench
