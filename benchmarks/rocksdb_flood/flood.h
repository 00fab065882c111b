#pragma once

#include "base/status.h"
#include "bench/flood_report.h"
#include "rocksdb_flood/options.h"

namespace buftree::rocksdb_flood {

// Submits batches to a loaded database as fast as it accepts them, and returns the figures under
// the names that `buftree bench flood` uses. Prints progress to standard error.
Result<bench::Report> RunFlood(const Options& options);

}  // namespace buftree::rocksdb_flood
