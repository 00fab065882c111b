#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace buftree {

// Returns Invalid if one of `paths` is, or is at any depth of, the directory of a table format such
// as Delta Lake. Only its log tells the current rows from deleted and uncommitted ones.
Status CheckAreOutsideTableFormats(const std::vector<std::string>& paths);

}  // namespace buftree
