#include "net/rpc.h"

#include <algorithm>
#include <chrono>

#include "base/error_reason.h"
#include "net/frame_format.h"

namespace buftree {
namespace {

using Envelope = wire::RpcEnvelope;

// The interval between probes grows with the age of a call, up to this many probe delays. A peer
// that sends other frames is still probed that often, to find lost frames.
constexpr int kMaxProbeIntervalFactor = 4;
constexpr int kAgeDivisor = 3;
// A peer that lags is probed less often, and has longer to reply: this many times its lag.
constexpr int kLagFactor = 4;
constexpr Duration kMinProbeDelay = std::chrono::milliseconds(25);
// Bounds the timeout that a request may claim.
constexpr Duration kMaxRequestTimeout = std::chrono::hours(1);

Duration GetAttemptTimeout(const CallTimeouts& timeouts) {
  return std::max(timeouts.call, timeouts.stall);
}

// Half of the shortest silence that matters passes before a probe, and half after it.
Duration GetProbeDelay(const CallTimeouts& timeouts) {
  return std::max(std::min(timeouts.hedge, timeouts.call) / 2, kMinProbeDelay);
}

// Returns when the peer will have been silent for `duration`, unless it sends a frame.
Time GetSilenceEnd(const PeerHealth::Contact& contact, Duration lag, Duration duration,
                   Duration probe_delay) {
  if (!contact.unanswered_probe_time) return Time::max();
  return std::max(contact.frame_time, *contact.unanswered_probe_time - probe_delay) + duration +
         kLagFactor * lag;
}

Frame BuildFrame(Envelope::Kind kind, Envelope envelope, std::vector<Bytes> payloads = {}) {
  envelope.set_kind(kind);
  return {envelope.SerializeAsString(), std::move(payloads)};
}

Status CheckFrameLimits(const Frame& frame, std::string_view kind, std::string_view method) {
  if (IsWithinFrameLimits(frame)) return Status::OK();
  return Status::Invalid("the ", kind, " of ", method, " has ", CountFrameBytes(frame),
                         " bytes in ", frame.payloads.size(), " payloads; the limits are ",
                         kMaxFrameBytes, " and ", kMaxFramePayloadCount);
}

Frame BuildErrorResponse(uint64_t call_id, const Status& error) {
  Envelope response;
  response.set_call_id(call_id);
  response.set_error_code(static_cast<uint32_t>(error.code()));
  response.set_error_message(error.message());
  response.set_body(FormatReason(GetReason(error)));
  return BuildFrame(Envelope::KIND_RESPONSE, std::move(response));
}

bool IsLarge(const Frame& frame) { return SelectChannel(frame) == Channel::kBulk; }

}  // namespace

Rpc::Rpc(Runtime& runtime, Transport& transport)
    : runtime_(runtime),
      transport_(transport),
      next_call_id_(runtime.GenerateRandom()),
      health_(runtime),
      held_requests_(runtime),
      scope_(runtime) {
  transport.SetHandlers({
      .on_frame = [this](const std::string& peer,
                         Frame frame) { HandleFrame(peer, std::move(frame)); },
      .on_disconnect = [this](const std::string& peer) { HandleDisconnect(peer); },
  });
}

Task<Result<Rpc::RawMessage>> Rpc::CallAnyRaw(std::vector<std::string> peers,
                                              std::string_view method, RawMessage request,
                                              CallTimeouts timeouts) {
  std::ranges::stable_partition(
      peers, [&](const auto& peer) { return !health_.IsSuspected(peer, method); });
  const auto group = std::make_shared<CallGroup>(runtime_, method, timeouts);
  auto next_peer = peers.begin();
  std::optional<uint64_t> newest_id;
  for (Duration loop_lag{}; !group->result.ok();) {
    const bool has_substitute = next_peer != peers.end();
    Time wake_time = Time::max();
    for (const uint64_t call_id : std::vector(group->call_ids)) {
      wake_time = std::min(wake_time, CheckAttempt(call_id, has_substitute));
    }
    if (has_substitute) {
      const auto newest = newest_id ? attempts_.find(*newest_id) : attempts_.end();
      const Time hedge_time =
          newest == attempts_.end() ? Time::min() : CheckHedge(newest->second, loop_lag);
      if (hedge_time == Time::min()) {
        if (!group->call_ids.empty()) ++counters_.hedge_count;
        BUFTREE_CO_ASSIGN(newest_id, StartAttempt(*next_peer++, request, group));
        continue;
      }
      wake_time = std::min(wake_time, hedge_time);
    }
    if (group->call_ids.empty()) break;
    co_await group->changed.Wait(std::max(wake_time - runtime_.GetTime(), Duration::zero()));
    loop_lag = std::max(runtime_.GetTime() - wake_time, Duration::zero());
  }
  while (!group->call_ids.empty()) {
    const uint64_t call_id = group->call_ids.back();
    CancelAttempt(call_id);
    FinishAttempt(call_id, Status::Cancelled("another peer has answered"));
  }
  co_return std::move(group->result);
}

Result<uint64_t> Rpc::StartAttempt(const std::string& peer, const RawMessage& request,
                                   const std::shared_ptr<CallGroup>& group) {
  const uint64_t call_id = next_call_id_++;
  Envelope envelope;
  envelope.set_call_id(call_id);
  envelope.set_method(group->method);
  envelope.set_body(request.body);
  if (!cross_cluster_methods_.contains(group->method)) envelope.set_cluster_id(cluster_id_);
  envelope.set_timeout(GetAttemptTimeout(group->timeouts).count());
  Frame frame = BuildFrame(Envelope::KIND_REQUEST, std::move(envelope), request.payloads);
  ARROW_RETURN_NOT_OK(CheckFrameLimits(frame, "request", group->method));
  Attempt& attempt = attempts_[call_id] = {peer, group, runtime_.GetTime()};
  if (!IsLarge(frame)) attempt.small_request = frame;
  group->call_ids.push_back(call_id);
  call_ids_by_peer_[peer].insert(call_id);
  health_.RecordCall(peer, group->method);
  transport_.Send(peer, std::move(frame));
  return call_id;
}

Time Rpc::CheckAttempt(uint64_t call_id, bool has_substitute) {
  const Attempt& attempt = attempts_.at(call_id);
  const CallTimeouts& timeouts = attempt.group->timeouts;
  const PeerHealth::Contact& contact = health_.GetContact(attempt.peer);
  const Duration probe_delay = GetProbeDelay(timeouts);
  const Time now = runtime_.GetTime();
  const Duration lag = health_.GetLag(contact);
  // A peer that has refused the call may accept the next one, as a standby does after its takeover.
  // So a peer that was silent before the attempt has only the time for one probe.
  const Duration min_duration =
      attempt.group->has_error_response && timeouts.hedge > Duration::zero()
          ? std::min(timeouts.hedge, timeouts.call)
          : timeouts.call;
  const Time deadline = std::clamp(GetSilenceEnd(contact, lag, timeouts.call, probe_delay),
                                   attempt.start_time + min_duration,
                                   attempt.start_time + GetAttemptTimeout(timeouts));
  if (now >= deadline) {
    CancelAttempt(call_id);
    FailAttempt(call_id, Status::IOError("call to ", attempt.peer, " timed out"));
    return Time::max();
  }
  // The reply to a probe would change nothing.
  if (!has_substitute && timeouts.stall <= timeouts.call && attempt.small_request) return deadline;

  const Time quiet_time = std::max(attempt.start_time, contact.probe_time);
  const Duration max_interval = kMaxProbeIntervalFactor * probe_delay + kLagFactor * lag;
  // A second probe only replaces a lost one.
  const Duration interval =
      contact.unanswered_probe_time && contact.probe_time >= attempt.start_time
          ? max_interval
          : std::clamp((quiet_time - attempt.start_time) / kAgeDivisor,
                       probe_delay + kLagFactor * lag, max_interval);
  const Time probe_time =
      std::min(std::max(quiet_time, contact.frame_time) + interval, quiet_time + max_interval);
  if (now >= probe_time) SendProbe(attempt.peer);
  // The reply to a probe brings the next one forward.
  return std::min(deadline, contact.unanswered_probe_time ? now + probe_delay : probe_time);
}

Time Rpc::CheckHedge(Attempt& attempt, Duration loop_lag) {
  const CallGroup& group = *attempt.group;
  const Time now = runtime_.GetTime();
  if (group.timeouts.hedge == Duration::zero()) return Time::min();
  const Time stall_time = attempt.start_time + group.timeouts.stall;
  if (now >= stall_time) {
    health_.Suspect(attempt.peer, group.method);
    return Time::min();
  }
  const Duration probe_delay = GetProbeDelay(group.timeouts);
  const PeerHealth::Contact& contact = health_.GetContact(attempt.peer);
  const Time silence_end =
      GetSilenceEnd(contact, health_.GetLag(contact), group.timeouts.hedge, probe_delay);
  if (now < silence_end) {
    attempt.recheck_time.reset();
    return std::min(silence_end, stall_time);
  }
  // If this process is the one that lags, the reply may be waiting in its own queue.
  if (!attempt.recheck_time)
    return attempt.recheck_time.emplace(now + std::min(loop_lag, probe_delay));
  if (now < *attempt.recheck_time) return *attempt.recheck_time;
  return health_.TrySuspectSilent(attempt.peer, group.method) ? Time::min() : stall_time;
}

void Rpc::FinishAttempt(uint64_t call_id, Result<RawMessage> result) {
  const auto attempt = attempts_.extract(call_id);
  call_ids_by_peer_.at(attempt.mapped().peer).erase(call_id);
  CallGroup& group = *attempt.mapped().group;
  std::erase(group.call_ids, call_id);
  if (!group.result.ok()) group.result = std::move(result);
  group.changed.NotifyAll();
}

void Rpc::FailAttempt(uint64_t call_id, const Status& reason) {
  const Attempt& attempt = attempts_.at(call_id);
  health_.Suspect(attempt.peer, attempt.group->method);
  FinishAttempt(call_id, reason);
}

void Rpc::CancelAttempt(uint64_t call_id) {
  Envelope envelope;
  envelope.set_call_id(call_id);
  transport_.Send(attempts_.at(call_id).peer,
                  BuildFrame(Envelope::KIND_CANCEL, std::move(envelope)));
}

void Rpc::RecordTransferProgress(const std::string& peer, std::optional<uint64_t> answered_id) {
  const auto call_ids = call_ids_by_peer_.find(peer);
  if (call_ids == call_ids_by_peer_.end()) return;
  for (const uint64_t call_id : call_ids->second) {
    Attempt& attempt = attempts_.at(call_id);
    attempt.is_overtaken |= answered_id && call_id < *answered_id;
    if (!attempt.small_request && !attempt.is_overtaken) attempt.start_time = runtime_.GetTime();
  }
}

void Rpc::SendProbe(const std::string& peer) {
  Envelope probe;
  // A process that ignores this cluster's calls must appear silent.
  probe.set_cluster_id(cluster_id_);
  for (const uint64_t call_id : call_ids_by_peer_.at(peer)) {
    if (attempts_.at(call_id).small_request) probe.add_call_ids(call_id);
  }
  ++counters_.probe_count;
  health_.RecordProbe(peer);
  transport_.Send(peer, BuildFrame(Envelope::KIND_PROBE, std::move(probe)));
}

bool Rpc::IsFromOtherCluster(const Envelope& envelope) const {
  return cluster_id_ != 0 && envelope.cluster_id() != 0 && envelope.cluster_id() != cluster_id_;
}

void Rpc::HandleFrame(const std::string& peer, Frame frame) {
  Envelope envelope;
  if (!envelope.ParseFromString(frame.header)) return;
  if (IsFromOtherCluster(envelope) && !check_other_cluster_) return;
  switch (envelope.kind()) {
    case Envelope::KIND_REQUEST:
      scope_.Spawn(HandleRequest(peer, std::move(envelope), std::move(frame.payloads)));
      break;
    case Envelope::KIND_CANCEL:
      if (held_requests_.CancelRequest(envelope.call_id())) ++counters_.dropped_request_count;
      break;
    case Envelope::KIND_PROBE:
      HandleProbe(peer, envelope);
      break;
    case Envelope::KIND_PROBE_REPLY:
      // A HeartbeatSender has connections of its own, so it names its process.
      health_.RecordFrame(envelope.body().empty() ? peer : envelope.body());
      if (envelope.is_receiving_frame()) RecordTransferProgress(peer, std::nullopt);
      // A small response would have arrived before this reply, so it or its request was lost.
      for (const uint64_t call_id : envelope.call_ids()) {
        const auto attempt = attempts_.find(call_id);
        if (attempt == attempts_.end()) continue;
        if (const auto& request = attempt->second.small_request) {
          transport_.Send(attempt->second.peer, *request);
        }
      }
      break;
    case Envelope::KIND_RESPONSE:
      health_.RecordFrame(peer);
      HandleResponse(std::move(envelope), std::move(frame.payloads));
      break;
    default:
      break;
  }
}

void Rpc::HandleResponse(Envelope envelope, std::vector<Bytes> payloads) {
  const auto attempt = attempts_.find(envelope.call_id());
  if (attempt == attempts_.end()) return;
  health_.RecordAnswer(attempt->second.peer, attempt->second.group->method);
  if (envelope.error_code() != 0) {
    attempt->second.group->has_error_response = true;
    const Status error(static_cast<arrow::StatusCode>(envelope.error_code()),
                       envelope.error_message());
    FinishAttempt(envelope.call_id(), AttachReason(ParseReason(envelope.body()), error));
  } else {
    if (!attempt->second.small_request)
      RecordTransferProgress(attempt->second.peer, attempt->first);
    FinishAttempt(envelope.call_id(),
                  RawMessage{std::move(*envelope.mutable_body()), std::move(payloads)});
  }
}

void Rpc::HandleProbe(const std::string& peer, const Envelope& probe) {
  Envelope reply;
  reply.set_is_receiving_frame(transport_.IsReceivingFrame(peer));
  for (const uint64_t call_id : probe.call_ids()) {
    if (!held_requests_.HasRequest(call_id)) reply.add_call_ids(call_id);
  }
  transport_.Send(peer, BuildFrame(Envelope::KIND_PROBE_REPLY, std::move(reply)));
}

void Rpc::HandleDisconnect(const std::string& peer) {
  held_requests_.RecordDisconnect(peer);
  const auto call_ids = call_ids_by_peer_.find(peer);
  while (call_ids != call_ids_by_peer_.end() && !call_ids->second.empty()) {
    FailAttempt(*call_ids->second.begin(), Status::IOError("no connection to ", peer));
  }
}

Task<> Rpc::HandleRequest(std::string peer, Envelope envelope, std::vector<Bytes> payloads) {
  const uint64_t call_id = envelope.call_id();
  const Duration timeout(std::min<uint64_t>(envelope.timeout(), kMaxRequestTimeout.count()));
  std::optional<Caller> caller = held_requests_.AddRequest(call_id, peer, timeout);
  if (!caller) co_return;
  const auto handler = handlers_.find(envelope.method());
  Result<RawMessage> result = RawMessage();
  if (const Status status =
          IsFromOtherCluster(envelope) ? check_other_cluster_(envelope.cluster_id()) : Status::OK();
      !status.ok()) {
    result = status;
  } else if (handler != handlers_.end()) {
    RawMessage request{std::move(*envelope.mutable_body()), std::move(payloads), *caller};
    result = co_await handler->second(std::move(request));
  } else {
    result = Status::IOError("unknown method ", envelope.method());
  }
  if (!held_requests_.HasRequest(call_id)) co_return;

  Frame frame;
  Status status = result.status();
  if (status.ok()) {
    Envelope response;
    response.set_call_id(call_id);
    response.set_body(std::move(result->body));
    frame = BuildFrame(Envelope::KIND_RESPONSE, std::move(response), std::move(result->payloads));
    status = CheckFrameLimits(frame, "response", envelope.method());
  }
  if (!status.ok()) frame = BuildErrorResponse(call_id, status);
  held_requests_.FinishRequest(call_id, IsLarge(frame));
  transport_.Send(peer, std::move(frame));
}

}  // namespace buftree
