#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/runtime.h"
#include "base/status.h"
#include "base/task.h"
#include "net/held_requests.h"
#include "net/peer_health.h"
#include "net/rpc.pb.h"
#include "net/transport.h"

namespace buftree {

// A protobuf message with bulk data that is not copied through it.
template <typename Body>
struct Message {
  Body body;
  std::vector<Bytes> payloads;
  // Set in a request that a handler receives.
  Caller caller;
};

// Each request type names its response type `Response`.
template <typename Request>
using Reply = Result<Message<typename Request::Response>>;

// A peer is silent while it answers no probe. A busy peer is slow, but not silent.
struct CallTimeouts {
  // After this much silence the next peer is tried too.
  Duration hedge;
  // After this much silence an attempt fails.
  Duration call;
  // The next peer is tried when one that is not silent has held the request for this long. An
  // attempt lasts no longer than the larger of `call` and `stall`. The timeouts of a large request
  // restart while the peer is still receiving it, or answers earlier large requests.
  Duration stall = call;
};

struct RpcCounters {
  // Attempts that were started while an earlier one of the same call was pending.
  uint64_t hedge_count = 0;
  uint64_t probe_count = 0;
  // Requests that their caller cancelled before the response.
  uint64_t dropped_request_count = 0;
};

// Requests and responses over a Transport. A request may be executed any number of times, also
// after its call has failed, so every handler is idempotent.
//
// A handler that cannot answer yet simply waits. Its callers probe the process, once per peer and
// not per call, and keep waiting while it replies. See journal/exchange.md.
class Rpc {
 public:
  template <typename Request>
  using Handler = std::function<Task<Reply<Request>>(Message<Request>)>;

  Rpc(Runtime& runtime, Transport& transport);

  // From now on, calls from other clusters are ignored.
  void SetClusterId(uint64_t cluster_id) { cluster_id_ = cluster_id; }
  // Instead, such a call is served if `check` accepts its cluster id, and otherwise gets the error.
  void CheckOtherClusters(std::function<Status(uint64_t)> check) {
    check_other_cluster_ = std::move(check);
  }
  // This process's calls of this type name no cluster, so a process of any cluster serves them.
  template <typename Request>
  void AllowOtherClusters() {
    cross_cluster_methods_.insert(GetMethod<Request>());
  }

  template <typename Request>
  void Serve(Handler<Request> handler) {
    handlers_[GetMethod<Request>()] = [handler = std::move(handler)](RawMessage raw) {
      return InvokeHandler<Request>(handler, std::move(raw));
    };
  }

  // Tries `peers` in order, suspected ones last, and returns the first success or the last error.
  // Cancels the attempts that are still pending then. A request or response that exceeds the limits
  // of a frame is Invalid.
  template <typename Request>
  Task<Reply<Request>> CallAny(std::vector<std::string> peers, Request request,
                               CallTimeouts timeouts, std::vector<Bytes> payloads = {}) {
    RawMessage raw{request.SerializeAsString(), std::move(payloads)};
    BUFTREE_CO_ASSIGN(
        raw, co_await CallAnyRaw(std::move(peers), GetMethod<Request>(), std::move(raw), timeouts));
    co_return Parse<typename Request::Response>(std::move(raw));
  }

  template <typename Request>
  Task<Reply<Request>> Call(std::string peer, Request request, Duration timeout,
                            std::vector<Bytes> payloads = {}) {
    return CallAny({std::move(peer)}, std::move(request), {timeout, timeout}, std::move(payloads));
  }

  // A hint: a recent call of this method to `peer` failed or was hedged, and none has been answered
  // since.
  template <typename Request>
  bool IsSuspected(const std::string& peer) const {
    return health_.IsSuspected(peer, GetMethod<Request>());
  }

  const RpcCounters& GetCounters() const { return counters_; }
  Runtime& runtime() const { return runtime_; }
  Transport& transport() const { return transport_; }

 private:
  using RawMessage = Message<std::string>;

  // The state of one CallAny.
  struct CallGroup {
    CallGroup(Runtime& runtime, std::string_view method, CallTimeouts timeouts)
        : method(method), timeouts(timeouts), changed(runtime) {}

    const std::string_view method;
    const CallTimeouts timeouts;
    Notifier changed;
    // Of its pending attempts.
    std::vector<uint64_t> call_ids;
    Result<RawMessage> result = Status::IOError("no peer is available");
    bool has_error_response = false;
  };

  struct Attempt {
    std::string peer;
    std::shared_ptr<CallGroup> group;
    Time start_time{};
    // Only a small request is sent again: a probe may overtake a large one.
    std::optional<Frame> small_request;
    // A later large request has been answered, so this one may be lost.
    bool is_overtaken = false;
    // When the event loop has caught up with the frames that arrived during the peer's silence.
    std::optional<Time> recheck_time;
  };

  template <typename Request>
  static std::string_view GetMethod() {
    return Request::descriptor()->name();
  }

  template <typename Body>
  static RawMessage Serialize(Message<Body> message) {
    return {message.body.SerializeAsString(), std::move(message.payloads)};
  }

  template <typename Body>
  static Result<Message<Body>> Parse(RawMessage raw) {
    Message<Body> message{.payloads = std::move(raw.payloads), .caller = std::move(raw.caller)};
    if (!message.body.ParseFromString(raw.body)) {
      return MakeCorruption("malformed ", GetMethod<Body>(), " message");
    }
    return message;
  }

  template <typename Request>
  static Task<Result<RawMessage>> InvokeHandler(const Handler<Request>& handler, RawMessage raw) {
    BUFTREE_CO_ASSIGN(auto request, Parse<Request>(std::move(raw)));
    BUFTREE_CO_ASSIGN(auto response, co_await handler(std::move(request)));
    co_return Serialize(std::move(response));
  }

  Task<Result<RawMessage>> CallAnyRaw(std::vector<std::string> peers, std::string_view method,
                                      RawMessage request, CallTimeouts timeouts);
  Result<uint64_t> StartAttempt(const std::string& peer, const RawMessage& request,
                                const std::shared_ptr<CallGroup>& group);
  // Probes the attempt's peer, or fails the attempt, if that is due. Returns the next such time.
  Time CheckAttempt(uint64_t call_id, bool has_substitute);
  // Returns Time::min() if the next peer should be tried, and otherwise when to check again.
  // `loop_lag` is how late the last timer fired.
  Time CheckHedge(Attempt& attempt, Duration loop_lag);
  void FinishAttempt(uint64_t call_id, Result<RawMessage> result);
  void FailAttempt(uint64_t call_id, const Status& reason);
  void CancelAttempt(uint64_t call_id);
  // Restarts the timeouts of the large requests to `peer` that follow `answered_id`, or of all.
  void RecordTransferProgress(const std::string& peer, std::optional<uint64_t> answered_id);
  void SendProbe(const std::string& peer);
  bool IsFromOtherCluster(const wire::RpcEnvelope& envelope) const;
  void HandleFrame(const std::string& peer, Frame frame);
  void HandleResponse(wire::RpcEnvelope envelope, std::vector<Bytes> payloads);
  void HandleProbe(const std::string& peer, const wire::RpcEnvelope& probe);
  void HandleDisconnect(const std::string& peer);
  Task<> HandleRequest(std::string peer, wire::RpcEnvelope envelope, std::vector<Bytes> payloads);

  Runtime& runtime_;
  Transport& transport_;
  uint64_t cluster_id_ = 0;
  std::function<Status(uint64_t)> check_other_cluster_;
  std::set<std::string_view> cross_cluster_methods_;
  // Starts at a random value, so that a response to an earlier process matches no call.
  uint64_t next_call_id_;
  std::map<std::string_view, std::function<Task<Result<RawMessage>>(RawMessage)>> handlers_;
  std::map<uint64_t, Attempt> attempts_;
  std::map<std::string, std::set<uint64_t>> call_ids_by_peer_;
  PeerHealth health_;
  HeldRequests held_requests_;
  RpcCounters counters_;
  TaskScope scope_;
};

}  // namespace buftree
