#pragma once

#include <cstdint>
#include <vector>

#include "gateway/gateway.h"
#include "pushdown/partial_combiner.h"

// Passes the events of a stream with aggregates through its combiner. Between the two calls, the
// caller takes the combiner's results, which belong to the same events.

namespace buftree {

// Replaces the rows of `events` by the final aggregates among them, and ends the completed batches.
Status AddAggregateEvents(PartialCombiner& combiner, ResultEvents& events);

// Returns the batches that must be subscribed again, and removes them from the completed ones.
Result<std::vector<uint64_t>> FinishAggregateEvents(PartialCombiner& combiner,
                                                    ResultEvents& events);

}  // namespace buftree
