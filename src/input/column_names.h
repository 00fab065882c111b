#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "input/input_options.h"

namespace buftree {

// Removes leading and trailing ASCII white space.
std::string_view TrimSpace(std::string_view text);

// Returns the index of `name` in `candidates`, or else of the only candidate that differs from it
// merely in ASCII case and in the spaces, hyphens and underscores between words.
std::optional<size_t> FindColumnName(std::string_view name,
                                     const std::vector<std::string>& candidates);

// Returns whether the input has a column of exactly that name.
using ColumnPredicate = std::function<bool(const std::string& name)>;

// Returns the index of the name in `option_names` that refers to the column `name`. As
// FindColumnName, but a name for which `has_column` is true refers to no other column, and a
// leading underscore is significant.
std::optional<size_t> FindOptionName(std::string_view name,
                                     const std::vector<std::string>& option_names,
                                     const ColumnPredicate& has_column);

// Returns the name of a file's column after trimming and renaming, or nothing if it is ignored.
std::optional<std::string> ResolveColumnName(std::string_view name, const InputOptions& options,
                                             const ColumnPredicate& has_column = nullptr);

// As FindColumnName for `resolved_name`, which ResolveColumnName has returned for `name`. Unless
// the column is renamed, a candidate with its outer spaces wins: " op" is another column than "op".
std::optional<size_t> FindResolvedColumn(std::string_view name, std::string_view resolved_name,
                                         const std::vector<std::string>& candidates);

// Returns Invalid, naming the encoding, unless `name` is UTF-8.
Status CheckNameEncoding(std::string_view name);

// Names a column with an empty header as pandas does, so that a file and its copy written by pandas
// fit one table.
std::string MakeUnnamedColumnName(size_t column_index);
bool IsUnnamedColumn(std::string_view name);

// Returns, for example, "'a', 'b'".
std::string FormatColumnNames(const std::vector<std::string>& names);

}  // namespace buftree
