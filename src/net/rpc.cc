#include "net/rpc.h"

#include <algorithm>
#include <chrono>

namespace buftree {
namespace {

constexpr Duration kSuspicionDuration = std::chrono::seconds(3);

}  // namespace

Rpc::Rpc(Runtime& runtime, Transport& transport)
    : runtime_(runtime),
      transport_(transport),
      next_call_id_(runtime.GenerateRandom()),
      scope_(runtime) {
  transport.SetHandlers({
      .on_frame = [this](const std::string& peer,
                         Frame frame) { HandleFrame(peer, std::move(frame)); },
      .on_disconnect = [this](const std::string& peer) { HandleDisconnect(peer); },
  });
}

bool Rpc::IsSuspected(const std::string& peer) const {
  const auto suspicion = suspicion_end_times_.find(peer);
  return suspicion != suspicion_end_times_.end() && suspicion->second > runtime_.GetTime();
}

void Rpc::Suspect(const std::string& peer) {
  suspicion_end_times_[peer] = runtime_.GetTime() + kSuspicionDuration;
}

Task<Result<Rpc::RawMessage>> Rpc::CallAnyRaw(std::vector<std::string> peers, std::string method,
                                              RawMessage request, CallTimeouts timeouts) {
  std::ranges::stable_partition(peers, [this](const auto& peer) { return !IsSuspected(peer); });
  const auto group = std::make_shared<CallGroup>(runtime_);
  const auto is_finished = [&] { return group->result.ok() || group->pending_count == 0; };
  for (const std::string& peer : peers) {
    StartCall(peer, method, request, timeouts.call, group);
    if (&peer == &peers.back()) break;
    if (!co_await group->changed.WaitUntil(is_finished, timeouts.hedge)) Suspect(peer);
    if (group->result.ok()) break;
  }
  co_await group->changed.WaitUntil(is_finished);
  co_return std::move(group->result);
}

void Rpc::StartCall(const std::string& peer, const std::string& method, const RawMessage& request,
                    Duration timeout, const std::shared_ptr<CallGroup>& group) {
  const uint64_t call_id = next_call_id_++;
  wire::RpcEnvelope envelope;
  envelope.set_call_id(call_id);
  envelope.set_method(method);
  envelope.set_body(request.body);
  envelope.set_cluster_id(cluster_id_);
  ++group->pending_count;
  pending_calls_[call_id] = {peer, group};
  transport_.Send(peer, {envelope.SerializeAsString(), request.payloads});
  runtime_.Schedule(timeout, [this, call_id] {
    if (const auto call = pending_calls_.find(call_id); call != pending_calls_.end()) {
      FinishCall(call_id, Status::IOError("call to ", call->second.peer, " timed out"), false);
    }
  });
}

void Rpc::FinishCall(uint64_t call_id, Result<RawMessage> result, bool is_answered) {
  const auto call = pending_calls_.extract(call_id);
  if (call.empty()) return;
  if (is_answered) {
    suspicion_end_times_.erase(call.mapped().peer);
  } else {
    Suspect(call.mapped().peer);
  }
  if (const auto group = call.mapped().group.lock()) {
    --group->pending_count;
    if (!group->result.ok()) group->result = std::move(result);
    group->changed.NotifyAll();
  }
}

void Rpc::HandleFrame(const std::string& peer, Frame frame) {
  wire::RpcEnvelope envelope;
  if (!envelope.ParseFromString(frame.header)) return;
  if (cluster_id_ != 0 && envelope.cluster_id() != 0 && envelope.cluster_id() != cluster_id_) {
    return;
  }
  if (!envelope.method().empty()) {
    scope_.Spawn(HandleRequest(peer, std::move(envelope), std::move(frame.payloads)));
  } else if (envelope.error_code() != 0) {
    FinishCall(
        envelope.call_id(),
        Status(static_cast<arrow::StatusCode>(envelope.error_code()), envelope.error_message()),
        true);
  } else {
    FinishCall(envelope.call_id(),
               RawMessage{std::move(*envelope.mutable_body()), std::move(frame.payloads)}, true);
  }
}

void Rpc::HandleDisconnect(const std::string& peer) {
  std::vector<uint64_t> call_ids;
  for (const auto& [call_id, call] : pending_calls_) {
    if (call.peer == peer) call_ids.push_back(call_id);
  }
  for (const uint64_t call_id : call_ids) {
    FinishCall(call_id, Status::IOError("no connection to ", peer), false);
  }
}

Task<> Rpc::HandleRequest(std::string peer, wire::RpcEnvelope envelope,
                          std::vector<Bytes> payloads) {
  Result<RawMessage> result = Status::IOError("unknown method ", envelope.method());
  if (const auto handler = handlers_.find(envelope.method()); handler != handlers_.end()) {
    RawMessage request{std::move(*envelope.mutable_body()), std::move(payloads)};
    result = co_await handler->second(std::move(request));
  }
  wire::RpcEnvelope response;
  response.set_call_id(envelope.call_id());
  response.set_cluster_id(cluster_id_);
  Frame frame;
  if (result.ok()) {
    response.set_body(std::move(result->body));
    frame.payloads = std::move(result->payloads);
  } else {
    response.set_error_code(static_cast<uint32_t>(result.status().code()));
    response.set_error_message(result.status().message());
  }
  frame.header = response.SerializeAsString();
  transport_.Send(peer, std::move(frame));
}

}  // namespace buftree
