#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace buftree::tree {

// Packed entries.
struct JoinOutput {
  std::map<uint64_t, std::string> rows_by_stream;
  std::string deferred_queries;
  std::map<uint64_t, std::string> suspended_by_stream;
};

}  // namespace buftree::tree
