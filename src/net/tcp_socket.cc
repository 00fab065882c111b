#include "net/tcp_socket.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <exception>
#include <format>
#include <system_error>
#include <utility>
#include <vector>

#include <asio/awaitable.hpp>
#include <asio/cancel_after.hpp>
#include <asio/co_spawn.hpp>
#include <asio/connect.hpp>
#include <asio/post.hpp>

#include "base/parse_number.h"
#include "net/name_resolver.h"
#include "net/tls_stream.h"

namespace buftree {
namespace {

using asio::ip::tcp;
using SocketTask = asio::awaitable<Result<EstablishedSocket>>;

// Keeps unsent data in the accounted send queue instead of kernel memory.
constexpr int kMaxUnsentKernelBytes = 256 * kKiB;

void ThrowIfFailed(int result) {
  if (result != 0) throw std::system_error(errno, std::generic_category());
}

// A child process must not keep a port or a connection open.
void SetCloseOnExec(int descriptor) { ThrowIfFailed(fcntl(descriptor, F_SETFD, FD_CLOEXEC)); }

void ConfigureSocket(Socket& socket, const SocketTimeouts& timeouts) {
  const auto set_option = [&](int level, int name, int value) {
    ThrowIfFailed(setsockopt(socket.native_handle(), level, name, &value, sizeof(value)));
  };
  SetCloseOnExec(socket.native_handle());
  // There are no keepalives, whose packets would outnumber a large cluster's own. See
  // journal/scale.md.
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, timeouts.silence / std::chrono::milliseconds(1));
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentKernelBytes);
}

// Makes `method` an operation that a coroutine can await. Cancelling it closes `stream`.
template <typename Signature, typename Method, typename... Arguments>
auto CallStream(ByteStream& stream, Method method, Arguments... arguments) {
  return asio::async_initiate<Signature>(
      [=, &stream](auto handler) {
        asio::get_associated_cancellation_slot(handler).assign(
            [&stream](asio::cancellation_type) { stream.Close(); });
        (stream.*method)(arguments..., std::move(handler));
      },
      asio::deferred);
}

SocketTask ExchangeHandshakes(std::unique_ptr<ByteStream> stream, Handshake handshake) {
  using Transfer = void(asio::error_code, size_t);
  const Status start_status = co_await CallStream<void(Status)>(*stream, &ByteStream::Start);
  if (!start_status.ok()) co_return start_status;
  Handshake peer_handshake;
  co_await CallStream<Transfer>(*stream, &ByteStream::Write,
                                asio::buffer(&handshake, sizeof(handshake)));
  co_await CallStream<Transfer>(*stream, &ByteStream::Read,
                                asio::buffer(&peer_handshake, sizeof(peer_handshake)));
  using enum Handshake::Role;
  const Status status =
      ValidateHandshake(peer_handshake, handshake.role == kClient ? kServer : kClient);
  if (!status.ok()) co_return status;
  co_return EstablishedSocket{std::move(stream), peer_handshake};
}

SocketTask SetUpAcceptedSocket(Socket socket, SocketTimeouts timeouts, TlsContext tls) {
  ConfigureSocket(socket, timeouts);
  co_return co_await ExchangeHandshakes(MakeAcceptedStream(std::move(socket), tls), Handshake{});
}

SocketTask ResolveAndConnect(Socket socket, NameResolver& resolver, std::string address,
                             Handshake handshake, SocketTimeouts timeouts, TlsContext tls,
                             Callback on_connected) {
  const Result<HostPort> target = HostPort::Parse(address);
  if (!target.ok()) co_return target.status();
  asio::error_code parse_error;
  std::vector endpoints{
      tcp::endpoint(asio::ip::make_address(target->host, parse_error), target->port)};
  if (parse_error) {
    const Result<NameResolver::Addresses> addresses = co_await resolver.ResolveName(target->host);
    if (!addresses.ok()) co_return addresses.status();
    endpoints.clear();
    for (const asio::ip::address& host : *addresses) endpoints.emplace_back(host, target->port);
  }
  co_await asio::async_connect(socket, endpoints);
  on_connected();
  ConfigureSocket(socket, timeouts);
  co_return co_await ExchangeHandshakes(MakeConnectedStream(std::move(socket), tls, target->host),
                                        handshake);
}

// Asio reports the errors of a coroutine as exceptions.
asio::awaitable<void> RunAndReport(asio::any_io_executor executor, SocketTask task,
                                   SocketCallback on_done) {
  Result<EstablishedSocket> result;
  try {
    result = co_await std::move(task);
  } catch (const std::system_error& error) {
    const bool is_timeout = error.code() == asio::error::operation_aborted;
    result = Status::IOError(is_timeout ? "connection set-up timed out" : error.code().message());
  }
  // co_spawn may run the task inside its caller, and the task may fail without suspending.
  asio::post(executor, [on_done = std::move(on_done), result = std::move(result)]() mutable {
    on_done(std::move(result));
  });
}

void SpawnWithTimeout(const asio::any_io_executor& executor, SocketTask task, Duration timeout,
                      SocketCallback on_done) {
  asio::co_spawn(executor, RunAndReport(executor, std::move(task), std::move(on_done)),
                 asio::cancel_after(timeout, [](const std::exception_ptr& exception) {
                   if (exception) std::rethrow_exception(exception);
                 }));
}

}  // namespace

Result<HostPort> HostPort::Parse(const std::string& address) {
  const size_t colon = address.rfind(':');
  if (colon != std::string::npos) {
    std::string host = address.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    const std::optional port = ParseNumber<uint16_t>(address.substr(colon + 1));
    if (port && !host.empty()) return HostPort{.host = std::move(host), .port = *port};
  }
  return Status::Invalid("invalid address '", address, "', expected HOST:PORT");
}

std::string HostPort::ToString() const {
  return host.contains(':') ? std::format("[{}]:{}", host, port) : std::format("{}:{}", host, port);
}

Result<tcp::acceptor> OpenListener(asio::io_context& context, const HostPort& address,
                                   bool allows_remote_peers) {
  try {
    const auto entries = tcp::resolver(context).resolve(address.host, std::to_string(address.port));
    const tcp::endpoint endpoint = entries.begin()->endpoint();
    if (!allows_remote_peers && !endpoint.address().is_loopback()) {
      return Status::Invalid("refusing to listen on ", address.ToString(),
                             ", which is not a loopback address, without TLS. Give the credentials "
                             "that `buftree credentials` makes, or --insecure to let anyone on the "
                             "network read and change all data");
    }
    tcp::acceptor acceptor(context, endpoint, /*reuse_addr=*/true);
    SetCloseOnExec(acceptor.native_handle());
    return acceptor;
  } catch (const std::system_error& error) {
    return Status::IOError("cannot listen on ", address.ToString(), ": ", error.code().message());
  }
}

void ConnectSocket(asio::io_context& context, const std::string& address,
                   const Handshake& handshake, const SocketTimeouts& timeouts,
                   const TlsContext& tls, SocketCallback on_done, Callback on_connected) {
  SpawnWithTimeout(context.get_executor(),
                   ResolveAndConnect(Socket(context), asio::use_service<NameResolver>(context),
                                     address, handshake, timeouts, tls, std::move(on_connected)),
                   timeouts.connect, std::move(on_done));
}

void AcceptHandshake(Socket socket, const SocketTimeouts& timeouts, const TlsContext& tls,
                     SocketCallback on_done) {
  const asio::any_io_executor executor = socket.get_executor();
  SpawnWithTimeout(executor, SetUpAcceptedSocket(std::move(socket), timeouts, tls),
                   timeouts.connect, std::move(on_done));
}

}  // namespace buftree
