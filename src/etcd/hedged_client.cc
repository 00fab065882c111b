#include "etcd/hedged_client.h"

#include <algorithm>
#include <list>
#include <set>

#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/impl/proto_utils.h>

#include "base/check.h"

namespace buftree {
namespace {

using Clock = std::chrono::steady_clock;
using google::protobuf::Message;

// A follower forwards a request to its leader and does not repeat it after an election, so asking
// each endpoint once is not enough. See journal/etcd.md.
constexpr std::chrono::milliseconds kHedgeInterval(100);

std::shared_ptr<grpc::ChannelCredentials> MakeChannelCredentials(
    const std::optional<HostCredentials>& credentials) {
  if (!credentials) return grpc::InsecureChannelCredentials();
  return grpc::SslCredentials({.pem_root_certs = credentials->authorities,
                               .pem_private_key = credentials->key_pair.private_key,
                               .pem_cert_chain = credentials->key_pair.certificate});
}

std::shared_ptr<grpc::Channel> CreateChannel(const std::string& endpoint,
                                             const std::optional<HostCredentials>& credentials) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kMaxGrpcResponseBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 100);
  // By default a replaced machine's new IP address is not seen for 30 s.
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 1000);
  // Despite its name, this is the connection timeout.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 3000);
  // etcd closes connections that ping more often than every 5 s.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 10'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 5000);
  // The wait for the acknowledgement of a ping, which would otherwise be 60 s.
  arguments.SetInt("grpc.http2.ping_timeout_ms", 5000);
  return grpc::CreateCustomChannel(endpoint, MakeChannelCredentials(credentials), arguments);
}

// The concurrent attempts of one call. Cancels the unfinished ones when destroyed.
class AttemptSet {
 public:
  struct Attempt {
    size_t endpoint_index = 0;
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<Message>> reader;
    std::unique_ptr<Message> response;
    grpc::Status status;
  };

  ~AttemptSet() {
    for (Attempt& attempt : attempts_) attempt.context.TryCancel();
    queue_.Shutdown();
    void* tag = nullptr;
    bool is_ok = false;
    while (queue_.Next(&tag, &is_ok)) {
    }
  }

  void StartAttempt(size_t endpoint_index, const std::shared_ptr<grpc::Channel>& channel,
                    const std::string& method, const Message& request, const Message& prototype) {
    Attempt& attempt = attempts_.emplace_back();
    attempt.endpoint_index = endpoint_index;
    attempt.response.reset(prototype.New());
    attempt.reader = grpc::TemplatedGenericStub<Message, Message>(channel).PrepareUnaryCall(
        &attempt.context, method, request, &queue_);
    attempt.reader->StartCall();
    attempt.reader->Finish(attempt.response.get(), &attempt.status, &attempt);
  }

  // Returns null if no attempt finishes within `timeout`.
  Attempt* WaitForAttempt(Duration timeout) {
    const gpr_timespec deadline = gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                                               gpr_time_from_micros(timeout.count(), GPR_TIMESPAN));
    void* tag = nullptr;
    bool is_ok = false;
    const bool has_event = queue_.AsyncNext(&tag, &is_ok, deadline) == queue_.GOT_EVENT;
    return has_event ? static_cast<Attempt*>(tag) : nullptr;
  }

 private:
  grpc::CompletionQueue queue_;
  std::list<Attempt> attempts_;
};

}  // namespace

HedgedClient::HedgedClient(std::vector<std::string> endpoints, std::stop_token stop_token,
                           const std::optional<HostCredentials>& credentials)
    : endpoints_(std::move(endpoints)), stop_token_(std::move(stop_token)) {
  BUFTREE_CHECK(!endpoints_.empty());
  for (const std::string& endpoint : endpoints_) {
    channels_.push_back(CreateChannel(endpoint, credentials));
  }
}

Status HedgedClient::CallInto(const std::string& method, const Message& request,
                              const std::function<Status(const Message&)>& check,
                              const CallOptions& options, Message& response) {
  const Clock::time_point deadline = Clock::now() + options.timeout;
  Clock::time_point hedge_time = Clock::now();
  size_t next_index = preferred_index_;
  size_t failure_count = 0;
  Status error = Status::IOError(method, " timed out");
  Status rejection;
  std::set<size_t> rejected_indexes;
  AttemptSet attempts;
  for (auto now = Clock::now(); now < deadline && !stop_token_.stop_requested();
       now = Clock::now()) {
    if (now >= hedge_time) {
      while (rejected_indexes.contains(next_index % channels_.size())) ++next_index;
      const size_t index = next_index++ % channels_.size();
      attempts.StartAttempt(index, channels_[index], method, request, response);
      hedge_time = options.is_hedged ? now + kHedgeInterval : deadline;
    }
    AttemptSet::Attempt* attempt = attempts.WaitForAttempt(
        std::chrono::ceil<Duration>(std::min({hedge_time, deadline, now + kHedgeInterval}) - now));
    if (attempt == nullptr || rejected_indexes.contains(attempt->endpoint_index)) continue;
    if (attempt->status.ok()) {
      rejection = check(*attempt->response);
      if (!rejection.ok()) {
        rejected_indexes.insert(attempt->endpoint_index);
        if (!options.is_hedged || rejected_indexes.size() == channels_.size()) break;
        hedge_time = now;
        continue;
      }
      preferred_index_ = attempt->endpoint_index;
      response.GetReflection()->Swap(&response, attempt->response.get());
      return Status::OK();
    }
    error = Status::IOError(method, " failed at ", endpoints_[attempt->endpoint_index], ": ",
                            attempt->status.error_message());
    // etcd uses this code too, for a member that lags and for a write that exceeds its quota. It
    // applies the latter nevertheless.
    if (attempt->status.error_code() == grpc::RESOURCE_EXHAUSTED &&
        !attempt->status.error_message().starts_with("etcdserver:")) {
      return MakeRefusal(error.message());
    }
    if (!options.is_hedged) return error;
    // Pauses only after as many failures as there are endpoints.
    if (++failure_count % (channels_.size() - rejected_indexes.size()) != 0) hedge_time = now;
  }
  return rejection.ok() ? error : rejection;
}

}  // namespace buftree
