#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <arrow/array.h>

#include "base/status.h"

namespace buftree {

enum class ColumnSource : uint8_t {
  kTyped,       // The file states the type.
  kText,        // Strings that may spell a value of any type. They may not be valid UTF-8.
  kJsonString,  // As kText, but not inferred to be a number or a bool.
};

struct FileColumn {
  std::string name;
  std::shared_ptr<arrow::Array> values;
  ColumnSource source = ColumnSource::kTyped;
};

// Whether the column has nothing but nulls and empty text.
inline bool IsBlank(const FileColumn& column) {
  return column.source == ColumnSource::kTyped
             ? column.values->null_count() == column.values->length()
             : static_cast<const arrow::StringArray&>(*column.values).total_values_length() == 0;
}

// Consecutive rows of a data file, as the file has them.
struct FileBlock {
  std::vector<FileColumn> columns;
  int64_t row_count = 0;
};

// Reads a data file from start to end in bounded memory. Not thread-safe.
class BlockReader {
 public:
  virtual ~BlockReader() = default;

  // Returns nothing at the end. The first call always returns a block. Any block may be empty.
  virtual Result<std::optional<FileBlock>> ReadBlock() = 0;

  // False for JSON Lines, whose blocks have only the fields that their rows have.
  virtual bool HasFixedColumns() const { return true; }
};

}  // namespace buftree
