#include "input/time_shape.h"

#include <algorithm>
#include <string>
#include <vector>

#include "input/text_scanning.h"

namespace buftree {
namespace {

constexpr size_t kMaxTimeBytes = 80;

// Text with one character for each token: the digit count of a number (at most 9), M for a month
// or quarter, P for AM or PM, W for any other word, and the separators ":/-.".
struct TokenPattern {
  std::string tokens;
  // The values of the numbers, or 0 for long ones.
  std::vector<int> numbers;
};

bool IsWordByte(char c) { return IsLetter(c) || static_cast<unsigned char>(c) >= 0x80; }

TokenPattern Tokenize(std::string_view text) {
  TokenPattern pattern;
  while (!text.empty()) {
    if (!TakeSpaces(text).empty()) continue;
    if (const std::string_view digits = TakeWhile(text, IsDigit); !digits.empty()) {
      pattern.tokens += static_cast<char>('0' + std::min<size_t>(digits.size(), 9));
      pattern.numbers.push_back(digits.size() <= 4 ? ParseDigits(digits) : 0);
    } else if (TakeMeridiem(text)) {
      pattern.tokens += 'P';
    } else if (const std::string_view word = TakeWhile(text, IsWordByte); !word.empty()) {
      // The last three are the Chinese and Japanese signs for year, month and day.
      if (ParseMonthName(word) || EqualsAny(word, {"q", "\u6708"})) {
        pattern.tokens += 'M';
      } else if (!IsWeekdayName(word) &&
                 !EqualsAny(word, {"t", "z", "utc", "gmt", "at", "of", "de", "um", "uhr", "st",
                                   "nd", "rd", "th", "\u5e74", "\u65e5"})) {
        pattern.tokens += 'W';
      }
    } else {
      if (std::string_view(":/-.").contains(text.front())) pattern.tokens += text.front();
      text.remove_prefix(1);
    }
  }
  return pattern;
}

bool IsYear(int number) { return number >= 1900 && number < 2100; }

// `tokens` is a prefix of the pattern that has `numbers`.
bool IsDatePattern(std::string_view tokens, const std::vector<int>& numbers) {
  if (tokens.find_first_of("356789") != std::string_view::npos || numbers.empty()) return false;
  std::string words(tokens);
  std::erase_if(words, [](char c) { return std::string_view(":/-.").contains(c); });
  const bool has_year = std::ranges::any_of(numbers, IsYear);
  // A month name in another language, perhaps after a weekday.
  if (has_year && EqualsAny(words, {"1W4", "2W4", "W1W4", "W2W4", "W1M4", "W2M4"})) return true;
  if (words.contains('W')) return false;
  if (words.contains('M')) return has_year || words.contains('2') || words == "1M" || words == "M1";
  if (words.size() < 2 || numbers.size() < words.size()) return false;
  const auto is_month = [](int number) { return number >= 1 && number <= 12; };
  const auto is_day = [](int number) { return number >= 1 && number <= 31; };
  if (EqualsAny(tokens, {"1/2", "2/2", "1/4", "2/4", "1-4", "2-4"})) {
    return is_month(numbers[0]) && (tokens.ends_with('2') || has_year);
  }
  if (words.size() != 3 || tokens.size() < 5 || tokens[1] != tokens[3] || tokens[1] == ':') {
    return false;
  }
  if (words.front() == '4') return has_year && is_month(numbers[1]) && is_day(numbers[2]);
  // 1.2.10 is more likely a version.
  if (words.back() == '1' || (tokens[1] == '.' && words != "222" && !has_year)) return false;
  return is_day(numbers[0]) && is_day(numbers[1]) && (is_month(numbers[0]) || is_month(numbers[1]));
}

}  // namespace

TimeShape FindTimeShape(std::string_view text) {
  if (text.size() > kMaxTimeBytes || std::ranges::none_of(text, IsDigit)) return TimeShape::kNone;
  const TokenPattern pattern = Tokenize(text);
  const std::string_view tokens = pattern.tokens;
  size_t time_offset = std::string_view::npos;
  for (const std::string_view time : {"1:2", "2:2", "1.2P", "2.2P", "1P", "2P", "1.2.2", "2.2.2"}) {
    // The last two are times only after a date.
    time_offset = std::min(time_offset, tokens.find(time, time.ends_with(".2.2") ? 3 : 0));
  }
  const std::string_view date = tokens.substr(0, time_offset);
  const std::string_view time = tokens.substr(date.size());
  const bool has_date = IsDatePattern(date, pattern.numbers);
  // A MAC address has more colons, and a sentence more words.
  const bool is_time_of_day = date.empty() && !time.empty() && std::ranges::count(time, ':') <= 3 &&
                              std::ranges::count(time, 'W') <= 1;
  if (!has_date && !is_time_of_day) return TimeShape::kNone;
  return time.contains('W') ? TimeShape::kZoneName : TimeShape::kDateOrTime;
}

bool IsPaddedTimeOfDay(std::string_view text) {
  if (TakeWhile(text, IsDigit).size() != 2) return false;
  int part_count = 1;
  for (; TakePrefix(text, ":"); ++part_count) {
    if (TakeWhile(text, IsDigit).size() != 2) return false;
  }
  if (TakePrefix(text, ".")) TakeWhile(text, IsDigit);
  return text.empty() && (part_count == 2 || part_count == 3);
}

}  // namespace buftree
