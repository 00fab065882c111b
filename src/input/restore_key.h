#pragma once

#include "base/status.h"
#include "input/input_options.h"
#include "record/schema.h"

namespace buftree {

// Returns Invalid unless records with different keys in an export of `exported_table` also have
// different keys in `table`, after the renaming of `options`.
Status CheckRestoreKeepsKeysDistinct(const TableSchema& exported_table, const TableSchema& table,
                                     const InputOptions& options);

}  // namespace buftree
