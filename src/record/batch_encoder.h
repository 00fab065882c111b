#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/bytes.h"
#include "base/status.h"
#include "block/entry.h"
#include "record/patch_encoder.h"
#include "record/schema.h"

struct XXH3_state_s;

namespace buftree {

// Packed entries in row order, with op_index values as their stamps.
struct PackedOperations {
  std::string updates;
  std::string queries;
};

// Checks the buffer sizes, offsets and dictionary indices of untrusted Arrow data. Invalid values
// are left to BatchEncoder, which names their row.
Status ValidateLayout(const arrow::RecordBatch& rows);

// Validates and encodes the rows of one batch, in order. Not thread-safe.
class BatchEncoder {
 public:
  // One call of EncodeRows appends at most this many bytes.
  static constexpr size_t kMaxStepBytes =
      sizeof(EntryHeader) + kMaxEncodedKeyBytes + kMaxEncodedValueBytes;

  // A step of more than one row also appends at most `step_bytes`. Rows with op 'update' assign
  // `update_columns`, in every table.
  BatchEncoder(uint32_t table_id, std::shared_ptr<const TableSchema> table,
               size_t step_bytes = kMaxStepBytes, std::vector<std::string> update_columns = {});

  // Appends the entries of some rows of `rows`, starting at `begin_row`, and returns the index of
  // the row to continue with. A range that can return nothing has limit 0. An Invalid error names
  // the row of the batch, the column and the value, and the encoder must not be used afterwards.
  // REQUIRES: ValidateBatchSchema and ValidateLayout accept `rows`; begin_row < rows.num_rows().
  Result<int64_t> EncodeRows(const arrow::RecordBatch& rows, int64_t begin_row,
                             PackedOperations& output);

  // Later rows are operations of this table. Their op_index values continue, but errors count rows
  // from 0 again.
  void SwitchTable(uint32_t table_id, std::shared_ptr<const TableSchema> table);

  uint64_t GetOperationCount() const { return operation_count_; }

  uint64_t GetRangeDeletionCount() const { return range_deletion_count_; }

  bool HasQueries() const { return query_count_ > 0; }
  uint64_t GetQueryCount() const { return query_count_; }

  // Depends on the operations only, and not on Arrow types or record batch boundaries.
  uint64_t ComputeDigest() const;

 private:
  struct HashDeleter {
    void operator()(XXH3_state_s* state) const;
  };
  using HashState = std::unique_ptr<XXH3_state_s, HashDeleter>;

  static HashState CreateHashState();
  size_t BoundPackedBytes(const arrow::RecordBatch& rows, int64_t begin_row,
                          int64_t row_count) const;
  Result<int64_t> ChooseRowCount(const arrow::RecordBatch& rows, int64_t begin_row) const;

  std::string table_prefix_;
  std::shared_ptr<const TableSchema> table_;
  size_t step_bytes_;
  std::vector<std::string> update_columns_;
  // An upper bound on the size of an entry, apart from its variable-length input.
  size_t fixed_row_bytes_ = 0;
  uint64_t table_row_count_ = 0;
  Result<PatchEncoder> patch_encoder_;
  uint64_t operation_count_ = 0;
  uint64_t range_deletion_count_ = 0;
  uint64_t query_count_ = 0;
  HashState update_hash_ = CreateHashState();
  HashState query_hash_ = CreateHashState();
};

}  // namespace buftree
