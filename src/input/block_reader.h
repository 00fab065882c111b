#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <arrow/array.h>
#include <arrow/io/type_fwd.h>

#include "base/status.h"
#include "columnar/declared_column.h"

namespace buftree {

enum class ColumnSource : uint8_t {
  kTyped,       // The file states the type.
  kText,        // Strings that may spell a value of any type. They may not be valid UTF-8.
  kJsonString,  // As kText, but not inferred to be a number or a bool.
  kJsonNumber,  // Strings in the syntax of JSON numbers, which has no locale.
  kJsonNested,  // A placeholder string for each JSON array or object. It can only be ignored.
};

struct FileColumn {
  std::string name;
  std::shared_ptr<arrow::Array> values;
  ColumnSource source = ColumnSource::kTyped;
  // The type that a manifest states for a column of text, or null.
  std::shared_ptr<arrow::DataType> stated_type;
  // Whether a table need not have the column.
  bool is_optional = false;
  // Whether the bytes encode another type, such as Parquet's UUID, and so are no text.
  bool has_encoded_bytes = false;
  // Of a JSON field that has, for example, strings and numbers: one column for each further kind.
  // A row is null in all but at most one of the columns.
  std::vector<FileColumn> other_kinds;
};

// Whether the column has nothing but nulls and empty text.
inline bool IsBlank(const FileColumn& column) {
  if (!column.other_kinds.empty()) return false;
  return column.source == ColumnSource::kTyped
             ? column.values->null_count() == column.values->length()
             : static_cast<const arrow::StringArray&>(*column.values).total_values_length() == 0;
}

// Consecutive rows of a data file, as the file has them.
struct FileBlock {
  std::vector<FileColumn> columns;
  int64_t row_count = 0;
  // Of a CSV file.
  char delimiter = 0;
  // Whether a CSV file has quotes around every name, and around every value of this block.
  bool quotes_every_field = false;
  // The text of the rows of a JSON Lines file. Valid for as long as the block's FileChunk.
  std::string_view json_lines;
  // The name of each RangeIndex without values.
  std::vector<std::string> omitted_index_names;
};

// Consecutive rows that are read but not yet parsed. It may be called repeatedly and on any thread,
// and counts rows from `first_row_index`: in its errors, and for a RangeIndex. Any block may be
// empty.
using FileChunk = std::function<Result<std::vector<FileBlock>>(int64_t first_row_index)>;

class BlockReader;

// Consecutive rows of a file that can be read independently of the others.
struct FileSplit {
  int64_t first_row_index = 0;
  // An estimate of the rows' size in memory.
  uint64_t byte_count = 0;
  // Takes the file anew, so that the splits of thousands of files hold no file descriptors.
  std::function<Result<std::unique_ptr<BlockReader>>(
      const std::shared_ptr<arrow::io::RandomAccessFile>& contents)>
      open_reader;
};

// Reads a data file from start to end in bounded memory. Not thread-safe.
class BlockReader {
 public:
  virtual ~BlockReader() = default;

  // Returns null at the end. The first call always returns a chunk with a block.
  virtual Result<FileChunk> ReadChunk() = 0;

  // Divides the whole file into splits of at least `byte_count`, or returns none if its format can
  // only be read from the start.
  virtual std::vector<FileSplit> ListSplits(uint64_t /*byte_count*/) const { return {}; }

  // Empty unless the format states its column types.
  virtual std::vector<DeclaredColumn> GetDeclaredColumns() const { return {}; }

  // Whether most of the work is in calling the chunks, and not in reading them.
  virtual bool IsText() const { return true; }

  // False for JSON Lines, whose blocks have only the fields that their rows have.
  virtual bool HasFixedColumns() const { return true; }
};

}  // namespace buftree
