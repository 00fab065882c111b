#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <type_traits>
#include <vector>

#include "base/task.h"
#include "control/control_client.h"
#include "control/control_replica.h"
#include "gateway/gateway.h"
#include "gateway/node_prober.h"
#include "net/rpc.h"

namespace buftree {

// A gateway's membership: it follows the control log, stays registered, and executes each client
// request exactly once under an id that it fences afterwards.
class ClusterLink {
 public:
  // A call fails after this long without the processes that it needs.
  static constexpr Duration kUnavailableTimeout = std::chrono::seconds(10);
  static constexpr Duration kMaxStateAge = std::chrono::seconds(2);

  ClusterLink(Rpc& rpc, GatewayOptions options);

  const GatewayOptions& options() const { return options_; }
  const ControlState& state() const { return replica_.state(); }
  Notifier& changed() { return replica_.changed(); }
  NodeProber& prober() { return prober_; }

  // Returns once the local state includes everything that was acknowledged before the call.
  Task<Status> Refresh();
  // Returns whether the local state includes everything that was acknowledged more than
  // kMaxStateAge ago. That is a hint for work that the control log will check.
  bool HasRecentState() const;
  Task<Result<std::string>> GetStatus();
  Task<Result<std::string>> ListPins();
  Task<Result<std::string>> PollPurge(uint32_t table_id, uint64_t end_stamp);
  // Returns a state with only last_sequence and those of `sequences` that have open results, which
  // the local view may lack. It is at least as recent as that view.
  Task<Result<ControlState>> FetchOpenBatches(std::vector<uint64_t> sequences);

  // Returns an id that stays active until ReleaseId.
  Task<Result<uint64_t>> AllocateId();
  void ReleaseId(uint64_t id);
  // Returns whether `id` is from the current registration of this gateway.
  bool HasIssued(uint64_t id) const { return id >> kRequestCounterBits == incarnation_; }

  // Proposes the client request in `proposal`, which has an active id, until it has an outcome.
  // `is_cancelled` is polled while the request is deferred.
  Task<Result<wire::Outcome>> Execute(wire::Propose proposal, std::function<bool()> is_cancelled);
  // Executes `request` under an id of its own.
  Task<Result<wire::Outcome>> Execute(wire::ClientRequest request);

 private:
  template <typename Request>
  Task<Result<std::string>> FetchDocument(Request request = {});
  bool IsRegistered() const;
  // Calls `attempt` until it succeeds, or returns a refusal after kUnavailableTimeout. For the
  // first `busy_timeout`, that starts again whenever the coordinator has shown that it is only
  // slow.
  template <typename Attempt>
  std::invoke_result_t<Attempt> Retry(Attempt attempt, Duration busy_timeout = {});
  Task<Result<wire::Outcome>> Propose(wire::Propose proposal);
  Task<> FollowLog();
  Task<> Register();
  Task<> SendReports();
  Task<> FenceReleasedIds();

  Rpc& rpc_;
  const GatewayOptions options_;
  const uint64_t nonce_;
  ControlReplica replica_;
  ControlClient client_;
  NodeProber prober_;
  uint64_t incarnation_ = 0;
  uint64_t next_id_ = 0;
  std::set<uint64_t> active_ids_;
  bool has_released_ids_ = false;
  Time recent_state_deadline_ = Time::min();
  uint64_t answered_report_count_ = 0;
  TaskScope scope_;
};

}  // namespace buftree
