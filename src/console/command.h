#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include <CLI/CLI.hpp>

#include "base/runtime.h"
#include "base/status.h"

namespace buftree {

// A module offers its commands through a function like this one, which main() calls:
//
//   void AddExampleCommand(CLI::App& app) {
//     auto options = std::make_shared<ExampleOptions>();
//     CLI::App& command = AddCommand(app, "example", "Do something", "buftree example --memory
//     1GiB",
//                                    [options] { return RunExample(*options); });
//     AddSizeOption(command, "--memory", options->memory_bytes, "Memory budget");
//   }

// Adds a subcommand whose --help ends with `examples`, one command line per line. `action` runs
// after the whole command line is parsed. Its error is printed and determines the exit code.
CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     const std::string& examples, std::function<Status()> action);

// Adds a subcommand that only holds further subcommands, one of which is required.
CLI::App& AddCommandGroup(CLI::App& parent, const std::string& name,
                          const std::string& description);

// Parses the command line, runs the selected action and returns the process's exit code.
int RunCommandLine(CLI::App& app, int argument_count, const char* const* arguments);

// Returns 0 for success, 2 for invalid input, 3 for a refusal, 4 for an unknown outcome and 1 for
// any other error.
int GetExitCode(const Status& status);

// Parses a number of bytes: "4096", "256MiB", "1.5GiB" or "10MB" (10,000,000).
Result<uint64_t> ParseByteSize(std::string_view text);

// Parses a number with one of the units us, ms, s, m, h and d. A bare number is in seconds.
Result<Duration> ParseDuration(std::string_view text);

// Returns, for example, "256 MiB" or "1.5 GiB".
std::string FormatByteSize(uint64_t bytes);

// Adds an option that calls `assign` with the parsed value. A malformed value is a usage error.
template <typename Value, typename Assign>
CLI::Option* AddParsedOption(CLI::App& command, const std::string& name,
                             Result<Value> (*parse)(std::string_view), Assign assign,
                             const std::string& description) {
  const auto handle_text = [=](const std::string& text) {
    const Result<Value> value = parse(text);
    if (!value.ok()) throw CLI::ValidationError(name, value.status().message());
    assign(*value);
  };
  return command.add_option_function<std::string>(name, handle_text, description);
}

// `bytes` is a uint64_t or an optional one, and outlives parsing.
template <typename Target>
CLI::Option* AddSizeOption(CLI::App& command, const std::string& name, Target& bytes,
                           const std::string& description) {
  const auto assign = [&bytes](uint64_t value) { bytes = value; };
  return AddParsedOption(command, name, ParseByteSize, assign, description)->type_name("SIZE");
}

// `duration` is a Duration or an optional one, and outlives parsing.
template <typename Target>
CLI::Option* AddDurationOption(CLI::App& command, const std::string& name, Target& duration,
                               const std::string& description) {
  const auto assign = [&duration](Duration value) { duration = value; };
  return AddParsedOption(command, name, ParseDuration, assign, description)->type_name("DURATION");
}

// Adds --cluster, whose default is the environment variable BUFTREE_CLUSTER.
CLI::Option* AddClusterOption(CLI::App& command, std::string& cluster);

// Adds a client's --credentials, whose default is the environment variable BUFTREE_CREDENTIALS.
CLI::Option* AddCredentialsOption(CLI::App& command, std::filesystem::path& directory);

}  // namespace buftree
