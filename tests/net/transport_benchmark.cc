// Measures the TCP transport between two event loops over loopback. See docs/internals/log.md. With
// a host directory of `buftree credentials` as its argument, it uses TLS.

#include <algorithm>
#include <format>
#include <iostream>
#include <thread>

#include "io/resource_usage.h"
#include "net/tcp_transport.h"

namespace buftree {
namespace {

constexpr int kSeconds = 3;

// Keeps `window` frames with `payload_bytes` in flight, each acknowledged by a small frame, beside
// one small frame whose round trip is timed.
void MeasureTransport(size_t payload_bytes, int window, const TlsContext& tls) {
  AsioRuntime client_runtime;
  AsioRuntime server_runtime;
  const auto client = OpenTcpTransport(client_runtime, {.tls = tls}).ValueOrDie();
  const auto server = OpenTcpTransport(server_runtime, {.tls = tls}).ValueOrDie();
  server->SetHandlers(
      {[&](const std::string& peer, const Frame& frame) { server->Send(peer, {frame.header}); }});

  const Frame data_frame{"data", {MakeBytes(std::string(payload_bytes, 'x'))}};
  size_t frame_count = 0;
  std::vector<Duration> round_trips;
  Time ping_time = client_runtime.GetTime();
  client->SetHandlers({[&](const std::string& peer, const Frame& frame) {
    if (frame.header == data_frame.header) {
      ++frame_count;
      client->Send(peer, data_frame);
    } else {
      const Time now = client_runtime.GetTime();
      round_trips.push_back(now - std::exchange(ping_time, now));
      client->Send(peer, frame);
    }
  }});
  client->Send(server->GetAddress(), {"ping"});
  for (int index = 0; index < window; ++index) client->Send(server->GetAddress(), data_frame);

  const uint64_t start_microseconds = MeasureResourceUsage().cpu_microseconds;
  const std::jthread server_thread([&] { server_runtime.Run(); });
  client_runtime.Schedule(std::chrono::seconds(kSeconds), [&] { client_runtime.Stop(); });
  client_runtime.Run();
  server_runtime.Stop();

  std::ranges::sort(round_trips);
  std::cout << std::format(
      "{} B, window {}: {} frames/s, {} MiB/s, {:.2f} cores, ping p50 {}, p99 {}\n", payload_bytes,
      window, frame_count / kSeconds, frame_count * payload_bytes / kMiB / kSeconds,
      (MeasureResourceUsage().cpu_microseconds - start_microseconds) / 1e6 / kSeconds,
      round_trips.at(round_trips.size() / 2), round_trips.at(round_trips.size() * 99 / 100));
}

}  // namespace
}  // namespace buftree

int main(int argument_count, char** arguments) {
  buftree::TlsContext tls;
  if (argument_count > 1) {
    tls = *MakeTlsContext(*buftree::HostCredentials::Load(arguments[1]),
                          buftree::TlsPeers::kProcesses);
  }
  buftree::MeasureTransport(0, 0, tls);
  buftree::MeasureTransport(100, 256, tls);
  buftree::MeasureTransport(64 * buftree::kKiB, 64, tls);
  buftree::MeasureTransport(3 * buftree::kMiB, 8, tls);
}
