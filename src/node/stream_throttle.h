#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/task.h"
#include "control/calls.pb.h"
#include "node/local_replica.h"
#include "node/query_repeater.h"
#include "node/result_spool.h"

namespace buftree {

// Keeps one result stream from taking the node's sweep or disk. It has the tree cancel the queries
// that nobody waits for, and suspend those of a stream that exceeds its spool quota or its share of
// the sweep. Suspended queries leave the tree, so they hold back no other stream's results, and
// are later resumed from the key that they had reached. See journal/isolation.md and
// journal/result-delivery.md.
class StreamThrottle {
 public:
  StreamThrottle(Runtime& runtime, LocalReplica& local, ResultSpool& spool,
                 QueryRepeater& repeater);

  // Records that `packed` queries have been added to the tree.
  void RecordQueries(uint64_t stream_id, std::string_view packed);
  // Records that rows have been taken from the tree.
  void RecordRows(uint64_t stream_id, size_t byte_count);
  // Records that no rows could be taken for `duration`, after those of the stream.
  void RecordWait(uint64_t stream_id, Duration duration);
  // Records the bytes of the stream's undelivered rows that are in the spool.
  void AddSpooledBytes(uint64_t stream_id, int64_t byte_count);

  // Keeps queries that the tree has suspended. They are from later rounds than `watermark_round`.
  Task<> KeepQueries(uint64_t stream_id, uint64_t watermark_round, std::string packed);

  bool ExceedsQuota(uint64_t stream_id) const;

  // While the stream has suspended or resumed queries, returns a round that precedes theirs.
  std::optional<uint64_t> GetFloorRound(uint64_t stream_id) const;
  void AddStreamFloors(wire::ProcessReport& report) const;

  // Since the node started.
  uint64_t suspension_count() const { return suspension_count_; }

 private:
  // Suspended queries, which are in `packed` or in the spool.
  struct Portion {
    std::string packed;
    std::optional<ResultSpool::Handle> handle;
  };

  struct Stream {
    // The bytes of rows that the stream's queries entitle it to.
    uint64_t previous_credit_bytes = 0;
    // In the current period.
    uint64_t credit_bytes = 0;
    uint64_t row_bytes = 0;
    Duration wait_duration{0};
    bool exceeds_share = false;

    uint64_t spooled_bytes = 0;
    // The bytes that have left the spool in the current and in the previous period.
    uint64_t drained_bytes = 0;
    uint64_t previous_drained_bytes = 0;
    bool exceeds_quota = false;

    std::optional<uint64_t> watermark_round;
    std::deque<Portion> portions;
    // The tasks that are writing or reading a portion.
    int transfer_count = 0;
    // The round under which queries were last resumed, until it is answered.
    std::optional<uint64_t> resumed_round;

    bool ExceedsCredit() const { return row_bytes > credit_bytes + previous_credit_bytes; }
    bool IsSuspended() const { return exceeds_share || exceeds_quota; }
    bool IsThrottled() const { return IsSuspended() || watermark_round; }
  };

  Stream& GetStream(uint64_t stream_id);
  bool IsAnswered(uint64_t round) const;
  void CheckShare(uint64_t stream_id, Stream& stream);
  uint64_t ComputeSpoolQuota(const Stream& stream) const;
  Task<> UpdateRepeatedly();
  void BeginPeriod();
  void UpdateStream(uint64_t stream_id, Stream& stream);
  void UpdateFilter();
  void DiscardPortions(Stream& stream);
  Task<> ResumeQueries(uint64_t stream_id, Stream& stream);
  Task<Result<std::string>> TakePortion(Stream& stream);

  Runtime& runtime_;
  LocalReplica& local_;
  const ControlState& state_;
  ResultSpool& spool_;
  QueryRepeater& repeater_;
  // The streams that may have queries in the tree or here, or rows in the spool.
  std::map<uint64_t, Stream> streams_;
  // Includes those that are throttled. Periodic work visits only these, because a large cluster has
  // hundreds of streams.
  std::set<uint64_t> throttled_ids_;
  // When UpdateFilter next searches all streams for fenced ones.
  Time fence_search_time_{};
  // A period ends when the queries up to this round have left the tree, so it is about one cycle
  // of the sweep.
  uint64_t period_round_ = 0;
  Time period_start_time_{};
  uint64_t period_row_bytes_ = 0;
  // The time for which the sweep has waited for all streams beyond their credit together.
  Duration period_wait_duration_{0};
  size_t spooling_stream_count_ = 0;
  // Of the portions that are not in the spool.
  size_t memory_bytes_ = 0;
  uint64_t suspension_count_ = 0;
  QuerySuspensionPolicy filter_;
  // Notified for the first stream, and when one exceeds its share.
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace buftree
