#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "cluster/local_process.h"

namespace buftree {

struct DeployedProcess : LocalProcess {
  // Empty for a role that stores nothing.
  std::filesystem::path data_directory;
  uint64_t memory_bytes = 0;
  // It has left the cluster and is not started. Its id is not reused.
  bool is_removed = false;
};

struct Machine {
  // Returns the processes that are not removed.
  std::vector<DeployedProcess> ListActiveProcesses() const;

  // A DNS name or an IP address.
  std::string name;
  // Holds the coordinator's directory, by default the nodes', and the logs of `deploy start`.
  std::filesystem::path directory;
  std::vector<DeployedProcess> processes;
};

// A cluster file of docs/deployment.md, with every pattern expanded. All paths are absolute.
struct Deployment {
  // Returns the machine called `name`. An empty name selects the one with this host's name.
  Result<const Machine*> FindMachine(const std::string& name) const;

  // The cluster file.
  std::filesystem::path path;
  std::filesystem::path executable;
  // The account of the systemd units.
  std::string user;
  // In the order of their first mention.
  std::vector<Machine> machines;
  // For clients.
  std::vector<std::string> gateway_addresses;
  std::vector<std::string> coordinator_addresses;
  // The processes' credentials, with "{machine}". Empty without TLS.
  std::string credentials_pattern;
};

// Returns Status::Invalid, with the line, unless the file describes a consistent cluster.
Result<Deployment> ReadDeployment(const std::filesystem::path& path);

// Replaces each "{machine}" in `text`.
std::string SubstituteMachine(const std::string& text, const std::string& machine_name);

}  // namespace buftree
