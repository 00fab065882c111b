#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <CLI/CLI.hpp>

#include "base/bytes.h"
#include "base/status.h"
#include "coordinator/coordinator_options.h"
#include "tree/buffer_tree.h"

// The options that `cluster start` passes on to the `node` and `coordinator` commands. Each
// function shows the values that its target holds as the defaults.

namespace buftree {

constexpr uint64_t kMinMemoryBytes = 16 * kMiB;
constexpr uint32_t kMaxReplicationFactor = 3;

void AddNodeTuningOptions(CLI::App& command, TreeOptions& options);
void AddCoordinatorTuningOptions(CLI::App& command, CoordinatorOptions& options);

// Returns 0 up to 64 nodes. Above, returns the size that fills the last group best, from the square
// root of `node_count` down to three quarters of it.
uint32_t GetDefaultGroupSize(uint32_t node_count);

// Returns Status::Invalid unless the options of `add_options` accept `argument` ("--name=value").
template <typename Options>
Status ValidateArgument(const std::string& argument, void (*add_options)(CLI::App&, Options&)) {
  Options parsed;
  CLI::App parser;
  parser.set_help_flag();
  add_options(parser, parsed);
  try {
    parser.parse(std::vector{argument});
    return Status::OK();
  } catch (const CLI::ParseError& error) {
    return Status::Invalid(error.what());
  }
}

// These return Status::Invalid with the option's name.
Status ValidateMemory(uint64_t memory_bytes);
Status ValidateReplication(uint32_t replication_factor, uint32_t group_size);

}  // namespace buftree
