#include "input/file_listing.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <ranges>
#include <string_view>
#include <tuple>
#include <utility>

#include <arrow/util/uri.h>
#include <arrow/util/value_parsing.h>

#include "base/parse_number.h"
#include "input/partition_columns.h"
#include "input/text_scanning.h"
#include "input/text_spelling.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDigits = "0123456789";

// Seconds since 1970 in UTC, and the digits of the fraction.
using Instant = std::pair<int64_t, std::string>;

// A file or subdirectory, with what orders it among the others of its directory.
struct Entry {
  fs::directory_entry file;
  // The name of a partition's column, and else empty.
  std::string column_name;
  bool is_null = false;
  std::optional<double> number;
  // Follows all others unless the partition's value is a date or a timestamp.
  Instant instant{INT64_MAX, ""};
  // The partition's value or the whole name, with a date in ISO 8601.
  std::string text;
  Spelling date_spelling = Spelling::kUnrecognized;
};

bool IsPartitionDirectory(const fs::directory_entry& file) {
  return IsPartitionName(file.path().filename().native()) && file.is_directory();
}

// Such as _SUCCESS, _temporary and .part-0.crc.
bool IsAuxiliary(const fs::directory_entry& file) {
  const std::string name = file.path().filename();
  return name.starts_with('.') || (name.starts_with('_') && !IsPartitionDirectory(file));
}

std::optional<double> ParsePartitionNumber(std::string_view value) {
  // 01e2 may be hexadecimal.
  if (value.find_first_of("eE") != std::string_view::npos &&
      value.find_first_of(".+-") == std::string_view::npos) {
    return std::nullopt;
  }
  const std::optional<double> number = ParseNumber<double>(value);
  return number && !std::isnan(*number) ? number : std::nullopt;
}

std::optional<Instant> ParseInstant(std::string iso_text) {
  Instant instant;
  if (const size_t point = iso_text.find('.'); point != std::string::npos) {
    instant.second =
        iso_text.substr(point + 1, iso_text.find_first_not_of(kDigits, point + 1) - point - 1);
    iso_text.erase(point, instant.second.size() + 1);
  }
  if (!arrow::internal::ParseTimestampISO8601(iso_text.data(), iso_text.size(),
                                              arrow::TimeUnit::SECOND, &instant.first)) {
    return std::nullopt;
  }
  return instant;
}

Entry ParseEntry(const fs::directory_entry& file, DateOrder date_order) {
  const std::string name = file.path().filename();
  if (!IsPartitionDirectory(file)) return Entry{.file = file, .text = name};
  const std::string value = arrow::util::UriUnescape(name.substr(name.find('=') + 1));
  std::string scratch;
  const RewrittenText date = RewriteDateTime(value, date_order, scratch);
  Entry entry{.file = file,
              .column_name = name.substr(0, name.find('=')),
              .is_null = value == kNullPartitionValue,
              .number = ParsePartitionNumber(value),
              .text = std::string(date.text),
              .date_spelling = date.spelling};
  if (date.spelling == Spelling::kRecognized) {
    entry.instant = ParseInstant(entry.text).value_or(entry.instant);
  }
  return entry;
}

// Such as 202401 and 202401311200, whose text order is their time order.
bool ResemblesCompactDate(std::string_view text) {
  return text.size() >= 4 && text.size() % 2 == 0 && std::ranges::all_of(text, IsDigit) &&
         (text.starts_with("19") || text.starts_with("20"));
}

// Replaces each run of digits by one 0.
std::string MaskDigits(std::string_view text) {
  std::string masked;
  while (!text.empty()) {
    masked += TakeWhile(text, std::not_fn(IsDigit));
    if (!TakeWhile(text, IsDigit).empty()) masked += '0';
  }
  return masked;
}

// The digits in which the names of one pattern differ last.
struct Counter {
  size_t offset = 0;
  // Whether they may be a fraction instead, as in 1.10.
  bool is_ambiguous = false;
};

// Whether `text` ends with a date such as 2024-01-31 or 20240131, which has no fraction.
bool EndsWithDate(std::string_view text) {
  constexpr size_t kDateSize = 10;
  constexpr size_t kCompactDateSize = 8;
  const std::string_view digits = text.substr(text.find_last_not_of(kDigits) + 1);
  if (digits.size() == kCompactDateSize) return ResemblesCompactDate(digits);
  std::string date(text.substr(text.size() - std::min(text.size(), kDateSize)));
  std::ranges::replace(date, '_', '-');
  std::string scratch;
  return RewriteDateTime(date, DateOrder::kUnspecified, scratch).spelling !=
         Spelling::kUnrecognized;
}

// Whether `digits` start with a year, a month, a day and an hour, as 2024013112 does.
bool StartsWithCompactHour(std::string_view digits) {
  if (digits.size() < 10 || !ResemblesCompactDate(digits)) return false;
  const std::string_view month = digits.substr(4, 2);
  const std::string_view day = digits.substr(6, 2);
  return month >= "01" && month <= "12" && day >= "01" && day <= "31" && digits.substr(8, 2) < "24";
}

// Whether `text` ends with seconds, as 1706695200, 12:00:05 and 20240131T120005 do.
bool EndsWithSeconds(std::string_view text) {
  constexpr size_t kEpochDigitCount = 10;
  constexpr size_t kTimestampDigitCount = 14;
  const auto digits = text | std::views::filter(IsDigit) | std::ranges::to<std::string>();
  if (MaskDigits(text).ends_with("0:0:0") ||
      (digits.size() >= kTimestampDigitCount &&
       StartsWithCompactHour(digits.substr(digits.size() - kTimestampDigitCount)))) {
    return true;
  }
  const std::string_view last_digits = text.substr(text.find_last_not_of(kDigits) + 1);
  return last_digits.size() >= kEpochDigitCount && !StartsWithCompactHour(last_digits);
}

// Returns the offset at which each of `names` has a decimal counter, followed by a common suffix.
// REQUIRES: `names` have the same result of MaskDigits.
std::optional<Counter> FindCounter(std::vector<std::string_view> names) {
  while (names.front().find_first_of(kDigits) != std::string_view::npos) {
    std::vector<std::string_view> counters;
    for (std::string_view& name : names) {
      name = name.substr(0, name.find_last_of(kDigits) + 1);
      counters.push_back(name.substr(name.find_last_not_of(kDigits) + 1));
      name.remove_suffix(counters.back().size());
    }
    if (std::ranges::count(counters, counters.front()) == std::ssize(counters)) continue;
    const size_t offset = names.front().size();
    if (std::ranges::all_of(counters, ResemblesCompactDate) ||
        std::ranges::count(names, offset, &std::string_view::size) != std::ssize(names)) {
      break;
    }
    const std::string prefix = MaskDigits(names.front());
    if (!prefix.ends_with("0.") && !prefix.ends_with("0,")) return Counter{offset};
    const std::string_view stem = names.front().substr(0, offset - 1);
    if (EndsWithDate(stem)) return Counter{offset};
    // Fractions of several lengths have no trailing zeros.
    const bool has_trailing_zero = std::ranges::any_of(counters, [](std::string_view digits) {
      return digits.size() > 1 && digits.back() == '0';
    });
    if (EndsWithSeconds(stem) && !has_trailing_zero) break;
    return Counter{offset, /*is_ambiguous=*/true};
  }
  return std::nullopt;
}

// Puts data_9 before data_10. All other `entries` keep their indices. Returns Invalid if the
// order depends on whether the digits are a counter or a fraction.
// REQUIRES: `entries` without a number or date are in text order.
Status SortByCounters(std::vector<Entry>& entries) {
  std::map<std::pair<std::string, std::string>, std::vector<size_t>> indices_by_pattern;
  for (size_t index = 0; index < entries.size(); ++index) {
    const Entry& entry = entries[index];
    if (entry.number || entry.date_spelling == Spelling::kRecognized) continue;
    indices_by_pattern[{entry.column_name, MaskDigits(entry.text)}].push_back(index);
  }
  for (const std::vector<size_t>& indices : indices_by_pattern | std::views::values) {
    auto group =
        indices | std::views::transform([&](size_t index) -> Entry& { return entries[index]; });
    const std::optional<Counter> counter =
        FindCounter(group | std::views::transform(&Entry::text) |
                    std::ranges::to<std::vector<std::string_view>>());
    if (!counter) continue;
    const auto get_order = [&](const Entry& entry) {
      return std::pair(std::string_view(entry.text).substr(0, counter->offset), entry.text.size());
    };
    const auto unsorted = std::ranges::is_sorted_until(group, {}, get_order);
    if (counter->is_ambiguous && unsorted != group.end()) {
      return Status::Invalid(
          "the order of '", unsorted[-1].file.path().string(), "' and '",
          unsorted[0].file.path().string(),
          "' is ambiguous, because the digits in which they differ may be a counter or a fraction; "
          "pass the files as arguments in their order, or give those digits one length");
    }
    std::ranges::stable_sort(group, {}, get_order);
  }
  return Status::OK();
}

Status SortEntries(std::vector<Entry>& entries) {
  auto partitions = entries | std::views::filter([](const Entry& entry) {
                      return !entry.column_name.empty() && !entry.is_null;
                    });
  const auto ambiguous = std::ranges::find(partitions, Spelling::kAmbiguous, &Entry::date_spelling);
  if (ambiguous != partitions.end() && std::ranges::distance(partitions) > 1) {
    return Status::Invalid("the date of '", ambiguous->file.path().string(), "' ",
                           kAmbiguousDateProblem);
  }
  if (!std::ranges::all_of(partitions,
                           [](const Entry& entry) { return entry.number.has_value(); }) ||
      std::ranges::all_of(partitions, ResemblesCompactDate, &Entry::text)) {
    for (Entry& entry : entries) entry.number.reset();
  }
  std::ranges::sort(entries, {}, [](const Entry& entry) {
    return std::tie(entry.column_name, entry.is_null, entry.number, entry.instant, entry.text,
                    entry.file);
  });
  return SortByCounters(entries);
}

Status AddFiles(const fs::path& directory, DateOrder date_order,
                const DirectoryPredicate& has_own_listing, std::vector<std::string>& paths) {
  std::vector<Entry> entries;
  for (const fs::directory_entry& file : fs::directory_iterator(directory)) {
    if (!IsAuxiliary(file)) entries.push_back(ParseEntry(file, date_order));
  }
  ARROW_RETURN_NOT_OK(SortEntries(entries));
  for (const Entry& entry : entries) {
    if (entry.file.is_directory() && !has_own_listing(entry.file)) {
      ARROW_RETURN_NOT_OK(AddFiles(entry.file, date_order, has_own_listing, paths));
    } else {
      paths.push_back(entry.file.path());
    }
  }
  return Status::OK();
}

}  // namespace

Result<std::vector<std::string>> ListPartitionedFiles(
    const fs::path& directory, DateOrder date_order,
    const DirectoryPredicate& has_own_listing) try {
  std::vector<std::string> paths;
  if (!fs::is_directory(directory) ||
      std::ranges::none_of(fs::directory_iterator(directory), IsPartitionDirectory)) {
    return paths;
  }
  ARROW_RETURN_NOT_OK(AddFiles(directory, date_order, has_own_listing, paths));
  if (paths.empty()) return Status::Invalid("'", directory.string(), "' has no data files");
  return paths;
} catch (const fs::filesystem_error& error) {
  return Status::Invalid(error.what());
}

}  // namespace buftree
