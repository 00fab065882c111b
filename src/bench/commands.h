#pragma once

#include <CLI/CLI.hpp>

namespace buftree {

// Adds `bench flood` and `demo`.
void AddBenchCommands(CLI::App& app);

}  // namespace buftree
