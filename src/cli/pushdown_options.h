#pragma once

#include <vector>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

namespace buftree {

// Both set fields of the object `request`, which outlives parsing, as docs/protocol.md has them.

// Adds --filter.
CLI::Option* AddFilterOption(CLI::App& command, nlohmann::json& request);
// Adds --filter, --descending and --aggregate.
std::vector<CLI::Option*> AddPushdownOptions(CLI::App& command, nlohmann::json& request);

}  // namespace buftree
