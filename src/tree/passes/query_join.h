#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tree/passes/active_ranges.h"
#include "tree/passes/deleted_span.h"
#include "tree/passes/join_output.h"
#include "tree/passes/merging_cursor.h"
#include "tree/passes/query_cursor.h"
#include "tree/passes/window_join.h"
#include "tree/queries/query_buffer.h"
#include "tree/queries/query_suspension_policy.h"
#include "tree/queries/stored_query.h"
#include "tree/version_resolver.h"

namespace buftree::tree {

// What a batch of queries is expected to read.
struct ReadPlan {
  bool has_queries = false;
  RangeSet needed_ranges;
  // The parts of the batch's range in which so much of `data` is needed that a merge is cheap.
  RangeSet dense_ranges;
  // One for each query if the pass is sparse, and otherwise none.
  std::vector<Probe> probes;
};

// Reads the batch, or a sample of it if it is dense. `data` is the largest run in its range; when
// there are too many queries to list, only gaps that span one of its extents are kept. Blocks.
Result<ReadPlan> PlanReads(const QueryBatch& batch, const Run& data, const TreeLimits& limits);

// Returns the reader for the probes of `plan`, or null if it has none. `memory_bytes` is the pass's
// memory for versions, of which the reader's part is subtracted.
std::unique_ptr<SparseReader> MakeSparseReader(const ReadPlan& plan,
                                               const std::vector<ExtentList>& sources,
                                               size_t& memory_bytes);

// Answers a batch of queries from the versions in its range, as a merge join in entry order. Its
// calls block. Not thread-safe.
//
// A query that cannot be finished is deferred, with its lower key advanced past the rows that it
// has returned: a range that extends beyond the batch, a range for which there is no memory, and
// whatever remains after the versions became unreadable.
class QueryJoin {
 public:
  using Output = JoinOutput;

  // `read_bytes` is the memory for reading the batch. Queries outside `stamps` are skipped.
  QueryJoin(QueryBatch batch, size_t read_bytes, StampInterval stamps, const TreeLimits& limits);

  // Applies `filter`, which may be null, to the active ranges and to all later queries.
  void SetFilter(std::shared_ptr<const QuerySuspensionPolicy> filter);

  // Lets the ranges without memory skip the keys of `span`, which may be null, and is not copied.
  void SetPreviousSpan(const DeletedSpan* span) { previous_span_ = span; }

  // Answers the queries that see the cursor's entry, without moving it. Returns false if the output
  // is full or a read failed; the call may then be repeated after TakeOutput.
  bool MatchVersion(MergingCursor& versions) {
    // Most versions that a merge reads concern no query.
    return (!HasActiveQueries() && !IsQueryBefore(versions)) || MatchQueries(versions);
  }

  // Moves the cursor to the next version that a query can need.
  // REQUIRES: MatchVersion has succeeded.
  void SkipVersions(MergingCursor& versions) const {
    if (HasActiveQueries() || (has_query_ && queries_.CompareKeys(versions) <= 0)) {
      versions.Next();
    } else {
      versions.Seek(has_query_ ? queries_.entry().key : kEndKey);
    }
  }

  // Ends the join once the versions are exhausted, no longer needed, or unreadable. Returns false
  // if the output is full, as MatchVersion does.
  bool FinishQueries(bool has_seen_all_versions);

  Output TakeOutput();

  // An error in reading the queries themselves.
  const Status& status() const { return queries_.status(); }
  // The first key at which a range was deferred for lack of memory.
  const std::optional<std::string>& overflow_key() const { return overflow_key_; }
  // Returns the deleted keys that follow overflow_key, or null. REQUIRES: the join has ended.
  std::unique_ptr<DeletedSpan> TakeDeletedSpan() { return std::move(span_); }

 private:
  // A placeholder's stamp is only a bound, so it lets no query with its key pass.
  bool IsQueryBefore(const MergingCursor& versions) const {
    if (!has_query_) return false;
    const int order = queries_.CompareKeys(versions);
    return order < 0 ||
           (order == 0 && !versions.IsPlaceholder() &&
            VersionResolver::PrecedesReader(versions.entry().stamp, queries_.entry().stamp));
  }

  bool HasActiveQueries() const { return !active_ranges_.IsEmpty() || windows_.IsActive(); }
  bool IsOutputFull() const { return output_bytes_ >= max_output_bytes_; }
  bool MatchQueries(MergingCursor& versions);
  // Moves to the first query within `stamps_` from the current one on.
  void LoadQuery();
  void AdvanceQuery();
  // Returns whether the join answers `query`, and otherwise outputs what remains of it.
  bool AdmitQuery(const StoredQuery& query) {
    return (filter_ == nullptr || ApplyFilter(query)) && IsUnaffectedByDrops(query);
  }
  bool ApplyFilter(const StoredQuery& query);
  // Returns the first key that `range` has yet to read.
  std::string GetResumeKey(ActiveRanges::Iterator range) const;
  bool IsUnaffectedByDrops(const StoredQuery& query);
  // Returns false if the value cannot be read. REQUIRES: `versions` is not at a placeholder.
  bool DeferExcessRange(StoredQuery query, MergingCursor& versions);
  void AppendRow(const Entry& version, Stamp stamp, uint64_t stream_id, uint64_t limit);
  void DeferQuery(const StoredQuery& query);

  const StampInterval stamps_;
  const Stamp min_stamp_;
  const size_t max_output_bytes_;
  const size_t max_active_bytes_;
  std::shared_ptr<const QuerySuspensionPolicy> filter_;
  const std::shared_ptr<const PushdownMap> pushdowns_;
  QueryCursor queries_;
  bool has_query_ = false;

  ActiveRanges active_ranges_;
  // Unspecified while there is no active range.
  KeyBuffer current_key_;
  std::optional<std::string> overflow_key_;
  const DeletedSpan* previous_span_ = nullptr;
  // Starts at the first call of DeferExcessRange.
  std::unique_ptr<DeletedSpan> span_;
  // The latest key that the unread queries have passed as if it had no versions.
  std::optional<std::string> deleted_key_;

  Output output_;
  size_t output_bytes_ = 0;
  // The element of `output_.rows_by_stream` that took the last row, or null.
  std::pair<const uint64_t, std::string>* last_rows_ = nullptr;
  // Takes the queries of streams that have a pushdown.
  WindowJoin windows_;
};

}  // namespace buftree::tree
