#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include <CLI/CLI.hpp>

#include "base/status.h"
#include "client/client.h"
#include "input/input_file.h"
#include "record/column_selection.h"

namespace buftree {

// How a client command reaches its cluster.
struct ConnectionOptions {
  std::string cluster;
  std::filesystem::path credentials_directory;
  ClientOptions client;
};

// Adds --cluster, --credentials and --retry-timeout. `options` outlives parsing.
void AddConnectionOptions(CLI::App& command, ConnectionOptions& options);

Result<Client> ConnectToCluster(const ConnectionOptions& options);

// Adds --date-order, --decimal-separator, --rename and --ignore-column. `options` outlives parsing.
void AddInputOptions(CLI::App& command, InputOptions& options);

// As AddInputOptions, and --text-column.
void AddInferenceOptions(CLI::App& command, InputOptions& options);

// Accepts decimal digits only. CLI11 would read 010 as octal.
Result<uint64_t> ParseSequence(std::string_view text);

// Adds --columns. `names` outlives parsing.
CLI::Option* AddColumnsOption(CLI::App& command, ColumnNames& names);

void AddUpdateColumnsOption(CLI::App& command, std::vector<std::string>& names);

}  // namespace buftree
