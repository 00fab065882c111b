#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "base/offload_queue.h"
#include "base/task.h"
#include "log/segment_log.h"
#include "net/rpc.h"
#include "round/fetch_latency.h"
#include "round/slice_store.h"

namespace buftree {

using SegmentReader = std::function<Task<Result<Bytes>>(SegmentId)>;

// Runs loads: a holder's from its segments, and a relay's from the holders.
class SliceLoader {
 public:
  // `credit_bytes` is the limit for one response to a relay.
  SliceLoader(Rpc& rpc, const ControlState& state, SegmentReader read_segment, size_t credit_bytes)
      : rpc_(rpc),
        state_(state),
        read_segment_(std::move(read_segment)),
        credit_bytes_(credit_bytes),
        scope_(rpc.runtime()) {}

  // REQUIRES for these: the load's segments are live. A segment's load has one item, and those of a
  // slice load have the same first holder.
  void StartSegmentLoad(SliceStore& store, std::shared_ptr<const Round> round,
                        std::shared_ptr<Load> load);
  void StartSliceLoad(SliceStore& store, std::shared_ptr<const Round> round,
                      std::shared_ptr<Load> load);

  // Returns whether the disk has made no progress on segment reads for a second.
  bool IsDiskStalled() const;

  size_t credit_bytes() const { return credit_bytes_; }
  // Packed bytes that this node has decoded as a holder, and received as a relay.
  uint64_t decoded_bytes() const { return decoded_bytes_; }
  uint64_t relayed_bytes() const { return relayed_bytes_; }
  // Of this node's fetches as a relay.
  const FetchLatency& fetch_latency() const { return fetch_latency_; }

 private:
  using LoadFunction = Task<Status> (SliceLoader::*)(SliceStore&, const Round&, Load&);

  Task<> RunLoad(LoadFunction function, SliceStore& store, std::shared_ptr<const Round> round,
                 std::shared_ptr<Load> load);
  Task<Status> LoadSegment(SliceStore& store, const Round& round, Load& load);
  Task<Status> LoadSlices(SliceStore& store, const Round& round, Load& load);
  Task<Result<Bytes>> ReadSegment(SegmentId id);

  Rpc& rpc_;
  const ControlState& state_;
  const SegmentReader read_segment_;
  const size_t credit_bytes_;
  // The reads in progress, and since when the oldest has been the oldest.
  std::set<uint64_t> read_numbers_;
  uint64_t next_read_number_ = 0;
  Time read_progress_time_{};
  OffloadQueue decodes_{rpc_.runtime(), /*max_running_count=*/4};
  FetchLatency fetch_latency_;
  uint64_t decoded_bytes_ = 0;
  uint64_t relayed_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace buftree
