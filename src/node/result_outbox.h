#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/task.h"
#include "control/calls.pb.h"
#include "net/rpc.h"
#include "node/local_replica.h"
#include "node/query_repeater.h"
#include "node/result_relay.h"
#include "node/result_spool.h"
#include "node/stream_throttle.h"
#include "tree/scheduling/stall_timer.h"

namespace buftree {

// Takes result rows from the tree, and keeps them until their gateway has them or their stream
// ends. Those of a slow stream move to disk, so that the sweep does not wait for it. A stream's
// urgent rows have a queue of their own.
class ResultOutbox {
 public:
  ResultOutbox(Rpc& rpc, LocalReplica& local, ResultSpool& spool, StreamThrottle& throttle,
               QueryRepeater& repeater);

  // Accounts for the undelivered rows of the report's answered rounds. A late stream gets a floor,
  // so that it delays no other. The rest lower the answered round, which keeps the report small.
  // Also lists the blocked queries, and the urgent items that the answered round does not cover.
  void AddProgress(wire::ProcessReport& report) const;

  // Returns the oldest round whose rows are late although no gateway refuses them, as while the
  // spool is read back; 0 if there is none.
  uint64_t GetOldestUndeliveredRound() const;

  // These return whether no results have been taken from the tree for StallTimer::kTimeout, because
  // undelivered rows, or suspended queries, could not leave memory.
  bool IsStalledByRows() const { return row_timer_.IsStalled(); }
  bool IsStalledByQueries() const { return query_timer_.IsStalled(); }

 private:
  struct Chunk {
    size_t GetMemoryBytes() const { return packed != nullptr ? packed->size() : open_rows.size(); }

    // The rows answer queries of later rounds than this.
    uint64_t watermark_round = 0;
    Time creation_time{};
    // Small results are collected here until the chunk is sealed, which encodes them as `packed`.
    std::string open_rows;
    // Null until the chunk is sealed, and once it is spooled.
    Bytes packed;
    // Of the rows before their encoding, once the chunk is sealed.
    size_t row_bytes = 0;
    std::optional<ResultSpool::Handle> handle;
    // A delivery or a spool write is using the chunk.
    bool is_busy = false;
    // The urgent items whose last rows are in this chunk or an earlier one.
    std::vector<uint64_t> answered_item_ids;
  };

  struct QueueId {
    uint64_t stream_id = 0;
    bool is_urgent = false;

    auto operator<=>(const QueueId&) const = default;
  };

  struct AnsweredItem {
    uint64_t id = 0;
    Time time{};
  };

  struct Stream {
    std::deque<std::shared_ptr<Chunk>> queue;
    // When the stream last completed its share of a quarter of the outbox, and its bytes since.
    Time progress_time{};
    size_t delivered_bytes = 0;
    // When a delivery was last not accepted.
    Time refusal_time = Time::min();
  };

  struct SpoolGroup {
    uint64_t stream_id = 0;
    // In the order of the stream's queue.
    std::deque<std::shared_ptr<Chunk>> chunks;
  };

  void AddStreamFloors(wire::ProcessReport& report) const;
  Task<> CollectResults();
  Task<> CollectUrgentResults();
  void RecordAnsweredItem(uint64_t item_id);
  void AddRows(QueueId id, uint64_t watermark_round, std::string rows);
  // Makes the stream's undelivered rows late ones with at most `watermark_round`.
  void LowerFloors(uint64_t stream_id, uint64_t watermark_round);
  void SealChunk(Chunk& chunk);
  // Returns whether it has freed memory.
  Task<bool> SpoolChunks();
  bool IsRefused(const Stream& stream) const;
  // Returns the slow streams that are worth spooling, those with the most bytes in memory first.
  std::vector<QueueId> ListStreamsToSpool() const;
  // Seals the latest chunks in memory of those streams, for one write.
  std::vector<SpoolGroup> SelectChunksToSpool();
  // Returns whether rows should be sent without waiting for more.
  bool IsFilling() const { return memory_bytes_ >= local_.memory().outbox_bytes / 2; }
  Task<> DeliverStream(QueueId id);
  bool CanLoadChunk(const Chunk& chunk) const;
  // Returns the payloads of the first chunks, for one delivery. Those chunks become busy, unless
  // the spool cannot be read.
  Task<Result<std::vector<Bytes>>> LoadPayloads(Stream& stream);
  // Makes the first `chunk_count` chunks no longer busy.
  void ReleaseChunks(Stream& stream, size_t chunk_count);
  // Returns whether the gateway has accepted `payloads`, which may be empty.
  Task<bool> SendPayloads(QueueId id, std::vector<Bytes> payloads, size_t& failure_count);
  // REQUIRES: none of the first `chunk_count` chunks is busy.
  void RemoveChunks(QueueId id, size_t chunk_count);
  Task<> DiscardChunks(QueueId id, size_t chunk_count);

  Rpc& rpc_;
  LocalReplica& local_;
  const ControlState& state_;
  ResultSpool& spool_;
  StreamThrottle& throttle_;
  QueryRepeater& repeater_;
  // A stream is present for as long as its DeliverStream task runs.
  std::map<QueueId, Stream> streams_;
  // The latest ones, in the order of their deliveries.
  std::deque<AnsweredItem> answered_items_;
  size_t memory_bytes_ = 0;
  // Of the spooled chunks that deliveries have read back.
  size_t loaded_bytes_ = 0;
  // The stream whose rows were added last.
  uint64_t last_stream_id_ = 0;
  StallTimer row_timer_{rpc_.runtime()};
  StallTimer query_timer_{rpc_.runtime()};
  ResultRelay relay_;
  TaskScope scope_;
};

}  // namespace buftree
