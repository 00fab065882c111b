#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "record/record_decoder.h"
#include "record/schema.h"

namespace buftree {

// The names of the columns that a client asks for; nothing for all columns.
using ColumnNames = std::optional<std::vector<std::string>>;

// A table's key columns and some of its value columns, in the table's order. Immutable.
class ColumnSelection {
 public:
  // Returns Invalid if `table` lacks one of `names`.
  static Result<ColumnSelection> Make(TableSchema table, const ColumnNames& names);

  const TableSchema& table() const { return table_; }
  // A table with only the selected columns.
  const TableSchema& output() const { return output_; }

  // Returns the columns of output() from records of table().
  Result<arrow::ArrayVector> DecodeColumns(EncodedRecords records) const;

 private:
  ColumnSelection(TableSchema table, TableSchema output, std::vector<int> indices)
      : table_(std::move(table)), output_(std::move(output)), indices_(std::move(indices)) {}

  TableSchema table_;
  TableSchema output_;
  // Of the output's columns in the table.
  std::vector<int> indices_;
};

}  // namespace buftree
