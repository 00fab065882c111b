#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/task.h"
#include "control/calls.pb.h"
#include "control/control_replica.h"
#include "net/rpc.h"
#include "round/slice_loader.h"
#include "round/slice_store.h"

namespace buftree {

struct SliceServerOptions {
  NodeId node = 0;
  size_t holder_bytes = 0;
  // Without the routing level, the holder has these too.
  size_t relay_bytes = 0;
  // For a relay's own fetches.
  size_t credit_bytes = 0;
};

// The sending side of both exchange supersteps. As a holder it decodes each segment once, for all
// groups, or for all nodes if there is no routing level. As a relay it fetches a group's slice
// once, for all members. A destination that has missed that load has only its own slice loaded.
//
// A slice is a function of the round plan and the segment, so any holder or relay can serve it, at
// any time. See journal/exchange.md.
class SliceServer {
 public:
  SliceServer(Rpc& rpc, ControlReplica& replica, SegmentReader read_segment,
              const SliceServerOptions& options);

  const SliceLoader& loader() const { return loader_; }

 private:
  // One request in progress.
  struct Fetch {
    const wire::FetchSlices& request;
    std::shared_ptr<const Round> round;
    Destination destination;
    bool is_relayed = false;
    SliceStore& store;
    Load::Waiter waiter;
    std::vector<SliceSource> sources;
  };

  Task<Reply<wire::FetchSlices>> ServeFetch(Message<wire::FetchSlices> message);
  // Returns whether the round has been planned. Fails if the control log makes no progress.
  Task<Result<bool>> WaitForRound(uint64_t number);
  // Finds the sources of the first few items, and starts the loads that are missing.
  Status FindSources(Fetch& fetch);
  bool IsFirstChoice(const Fetch& fetch, NodeId first_holder) const;
  // Returns once enough sources are ready for a response, or after kFetchPollInterval.
  Task<Status> WaitForSources(const Fetch& fetch);
  Message<wire::FetchSlices::Response> BuildResponse(const Fetch& fetch);
  // Starts this relay's loads for the round after `round`, once those of `round` have finished. A
  // group that lags then waits for the holders and for its relays at the same time.
  void PrefetchNextRound(const Round& round);
  // Returns the items of `round` that this node relays for its group.
  std::vector<uint32_t> ListRelayedItems(const Round& round) const;

  Runtime& runtime_;
  ControlReplica& replica_;
  const ControlState& state_;
  const SliceServerOptions options_;
  // Separate, because a relay's load waits for loads at holders.
  SliceStore holder_store_;
  SliceStore relay_store_;
  SliceLoader loader_;
  // The newest round that a member has asked this relay for, or that was due for a prefetch.
  uint64_t newest_relayed_round_ = 0;
};

}  // namespace buftree
