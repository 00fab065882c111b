#pragma once

#include <cstdint>
#include <map>

#include "control/commands.pb.h"
#include "control/state.pb.h"

// An atomic batch has updates of several tables. Each of its segments belongs to one of them.

namespace buftree {

// Returns the table of `segment`. `batch` is its BatchRecord or CommitBatch.
template <typename Batch>
uint32_t GetSegmentTableId(const Batch& batch, const wire::SegmentRecord& segment) {
  return segment.table_id() != 0 ? segment.table_id() : batch.table_id();
}

struct TableShare {
  uint64_t update_bytes = 0;
  uint64_t operation_count = 0;
};

// Returns the part of a BatchRecord or CommitBatch that each table has, by table id. It always
// includes batch.table_id().
template <typename Batch>
std::map<uint32_t, TableShare> GetTableShares(const Batch& batch) {
  std::map<uint32_t, TableShare> shares;
  TableShare& first_share = shares[batch.table_id()];
  first_share.operation_count = batch.operation_count();
  uint64_t first_op_index = 0;
  for (const wire::SegmentRecord& segment : batch.segments()) {
    if (segment.holds_queries()) continue;
    TableShare& share = shares[GetSegmentTableId(batch, segment)];
    share.update_bytes += segment.packed_bytes();
    share.operation_count += segment.end_op_index() - first_op_index;
    first_share.operation_count -= segment.end_op_index() - first_op_index;
    first_op_index = segment.end_op_index();
  }
  return shares;
}

}  // namespace buftree
