#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <arrow/type_fwd.h>

#include "base/status.h"

namespace buftree {

// Returns the first row from `begin` that is a timestamp[s] whose milliseconds, which Parquet
// stores, overflow int64. Returns the length of `column` if there is none.
int64_t FindOverflowingTimestamp(const arrow::Array& column, int64_t begin = 0);

// Converts `column` to the table type `type` (record/schema.h) without loss, or returns Invalid
// naming the row, `column_name` and the value. Rows are counted from `first_row_index`. Also checks
// UTF-8 and decimal precision if the types are equal.
//
// Accepted, wherever the value is preserved:
// - integers, floats and decimals as each other; a float counts as its shortest decimal spelling
//   when it becomes a decimal, and a decimal becomes a float that prints as the same digits; a
//   float64 from 2^53 or a float32 from 2^24 may be a rounded integer, and fits only a float;
// - dates and timestamps of any unit as each other; a timestamp without a zone is UTC;
// - strings and binary of any layout as each other, and integers as strings;
// - 0 and 1 as bool;
// - strings as any type: decimal numbers, true/false/1/0, and ISO 8601 dates and timestamps;
// - dictionaries and extension types over these, and all-null columns of any type.
//
// REQUIRES: the offsets and dictionary indices of `column` are valid.
Result<std::shared_ptr<arrow::Array>> ConvertColumn(const std::shared_ptr<arrow::Array>& column,
                                                    const std::shared_ptr<arrow::DataType>& type,
                                                    std::string_view column_name,
                                                    int64_t first_row_index = 0);

// Casts strings or binary of any layout to `type`. Use it instead of arrow::compute::Cast, which
// sizes its output by the lengths of all views, although those of null slots are arbitrary.
Result<std::shared_ptr<arrow::Array>> CastByteStrings(const arrow::Array& column,
                                                      const std::shared_ptr<arrow::DataType>& type);

// Returns `column[index]` for an error message.
std::string FormatColumnValue(const arrow::Array& column, int64_t index);

// Returns `bytes` in single quotes, shortened if long, with escapes for what is not printable.
std::string QuoteBytes(std::string_view bytes);

// Returns Invalid("row <row_index>, column '<column_name>': value <column[index]> <problem>").
Status MakeValueError(const arrow::Array& column, int64_t index, int64_t row_index,
                      std::string_view column_name, std::string_view problem);

}  // namespace buftree
