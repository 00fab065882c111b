#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

namespace buftree {

// Returns `text` without its quotes, as a value of --filter. Returns nothing if it lacks quotes and
// is empty, has outer spaces, or may be a further condition, a list or a null.
std::optional<std::string> ParseOptionValue(std::string_view text);

// Both set fields of the object `request`, which outlives parsing, as docs/protocol.md has them.

// Adds --filter.
CLI::Option* AddFilterOption(CLI::App& command, nlohmann::json& request);
// Adds --filter, --descending and --aggregate.
std::vector<CLI::Option*> AddPushdownOptions(CLI::App& command, nlohmann::json& request);

}  // namespace buftree
