#pragma once

#include <cstddef>

#include "control/calls.pb.h"

namespace buftree {

// This many key samples per segment show the coordinator the traffic.
constexpr int kSparseSamplesPerSegment = 32;

// Thins the samples of a proposed batch's queries if `selects_queries`, or else of its updates, to
// about kSparseSamplesPerSegment per segment, or `min_count` in all if that is more.
void ThinSamples(wire::Propose& proposal, bool selects_queries, int min_count);

// Returns the heap bytes of all samples of `proposal`.
size_t EstimateSampleBytes(const wire::Propose& proposal);

}  // namespace buftree
