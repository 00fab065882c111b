#pragma once

#include <cstdint>

namespace buftree {

struct ResourceUsage {
  uint64_t memory_bytes = 0;
  uint64_t peak_memory_bytes = 0;
  uint64_t cpu_microseconds = 0;
};

// Returns the resident memory, its peak, and the user plus system CPU time of this process.
// Resident memory includes the mapped pages of shared libraries.
ResourceUsage MeasureResourceUsage();

// Returns the resident pages of mapped files, mostly code. It is cheap, and does not allocate.
uint64_t MeasureResidentFileBytes();

}  // namespace buftree
