#pragma once

#include <CLI/CLI.hpp>

namespace buftree {

// Adds `create-table`, `describe-table`, `list-tables` and `drop-table`.
void AddTableCommands(CLI::App& app);

void AddSubmitCommand(CLI::App& app);
void AddSubmitAtomicCommand(CLI::App& app);
void AddResultsCommand(CLI::App& app);
void AddSessionCommand(CLI::App& app);
void AddExportCommand(CLI::App& app);
void AddPurgeCommand(CLI::App& app);
void AddSortCommand(CLI::App& app);
void AddStatusCommand(CLI::App& app);
void AddMonitorCommand(CLI::App& app);
void AddDeployCommands(CLI::App& app);

// Adds `cancel`, `list-pins` and `release-pins`.
void AddPinCommands(CLI::App& app);

// Adds `create-snapshot` and `drop-snapshot`.
void AddSnapshotCommands(CLI::App& app);

// Adds `drain-node` and `remove-node`.
void AddNodeMembershipCommands(CLI::App& app);

}  // namespace buftree
