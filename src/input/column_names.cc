#include "input/column_names.h"

#include <algorithm>
#include <ranges>

#include <arrow/scalar.h>
#include <arrow/util/string.h>

#include "record/conversion.h"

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

std::optional<size_t> FindOptionName(std::string_view name,
                                     const std::vector<std::string>& option_names,
                                     const ColumnPredicate& has_column) {
  const std::optional<size_t> index = FindColumnName(name, option_names);
  if (!index) return std::nullopt;
  const std::string option_name(TrimSpace(option_names[*index]));
  if (option_name == name) return index;
  // MongoDB's _id, for example, is another column than id, even in a file that has only one.
  if (option_name.starts_with('_') != name.starts_with('_')) return std::nullopt;
  return has_column && has_column(option_name) ? std::nullopt : index;
}

std::optional<std::string> ResolveColumnName(std::string_view name, const InputOptions& options,
                                             const ColumnPredicate& has_column) {
  name = TrimSpace(name);
  if (FindOptionName(name, options.ignored_columns, has_column)) return std::nullopt;
  const auto old_names =
      options.renamed_columns | std::views::keys | std::ranges::to<std::vector>();
  const std::optional<size_t> index = FindOptionName(name, old_names, has_column);
  return index ? options.renamed_columns.at(old_names[*index]) : std::string(name);
}

std::optional<size_t> FindResolvedColumn(std::string_view name, std::string_view resolved_name,
                                         const std::vector<std::string>& candidates) {
  const bool is_exact = resolved_name == TrimSpace(name) && std::ranges::contains(candidates, name);
  return FindColumnName(is_exact ? name : resolved_name, candidates);
}

Status CheckNameEncoding(std::string_view name) {
  if (arrow::StringScalar(std::string(name)).ValidateFull().ok()) return Status::OK();
  return Status::Invalid("the column name ", QuoteBytes(name),
                         " is not valid UTF-8; convert the file from its encoding, for example "
                         "with: iconv -f WINDOWS-1252 -t UTF-8");
}

std::string MakeUnnamedColumnName(size_t column_index) {
  return std::string(kUnnamedPrefix) + std::to_string(column_index);
}

bool IsUnnamedColumn(std::string_view name) { return name.starts_with(kUnnamedPrefix); }

std::string FormatColumnNames(const std::vector<std::string>& names) {
  return "'" + arrow::internal::JoinStrings(names, "', '") + "'";
}

}  // namespace buftree
