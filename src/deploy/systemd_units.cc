#include "deploy/systemd_units.h"

#include <format>
#include <map>

#include <absl/strings/str_replace.h>

#include "base/bytes.h"
#include "os/files.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;

constexpr char kHeader[] = "# Written by `buftree deploy systemd`, which overwrites any edit.\n";

// Exit code 2 is an invalid option, which a restart cannot repair. Core dumps and swap would hold
// records. KillMode leaves stopping etcd to its coordinator.
constexpr char kServiceSettings[] = R"(Type=exec
Restart=always
RestartSec=1
RestartPreventExitStatus=2
KillMode=mixed
TimeoutStopSec=10
LimitNOFILE=1048576
LimitCORE=0
MemorySwapMax=0
UMask=0077
CapabilityBoundingSet=
NoNewPrivileges=yes
ProtectSystem=strict
ProtectHome=read-only
PrivateTmp=yes
PrivateDevices=yes
ProtectClock=yes
ProtectControlGroups=yes
ProtectHostname=yes
ProtectKernelLogs=yes
ProtectKernelModules=yes
ProtectKernelTunables=yes
RestrictAddressFamilies=AF_INET AF_INET6 AF_NETLINK AF_UNIX
RestrictNamespaces=yes
RestrictRealtime=yes
RestrictSUIDSGID=yes
LockPersonality=yes
SystemCallArchitectures=native
)";

// See systemd.syntax(7) and the specifiers of systemd.unit(5).
std::string QuoteValue(const std::string& text) {
  return '"' + absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"%", "%%"}}) + '"';
}

// The prefix ':' turns off the expansion of environment variables.
std::string FormatCommand(const std::string& prefixed_executable,
                          const std::vector<std::string>& arguments) {
  std::string line = QuoteValue(":" + prefixed_executable);
  for (const std::string& argument : arguments) line += " " + QuoteValue(argument);
  return line;
}

// The limit ends a process that leaks, and is never reached by one that keeps its budget. etcd is
// in its coordinator's control group, but not in the budget.
uint64_t ComputeMemoryLimit(const DeployedProcess& process) {
  const uint64_t etcd_bytes = process.role == "coordinator" ? 2 * kGiB : 0;
  return process.memory_bytes + (process.memory_bytes / 4) + (256 * kMiB) + etcd_bytes;
}

std::string FormatService(const Deployment& deployment, const DeployedProcess& process) {
  std::string unit = std::format(
      "{}[Unit]\nDescription=buftree {} {}\nPartOf=buftree.target\nWants=network-online.target\n"
      "After=network-online.target\nStartLimitIntervalSec=0\n",
      kHeader, process.role, process.id);
  std::string service = std::format("\n[Service]\nUser={}\n", deployment.user);
  if (const std::string directory = process.data_directory; !directory.empty()) {
    unit += std::format("RequiresMountsFor={}\n", QuoteValue(directory));
    // The prefix '+' runs the command as root, outside the sandbox.
    service += std::format(
        "ExecStartPre={}\nReadWritePaths={}\n",
        FormatCommand("+install", {"-d", "--mode=0700", "--owner=" + deployment.user, directory}),
        QuoteValue("-" + directory));
  }
  for (const std::string_view argument : process.arguments) {
    const std::string_view option = argument.substr(0, argument.find('='));
    if (!option.ends_with("-credentials")) continue;
    const fs::path directory = argument.substr(option.size() + 1);
    if (directory.is_absolute())
      unit += std::format("RequiresMountsFor={}\n", QuoteValue(directory));
  }
  return std::format("{}{}ExecStart={}\nSyslogIdentifier=buftree-{}\nMemoryMax={}M\n{}", unit,
                     service, FormatCommand(deployment.executable, process.arguments),
                     process.GetName(), ComputeMemoryLimit(process) / kMiB, kServiceSettings);
}

// Returns the contents by file name.
std::map<std::string, std::string> FormatUnits(const Deployment& deployment,
                                               const Machine& machine) {
  std::map<std::string, std::string> units;
  std::string target = std::format("{}[Unit]\nDescription=buftree on {}\n", kHeader, machine.name);
  for (const DeployedProcess& process : machine.ListActiveProcesses()) {
    const std::string name = std::format("buftree-{}.service", process.GetName());
    units[name] = FormatService(deployment, process);
    target += std::format("Wants={}\n", name);
  }
  units["buftree.target"] = target + "\n[Install]\nWantedBy=multi-user.target\n";
  return units;
}

}  // namespace

Result<std::vector<std::string>> WriteSystemdUnits(const Deployment& deployment,
                                                   const Machine& machine,
                                                   const fs::path& output_directory) {
  const auto units = FormatUnits(deployment, machine);
  const auto is_generated = [](const fs::path& path) {
    return ReadWholeFile(path).ValueOr("").starts_with(kHeader);
  };
  for (const auto& [name, contents] : units) {
    if (!PathExists(output_directory / name) || is_generated(output_directory / name)) continue;
    return Status::Invalid((output_directory / name).string(),
                           " exists and was not written by this command; move it away");
  }
  ARROW_RETURN_NOT_OK(CreateDirectory(output_directory));
  std::vector<std::string> changes;
  for (const fs::path& path : fs::directory_iterator(output_directory)) {
    const std::string name = path.filename();
    if (name.starts_with("buftree-") && name.ends_with(".service") && !units.contains(name) &&
        is_generated(path)) {
      ARROW_RETURN_NOT_OK(RemovePath(path));
      changes.push_back("Deleted " + path.string());
    }
  }
  for (const auto& [name, contents] : units) {
    const fs::path path = output_directory / name;
    if (ReadWholeFile(path).ValueOr("") == contents) continue;
    ARROW_RETURN_NOT_OK(ReplaceFile(path, contents));
    // systemd warns of a unit that others cannot read. It holds no secret.
    fs::permissions(path, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
    changes.push_back("Wrote " + path.string());
  }
  return changes;
}

}  // namespace buftree
