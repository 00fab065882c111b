#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/task.h"
#include "tree/queries/blocked_queries.h"
#include "tree/queries/query_arrivals.h"
#include "tree/scheduling/stall_timer.h"
#include "tree/storage/run.h"
#include "tree/tree_context.h"
#include "tree/tree_state.h"

namespace buftree::tree {

// The queries that start in one key range, which a sweep has taken.
struct QueryBatch {
  KeyRange range;
  std::vector<ExtentList> sources;
  // For each source, the keys that were dropped after its queries arrived.
  std::vector<RangeSet> dropped_ranges;
  uint64_t min_round = UINT64_MAX;
  Stamp min_stamp = kMaxStamp;  // A lower bound.
  Time arrival_time = Time::max();
  uint64_t query_count = 0;                      // An estimate.
  std::shared_ptr<const PushdownMap> pushdowns;  // May be null.
};

// The waiting queries, in runs that are sorted by lower key. Runs start in memory and are merged
// onto the disk when they exceed their budget.
class QueryBuffer {
 public:
  // `blocked_ranges` is where no query can be answered; the reference is kept.
  QueryBuffer(TreeContext& context, const RangeSet& blocked_ranges);

  bool CanAddQueries() const;
  // ReturnQueries may exceed the limit of AddQueries, so that new queries cannot stall the sweep.
  bool HasMemoryForReturns() const;
  bool AreReturnsStalled() const { return return_timer_.IsStalled(); }

  // Takes kLookup and kRange entries.
  void AddQueries(uint64_t round, uint64_t stream_id, std::string_view packed, Duration age);
  // See BufferTree.
  void SetRoundAge(uint64_t round, Duration age);

  // Takes back stored queries that a sweep could not finish. `dropped_ranges` applies to them.
  // Blocked queries are not offered again while their keys are in `blocked_ranges`.
  void ReturnQueries(std::string_view packed, Time arrival_time, RangeSet dropped_ranges,
                     bool is_blocked);

  // Takes stored queries that have left the tree.
  void ResumeQueries(uint64_t round, std::string_view packed, const RangeSet& ranges);

  void DropRange(const KeyRange& range);
  void DiscardQueries();

  // Returns a lower bound of the first key, from `position` on, at which a query starts.
  std::optional<std::string> FindNextKey(std::string_view position);
  // Returns whether a query that ReturnQueries took back may start at `key`.
  bool HasReturnedQueries(std::string_view key) const;
  // REQUIRES: `range` is blocked as a whole or not at all.
  QueryBatch TakeQueries(const KeyRange& range, bool takes_only_returned);

  // Returns a lower bound of the stamps of the sealed queries that start in `range`.
  Stamp GetMinStamp(const KeyRange& range) const;
  // Omits the blocked queries.
  std::optional<uint64_t> GetOldestRound() const;
  std::vector<BlockedStamps> ListBlockedQueries() const { return blocked_queries_.ListStamps(); }
  uint64_t EstimateQueryCount() const;
  // Returns a moving average of the queries per second that AddQueries has taken.
  double EstimateArrivalRate() const;

  // Describes each sealed batch that has answerable queries.
  std::vector<QueryProgress> ListProgress() const;

 private:
  struct QueryRun {
    // Removes the queries that start in `range`, and returns the extents that held them.
    ExtentList RemoveRange(const KeyRange& range);
    Stamp GetMinStamp(const KeyRange& range) const;

    Run run;
    QueryArrivals arrivals;
    // Dropped queries are removed when they are read, because a range may be dropped in part.
    RangeSet dropped_ranges;
    uint64_t initial_bytes = 0;
    // Returned queries are a cycle older than new ones. Sharing a run with those would delay the
    // report of their round by another cycle.
    bool is_returned = false;
    bool is_blocked = false;
    bool is_resident = true;
    bool is_spilling = false;
  };

  // Stored queries that are neither sorted nor compressed. The sweep does not see them.
  struct UnsealedQueries {
    std::string packed;
    uint64_t count = 0;
    uint64_t min_round = UINT64_MAX;
    Time arrival_time = Time::max();
    RangeSet dropped_ranges;
  };

  // The output of the running spill, and what the sweep has taken from its inputs meanwhile.
  struct Spill {
    QueryRun output;
    RangeSet taken_ranges;
  };

  std::optional<std::string> FindNextKey(const QueryRun& item, std::string_view position) const;
  void SealQueries();
  Task<> SealOnWorker(UnsealedQueries& queries);
  // Calls `visit` with each element of `sealing_` and `unsealed_` that holds queries.
  template <typename Visit>
  void VisitUnsealedQueries(Visit visit) const;
  QueryRun& AddResidentRun(const ExtentList& extents, uint64_t min_round, Time arrival_time);
  void RecountRuns();
  bool IsSpillDue() const;
  Task<> RunSpills();
  Task<> SpillRuns();

  TreeContext& context_;
  const RangeSet& blocked_ranges_;
  std::list<QueryRun> runs_;
  std::optional<Spill> spill_;
  // Covers the queries of the blocked runs.
  BlockedQueries blocked_queries_;
  size_t resident_bytes_ = 0;
  size_t resident_count_ = 0;
  // The moving average at `rate_time_`.
  double arrival_rate_ = 0;
  Time rate_time_{0};
  // By round: since when a result has been waiting for it. The times ascend.
  std::map<uint64_t, Time> round_start_times_;
  StallTimer return_timer_{context_.runtime};

  UnsealedQueries unsealed_;
  // Workers are reading these. A count of 0 marks discarded queries.
  std::list<UnsealedQueries> sealing_;
  TaskScope scope_;
};

}  // namespace buftree::tree
