#include "cli/pushdown_options.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/util/utf8.h>

namespace buftree {
namespace {

using Json = nlohmann::json;

// Returns whether an unquoted value may be a further condition, a list or a null. As a string it
// would match no record, or with != and `not in` every record.
bool LooksLikeSyntax(std::string_view value) {
  constexpr std::array<std::string_view, 8> kKeywords = {"and", "or", "xor",  "not",
                                                         "in",  "is", "like", "between"};
  constexpr std::array<std::string_view, 5> kPrefixes = {"!", "~", "`", "\u2018", "\u201C"};
  const std::vector<std::string> words =
      absl::StrSplit(absl::AsciiStrToLower(value), absl::ByAsciiWhitespace(), absl::SkipEmpty());
  const auto is_keyword = [&](const std::string& word) {
    return word == "&" || std::ranges::contains(kKeywords, word) || word.starts_with('\'') ||
           word.starts_with('"');
  };
  return value.find_first_of("=<>,;|()[]{}") != std::string_view::npos || value.contains("&&") ||
         std::ranges::any_of(kPrefixes, [&](auto prefix) { return value.starts_with(prefix); }) ||
         (words.size() == 1 ? words.front() == "null" : std::ranges::any_of(words, is_keyword));
}

bool IsQuoted(std::string_view text) { return text.starts_with('\'') || text.starts_with('"'); }

// Removes one value, up to a comma if `is_element`. In quotes, a doubled quote stands for one.
std::optional<std::string> TakeValue(std::string_view& text, bool is_element) {
  text = absl::StripAsciiWhitespace(text);
  if (!IsQuoted(text)) {
    const std::string_view value = text.substr(0, is_element ? text.find(',') : text.size());
    text.remove_prefix(value.size());
    if (value.empty() || LooksLikeSyntax(value)) return std::nullopt;
    return std::string(absl::StripAsciiWhitespace(value));
  }
  const char quote = text.front();
  std::string value;
  for (size_t end = 0; (end = text.find(quote, 1)) != std::string_view::npos; value += quote) {
    value += text.substr(1, end - 1);
    text.remove_prefix(end + 1);
    if (text.starts_with(quote)) continue;
    text = absl::StripAsciiWhitespace(text);
    return value;
  }
  return std::nullopt;
}

std::optional<Json> ParseOperand(std::string_view name, std::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  if (name.starts_with("is")) {
    return absl::AsciiStrToLower(text) == "null" ? std::optional(Json()) : std::nullopt;
  }
  const bool is_list = name.ends_with("in");
  if (is_list && absl::ConsumePrefix(&text, "(") && !absl::ConsumeSuffix(&text, ")")) {
    return std::nullopt;
  }
  // Several words without a comma may be several values.
  if (is_list && !text.contains(',') && !IsQuoted(absl::StripAsciiWhitespace(text)) &&
      std::ranges::any_of(absl::StripAsciiWhitespace(text), absl::ascii_isspace)) {
    return std::nullopt;
  }
  Json values = Json::array();
  do {
    const std::optional<std::string> value = TakeValue(text, is_list);
    if (!value) return std::nullopt;
    values.push_back(*value);
  } while (is_list && absl::ConsumePrefix(&text, ","));
  if (!text.empty()) return std::nullopt;
  return std::make_optional<Json>(is_list ? values : values.front());
}

std::optional<Json> ParseFilter(std::string_view text) {
  // At one position, the longer operator comes first. Those that would be misread are errors.
  constexpr std::array<std::string_view, 13> kOperators = {
      "==", "<>", "=>", "!=", "<=", ">=", "=", "<", ">", " not in ", " in ", " is not ", " is "};
  const std::string lowercase = absl::AsciiStrToLower(text);
  const auto find_operator = [&](std::string_view name) { return lowercase.find(name); };
  const std::string_view padded_name = *std::ranges::min_element(kOperators, {}, find_operator);
  const size_t position = find_operator(padded_name);
  if (position == std::string::npos) return std::nullopt;
  const std::string_view name = absl::StripAsciiWhitespace(padded_name);
  const std::optional<Json> value = ParseOperand(name, text.substr(position + padded_name.size()));
  if (!value) return std::nullopt;
  return Json{{"column", absl::StripAsciiWhitespace(text.substr(0, position))},
              {"operator", name},
              {"value", *value}};
}

std::optional<Json> ParseAggregate(std::string_view text) {
  const std::vector<std::string> sides = absl::StrSplit(text, absl::MaxSplits('=', 1));
  if (sides.size() != 2) return std::nullopt;
  const std::vector<std::string> parts = absl::StrSplit(sides[1], absl::MaxSplits(':', 1));
  Json aggregate = {{"name", sides[0]}, {"function", parts[0]}};
  if (parts.size() == 2) aggregate["column"] = parts[1];
  return std::make_optional(aggregate);
}

struct ListOption {
  const char* name;
  const char* field;
  std::optional<Json> (*parse)(std::string_view);
  const char* examples;
  // Ends the error message.
  const char* advice = "";
};

CLI::Option* AddListOption(CLI::App& command, Json& request, ListOption option,
                           const std::string& description) {
  const auto add_elements = [&request, option](const std::vector<std::string>& values) {
    arrow::util::InitializeUTF8();
    for (const std::string& value : values) {
      const auto element = arrow::util::ValidateUTF8(value) ? option.parse(value) : std::nullopt;
      if (!element) {
        throw CLI::ValidationError(option.name, "'" + value + "' is not of a form such as " +
                                                    option.examples + option.advice);
      }
      request[option.field].push_back(*element);
    }
  };
  return command
      .add_option_function<std::vector<std::string>>(
          option.name, add_elements,
          description + ", such as " + option.examples + "; may be repeated")
      ->allow_extra_args(false);
}

}  // namespace

std::optional<std::string> ParseOptionValue(std::string_view text) {
  if (absl::StripAsciiWhitespace(text) != text) return std::nullopt;
  const std::optional<std::string> value = TakeValue(text, /*is_element=*/false);
  return text.empty() ? value : std::nullopt;
}

CLI::Option* AddFilterOption(CLI::App& command, Json& request) {
  return AddListOption(
             command, request,
             {"--filter", "filters", ParseFilter,
              "'amount>500', 'country in BR,NG' or 'note is null'",
              "; repeat --filter for each condition that must hold, separate the values of 'in' by "
              "commas, and put a value in "
              "quotes only if its spaces, operators, brackets, commas or words such as 'and' and "
              "'null' are part of the string"},
             "Write only the records that satisfy a condition")
      ->type_name("CONDITION");
}

std::vector<CLI::Option*> AddPushdownOptions(CLI::App& command, Json& request) {
  return {AddFilterOption(command, request),
          command.add_flag_callback(
              "--descending", [&request] { request["descending"] = true; },
              "Run ranges from their upper bound, so that a limit gives the last records"),
          AddListOption(
              command, request,
              {"--aggregate", "aggregates", ParseAggregate, "total=sum:amount or row_count=count"},
              "Write one row per query, with count, sum, min, max or count_distinct")
              ->type_name("NAME=FUNCTION:COLUMN")};
}

}  // namespace buftree
