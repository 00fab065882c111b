#include <sys/stat.h>

#include <algorithm>
#include <memory>

#include "block/workspace.h"
#include "cluster/commands.h"
#include "cluster/server_process.h"
#include "cluster/tuning_options.h"
#include "console/command.h"
#include "io/direct_file_system.h"
#include "node/node.h"
#include "os/machine.h"

namespace buftree {
namespace {

constexpr size_t kMemoryBytesPerThread = 128 * kMiB;
// A workspace for text takes about 2 MiB.
constexpr size_t kMemoryBytesPerWorkspace = 48 * kMiB;
// With fewer threads, the event loop is not the limit.
constexpr size_t kMinThreadCountForNetworkThread = 6;

struct NodeArguments {
  ServerArguments server;
  // 0 threads selects the default.
  TreeOptions tree{.thread_count = 0};
  bool salvages_set_aside_copies = false;
};

Status RunNode(NodeArguments arguments) {
  size_t& thread_count = arguments.tree.thread_count;
  if (thread_count == 0) {
    thread_count = std::clamp<size_t>(arguments.server.process.memory_bytes / kMemoryBytesPerThread,
                                      1, GetCoreCount());
  }
  arguments.server.has_network_thread = thread_count >= kMinThreadCountForNetworkThread;
  ARROW_ASSIGN_OR_RAISE(const auto process, ServerProcess::Open("node", arguments.server));
  LimitWorkspaces(std::max<size_t>(2, process->options().memory_bytes / kMemoryBytesPerWorkspace));
  NodeOptions options{.process = process->options(),
                      .tree = arguments.tree,
                      .salvages_set_aside_copies = arguments.salvages_set_aside_copies};
  const IoLimits limits{.bytes_per_second = options.tree.disk_bytes_per_second,
                        .requests_per_second = options.tree.disk_requests_per_second};
  ARROW_ASSIGN_OR_RAISE(
      const auto file_system,
      OpenDirectFileSystem(options.process.data_directory, {.read = limits, .write = limits}));
  struct stat directory_status{};
  if (stat(options.process.data_directory.c_str(), &directory_status) != 0) {
    return Status::IOError("cannot stat ", options.process.data_directory);
  }
  options.device_id = directory_status.st_dev;
  ARROW_ASSIGN_OR_RAISE(const auto node, Node::Start(process->runtime(), process->transport(),
                                                     *file_system, std::move(options)));
  process->RunUntilSignal();
  return Status::OK();
}

}  // namespace

void AddNodeCommand(CLI::App& app) {
  auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = AddCommand(
      app, "node", "Run one storage node until SIGTERM",
      "buftree node --id 0 --dir /var/lib/buftree/node --memory 64GiB --listen db0:7100 \\\n"
      "    --coordinators db0:7000,db1:7000,db2:7000 --credentials /etc/buftree/db0",
      [arguments] { return RunNode(*arguments); });
  AddServerOptions(command, arguments->server);
  command.add_option("--dir", arguments->server.process.data_directory, "The data directory")
      ->type_name("DIR")
      ->required();
  command.add_flag("--salvage", arguments->salvages_set_aside_copies,
                   "Recovery: where the source of a refill is lost for good, serve the outdated or "
                   "damaged copy that this node has set aside. Can lose updates. Acts "
                   "only at the first of consecutive starts");
  AddListenOptions(command, arguments->server.network);
  AddNodeTuningOptions(command, arguments->tree);
}

}  // namespace buftree
