#include "monitor/monitor_server.h"

#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include <httplib.h>
#include <spdlog/spdlog.h>

#include "cluster/cluster_health.h"
#include "monitor/metrics.h"
#include "monitor/page_files.h"
#include "monitor/status_cache.h"
#include "net/tls_context.h"
#include "security/token_store.h"

namespace buftree {
namespace {

using Clock = std::chrono::steady_clock;
using httplib::Request;
using httplib::Response;
using nlohmann::json;

constexpr char kTextType[] = "text/plain; charset=utf-8";

// Accepts any token of the cluster. Thread-safe.
class TokenGuard {
 public:
  explicit TokenGuard(TokenStore tokens) : tokens_(std::move(tokens)) {}

  bool AdmitRequest(const Request& request, Response& response) {
    const std::scoped_lock lock(mutex_);
    ReloadTokensIfDue();
    if (tokens_.Authenticate(request.get_header_value("Authorization")).ok()) return true;
    response.status = httplib::StatusCode::Unauthorized_401;
    response.set_header("WWW-Authenticate", "Basic realm=\"buftree\"");
    response.set_content("Give a token as the password, or as a bearer token.\n", kTextType);
    return false;
  }

 private:
  void ReloadTokensIfDue() {
    if (Clock::now() < reload_time_) return;
    reload_time_ = Clock::now() + TokenStore::kReloadInterval;
    tokens_.Reload();
  }

  // Keeps the list valid without requests, for one that arrives while the file is being copied.
  void ReloadTokensUntilStopped(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    std::condition_variable_any stopped;
    while (!stop_token.stop_requested()) {
      ReloadTokensIfDue();
      stopped.wait_for(lock, stop_token, TokenStore::kReloadInterval, [] { return false; });
    }
  }

  std::mutex mutex_;
  TokenStore tokens_;
  Clock::time_point reload_time_;
  std::jthread thread_{std::bind_front(&TokenGuard::ReloadTokensUntilStopped, this)};
};

// Without this, any web site could read the status through a DNS name that points at loopback.
bool AdmitLoopbackRequest(const Request& request, Response& response) {
  const std::string header = request.get_header_value("Host");
  const std::string host = HostPort::Parse(header).ValueOr(HostPort{header}).host;
  std::error_code error;
  if (host == "localhost" || asio::ip::make_address(host, error).is_loopback()) return true;
  response.status = httplib::StatusCode::Forbidden_403;
  response.set_content("The Host header must be localhost or a loopback address.\n", kTextType);
  return false;
}

void SetGuard(httplib::Server& server, std::function<bool(const Request&, Response&)> admit) {
  server.set_pre_routing_handler([admit = std::move(admit)](const auto& request, auto& response) {
    using enum httplib::Server::HandlerResponse;
    return admit(request, response) ? Unhandled : Handled;
  });
}

Result<std::unique_ptr<httplib::Server>> CreateGuardedServer(const MonitorOptions& options) {
  if (options.credentials_directory.empty()) {
    auto server = std::make_unique<httplib::Server>();
    if (!options.is_insecure) SetGuard(*server, AdmitLoopbackRequest);
    return server;
  }
  ARROW_ASSIGN_OR_RAISE(const auto credentials,
                        HostCredentials::Load(options.credentials_directory));
  ARROW_ASSIGN_OR_RAISE(TokenStore tokens, TokenStore::Open(credentials));
  Status status = Status::IOError("cannot create a TLS context");
  std::unique_ptr<httplib::Server> server =
      std::make_unique<httplib::SSLServer>([&](httplib::tls::ctx_t context) {
        status = ConfigureTlsContext(static_cast<SSL_CTX*>(context), credentials,
                                     TlsPeers::kHttp1Clients);
        return status.ok();
      });
  ARROW_RETURN_NOT_OK(status);
  SetGuard(*server, std::bind_front(&TokenGuard::AdmitRequest,
                                    std::make_shared<TokenGuard>(std::move(tokens))));
  return server;
}

void ServeStatus(StatusCache& cache, Response& response) {
  Result<json> status = cache.GetStatus();
  json document = {{"error", status.status().message()}};
  if (status.ok()) {
    document = *std::move(status);
    const Health health = AssessHealth(document);
    document["health"] = health.state;
    document["severity"] = std::to_underlying(health.severity);
    document["problems"] = health.problems;
    document["warnings"] = health.warnings;
  } else {
    response.status = httplib::StatusCode::ServiceUnavailable_503;
  }
  response.set_content(document.dump(-1, ' ', false, json::error_handler_t::replace),
                       "application/json");
}

void AddRoutes(httplib::Server& server, StatusCache& cache) {
  server.set_default_headers({
      {"Cache-Control", "no-store"},
      {"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
      {"X-Content-Type-Options", "nosniff"},
  });
  // No request has a body.
  server.set_payload_max_length(1);
  for (const PageFile& file : GetPageFiles()) {
    server.Get(file.url_path, [file](const Request&, Response& response) {
      response.set_content(std::string(file.contents), file.content_type);
    });
  }
  server.Get("/status.json",
             [&cache](const Request&, Response& response) { ServeStatus(cache, response); });
  server.Get("/metrics", [&cache](const Request&, Response& response) {
    response.set_content(FormatMetrics(cache.GetStatus()),
                         "text/plain; version=0.0.4; charset=utf-8");
  });
}

// Applies the rule of the other servers to the address, and returns it in numeric form.
Result<HostPort> CheckListenAddress(const MonitorOptions& options) {
  asio::io_context context;
  const bool allows_remote_peers = options.is_insecure || !options.credentials_directory.empty();
  ARROW_ASSIGN_OR_RAISE(const auto listener,
                        OpenListener(context, options.listen_address, allows_remote_peers));
  const asio::ip::tcp::endpoint endpoint = listener.local_endpoint();
  return HostPort{endpoint.address().to_string(), endpoint.port()};
}

}  // namespace

Status RunMonitorServer(StatusCache::Fetcher fetch_status, const MonitorOptions& options) {
  StatusCache cache(std::move(fetch_status));
  ARROW_ASSIGN_OR_RAISE(const auto server, CreateGuardedServer(options));
  AddRoutes(*server, cache);
  ARROW_ASSIGN_OR_RAISE(const HostPort address, CheckListenAddress(options));
  // The default, SO_REUSEPORT, would let a second monitor share the port.
  server->set_socket_options(
      [](socket_t socket) { httplib::set_socket_opt(socket, SOL_SOCKET, SO_REUSEADDR, 1); });
  if (server->bind_to_port(address.host, address.port)) {
    spdlog::info("serving {}://{}/", options.credentials_directory.empty() ? "http" : "https",
                 HostPort{options.listen_address.host, address.port}.ToString());
    server->listen_after_bind();
  }
  return Status::IOError("cannot listen on ", address.ToString());
}

}  // namespace buftree
