#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/key_range.h"
#include "base/status.h"
#include "block/entry.h"
#include "pushdown/aggregate_entries.h"
#include "pushdown/pushdown.h"
#include "pushdown/shared_cells.h"

namespace buftree {

// Shared by the combiners of one process.
struct CombinerMemory {
  size_t limit_bytes = 0;
  std::atomic<size_t> used_bytes = 0;
};

// What the entries of a complete batch must answer.
struct ExpectedQueries {
  // 0 if it is unknown, as for a batch that was saved before control log version 7.
  uint64_t count = 0;
  // Returns the stored keys that a range reads, given the keys of one of its kBounds entries.
  std::function<RangeSet(const KeyRange& bounds)> get_stored_ranges;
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

  // Declares that all entries of a batch have been added. Until FinishBatch has been called for it,
  // only EndBatch and the methods below may be.
  void EndBatch(uint64_t sequence, ExpectedQueries expected);

  // Returns whether the ended batches have queries of several parts for TakeResults.
  bool HasResults() const { return !ended_batches_.empty(); }
  // Returns an upper bound on the size of one result.
  size_t GetMaxResultBytes() const;
  // Appends their results until `output` has `byte_limit` bytes. Returns Invalid if a sum
  // overflows, or if a row exceeds kMaxAggregateRowBytes. No result is returned twice.
  Status TakeResults(size_t byte_limit, std::string& output);

  // Closes an ended batch. Returns false instead if it needs another *pass*: a query has no
  // entries, has no exact cover of its keys by disjoint intervals, or was evicted from memory.
  // Returns a refusal if several such passes have added no result. REQUIRES: !HasResults().
  Result<bool> FinishBatch(uint64_t sequence);
  // Returns the begin and end of the op_index values whose queries that pass must run.
  std::pair<uint64_t, uint64_t> GetPassInterval(uint64_t sequence);

 private:
  // What has arrived for a query that has several parts.
  struct PartialQuery {
    size_t CountBytes() const;
    size_t GetPartBytes() const { return entries.size() + cell_bytes; }

    std::string entries;
    std::vector<CellWindow> cell_windows;
    // Of the cells that `cell_windows` refer to, which other queries may share.
    size_t cell_bytes = 0;
    // GetPartBytes() after the last call of TrimQuery.
    size_t trimmed_bytes = 0;
    bool has_bounds = false;
  };

  struct Batch {
    void BeginPass(uint64_t begin, uint64_t unanswered_count);

    uint64_t sequence = 0;
    uint64_t operation_count = 0;
    // By op_index.
    std::vector<bool> is_answered;
    std::map<uint64_t, PartialQuery> partial_queries;
    // The current pass keeps the parts of the queries in [begin_index, end_index). An eviction
    // lowers `end_index`. Earlier passes have answered the queries before them.
    uint64_t begin_index = 0;
    uint64_t end_index = operation_count;
    // The operations without a result in that interval: when the pass began, and when it ended.
    uint64_t requested_count = operation_count;
    uint64_t kept_count = 0;
    bool has_evictions = false;
    uint64_t answered_count = 0;
    // ExpectedQueries::count.
    uint64_t expected_count = 0;
    // Whether TakeResults has met a query without an exact cover.
    bool lacks_parts = false;
    // `answered_count` at the last call of FinishBatch, and the successive calls with that count.
    uint64_t previous_answered_count = 0;
    int stalled_pass_count = 0;
  };
  // By first stamp.
  using BatchMap = std::map<Stamp, Batch>;

  struct EndedBatch {
    BatchMap::iterator batch;
    ExpectedQueries expected;
    // Of the partial queries. TakeResults removes them from the back.
    std::vector<uint64_t> op_indices;
    // By aggregate, then as `op_indices`. Empty except for the first of equal count_distinct.
    std::vector<std::vector<uint32_t>> distinct_counts;
  };

  BatchMap::iterator FindBatch(uint64_t sequence);
  // Returns null and 0 unless the stamp belongs to an unanswered query of an open batch.
  std::pair<Batch*, uint64_t> FindQuery(Stamp stamp);
  // Returns null if the query is answered, unknown, or not in the current pass.
  PartialQuery* GetPartialQuery(Stamp stamp);
  Status AddEntry(const Entry& entry, std::string& output);
  void AddSharedCells(std::string_view value);
  void AddPartialEntry(const Entry& entry, AggregateTag tag, PartialQuery& query);
  std::shared_ptr<const SharedCells> KeepCells(SharedCells cells);
  // Removes what cannot affect the result: records that are beyond the query's limit or repeated,
  // superseded cells of a min or max, and repeated cells of a count_distinct.
  void TrimQuery(PartialQuery& query);
  void MergeUnsharedCells(PartialQuery& query);
  // Appends the result of the last query in `ended`, if its parts are complete.
  Status TakeLastResult(EndedBatch& ended, std::string& output);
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
  // None is without `op_indices`.
  std::vector<EndedBatch> ended_batches_;
};

}  // namespace buftree
