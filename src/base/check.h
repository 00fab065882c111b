#pragma once

#include <source_location>

namespace buftree {

[[noreturn]] void FailCheck(const char* condition,
                            std::source_location location = std::source_location::current());

}  // namespace buftree

// Aborts the process if an invariant does not hold. Enabled in every build type.
#define BUFTREE_CHECK(condition) ((condition) ? void(0) : ::buftree::FailCheck(#condition))
