#include "client/column_names.h"

#include <algorithm>
#include <ranges>

#include <arrow/util/string.h>

namespace buftree {
namespace {

constexpr std::string_view kUnnamedPrefix = "Unnamed: ";

std::string NormalizeName(std::string_view name) {
  std::string normalized = arrow::internal::AsciiToLower(name);
  std::erase_if(normalized, [](char c) { return std::string_view(" \t\r\n-_").contains(c); });
  return normalized;
}

}  // namespace

std::string_view TrimSpace(std::string_view text) {
  const auto is_space = [](char c) { return c == ' ' || (c >= '\t' && c <= '\r'); };
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

std::optional<size_t> FindColumnName(std::string_view name,
                                     const std::vector<std::string>& candidates) {
  if (const auto match = std::ranges::find(candidates, name); match != candidates.end()) {
    return match - candidates.begin();
  }
  const std::string normalized = NormalizeName(name);
  if (std::ranges::count(candidates, normalized, NormalizeName) != 1) return std::nullopt;
  return std::ranges::find(candidates, normalized, NormalizeName) - candidates.begin();
}

std::optional<std::string> ResolveColumnName(std::string_view name, const InputOptions& options) {
  if (FindColumnName(name, options.ignored_columns)) return std::nullopt;
  const auto old_names =
      options.renamed_columns | std::views::keys | std::ranges::to<std::vector>();
  const std::optional<size_t> index = FindColumnName(name, old_names);
  return index ? options.renamed_columns.at(old_names[*index]) : std::string(TrimSpace(name));
}

std::string MakeUnnamedColumnName(size_t column_index) {
  return std::string(kUnnamedPrefix) + std::to_string(column_index);
}

bool IsUnnamedColumn(std::string_view name) { return name.starts_with(kUnnamedPrefix); }

std::string FormatColumnNames(const std::vector<std::string>& names) {
  return "'" + arrow::internal::JoinStrings(names, "', '") + "'";
}

}  // namespace buftree
