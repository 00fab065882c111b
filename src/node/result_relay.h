#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "base/task.h"
#include "net/rpc.h"
#include "node/local_replica.h"
#include "round/result_transfer.h"

namespace buftree {

// Carries result rows to their gateways. With the routing level, one member of each group is the
// relay for a gateway, and combines the rows of the whole group. Any node can be a detour
// around a broken link.
class ResultRelay {
 public:
  ResultRelay(Rpc& rpc, LocalReplica& local);

  // Makes one attempt to deliver this node's `rows`. The route depends on `failure_count`, the
  // number of earlier attempts that did not reach the gateway.
  // REQUIRES: a gateway serves the stream.
  Task<DeliveryOutcome> DeliverRows(StreamRows rows, size_t failure_count, bool is_filling);

  // Sends this node's rows that are waiting for others to share their call.
  void FlushRows() { relay_sender_.FlushRows(); }

  // Returns the time within which rows reach a gateway unless something is stalled.
  Duration EstimateDeliveryTime() const;

 private:
  // Returns how long a node collects rows for one call.
  Duration GetCollectionTime() const;
  // Returns the relays for `gateway`, in order of preference; none if this node sends to it itself.
  std::vector<std::string> ChooseRelays(const wire::GatewayRecord& gateway,
                                        size_t failure_count) const;
  Task<DeliveryOutcome> ForwardRows(StreamRows rows);
  Task<Reply<wire::ProbeNode>> ServeProbe(uint32_t gateway_id);

  Rpc& rpc_;
  LocalReplica& local_;
  const ControlState& state_;
  ResultSender relay_sender_;
  ResultSender gateway_sender_;
  size_t forwarded_bytes_ = 0;
};

}  // namespace buftree
