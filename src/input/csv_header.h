#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace buftree {

// A line near the start of a CSV file, split at one delimiter.
struct HeaderCandidate {
  char delimiter = ',';
  std::vector<std::string> names;
  // Includes the empty lines above it.
  size_t begin_offset = 0;
  size_t end_offset = 0;
  bool follows_empty_line = false;
  // Whether the next line has enough fields to be a row.
  bool precedes_row = false;
  size_t expected_name_count = 0;
  size_t last_expected_index = 0;
  size_t nonempty_name_count = 0;
  // The names after the first one that start with an unquoted space.
  size_t padded_name_count = 0;
  size_t quoted_name_count = 0;
  // Excludes the empty names at the end.
  size_t required_field_count = 0;
};

// Returns the line near the start of `text` that has most of `expected_names`. Returns Invalid if
// there is none, or if the lines above it are rows and not titles.
Result<HeaderCandidate> FindHeader(std::string_view text,
                                   const std::vector<std::string>& expected_names);

}  // namespace buftree
