#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include <google/protobuf/message.h>

#include "base/bytes.h"
#include "base/runtime.h"
#include "base/status.h"
#include "security/credentials.h"

namespace grpc {
class Channel;
}

namespace buftree {

constexpr size_t kMaxGrpcResponseBytes = 8 * kMiB;

struct CallOptions {
  Duration timeout = std::chrono::seconds(3);
  // If set, the request is sent again, to the next endpoint, after each failure or silence, and so
  // may be executed several times. Otherwise it is sent once.
  bool is_hedged = true;
};

// Makes blocking unary gRPC calls to any of several equivalent servers, starting with the one that
// answered last. Thread-safe.
class HedgedClient {
 public:
  // Each endpoint is "host:port". Calls fail within about 100 ms of a request on `stop_token`.
  // With `credentials`, connections use mutual TLS. REQUIRES: `endpoints` is not empty.
  explicit HedgedClient(std::vector<std::string> endpoints, std::stop_token stop_token = {},
                        const std::optional<HostCredentials>& credentials = {});

  // `method` is "/package.Service/Method". Returns a refusal if the response would exceed
  // kMaxGrpcResponseBytes.
  template <typename Response>
  Result<Response> Call(const std::string& method, const google::protobuf::Message& request,
                        const CallOptions& options = {}) {
    return CallUntilAccepted<Response>(
        method, request, [](const Response&) { return Status::OK(); }, options);
  }

  // As Call, but returns only a response that passes `check`, which sees at most one per endpoint.
  // If none does, returns the last error of `check`.
  template <typename Response>
  Result<Response> CallUntilAccepted(const std::string& method,
                                     const google::protobuf::Message& request,
                                     const std::function<Status(const Response&)>& check,
                                     const CallOptions& options = {}) {
    Response response;
    const auto check_message = [&](const google::protobuf::Message& message) {
      return check(static_cast<const Response&>(message));
    };
    ARROW_RETURN_NOT_OK(CallInto(method, request, check_message, options, response));
    return response;
  }

 private:
  Status CallInto(const std::string& method, const google::protobuf::Message& request,
                  const std::function<Status(const google::protobuf::Message&)>& check,
                  const CallOptions& options, google::protobuf::Message& response);

  std::vector<std::string> endpoints_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;
  std::stop_token stop_token_;
  std::atomic<size_t> preferred_index_ = 0;
};

}  // namespace buftree
