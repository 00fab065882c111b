#include "node/uplink.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "control/control_timeouts.h"

namespace buftree {
namespace {

// Bounds the control interval while every commit waits for the reports of a new term's fence.
constexpr Duration kFenceReportInterval = std::chrono::milliseconds(25);

}  // namespace

Uplink::Uplink(Rpc& rpc, ControlReplica& control, ControlClient& client, LocalReplica& local,
               ReportBuilder build_report)
    : rpc_(rpc),
      control_(control),
      client_(client),
      local_(local),
      build_report_(std::move(build_report)),
      report_route_(rpc.runtime()),
      scope_(rpc.runtime()) {
  rpc.Serve<wire::FollowLog>(
      [this](Message<wire::FollowLog> request) { return ServeFollowLog(std::move(request.body)); });
  rpc.Serve<wire::SendReports>(
      [this](Message<wire::SendReports> request) { return ServeReports(std::move(request.body)); });
  scope_.Spawn(FollowLog());
  scope_.Spawn(SendReports());
}

std::vector<std::string> Uplink::GetAggregators() const {
  const std::vector<NodeId> nodes = buftree::GetAggregators(control_.state(), local_.id());
  if (std::ranges::contains(nodes, local_.id())) return {};
  return control_.state().GetAddresses(nodes);
}

Status Uplink::CheckDirectContact(const ControlRoute& route) const {
  if (route.HasDirectContact()) return Status::OK();
  return Status::IOError("node ", local_.id(), " is not in direct contact with a coordinator");
}

Task<> Uplink::FollowLog() {
  while (true) co_await client_.FollowLog(GetAggregators());
}

Task<> Uplink::SendReports() {
  Runtime& runtime = rpc_.runtime();
  co_await local_.changed().WaitUntil([this] { return local_.incarnation() != 0; });
  // The part of the last report that is worth sending at once when it changes.
  std::string sent_progress;
  const auto get_progress = [this] {
    wire::ProcessReport report;
    build_report_(report, false);
    return report.SerializeAsString();
  };
  Time counter_time = runtime.GetTime();
  for (uint64_t report_number = 1;; ++report_number) {
    const Time start_time = runtime.GetTime();
    const bool includes_counters = start_time >= counter_time;
    if (includes_counters) counter_time = start_time + GetCounterInterval(control_.state());
    const Time heartbeat_time = std::min(counter_time, start_time + kHeartbeatInterval);
    sent_progress = get_progress();

    wire::ProcessReport report;
    build_report_(report, includes_counters);
    report.set_report_number(report_number);
    *report.mutable_position() = control_.state().GetPosition();
    if (!(co_await SendReport(std::move(report))).ok()) {
      co_await Sleep(runtime, report_route_.ChooseRetryDelay());
      continue;
    }

    const Time next_time = start_time + GetControlInterval(control_.state());
    const auto awaits_fence = [this] { return control_.state().cluster.awaits_fence(); };
    if (next_time > runtime.GetTime()) {
      co_await control_.changed().WaitUntil(awaits_fence, next_time - runtime.GetTime());
    }
    const Time earliest_time = std::min(next_time, start_time + kFenceReportInterval);
    if (earliest_time > runtime.GetTime()) {
      co_await Sleep(runtime, earliest_time - runtime.GetTime());
    }
    co_await local_.changed().WaitUntil(
        [&] { return !member_reports_.empty() || get_progress() != sent_progress; },
        heartbeat_time - runtime.GetTime());
  }
}

Task<Status> Uplink::SendReport(wire::ProcessReport report) {
  auto forwarded_reports = std::exchange(member_reports_, {});
  wire::SendReports request;
  *request.add_reports() = std::move(report);
  for (const auto& [id, forwarded] : forwarded_reports) *request.add_reports() = forwarded;
  const auto response = co_await client_.Call(report_route_, GetAggregators(), std::move(request));
  if (!response.ok()) {
    auto newer_reports = std::exchange(member_reports_, std::move(forwarded_reports));
    for (auto& [id, newer] : newer_reports) StoreMemberReport(std::move(newer));
  }
  co_return response.status();
}

void Uplink::StoreMemberReport(wire::ProcessReport report) {
  wire::ProcessReport& stored = member_reports_[report.id()];
  if (stored.incarnation() == report.incarnation()) {
    if (stored.report_number() >= report.report_number()) return;
    if (report.counters().empty()) report.mutable_counters()->Swap(stored.mutable_counters());
  }
  stored = std::move(report);
}

Task<Reply<wire::FollowLog>> Uplink::ServeFollowLog(wire::FollowLog request) {
  BUFTREE_CO_RETURN_NOT_OK(CheckDirectContact(client_.follow_route()));
  co_return co_await control_.ServeFollowLog(std::move(request));
}

Task<Reply<wire::SendReports>> Uplink::ServeReports(wire::SendReports request) {
  BUFTREE_CO_RETURN_NOT_OK(CheckDirectContact(report_route_));
  if (member_reports_.empty()) local_.changed().NotifyAll();
  for (wire::ProcessReport& report : *request.mutable_reports()) {
    StoreMemberReport(std::move(report));
  }
  co_return Message<wire::SendReports::Response>();
}

}  // namespace buftree
