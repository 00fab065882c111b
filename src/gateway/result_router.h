#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/task.h"
#include "gateway/cluster_link.h"
#include "gateway/gateway.h"
#include "net/rpc.h"
#include "round/result_transfer.h"

namespace buftree {

// Queues the rows that nodes deliver for each result stream, and reports a batch as complete once
// the control log does. A node reports progress only for rows that are already in the queue, so the
// completion follows them. See Gateway for the contracts.
class ResultRouter {
 public:
  ResultRouter(Rpc& rpc, ClusterLink& link);

  Task<Result<uint64_t>> OpenStream(uint32_t table_id, uint64_t owner);
  Task<Result<ResumableStream>> OpenResumableStream(uint32_t table_id, uint64_t owner,
                                                    std::optional<StreamHandover> handover);
  Task<> HandOverStreams();
  void SetPushdown(uint64_t stream_id, std::string pushdown);
  Task<Status> Subscribe(uint64_t stream_id, std::vector<uint64_t> sequences,
                         std::optional<wire::OperationInterval> operations = std::nullopt);
  Task<Result<ResultEvents>> ReadResults(uint64_t stream_id, Duration timeout);
  void CloseStream(uint64_t stream_id);

 private:
  using ByteCounter = std::shared_ptr<std::atomic<size_t>>;

  // After kAttached, a stream takes no more rows, subscriptions or completions.
  enum class Attachment : uint8_t { kAttached, kDetaching, kDetached };

  struct Stream {
    uint32_t table_id = 0;
    uint64_t owner = 0;
    // The active request id that keeps the stream open: its own id, unless it has been resumed.
    uint64_t lease_id = 0;
    bool is_resumable = false;
    std::string pushdown;
    Attachment attachment = Attachment::kAttached;
    ResultEvents events;
    size_t queued_bytes = 0;
    // The part of `queued_bytes` that is urgent rows.
    size_t urgent_bytes = 0;
    // Subscribed in the control log, and not yet reported as complete or expired.
    std::set<uint64_t> open_sequences;
    // Those of the running calls of Subscribe. They do not complete meanwhile, because the reader
    // would then discard the rows of the new subscription, and still get its completion.
    std::multiset<uint64_t> pending_sequences;
    // The subscription revision at which `open_sequences` was last compared with the control state.
    std::optional<uint64_t> checked_revision;
    bool is_closed = false;
    // Ends the stream.
    Status link_error;
    // A call of ReadResults is waiting.
    bool has_reader = false;
  };

  // Returns whether EndStreamsWithoutNodes has ended the streams, and no link has worked since.
  bool IsPartitioned() const;
  Stream& AddStream(uint64_t stream_id, Stream stream);
  // Returns the id of the stream that now has `command.lease_id()`, if the control log attaches
  // one.
  Task<Result<std::optional<uint64_t>>> AttachStream(wire::AttachStream command);
  Task<> DetachStream(uint64_t stream_id, std::shared_ptr<Stream> stream);
  Result<std::shared_ptr<Stream>> FindStream(uint64_t stream_id) const;
  // The owners that have streams divide the capacity equally, and so do the streams of one owner.
  size_t GetOwnerShare() const;
  size_t GetStreamShare(const Stream& stream) const;
  size_t GetStreamCapacity(const Stream& stream) const;
  bool IsHalfFull(const Stream& stream) const;
  // Returns the element of `oversized_bytes_` for rows that arrive for `stream` now.
  const ByteCounter& GetOversizedBytes(const Stream& stream);
  void CollectCompletions(uint64_t stream_id, Stream& stream);
  Task<DeliveryOutcome> AcceptRows(StreamRows rows, bool is_compressed);
  // Completions arrive through the control log, so without it clients must use another gateway.
  Task<> EndStreamsWhileCutOff(Runtime& runtime);
  // The same if no node can deliver rows. It probes the nodes while streams wait and get none.
  Task<> EndStreamsWithoutNodes(Runtime& runtime);
  Task<> WatchControlState();

  ClusterLink& link_;
  // For all streams together: rows that are queued, and rows that wait to be queued.
  const size_t capacity_bytes_;
  // By owner. No stream count is 0.
  std::map<uint64_t, size_t> waiting_bytes_;
  std::map<uint64_t, size_t> stream_counts_;
  // The rows of deliveries that exceeded their stream's share, as one record can, until their
  // reader releases them. By owner and by `has_reader` at their arrival, so that the queues of
  // paused clients block no other stream.
  std::map<std::pair<uint64_t, bool>, ByteCounter> oversized_bytes_;
  bool is_stopping_ = false;
  Time last_delivery_time_ = Time::min();
  // When EndStreamsWithoutNodes last ended the streams.
  Time cut_off_time_ = Time::min();
  std::map<uint64_t, std::shared_ptr<Stream>> streams_;
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace buftree
