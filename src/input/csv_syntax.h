#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <arrow/csv/options.h>

namespace buftree {

arrow::csv::ParseOptions MakeParseOptions(char delimiter);

inline std::string_view ViewField(const uint8_t* data, uint32_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

// Returns the first non-empty line of `text` for an error message.
std::string QuoteLineStart(std::string_view text);

struct QuotingError {
  size_t row_offset = 0;
  // Completes a sentence whose subject is the row.
  std::string_view problem;
};

// Returns the first row of `text` whose quotes Arrow's parser accepts although they may be part of
// unquoted values. A quote that is never closed is left to the parser. The counts are those of
// HeaderCandidate.
std::optional<QuotingError> FindQuotingError(std::string_view text, char delimiter,
                                             size_t field_count, size_t required_field_count);

// Returns whether each of the first rows of `text` has more than `field_count` fields, ends with a
// delimiter, and has two fields such as `Smith, Jones` that may be one value.
bool MayShiftEveryRow(std::string_view text, char delimiter, size_t field_count);

}  // namespace buftree
