#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "block/value_patch.h"
#include "record/column_view.h"
#include "record/schema.h"

namespace buftree {

// Returns whether one of `names` is a value column of `table`.
bool HasAnyValueColumn(const TableSchema& table, std::span<const std::string> names);

// Returns the index of the first fixed_binary column after the key columns that is wide enough to
// take a record above kMaxRecordBytes, or else the number of columns.
int FindWideValueColumn(const TableSchema& table);

// Encodes the values of the rows with op 'update' of one batch. Not thread-safe.
class PatchEncoder {
 public:
  // The gateway does not know the rest of an updated record. So that none outgrows
  // kMaxEncodedValueBytes, each column of bytes has a share of this in an update. An added column
  // does not lower the shares of the others, so that a saved batch stays valid.
  static constexpr size_t kSharedValueBytes = 64 * kKiB;

  // Returns Invalid unless `update_columns` names distinct value columns of `table`, at least one.
  static Result<PatchEncoder> Create(const TableSchema& table,
                                     std::span<const std::string> update_columns);

  // Returns the total size of the values in `row` that an update could have assigned, now or before
  // columns were added. They do not count toward kMaxRecordBytes, so that no update makes a record
  // invalid for an insert. `values` has all value columns, of their table types. A null in
  // one of its last `added_count` takes no space, and counts as assignable whatever its width.
  static size_t CountAssignableBytes(const arrow::ArrayVector& values, size_t added_count,
                                     size_t row);

  // An index is that of an element of TableSchema::GetValueIndices.
  bool IsUpdated(size_t index) const;
  // REQUIRES: IsUpdated(index).
  size_t GetMaxValueBytes(size_t index) const;

  // `values` has all value columns.
  void AppendPatch(std::span<const ColumnView> values, size_t row, std::string& output);

 private:
  struct Column {
    size_t index;
    uint32_t position;  // As in ValuePatch::Assignment.
    bool is_added;
    size_t max_value_bytes;
    // For an added column, the bytes of its latest assignment.
    std::string buffer;
  };

  std::vector<Column> columns_;
  // As long as the widest updated column.
  std::string zeros_;
  ValuePatch patch_;
};

}  // namespace buftree
