#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "deploy/deployment.h"

// Runs the processes of this machine without a service manager.

namespace buftree {

// Returns Status::Invalid if a directory of `machine` holds the data of a process that the file
// does not put there, as it does after an edit that has renumbered processes.
Status CheckDataDirectories(const Machine& machine);

// Starts the processes that are not running, and returns their names. Fails if one exits at once.
Result<std::vector<std::string>> StartMachine(const Deployment& deployment, const Machine& machine);

// Returns once no process of `machine` is running, removed ones included, nor any that
// StartMachine has started for it from an earlier version of the file.
Status StopMachine(const Deployment& deployment, const Machine& machine);

}  // namespace buftree
