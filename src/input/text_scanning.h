#pragma once

#include <algorithm>
#include <charconv>
#include <initializer_list>
#include <optional>
#include <string_view>

#include <arrow/util/string.h>

namespace buftree {

// The tokens of numbers, dates and times. Each Take function removes what it recognizes from the
// start of `text`.

inline bool IsDigit(char c) { return c >= '0' && c <= '9'; }
inline bool IsLetter(char c) { return (c | 0x20) >= 'a' && (c | 0x20) <= 'z'; }

// Ignores ASCII case.
inline bool EqualsAny(std::string_view text, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words, [&](std::string_view word) {
    return text.size() == word.size() && arrow::internal::AsciiEqualsCaseInsensitive(text, word);
  });
}

template <typename Predicate>
std::string_view TakeWhile(std::string_view& text, Predicate predicate) {
  const std::string_view taken(text.begin(), std::ranges::find_if_not(text, predicate));
  text.remove_prefix(taken.size());
  return taken;
}

inline std::string_view TakeAnyOf(std::string_view& text, std::string_view characters) {
  return TakeWhile(text, [&](char c) { return characters.contains(c); });
}

inline bool TakePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

// Includes the no-break spaces.
inline std::string_view TakeSpaces(std::string_view& text) {
  const std::string_view original = text;
  while (TakePrefix(text, " ") || TakePrefix(text, "\u00a0") || TakePrefix(text, "\u202f")) {
  }
  return original.substr(0, original.size() - text.size());
}

// Takes the first of `words` that is at the start, in any case, and is not followed by a letter.
inline bool TakeWord(std::string_view& text, std::initializer_list<std::string_view> words) {
  for (const std::string_view word : words) {
    if (!EqualsAny(text.substr(0, word.size()), {word})) continue;
    if (text.size() > word.size() && IsLetter(text[word.size()])) continue;
    text.remove_prefix(word.size());
    return true;
  }
  return false;
}

// Returns the hours that AM or PM adds.
inline std::optional<int> TakeMeridiem(std::string_view& text) {
  if (TakeWord(text, {"am", "a.m."})) return 0;
  if (TakeWord(text, {"pm", "p.m."})) return 12;
  return std::nullopt;
}

// REQUIRES: `digits` are at most 9 digits.
inline int ParseDigits(std::string_view digits) {
  int number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

// Returns the position, from 1, of the name that `word` abbreviates to at least 3 letters.
inline std::optional<int> FindAbbreviatedName(std::string_view word,
                                              std::initializer_list<std::string_view> names) {
  const auto* match = std::ranges::find_if(names, [&](std::string_view name) {
    return word.size() >= 3 && EqualsAny(word, {name.substr(0, word.size())});
  });
  if (match == names.end()) return std::nullopt;
  return static_cast<int>(match - names.begin()) + 1;
}

inline std::optional<int> ParseMonthName(std::string_view word) {
  return FindAbbreviatedName(word, {"january", "february", "march", "april", "may", "june", "july",
                                    "august", "september", "october", "november", "december"});
}

inline bool IsWeekdayName(std::string_view word) {
  return FindAbbreviatedName(
             word, {"monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"})
      .has_value();
}

}  // namespace buftree
