#include "client/gateway_pool.h"

#include <optional>
#include <random>
#include <utility>

#include <arrow/flight/client_middleware.h>

#include "base/bytes.h"
#include "base/error_reason.h"

namespace buftree {
namespace {

namespace flight = arrow::flight;
using std::chrono::milliseconds;
using std::chrono::steady_clock;

constexpr milliseconds kSilenceTimeout(550);
constexpr milliseconds kLongSilenceTimeout(5000);
constexpr int kFailuresBeforeLongTimeout = 3;
constexpr milliseconds kExclusionTime(3000);
// Longer, because each refusal of such a gateway takes 10 s.
constexpr milliseconds kCutOffExclusionTime(30'000);
constexpr flight::TimeoutDuration kUnaryCallTimeout(30);
constexpr int kStreamWindowBytes = 4 * kMiB;

// Adds the token to every call.
class TokenSender final : public flight::ClientMiddlewareFactory, public flight::ClientMiddleware {
 public:
  explicit TokenSender(std::string token) : token_(std::move(token)) {}

  void StartCall(const flight::CallInfo&, std::unique_ptr<ClientMiddleware>* middleware) override {
    *middleware = std::make_unique<TokenSender>(token_);
  }

 private:
  void SendingHeaders(flight::AddCallHeaders* headers) override {
    headers->AddHeader("authorization", "Bearer " + token_);
  }
  void ReceivedHeaders(const flight::CallHeaders&) override {}
  void CallCompleted(const Status&) override {}

  const std::string token_;
};

// Flight cannot cancel a blocked DoPut, so silence is detected by HTTP/2 pings. See
// journal/client-failure-detection.md.
flight::FlightClientOptions MakeFlightOptions(milliseconds silence_timeout,
                                              const std::optional<ClientCredentials>& credentials) {
  const int timeout = static_cast<int>(silence_timeout.count());
  const int ping_delay = timeout * 3 / 11;
  auto options = flight::FlightClientOptions::Defaults();
  options.generic_options = {
      {"grpc.keepalive_time_ms", ping_delay},
      {"grpc.keepalive_timeout_ms", timeout - ping_delay},
      {"grpc.http2.ping_timeout_ms", timeout - ping_delay},
      {"grpc.http2.max_pings_without_data", 0},
      // Bandwidth probes are pings too, and would delay the others. The window is fixed instead.
      {"grpc.http2.bdp_probe", 0},
      {"grpc.http2.lookahead_bytes", kStreamWindowBytes},
      // gRPC uses this as the timeout of a connection attempt.
      {"grpc.min_reconnect_backoff_ms", timeout},
      {"grpc.max_reconnect_backoff_ms", 500},
      {"grpc.enable_http_proxy", 0},
  };
  if (credentials) {
    options.tls_root_certs = credentials->authorities;
    options.middleware = {std::make_shared<TokenSender>(credentials->token)};
  }
  return options;
}

// Removes the text that Flight adds around an error message.
std::string_view UnwrapMessage(std::string_view message) {
  constexpr std::string_view kPrefixEnd = "with message: ";
  if (message.starts_with("Flight ") || message.starts_with("gRPC ")) {
    const size_t index = message.find(kPrefixEnd);
    if (index != std::string_view::npos) message.remove_prefix(index + kPrefixEnd.size());
  }
  for (const std::string_view suffix : {". gRPC client debug context", ". Client context: "}) {
    message = message.substr(0, message.rfind(suffix));
  }
  return message;
}

std::optional<Status> ParseGatewayError(std::string_view message) {
  const size_t colon_index = message.find(": ");
  if (colon_index == std::string_view::npos) return std::nullopt;
  const std::string_view error_class = message.substr(0, colon_index);
  const std::string_view text = message.substr(colon_index + 2);
  if (error_class == "invalid" || error_class == "denied") return Status::Invalid(text);
  if (error_class == "refused") return MakeRefusal(text);
  if (error_class == "unknown") return MakeUnknownOutcome(text);
  if (error_class == "failed") return Status::IOError(text);
  return std::nullopt;
}

// Removes the reason's code from the end of `message`, where Flight puts an error's detail.
ErrorReason ExtractReason(std::string_view& message) {
  constexpr std::string_view kSeparator = ". Detail: ";
  const size_t index = message.rfind(kSeparator);
  if (index == std::string_view::npos) return ErrorReason::kNone;
  const ErrorReason reason = ParseReason(message.substr(index + kSeparator.size()));
  if (reason != ErrorReason::kNone) message = message.substr(0, index);
  return reason;
}

}  // namespace

Result<std::unique_ptr<GatewayConnection>> GatewayConnection::Make(
    const std::string& address, milliseconds silence_timeout,
    const std::optional<ClientCredentials>& credentials) {
  const auto location =
      flight::Location::Parse((credentials ? "grpc+tls://" : "grpc+tcp://") + address);
  if (!location.ok() || !address.contains(':')) {
    return Status::Invalid("gateway address '", address, "' is not of the form host:port");
  }
  std::unique_ptr<GatewayConnection> connection(new GatewayConnection());
  connection->address_ = address;
  connection->uses_tls_ = credentials.has_value();
  ARROW_ASSIGN_OR_RAISE(
      connection->flight_client_,
      flight::FlightClient::Connect(*location, MakeFlightOptions(silence_timeout, credentials)));
  return connection;
}

Result<nlohmann::json> GatewayConnection::CallAction(const std::string& type,
                                                     const nlohmann::json& body) {
  const std::string text = SerializeJson(body);
  if (text != body.dump(-1, ' ', false, nlohmann::json::error_handler_t::ignore)) {
    return Status::Invalid("a name is not valid UTF-8: ", text);
  }
  const flight::Action action(type, MakeBytes(text));
  ARROW_ASSIGN_OR_RAISE(const auto replies,
                        TranslateError(flight_client_->DoAction(GetUnaryCallOptions(), action)));
  ARROW_ASSIGN_OR_RAISE(const auto reply, TranslateError(replies->Next()));
  ARROW_RETURN_NOT_OK(TranslateError(replies->Drain()));
  if (reply == nullptr || reply->body == nullptr) {
    return MakeUnknownOutcome("gateway ", address_, " sent no reply to ", type);
  }
  return ParseReply(ViewBytes(reply->body));
}

Status GatewayConnection::TranslateError(const Status& flight_status) {
  if (flight_status.ok()) return flight_status;
  std::string_view message = UnwrapMessage(flight_status.message());
  const ErrorReason reason = ExtractReason(message);
  if (auto error = ParseGatewayError(message)) {
    if (reason == ErrorReason::kGatewayCutOff) {
      exclusion_end_time_ = steady_clock::now() + kCutOffExclusionTime;
    }
    return AttachReason(reason, *error);
  }
  if (!flight_status.IsCancelled()) exclusion_end_time_ = steady_clock::now() + kExclusionTime;
  const bool may_need_tls = !uses_tls_ && !message.contains("Connection refused");
  return MakeUnknownOutcome("gateway ", address_, " is unreachable (", message, ")",
                            may_need_tls ? "; if it uses TLS, give --credentials" : "");
}

bool GatewayConnection::HasFailedRecently() const {
  return steady_clock::now() < exclusion_end_time_.load();
}

Result<std::shared_ptr<GatewayPool>> GatewayPool::Make(const std::vector<std::string>& addresses,
                                                       const ClientOptions& options) {
  if (addresses.empty()) return Status::Invalid("no gateway address is given");
  std::shared_ptr<GatewayPool> pool(new GatewayPool());
  pool->options_ = options;
  for (const std::string& address : addresses) {
    ARROW_ASSIGN_OR_RAISE(pool->connections_.emplace_back(),
                          GatewayConnection::Make(address, kSilenceTimeout, options.credentials));
    ARROW_ASSIGN_OR_RAISE(
        pool->long_timeout_connections_.emplace_back(),
        GatewayConnection::Make(address, kLongSilenceTimeout, options.credentials));
  }
  // Short-lived clients must not all use the first gateway.
  const size_t first_index = std::random_device()();
  for (auto& next_index : pool->next_indices_) next_index = first_index;
  return pool;
}

GatewayConnection& GatewayPool::SelectGateway(Rotation rotation, const RetryPolicy& retry_policy) {
  auto& next_index = next_indices_[std::to_underlying(rotation)];
  const auto has_failed = [&](size_t index) {
    return connections_[index]->HasFailedRecently() ||
           long_timeout_connections_[index]->HasFailedRecently();
  };
  // If every gateway has failed, this advances by one more than a full rotation.
  size_t index = next_index++ % gateway_count();
  for (size_t count = 0; count < gateway_count() && has_failed(index); ++count) {
    index = next_index++ % gateway_count();
  }
  const bool needs_long_timeout =
      rotation == Rotation::kResults || retry_policy.failure_count() >= kFailuresBeforeLongTimeout;
  return *(needs_long_timeout ? long_timeout_connections_ : connections_)[index];
}

Result<nlohmann::json> GatewayPool::CallAction(const std::string& type,
                                               const nlohmann::json& body) {
  RetryPolicy retry_policy = MakeRetryPolicy();
  bool may_be_applied = false;
  while (true) {
    if (options_.check_addresses && !has_reply_) ARROW_RETURN_NOT_OK(options_.check_addresses());
    auto reply = SelectGateway(Rotation::kActions, retry_policy).CallAction(type, body);
    if (reply.ok() && !has_reply_) {
      // Another cluster may have taken the addresses since that check. A read precedes each change.
      if (options_.check_addresses) ARROW_RETURN_NOT_OK(options_.check_addresses());
      has_reply_ = true;
    }
    if (reply.ok() || reply.status().IsInvalid()) return reply;
    may_be_applied |= IsUnknownOutcome(reply.status());
    if (!retry_policy.WaitForRetry(reply.status())) {
      return may_be_applied ? MakeUnknownOutcome(reply.status().message()) : reply.status();
    }
  }
}

void GatewayPool::CallCleanupAction(const std::string& type, const nlohmann::json& body) {
  for (int count = 0; count < 2; ++count) {
    if (SelectGateway(Rotation::kActions, MakeRetryPolicy()).CallAction(type, body).ok()) return;
  }
}

flight::FlightCallOptions GetUnaryCallOptions() {
  flight::FlightCallOptions options;
  options.timeout = kUnaryCallTimeout;
  return options;
}

flight::FlightCallOptions GetStreamCallOptions() {
  flight::FlightCallOptions options;
  options.read_options.use_threads = false;
  options.read_options.ensure_alignment = arrow::ipc::Alignment::kDataTypeSpecificAlignment;
  return options;
}

std::string SerializeJson(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Result<nlohmann::json> ParseReply(std::string_view text) {
  if (text.empty()) return nlohmann::json::object();
  auto reply = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object()) return MakeCorruption("the gateway's reply is not a JSON object");
  return reply;
}

}  // namespace buftree
