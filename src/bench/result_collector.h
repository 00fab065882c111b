#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>

#include "base/status.h"
#include "bench/batch_checker.h"
#include "bench/batch_log.h"
#include "client/client.h"
#include "client/result_stream.h"

namespace buftree::bench {

// Reads results over one stream, checks them as they arrive, and confirms them. Thread-safe.
class ResultCollector {
 public:
  // `log` must outlive the collector.
  static Result<std::unique_ptr<ResultCollector>> Open(const Client& client,
                                                       const std::string& table, BatchLog& log);

  explicit ResultCollector(BatchLog& log) : log_(log) {}

  // Requests the result of an acknowledged batch, and marks it in the log once it is complete.
  Status CollectResult(uint64_t sequence, size_t batch_index, const BatchPlan& plan);

  Status WaitForResults() { return stream_->WaitForResults(); }

  // Returns the first error of a batch's result, if any.
  Status GetError() const;
  CheckTally GetTally() const;

 private:
  struct Batch {
    size_t batch_index;
    BatchChecker checker;
  };

  Status HandleRows(const arrow::RecordBatch& rows);
  Status HandleCompletion(uint64_t sequence, const Status& outcome);
  void AdoptNewBatches();
  void MergeTally(const CheckTally& tally);

  BatchLog& log_;
  // By sequence number. Only the stream's handlers use it, so checking holds no lock.
  std::unordered_map<uint64_t, Batch> batches_;

  mutable std::mutex mutex_;
  std::unordered_map<uint64_t, Batch> new_batches_;
  CheckTally tally_;
  Status error_;

  // Destroyed first, because its handlers use the other members.
  std::unique_ptr<ResultStream> stream_;
};

}  // namespace buftree::bench
