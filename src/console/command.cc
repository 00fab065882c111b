#include "console/command.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <exception>
#include <format>
#include <iostream>
#include <optional>
#include <regex>
#include <span>
#include <utility>

#include <arrow/util/string.h>

namespace buftree {
namespace {

constexpr int kUsageExitCode = 2;

struct Unit {
  std::string_view name;
  long double multiplier;
};

// Returns the non-negative number in `text` multiplied by its unit, if that is below 2^63.
std::optional<uint64_t> ParseQuantity(std::string_view text, std::span<const Unit> units) {
  long double number = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  if (parsed.ec != std::errc() || !(number >= 0)) return std::nullopt;
  const std::string unit_name = arrow::internal::TrimString({parsed.ptr, end});
  for (const Unit& unit : units) {
    const long double quantity = std::round(number * unit.multiplier);
    if (arrow::internal::AsciiEqualsCaseInsensitive(unit_name, unit.name) && quantity < 0x1p63L) {
      return static_cast<uint64_t>(quantity);
    }
  }
  return std::nullopt;
}

// A URL is also a relative path, whose first directory would be created with the scheme's name.
Status CheckDirectoriesAreNotUrls(const CLI::App& command) {
  const std::regex scheme("^[A-Za-z][A-Za-z0-9+.-]*:/");
  for (const CLI::Option* option : command.get_options()) {
    if (!option->get_type_name().starts_with("DIR")) continue;
    for (const std::string& value : option->results()) {
      if (!std::regex_search(value, scheme)) continue;
      return Status::Invalid(option->get_name(), " '", value,
                             "' is a URL, which is not supported; pass the path of a directory in "
                             "a mounted file system");
    }
  }
  return Status::OK();
}

// An unset shell variable must not select the default, such as a full export for --since.
Status CheckOptionsAreNotEmpty(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_positional() || !std::ranges::contains(option->results(), "")) continue;
    return Status::Invalid(option->get_name(), ": the value is empty");
  }
  return Status::OK();
}

// CLI11 would take the next argument, such as a file, for the value of "--name=".
void CheckAssignmentsAreNotEmpty(std::span<const char* const> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (!argument.starts_with("--") || argument.find('=') != argument.size() - 1) continue;
    throw CLI::ValidationError(std::string(argument.substr(0, argument.size() - 1)),
                               "the value is empty");
  }
}

}  // namespace

CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     const std::string& examples, std::function<Status()> action) {
  std::string footer = "EXAMPLES:";
  for (const std::string_view line : arrow::internal::SplitString(examples, '\n')) {
    footer.append("\n  ").append(line);
  }
  CLI::App& command = *parent.add_subcommand(name, description)->footer(footer);
  command.get_formatter()->enable_footer_formatting(false);
  command.callback([&command, action = std::move(action)] {
    Status status = CheckOptionsAreNotEmpty(command) & CheckDirectoriesAreNotUrls(command);
    if (status.ok()) status = action();
    if (status.ok()) return;
    std::cerr << "error: " << status.message() << '\n';
    throw CLI::RuntimeError(GetExitCode(status));
  });
  return command;
}

CLI::App& AddCommandGroup(CLI::App& parent, const std::string& name,
                          const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

int RunCommandLine(CLI::App& app, int argument_count, const char* const* arguments) {
  try {
    CheckAssignmentsAreNotEmpty(std::span(arguments, argument_count));
    app.parse(argument_count, arguments);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 1;
  }
}

int GetExitCode(const Status& status) {
  if (status.ok()) return 0;
  if (status.IsInvalid()) return kUsageExitCode;
  if (IsRefusal(status)) return 3;
  if (IsUnknownOutcome(status)) return 4;
  return 1;
}

Result<uint64_t> ParseByteSize(std::string_view text) {
  static constexpr auto kUnits = std::to_array<Unit>({{"", 1},
                                                      {"B", 1},
                                                      {"KiB", 0x1p10},
                                                      {"MiB", 0x1p20},
                                                      {"GiB", 0x1p30},
                                                      {"TiB", 0x1p40},
                                                      {"kB", 1e3},
                                                      {"MB", 1e6},
                                                      {"GB", 1e9},
                                                      {"TB", 1e12}});
  if (const auto bytes = ParseQuantity(text, kUnits)) return *bytes;
  return Status::Invalid("'", text, "' is not a size such as 4096, 256MiB or 1.5GiB");
}

Result<Duration> ParseDuration(std::string_view text) {
  static constexpr auto kUnits = std::to_array<Unit>({{"", 1e9},
                                                      {"us", 1e3},
                                                      {"ms", 1e6},
                                                      {"s", 1e9},
                                                      {"m", 60e9},
                                                      {"h", 3600e9},
                                                      {"d", 86400e9}});
  if (const auto nanoseconds = ParseQuantity(text, kUnits)) {
    return std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(*nanoseconds));
  }
  return Status::Invalid("'", text, "' is not a duration such as 250ms, 30s, 5m or 2h");
}

std::string FormatByteSize(uint64_t bytes) {
  static constexpr std::array kUnitNames = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto number = static_cast<double>(bytes);
  size_t unit_index = 0;
  for (; number >= 1024; ++unit_index) number /= 1024;
  const int precision = number < 10 && unit_index > 0 ? 1 : 0;
  return std::format("{:.{}f} {}", number, precision, kUnitNames[unit_index]);
}

CLI::Option* AddClusterOption(CLI::App& command, std::string& cluster) {
  return command
      .add_option("--cluster", cluster,
                  "A local cluster's directory, or gateway addresses separated by commas")
      ->envname("BUFTREE_CLUSTER");
}

CLI::Option* AddCredentialsOption(CLI::App& command, std::filesystem::path& directory) {
  return command
      .add_option("--credentials", directory,
                  "Use TLS and the token of this client directory of `buftree credentials`")
      ->type_name("DIR")
      ->envname("BUFTREE_CREDENTIALS");
}

}  // namespace buftree
