#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "pushdown/row_buffer.h"
#include "pushdown/window_cursor.h"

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

// Counts the distinct cells of one query after another. Each costs only its difference from the
// previous one.
class DistinctCounter {
 public:
  explicit DistinctCounter(size_t aggregate_count) : row_counts_(aggregate_count) {}

  // The windows may have the same records. REQUIRES: no two have the same `cells`.
  void MoveToQuery(std::span<const CellWindow> windows);
  size_t GetDistinctCount(size_t aggregate_index) const {
    return row_counts_[aggregate_index].size();
  }

 private:
  struct Source {
    explicit Source(const SharedCells& cells);

    RowBuffer rows{1};
    std::optional<WindowCursor> cursor;
    uint64_t query_number = 0;
  };

  void MoveSource(const SharedCells& cells, Source& source, const RowWindow& window);

  // By aggregate and cell: the rows in the windows.
  std::vector<absl::flat_hash_map<std::string, uint32_t>> row_counts_;
  std::map<std::shared_ptr<const SharedCells>, Source> sources_;
  // Those that the current query uses.
  std::vector<std::shared_ptr<const SharedCells>> used_cells_;
  uint64_t query_number_ = 0;
};

}  // namespace buftree
