#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <arrow/io/interfaces.h>

#include "base/status.h"
#include "input/block_reader.h"

namespace buftree {

// Returns whether a valid row can have an empty value in the last of `header_names`.
using LastColumnPredicate = std::function<bool(const std::vector<std::string>& header_names)>;

struct CsvOptions {
  std::vector<std::string> expected_names;
  LastColumnPredicate is_nullable;
  // Whether a line of only delimiters and white space is a row if it has the header's field count.
  // With one column that is an empty line, which is a row only if there are `stated_types`.
  bool keeps_empty_rows = false;
  // Whether a last line without a line end is invalid, because its producer may have failed.
  bool is_piped = false;
  // As in InputOptions. The checks for stray quotes and for a shift of every row are then skipped.
  bool is_repeated = false;
  // The result of HasPartName for this file.
  bool has_part_name = false;
  // If not empty, the result of ReadPartTypes for this file.
  arrow::DataTypeVector stated_types;
};

// Reads delimited text. The header, and with it the delimiter (comma, semicolon, tab or vertical
// bar), is the line near the start that has most of `expected_names`; title lines above it and rows
// of unquoted white space are skipped. An unquoted empty field is null, and "" is an empty string.
// If the header has a space after each delimiter, values lose theirs. Any line may end with a
// delimiter, unless that could hide an unquoted delimiter within a value.
Result<std::unique_ptr<BlockReader>> OpenCsvReader(std::shared_ptr<arrow::io::InputStream> stream,
                                                   const CsvOptions& options);

}  // namespace buftree
