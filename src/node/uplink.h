#pragma once

#include <cstdint>
#include <functional>
#include <map>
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
// O(sqrt(P)) nodes. A node talks to the coordinator itself only if both are silent or refuse it.
class Uplink {
 public:
  // Fills in the fields that describe the node, and its counters if asked to.
  using ReportBuilder = std::function<void(wire::ProcessReport& report, bool includes_counters)>;

  Uplink(Rpc& rpc, ControlReplica& control, ControlClient& client, LocalReplica& local,
         ReportBuilder build_report);

 private:
  // Returns the aggregators' addresses; none if this node talks to the coordinator directly.
  std::vector<std::string> GetAggregators() const;
  // Returns an error unless this node is an aggregator, and `route` reaches the coordinator.
  Status CheckDirectContact(const ControlRoute& route) const;
  void StoreMemberReport(wire::ProcessReport report);
  // Sends `report` with the members' reports, which are kept if the call fails.
  Task<Status> SendReport(wire::ProcessReport report);
  Task<> FollowLog();
  Task<> SendReports();
  Task<Reply<wire::FollowLog>> ServeFollowLog(wire::FollowLog request);
  Task<Reply<wire::SendReports>> ServeReports(wire::SendReports request);

  Rpc& rpc_;
  ControlReplica& control_;
  ControlClient& client_;
  LocalReplica& local_;
  const ReportBuilder build_report_;
  ControlRoute report_route_;
  // The latest report of each member, until the coordinator has it.
  std::map<uint32_t, wire::ProcessReport> member_reports_;
  TaskScope scope_;
};

}  // namespace buftree
