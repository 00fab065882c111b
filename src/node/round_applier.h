#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/busy_timer.h"
#include "base/task.h"
#include "net/rpc.h"
#include "node/local_replica.h"
#include "node/query_auditor.h"
#include "node/stream_throttle.h"
#include "round/fetch_latency.h"
#include "round/slice_fetcher.h"
#include "round/slice_ranges.h"

namespace buftree {

// The receiving side of the exchange: pulls this node's slices of each round, in round order, and
// adds them to the tree, updates before queries. Each source is asked for both in one call.
class RoundApplier {
 public:
  RoundApplier(Rpc& rpc, LocalReplica& local, StreamThrottle& throttle, QueryAuditor& auditor)
      : rpc_(rpc), local_(local), throttle_(throttle), auditor_(auditor), state_(local.state()) {}

  // Never returns.
  Task<> Run();

  // Returns a refusal with ErrorReason::kRoundBlocked while the fetches of a segment keep failing.
  Status CheckProgress() const;

  // The round whose directory version the tree has adopted.
  uint64_t started_round() const { return std::max(started_round_, local_.applied().round()); }
  uint64_t applied_part_count() const { return applied_part_count_; }
  uint64_t applied_bytes() const { return applied_bytes_; }
  // The time in which a round was being applied, and the part of it in which the tree took no more.
  const BusyTimer& round_timer() const { return round_timer_; }
  const BusyTimer& tree_wait_timer() const { return tree_wait_timer_; }
  const FetchLatency& fetch_latency() const { return fetch_latency_; }

 private:
  // The round that is being applied.
  struct Progress {
    const Round& round;
    SliceRanges ranges;
    // One per first source, with its updates before its queries.
    std::deque<SliceFetcher> fetchers;
    // The failed fetches since each fetcher's last part.
    std::map<const SliceFetcher*, int> failure_counts;
    size_t next_fetcher_index = 0;
    size_t credit_bytes = 0;
    size_t worker_count = 0;
    bool has_all_updates = false;
    // Queries that have arrived before the last update.
    std::deque<SlicePart> early_queries;
    size_t early_bytes = 0;
    // The urgent items that have arrived in several parts, which only the sweep answers.
    std::set<uint32_t> divided_item_indexes;
    // By item index: the parts of its queries that are not in the tree, counting all that have not
    // been fetched as one.
    std::vector<uint32_t> missing_part_counts;
    // By range set: the keys that this node can answer for, as of `answerable_index` of the log.
    std::map<uint64_t, RangeSet> answerable_ranges;
    uint64_t answerable_index = 0;
  };

  bool IsCancelled() const { return reset_count_ != local_.reset_count(); }
  Task<> AdoptDirectory(const Round& round);
  // Keeps what may be the last copy of some keys in `ranges`, which are about to be dropped.
  // `replica_ranges` are this node's keys from then on.
  Task<> SetUnreplacedCopiesAside(RangeSet ranges, RangeSet replica_ranges);
  void SetRoundAge(const Round& round);
  Task<> ApplyRound(const Round& round);
  void CreateFetchers(Progress& progress);
  // Fetches from all sources, as many at once as the memory allows.
  Task<> RunWorkers(Progress& progress);
  Task<> RunWorker(Progress& progress);
  Task<> RunFetcher(Progress& progress, SliceFetcher& fetcher);
  Task<Result<std::vector<SlicePart>>> FetchParts(const Progress& progress, SliceFetcher& fetcher,
                                                  size_t item_count);
  // Returns whether a subscription counts on this node for the queries of `item`.
  bool IsAwaited(const Round& round, const wire::RoundItem& item) const;
  bool IsNeeded(const Round& round, const wire::RoundItem& item) const;
  void RecordSkippedItems(Progress& progress);
  Task<> WaitForTree(bool (BufferTree::*has_capacity)() const, const char* bottleneck);
  const RangeSet& GetAnswerableRanges(Progress& progress, const wire::RoundItem& item) const;
  void AddUpdates(const Progress& progress, const SlicePart& part);
  void AddPushdown(const wire::Subscription& subscription);
  void RemoveUnusedPushdowns();
  Task<> AddQueries(Progress& progress, SlicePart part);

  Rpc& rpc_;
  LocalReplica& local_;
  StreamThrottle& throttle_;
  QueryAuditor& auditor_;
  const ControlState& state_;
  uint64_t reset_count_ = 0;
  uint64_t started_round_ = 0;
  uint64_t applied_part_count_ = 0;
  uint64_t applied_bytes_ = 0;
  // Null between rounds.
  const Progress* progress_ = nullptr;
  FetchLatency fetch_latency_;
  BusyTimer round_timer_;
  BusyTimer tree_wait_timer_;
  std::shared_ptr<const Directory> directory_;
  PushdownMap pushdowns_;
};

}  // namespace buftree
