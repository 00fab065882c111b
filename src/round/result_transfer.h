#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/task.h"
#include "control/calls.pb.h"
#include "control/control_state.h"
#include "net/rpc.h"

// Both ends of DeliverResults. One call carries the rows of many streams, so the number of calls
// follows the number of peers, not of streams. See journal/scale.md.

namespace buftree {

using DeliveryOutcome = wire::DeliverResults::Outcome;

struct StreamRows {
  uint64_t stream_id = 0;
  // They wait for no other rows.
  bool is_urgent = false;
  std::vector<Bytes> payloads;

  size_t CountBytes() const;
};

// Combines the rows that take the same route into one call.
class ResultSender {
 public:
  ResultSender(Rpc& rpc, const ControlState& state, CallTimeouts timeouts)
      : rpc_(rpc), state_(state), timeouts_(timeouts), scope_(rpc.runtime()) {}

  // Sends `rows` to the first peer of `route` that answers. The call starts within `max_wait`, or
  // at once and for these rows alone if that is zero or they are urgent.
  Task<DeliveryOutcome> SendRows(std::vector<std::string> route, StreamRows rows,
                                 Duration max_wait);

  // Ends the wait of all rows. Their calls still take the rows of the running callback.
  void FlushRows();

  // Of the recent successful calls.
  Duration mean_latency() const { return mean_latency_; }

 private:
  struct Call {
    explicit Call(Runtime& runtime) : changed(runtime) {}

    wire::DeliverResults request;
    std::vector<Bytes> payloads;
    size_t byte_count = 0;
    bool is_due = false;
    // One per part of `request`, once the call has ended.
    std::vector<DeliveryOutcome> outcomes;
    Notifier changed;
  };

  Task<> RunCall(std::vector<std::string> route, std::shared_ptr<Call> call, Duration max_wait);

  Rpc& rpc_;
  const ControlState& state_;
  const CallTimeouts timeouts_;
  Duration mean_latency_{};
  // By route: the calls that take further rows.
  std::map<std::vector<std::string>, std::shared_ptr<Call>> open_calls_;
  TaskScope scope_;
};

// Answers `request` by running `accept_rows` for all its streams concurrently.
Task<Reply<wire::DeliverResults>> ServeDeliveries(
    Runtime& runtime, Message<wire::DeliverResults> request,
    std::function<Task<DeliveryOutcome>(StreamRows)> accept_rows);

}  // namespace buftree
