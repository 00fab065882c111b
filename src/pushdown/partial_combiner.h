#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "block/entry.h"
#include "pushdown/pushdown.h"
#include "pushdown/shared_cells.h"

namespace buftree {

// Shared by the combiners of one process.
struct CombinerMemory {
  size_t limit_bytes = 0;
  std::atomic<size_t> used_bytes = 0;
};

// Turns the entries that nodes deliver for a stream with aggregates into exactly one kResult entry
// per query. That has no key, and the aggregates as its value columns. The input may repeat, and
// the key intervals of a repeated query may overlap earlier ones in any way. Not thread-safe.
class PartialCombiner {
 public:
  // `names` are those of the aggregates. Keeps the reference.
  PartialCombiner(std::shared_ptr<const Pushdown> pushdown, std::vector<std::string> names,
                  CombinerMemory& memory);
  PartialCombiner(const PartialCombiner&) = delete;
  PartialCombiner& operator=(const PartialCombiner&) = delete;
  ~PartialCombiner();

  // Does nothing if the batch is open.
  void OpenBatch(uint64_t sequence, Stamp first_stamp, uint64_t operation_count);
  void CloseBatch(uint64_t sequence);

  // Appends the results of the queries that a node has answered alone to `output`, and keeps the
  // other entries of open batches. Returns Invalid if a sum overflows, or if one query exceeds the
  // memory.
  Status AddEntries(std::string_view packed, std::string& output);

  // Appends the results of the other queries of a batch whose entries have all been added, and
  // closes it. Returns false instead if it must be subscribed again: some queries have no exact
  // cover by disjoint intervals, or were evicted from memory. No result is returned twice.
  Result<bool> FinishBatch(uint64_t sequence, std::string& output);

 private:
  // What has arrived for a query that has several parts.
  struct PartialQuery {
    size_t CountBytes() const;

    std::string entries;
    std::vector<CellWindow> cell_windows;
  };

  struct Batch {
    uint64_t sequence = 0;
    uint64_t operation_count = 0;
    // By op_index.
    std::vector<bool> is_answered;
    std::map<uint64_t, PartialQuery> partial_queries;
    // The queries from this op_index on have been evicted.
    uint64_t evicted_index = UINT64_MAX;
  };
  // By first stamp.
  using BatchMap = std::map<Stamp, Batch>;

  BatchMap::iterator FindBatch(uint64_t sequence);
  // Returns null and 0 unless the stamp belongs to an unanswered query of an open batch.
  std::pair<Batch*, uint64_t> FindQuery(Stamp stamp);
  // Returns null if the query is answered, evicted or unknown.
  PartialQuery* GetPartialQuery(Stamp stamp);
  Status AddEntry(const Entry& entry, std::string& output);
  void AddSharedCells(std::string_view value);
  void DiscardQuery(Batch& batch, uint64_t op_index);
  Status EvictQueries();
  void AddUsedBytes(ptrdiff_t byte_count);

  const std::shared_ptr<const Pushdown> pushdown_;
  const std::vector<std::string> names_;
  CombinerMemory& memory_;
  // The part of `memory_.used_bytes` that is this combiner's.
  size_t used_bytes_ = 0;
  size_t partial_query_count_ = 0;
  BatchMap batches_;
};

}  // namespace buftree
