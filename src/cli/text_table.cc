#include "cli/text_table.h"

#include <algorithm>
#include <format>
#include <iostream>

namespace buftree {

void PrintTextTable(const TextTable& rows) {
  std::vector<size_t> widths(rows.empty() ? 0 : rows.front().size());
  for (const auto& row : rows) {
    for (size_t column = 0; column < widths.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < widths.size(); ++column) {
      line += std::format("{:<{}}", row[column], widths[column] + 2);
    }
    // Names come from other machines, and must not carry escape sequences to the terminal.
    std::ranges::replace_if(line, [](unsigned char character) { return character < ' '; }, '?');
    std::cout << line.erase(line.find_last_not_of(' ') + 1) << '\n';
  }
}

}  // namespace buftree
