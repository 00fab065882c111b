#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "pushdown/row_buffer.h"

// count_distinct of queries that have several parts. A node sends the cells of overlapping parts
// once, and the gateway slides over them again, because a set per query would be quadratic.

namespace buftree {

// Appends kSharedCells entries with one column of `rows` for `windows`, which are not empty.
void AppendSharedCells(uint32_t aggregate_index, const RowBuffer& rows, size_t column_index,
                       std::span<const RowWindow> windows, std::string& packed);

// The cells of one kSharedCells entry.
struct SharedCells {
  // Takes the entry's value without its tag, and sets `windows`.
  static SharedCells Parse(std::string_view value, std::vector<RowWindow>& windows);

  uint32_t aggregate_index = 0;
  // Of its windows.
  Stamp min_stamp = UINT64_MAX;
  Stamp max_stamp = 0;
  std::string encoded_rows;
};

struct CellWindow {
  std::shared_ptr<const SharedCells> cells;
  RowWindow window;
};

// Returns the number of distinct cells of one aggregate in the windows of each query. A query costs
// only its difference from the previous one. Its windows may have the same records. The hash table
// takes about `memory_bytes`: more cells are counted in several passes, each for some hash values.
// REQUIRES: no two windows of a query have the same `cells`.
std::vector<uint32_t> CountDistinctCells(std::span<const std::span<const CellWindow>> queries,
                                         uint32_t aggregate_index, size_t memory_bytes);

// Returns the distinct cells of one aggregate in `windows`, which belong to one query and are not
// empty, and sets `merged_windows` to a window for each element. Otherwise as CountDistinctCells.
std::vector<SharedCells> MergeDistinctCells(std::span<const CellWindow> windows,
                                            uint32_t aggregate_index, size_t memory_bytes,
                                            std::vector<RowWindow>& merged_windows);

}  // namespace buftree
