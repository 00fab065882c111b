#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/task.h"
#include "control/calls.pb.h"
#include "control/control_replica.h"
#include "control/control_route.h"
#include "control/control_timeouts.h"
#include "net/rpc.h"

namespace buftree {

// Calls whichever coordinator is active. A call waits while its peer is alive, for up to
// kControlStallTimeout.
class ControlClient {
 public:
  ControlClient(Rpc& rpc, ControlReplica& replica, std::vector<std::string> coordinator_addresses)
      : rpc_(rpc),
        replica_(replica),
        coordinator_addresses_(std::move(coordinator_addresses)),
        direct_route_(rpc.runtime()),
        follow_route_(rpc.runtime()) {}

  // Between two attempts of a Call that failed.
  Duration GetRetryDelay() const { return direct_route_.ChooseRetryDelay(); }
  const ControlRoute& follow_route() const { return follow_route_; }

  // Returns all coordinators, starting with the one that was active last.
  std::vector<std::string> GetCoordinators() const;

  template <typename Request>
  Task<Reply<Request>> Call(Request request) {
    return Call(direct_route_, {}, std::move(request));
  }

  // Makes one attempt, through one of `aggregators` if `route` chooses so.
  template <typename Request>
  Task<Reply<Request>> Call(ControlRoute& route, std::vector<std::string> aggregators,
                            Request request) {
    const auto targets = route.ChooseTargets(std::move(aggregators), GetCoordinators());
    auto reply = co_await rpc_.CallAny(targets.peers, std::move(request), targets.timeouts);
    route.RecordResult(targets, reply.ok());
    co_return reply;
  }

  // Makes one attempt to get the next entries from one of `aggregators` or a coordinator. After a
  // failure it waits for the retry delay. One call at a time.
  Task<> FollowLog(std::vector<std::string> aggregators);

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
  ControlRoute direct_route_;
  ControlRoute follow_route_;
};

}  // namespace buftree
