#include "input/file_listing.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <optional>
#include <string_view>
#include <tuple>

#include <arrow/util/uri.h>

#include "base/parse_number.h"
#include "input/partition_columns.h"
#include "input/text_scanning.h"
#include "input/text_spelling.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;

// A file or subdirectory, with what orders it among the others of its directory.
struct Entry {
  fs::directory_entry file;
  // The name of a partition's column, and else empty.
  std::string column_name;
  bool is_null = false;
  std::optional<double> number;
  // The partition's value or the whole name, with a date in ISO 8601.
  std::string text;
  bool is_date = false;
};

bool IsPartitionDirectory(const fs::directory_entry& file) {
  return IsPartitionName(file.path().filename().native()) && file.is_directory();
}

// Such as _SUCCESS, _temporary and .part-0.crc.
bool IsAuxiliary(const fs::directory_entry& file) {
  const std::string name = file.path().filename();
  return name.starts_with('.') || (name.starts_with('_') && !IsPartitionDirectory(file));
}

Result<Entry> ParseEntry(const fs::directory_entry& file, DateOrder date_order) {
  const std::string name = file.path().filename();
  if (!IsPartitionDirectory(file)) return Entry{.file = file, .text = name};
  const std::string value = arrow::util::UriUnescape(name.substr(name.find('=') + 1));
  std::string scratch;
  const RewrittenText date = RewriteDateTime(value, date_order, scratch);
  if (date.spelling == Spelling::kAmbiguous) {
    return Status::Invalid("the date of '", file.path().string(), "' ", kAmbiguousDateProblem);
  }
  const std::optional<double> number = ParseNumber<double>(value);
  return Entry{.file = file,
               .column_name = name.substr(0, name.find('=')),
               .is_null = value == kNullPartitionValue,
               .number = number && !std::isnan(*number) ? number : std::nullopt,
               .text = std::string(date.text),
               .is_date = date.spelling == Spelling::kRecognized};
}

// Precedes each run of digits with its length, so that text order has part-9 before part-10.
std::string PrefixDigitCounts(std::string_view text) {
  std::string prefixed;
  while (!text.empty()) {
    prefixed += TakeWhile(text, std::not_fn(IsDigit));
    if (text.empty()) break;
    TakeWhile(text, [](char c) { return c == '0'; });
    const std::string_view digits = TakeWhile(text, IsDigit);
    prefixed += std::format("{:03}{}", digits.size(), digits);
  }
  return prefixed;
}

void SortEntries(std::vector<Entry>& entries) {
  const bool are_numbers = std::ranges::all_of(entries, [](const Entry& entry) {
    return entry.number || entry.is_null || entry.column_name.empty();
  });
  // Such names may have hexadecimal counters, in which 19 precedes 1a.
  const bool are_padded = std::ranges::all_of(
      entries, [&](const Entry& entry) { return entry.text.size() == entries[0].text.size(); });
  for (Entry& entry : entries) {
    if (!are_numbers) entry.number.reset();
    if (!are_padded && !entry.is_date) entry.text = PrefixDigitCounts(entry.text);
  }
  std::ranges::sort(entries, {}, [](const Entry& entry) {
    return std::tie(entry.column_name, entry.is_null, entry.number, entry.text, entry.file);
  });
}

Status AddFiles(const fs::path& directory, DateOrder date_order,
                const DirectoryPredicate& has_own_listing, std::vector<std::string>& paths) {
  std::vector<Entry> entries;
  for (const fs::directory_entry& file : fs::directory_iterator(directory)) {
    if (IsAuxiliary(file)) continue;
    ARROW_ASSIGN_OR_RAISE(entries.emplace_back(), ParseEntry(file, date_order));
  }
  SortEntries(entries);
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
