#include <openssl/crypto.h>

#include <cstdio>
#include <cstdlib>
#include <iostream>

#include "bench/commands.h"
#include "cli/commands.h"
#include "cluster/commands.h"
#include "console/command.h"

namespace {

// gRPC's threads cannot be joined, and they use OpenSSL's global state as they end, so OpenSSL must
// not free it in an exit handler. Only the first initialization can prevent that, and a library
// that Arrow loads initializes OpenSSL before main(). See journal/exit-crash.md.
void DisableOpenSslExitHandler() { OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr); }

// Runs before the initializers of all shared libraries.
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto* kPreinit = &DisableOpenSslExitHandler;

}  // namespace

int main(int argument_count, char** arguments) {
  // gRPC would log the connection failures that the client handles.
  setenv("GRPC_VERBOSITY", "NONE", /*replace=*/0);

  CLI::App app("buftree: a distributed buffer tree for batched updates and queries", "buftree");
  app.set_version_flag("--version", "buftree " BUFTREE_VERSION);
  app.require_subcommand(0, 1);
  app.callback([&app] {
    if (app.get_subcommands().empty()) throw CLI::RequiredError::Subcommand(1);
  });
  buftree::AddTableCommands(app);
  buftree::AddSubmitCommand(app);
  buftree::AddSubmitAtomicCommand(app);
  buftree::AddResultsCommand(app);
  buftree::AddSessionCommand(app);
  buftree::AddPinCommands(app);
  buftree::AddSnapshotCommands(app);
  buftree::AddPurgeCommand(app);
  buftree::AddExportCommand(app);
  buftree::AddSortCommand(app);
  buftree::AddStatusCommand(app);
  buftree::AddMonitorCommand(app);
  buftree::AddClusterCommands(app);
  buftree::AddDeployCommands(app);
  buftree::AddNodeMembershipCommands(app);
  buftree::AddBenchCommands(app);
  const int exit_code = buftree::RunCommandLine(app, argument_count, arguments);
  // std::cout has no buffer of its own, so this covers it too.
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return exit_code;
  std::cerr << "error: cannot write to standard output\n";
  return exit_code == 0 ? 1 : exit_code;
}
