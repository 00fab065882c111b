#pragma once

#include <vector>

#include "bench/workload.h"
#include "client/batch.h"

namespace buftree::bench {

// These return sources that generate a batch's rows while they are read, about 1 MiB at a time.
BatchSource MakeFloodSource(const BatchPlan& plan);
BatchSource MakeLoadSource(const LoadPlan& plan);
// Deletes the records that `plan` loads.
BatchSource MakeDeleteSource(const LoadPlan& plan);
BatchSource MakeLookupSource(const std::vector<Key>& keys);

}  // namespace buftree::bench
