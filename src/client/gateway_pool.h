#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <arrow/flight/client.h>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "client/client.h"
#include "client/retry_policy.h"

namespace buftree {

// One connection to one gateway. Every call on it fails once the gateway has been silent for
// `silence_timeout`, so no call needs a deadline to survive a pause or a partition. Thread-safe.
class GatewayConnection {
 public:
  static Result<std::unique_ptr<GatewayConnection>> Make(
      const std::string& address, std::chrono::milliseconds silence_timeout,
      const std::optional<ClientCredentials>& credentials);

  arrow::flight::FlightClient& flight_client() { return *flight_client_; }

  // Sends one action once. Errors are translated.
  Result<nlohmann::json> CallAction(const std::string& type, const nlohmann::json& body);

  // Maps an error of a Flight call to the classes of base/status.h. An error of the connection is
  // an unknown outcome, and makes the pool avoid this gateway for a while, as does a gateway's
  // report that it is cut off.
  Status TranslateError(const Status& flight_status);

  template <typename Value>
  Result<Value> TranslateError(Result<Value> result) {
    if (result.ok()) return result;
    return TranslateError(result.status());
  }

  bool HasFailedRecently() const;

 private:
  GatewayConnection() = default;

  std::string address_;
  bool uses_tls_ = false;
  std::unique_ptr<arrow::flight::FlightClient> flight_client_;
  std::atomic<std::chrono::steady_clock::time_point> exclusion_end_time_{};
};

// Spreads requests over the gateways. Thread-safe.
class GatewayPool {
 public:
  // Requests of each kind rotate separately, so that each kind is spread evenly.
  enum class Rotation { kActions, kUploads, kStreams, kResults };

  static Result<std::shared_ptr<GatewayPool>> Make(const std::vector<std::string>& addresses,
                                                   const ClientOptions& options);

  // Returns the next gateway that has not failed recently, if there is one. A request that has
  // failed repeatedly gets a connection with a longer silence timeout, so that an overloaded
  // cluster or a slow network still makes progress. So does a result stream, because its
  // successor has every open query evaluated again.
  GatewayConnection& SelectGateway(Rotation rotation, const RetryPolicy& retry_policy);

  // Sends an idempotent action until it succeeds or the retry policy ends. The error is an unknown
  // outcome if any try may have been applied.
  Result<nlohmann::json> CallAction(const std::string& type, const nlohmann::json& body);

  // Sends an action that only frees resources which also expire by themselves. Ignores errors.
  void CallCleanupAction(const std::string& type, const nlohmann::json& body);

  RetryPolicy MakeRetryPolicy() const { return RetryPolicy(options_, gateway_count()); }
  size_t gateway_count() const { return connections_.size(); }

 private:
  GatewayPool() = default;

  ClientOptions options_;
  std::vector<std::unique_ptr<GatewayConnection>> connections_;
  std::vector<std::unique_ptr<GatewayConnection>> long_timeout_connections_;
  std::atomic<size_t> next_indices_[4];
  std::atomic<bool> has_reply_ = false;
};

// Options for calls that return at once, and for calls that stream record batches.
arrow::flight::FlightCallOptions GetUnaryCallOptions();
arrow::flight::FlightCallOptions GetStreamCallOptions();

// Serializes a request. Bytes that are not UTF-8 become U+FFFD.
std::string SerializeJson(const nlohmann::json& value);

// Parses a gateway's JSON object. Empty text is an empty object.
Result<nlohmann::json> ParseReply(std::string_view text);

// Returns a required field of a gateway's reply.
template <typename Value>
Result<Value> GetReplyField(const nlohmann::json& reply, const char* name) {
  try {
    return reply.at(name).get<Value>();
  } catch (const nlohmann::json::exception&) {
    return MakeCorruption("the gateway's reply has no valid field '", name, "'");
  }
}

}  // namespace buftree
