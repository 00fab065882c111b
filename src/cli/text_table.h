#pragma once

#include <string>
#include <vector>

namespace buftree {

using TextTable = std::vector<std::vector<std::string>>;

// Writes `rows` to standard output in aligned columns. REQUIRES: all rows have the same length.
void PrintTextTable(const TextTable& rows);

}  // namespace buftree
