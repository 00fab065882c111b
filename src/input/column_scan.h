#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "input/input_file.h"
#include "input/text_type_inference.h"

namespace buftree {

// What the values of a column show about its type.
struct ScannedColumn {
  std::string name;
  TextTypeInference text_inference;
  // Null for a text column.
  std::shared_ptr<arrow::DataType> stated_type;
  bool is_blank = true;

  bool operator==(const ScannedColumn& other) const;
};

struct FileScan {
  std::vector<ScannedColumn> columns;
  bool has_fixed_columns = true;
  // False if the file states no types and has no rows.
  bool has_types = false;
};

// Returns the file's columns after renaming and ignoring. Reads the whole file, unless it states
// its types. The inference for a text column continues that of its match in `earlier_columns`.
Result<FileScan> ScanColumns(const InputFile& file, const std::vector<std::string>& key_names,
                             const std::vector<ScannedColumn>& earlier_columns = {});

std::vector<std::string> GetColumnNames(const std::vector<ScannedColumn>& columns);

// Returns the index in `column_names` of each key column, matched as FindColumnName does.
Result<std::vector<int>> FindKeyColumns(const std::vector<std::string>& key_names,
                                        const std::vector<std::string>& column_names);

// Returns Invalid if one of `options.text_columns` names none of `columns`.
Status CheckTextColumnsExist(const InputOptions& options,
                             const std::vector<ScannedColumn>& columns);

}  // namespace buftree
