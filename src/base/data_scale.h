#pragma once

#include <cstddef>

namespace buftree {

// 1 except in the simulator's scale runs, which divide all data by it so that one process can hold
// a cluster with the real numbers of nodes, shards, segments and messages.
inline constinit thread_local size_t data_scale_divisor = 1;

// Wraps each size of records, segments, slices or results that decides how many messages are sent.
inline size_t ScaleDataBytes(size_t byte_count) { return byte_count / data_scale_divisor; }

}  // namespace buftree
