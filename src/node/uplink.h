#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "control/calls.pb.h"
#include "control/control_client.h"
#include "control/control_replica.h"
#include "net/rpc.h"
#include "node/local_replica.h"

namespace buftree {

// A node's link to the active coordinator: the control log comes down and reports go up. With the
// routing level both pass through one of the group's two aggregators, so the coordinator talks to
// O(sqrt(P)) nodes. A node that gets no answer from either talks to the coordinator itself.
class Uplink {
 public:
  // Fills in the fields that describe the node, and its counters if asked to.
  using ReportBuilder = std::function<void(wire::ProcessReport& report, bool includes_counters)>;

  Uplink(Rpc& rpc, ControlReplica& control, ControlClient& client, LocalReplica& local,
         ReportBuilder build_report);

 private:
  // Returns the aggregators' addresses; none if this node talks to the coordinator directly.
  std::vector<std::string> GetAggregators() const;
  std::vector<std::string> AppendCoordinators(std::vector<std::string> aggregators) const;
  // Returns an error unless a direct call to the coordinator succeeded recently.
  Status CheckDirectContact(const std::optional<Time>& contact_time) const;
  Task<> FollowLog();
  Task<> SendReports();
  Task<Reply<wire::FollowLog>> ServeFollowLog(wire::FollowLog request);
  Task<Reply<wire::SendReports>> ServeReports(wire::SendReports request);

  Rpc& rpc_;
  ControlReplica& control_;
  ControlClient& client_;
  LocalReplica& local_;
  const ReportBuilder build_report_;
  std::optional<Time> direct_follow_time_;
  std::optional<Time> direct_report_time_;
  // The latest report of each member, until it is passed on.
  std::map<uint32_t, wire::ProcessReport> member_reports_;
  TaskScope scope_;
};

}  // namespace buftree
