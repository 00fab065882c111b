#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/runtime.h"
#include "base/status.h"
#include "base/task.h"
#include "net/rpc.pb.h"
#include "net/transport.h"

namespace buftree {

// A protobuf message with bulk data that is not copied through it.
template <typename Body>
struct Message {
  Body body;
  std::vector<Bytes> payloads;
};

// Each request type names its response type `Response`.
template <typename Request>
using Reply = Result<Message<typename Request::Response>>;

struct CallTimeouts {
  // The next peer is tried after this long, without abandoning earlier ones.
  Duration hedge;
  // For each peer.
  Duration call;
};

// Requests and responses over a Transport. A request may be executed any number of times, also
// after its call has failed, so every handler is idempotent.
class Rpc {
 public:
  template <typename Request>
  using Handler = std::function<Task<Reply<Request>>(Message<Request>)>;

  Rpc(Runtime& runtime, Transport& transport);

  // From now on, frames from other clusters are ignored.
  void SetClusterId(uint64_t cluster_id) { cluster_id_ = cluster_id; }

  template <typename Request>
  void Serve(Handler<Request> handler) {
    handlers_[GetMethod<Request>()] = [handler = std::move(handler)](RawMessage raw) {
      return InvokeHandler<Request>(handler, std::move(raw));
    };
  }

  // Tries `peers` in order, suspected ones last, and returns the first success or the last error.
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

  // A hint: `peer` recently missed a timeout or lost its connection, and has not answered since.
  bool IsSuspected(const std::string& peer) const;
  void Suspect(const std::string& peer);

  Runtime& runtime() const { return runtime_; }
  Transport& transport() const { return transport_; }

 private:
  using RawMessage = Message<std::string>;

  // The state of one CallAny, shared by its calls.
  struct CallGroup {
    explicit CallGroup(Runtime& runtime) : changed(runtime) {}

    Notifier changed;
    size_t pending_count = 0;
    Result<RawMessage> result = Status::IOError("no peer is available");
  };

  struct PendingCall {
    std::string peer;
    std::weak_ptr<CallGroup> group;
  };

  template <typename Request>
  static std::string GetMethod() {
    return std::string(Request::descriptor()->name());
  }

  template <typename Body>
  static RawMessage Serialize(Message<Body> message) {
    return {message.body.SerializeAsString(), std::move(message.payloads)};
  }

  template <typename Body>
  static Result<Message<Body>> Parse(RawMessage raw) {
    Message<Body> message{.payloads = std::move(raw.payloads)};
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

  Task<Result<RawMessage>> CallAnyRaw(std::vector<std::string> peers, std::string method,
                                      RawMessage request, CallTimeouts timeouts);
  void StartCall(const std::string& peer, const std::string& method, const RawMessage& request,
                 Duration timeout, const std::shared_ptr<CallGroup>& group);
  void FinishCall(uint64_t call_id, Result<RawMessage> result, bool is_answered);
  void HandleFrame(const std::string& peer, Frame frame);
  void HandleDisconnect(const std::string& peer);
  Task<> HandleRequest(std::string peer, wire::RpcEnvelope envelope, std::vector<Bytes> payloads);

  Runtime& runtime_;
  Transport& transport_;
  uint64_t cluster_id_ = 0;
  // Starts at a random value, so that a response to an earlier process matches no call.
  uint64_t next_call_id_;
  std::map<std::string, std::function<Task<Result<RawMessage>>(RawMessage)>> handlers_;
  std::map<uint64_t, PendingCall> pending_calls_;
  std::map<std::string, Time> suspicion_end_times_;
  TaskScope scope_;
};

}  // namespace buftree
