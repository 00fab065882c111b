#pragma once

#include <cstdint>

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

// These return Status::Invalid with the option's name.
Status ValidateMemory(uint64_t memory_bytes);
Status ValidateReplication(uint32_t replication_factor, uint32_t group_size);

}  // namespace buftree
