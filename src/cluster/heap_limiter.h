#pragma once

#include <cstdint>

namespace buftree {

// Configures tcmalloc to reuse freed memory instead of returning it to the kernel, which would cost
// a page fault per 4 KiB of every large buffer. Once the process may have seven eighths of
// `memory_bytes` resident, a thread that allocates first returns free pages, so the limit does not
// depend on scheduling. Allocations never fail because of it: each role bounds its live memory.
// Call it once, before any other thread exists.
void LimitHeap(uint64_t memory_bytes);

}  // namespace buftree
