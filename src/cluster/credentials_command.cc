#include <memory>
#include <print>
#include <ranges>
#include <string>
#include <vector>

#include "cluster/commands.h"
#include "console/command.h"
#include "security/credential_issuer.h"

namespace buftree {
namespace {

struct CredentialsArguments {
  CredentialRequest request;
  std::vector<std::string> hosts;
  std::vector<std::string> read_write_names;
  std::vector<std::string> read_only_names;
  int day_count = request.host_validity.count();
};

Status RunCredentials(const CredentialsArguments& arguments) {
  CredentialRequest request = arguments.request;
  request.host_validity = std::chrono::days(arguments.day_count);
  for (const std::string& names : arguments.hosts) {
    request.hosts.push_back(
        std::ranges::to<std::vector<std::string>>(std::views::split(names, ',')));
  }
  for (const auto& name : arguments.read_write_names) request.new_tokens.push_back({name, false});
  for (const auto& name : arguments.read_only_names) request.new_tokens.push_back({name, true});
  ARROW_ASSIGN_OR_RAISE(const auto messages, IssueCredentials(request));
  for (const std::string& message : messages) std::println("{}", message);
  if (messages.empty()) std::println("The directory exists, and no change was requested.");
  if (!request.new_tokens.empty() || !request.revoked_token_names.empty()) {
    std::println("Gateways apply token changes once their directory has the new tokens.json.");
  }
  return Status::OK();
}

}  // namespace

void AddCredentialsCommand(CLI::App& app) {
  auto arguments = std::make_shared<CredentialsArguments>();
  CLI::App& command = AddCommand(
      app, "credentials", "Create a cluster's TLS certificates and tokens, or add to them",
      "buftree credentials --dir secrets --host db0 --host db1 --host db2,10.0.0.7\n"
      "buftree credentials --dir secrets --host db3 --read-only-token analysts\n"
      "buftree credentials --dir secrets --revoke-token analysts",
      [arguments] { return RunCredentials(*arguments); });
  command
      .add_option("--dir", arguments->request.directory,
                  "The directory of the certificate authority, which is created if necessary")
      ->type_name("DIR")
      ->required();
  const auto add_repeated = [&](const std::string& name, std::vector<std::string>& values,
                                const std::string& description) {
    return command.add_option(name, values, description + "; may be repeated")
        ->type_name("NAME")
        ->allow_extra_args(false);
  };
  add_repeated("--host", arguments->hosts,
               "Issue or renew the certificate of a machine, for its DNS names and IP addresses, "
               "separated by commas (default in a new directory: localhost,127.0.0.1,::1)");
  add_repeated(
      "--token", arguments->read_write_names,
      "Add a read-write token (default in a new directory: writer, and the read-only reader)");
  add_repeated("--read-only-token", arguments->read_only_names,
               "Add a token that can query and export, but change nothing");
  add_repeated("--revoke-token", arguments->request.revoked_token_names, "Remove a token");
  command
      .add_option("--days", arguments->day_count, "How long the new host certificates are valid")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
}

}  // namespace buftree
