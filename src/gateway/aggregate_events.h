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

// Returns the queries that must run again, and removes their batches from the completed ones.
Result<std::vector<QueryRepetition>> FinishAggregateEvents(PartialCombiner& combiner,
                                                           ResultEvents& events);

}  // namespace buftree
