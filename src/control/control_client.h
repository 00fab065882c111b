#pragma once

#include <chrono>
#include <string>
#include <utility>
#include <vector>

#include "base/task.h"
#include "control/calls.pb.h"
#include "control/control_replica.h"
#include "net/rpc.h"

namespace buftree {

// Calls whichever coordinator is active.
class ControlClient {
 public:
  static constexpr CallTimeouts kTimeouts = {std::chrono::milliseconds(300),
                                             std::chrono::milliseconds(500)};
  // Between two attempts of a call that failed at once.
  static constexpr Duration kRetryDelay = std::chrono::milliseconds(20);
  // Between two reports of an idle process.
  static constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);

  ControlClient(Rpc& rpc, ControlReplica& replica, std::vector<std::string> coordinator_addresses)
      : rpc_(rpc), replica_(replica), coordinator_addresses_(std::move(coordinator_addresses)) {}

  // Returns all coordinators, starting with the one that was active last.
  std::vector<std::string> GetCoordinators() const;

  template <typename Request>
  Task<Reply<Request>> Call(Request request) {
    return rpc_.CallAny(GetCoordinators(), std::move(request), kTimeouts);
  }

  // Makes one attempt. After a success, the local state includes the command unless its outcome is
  // deferred. After an error, the command may or may not be applied.
  Task<Result<wire::Outcome>> Propose(wire::Propose request);
  Task<Result<wire::Outcome>> Propose(wire::Command command);

  // Brings the local state up to every entry that was committed before the call.
  Task<Status> Refresh();

 private:
  Rpc& rpc_;
  ControlReplica& replica_;
  const std::vector<std::string> coordinator_addresses_;
};

}  // namespace buftree
