#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/task.h"
#include "tree/queries/query_buffer.h"
#include "tree/storage/version_store.h"

namespace buftree::tree {

// Answers urgent queries ahead of the sweep, by short passes that read only the granules that they
// need, one pass at a time. The passes have a share of the disk, and a *cost* is the time in which
// that share pays for their reads. A token bucket of such time admits the requests. See
// journal/urgent-results.md.
class UrgentPasses {
 public:
  // Keeps the references. `sweep_queries` takes what is left of a request that is given up.
  UrgentPasses(TreeContext& context, VersionStore& store, QueryBuffer& sweep_queries);

  // These follow the contracts in BufferTree.
  bool AddQueries(const UrgentRequest& request, std::string_view packed);
  std::optional<UrgentResults> TakeResults();
  // The jobs that `filter` cancels or suspends are left to the sweep, which applies it.
  void SetFilter(QuerySuspensionPolicy filter);
  void DropRange(const KeyRange& range);
  void DiscardQueries();
  std::optional<uint64_t> GetOldestRound() const;

  uint64_t answered_count() const { return answered_count_; }

 private:
  using Seconds = std::chrono::duration<double>;

  struct Job {
    UrgentRequest request;
    Time arrival_time{};
    // Jobs run in this order.
    Time due_time{};
    // It was admitted for its timeout alone, and runs only while the bucket is half full.
    bool is_paced = false;
    Seconds estimated_cost{};
    Seconds spent_cost{};
    // The unanswered stored queries, by descending key.
    std::vector<std::string> queries;
    size_t query_count = 0;
    size_t memory_bytes = 0;
    RangeSet dropped_ranges;
  };

  struct Pass;

  struct PendingResults {
    UrgentResults results;
    uint64_t round;
  };

  Seconds ComputeCost(uint64_t request_count, uint64_t byte_count) const;
  Seconds EstimateReadCost(const KeyRange& range, uint64_t row_limit) const;
  // The ranges of a stream with a pushdown share their reads and their work.
  bool HasPushdown(const std::string& query) const;
  // May return any cost above `limit` instead of a higher one.
  Seconds EstimateCost(const std::vector<std::string>& queries, Seconds limit) const;
  Seconds GetTokens() const;
  Seconds GetUnspentCost(bool is_paced) const;

  bool HasOutputSpace() const { return result_bytes_ < context_.limits.result_bytes / 4; }

  Task<> RunJobs();
  // REQUIRES: no pass is running.
  void LeaveFilteredJobsToSweep();
  std::shared_ptr<Job> ChooseJob() const;
  // Removes the queries of the next pass from `job`, and returns them with the keys to read.
  // Returns no queries if the first one starts in blocked keys.
  std::pair<std::string, KeyRange> TakePassQueries(Job& job) const;
  Task<> RunPass(std::shared_ptr<Job> job);
  // Publishes `rows` and the pass's further chunks as there is space for them, and leaves the last
  // chunk in `rows`. Returns false if it has deferred the remaining queries for the sweep. `stamp`
  // is that of one of them.
  Task<bool> FinishPass(std::shared_ptr<Job> job, Stamp stamp, Pass& pass, std::string& rows);
  void LeaveToSweep(const std::shared_ptr<Job>& job);
  void PublishResults(const UrgentRequest& request, std::string rows, bool is_last);

  TreeContext& context_;
  VersionStore& store_;
  QueryBuffer& sweep_queries_;
  std::vector<std::shared_ptr<Job>> jobs_;
  QuerySuspensionPolicy filter_;
  // The bucket's contents at `token_time_`.
  Seconds tokens_;
  Time token_time_{};
  std::deque<PendingResults> results_;
  size_t result_bytes_ = 0;
  uint64_t answered_count_ = 0;
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace buftree::tree
