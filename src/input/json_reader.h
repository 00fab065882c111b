#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include <arrow/io/interfaces.h>

#include "base/status.h"
#include "input/block_reader.h"

namespace buftree {

// Reads one JSON object per line. Numbers keep their spelling, so none is rounded. A field that an
// object lacks is null.
std::unique_ptr<BlockReader> OpenJsonReader(std::shared_ptr<arrow::io::InputStream> stream);

// Returns Invalid if `column` has a JSON array or object.
Status CheckIsNotNested(const FileColumn& column, int64_t first_row_index);

// Returns the first row of `block` whose object has `column` with the value null, as opposed to
// lacking it. Returns nothing for other formats, and if the column has several kinds of values.
std::optional<int64_t> FindExplicitNull(const FileBlock& block, const FileColumn& column);

}  // namespace buftree
