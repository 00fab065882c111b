#pragma once

#include <cstdint>
#include <string_view>

#include "base/parse_number.h"

namespace buftree {

// Returns whether `name` is what pyarrow calls a pandas index without a name, such as the row
// numbers that remain after a filter. Such a column is ignored unless the table has it.
inline bool IsUnnamedPandasIndex(std::string_view name) {
  constexpr std::string_view kPrefix = "__index_level_";
  constexpr std::string_view kSuffix = "__";
  if (!name.starts_with(kPrefix)) return false;
  name.remove_prefix(kPrefix.size());
  return name.ends_with(kSuffix) &&
         ParseNumber<uint32_t>(name.substr(0, name.size() - kSuffix.size()));
}

}  // namespace buftree
