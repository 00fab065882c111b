#include "net/heartbeat_sender.h"

#include <utility>

#include "net/rpc.pb.h"

namespace buftree {

Result<std::unique_ptr<HeartbeatSender>> HeartbeatSender::Start(TcpOptions options,
                                                                std::vector<std::string> peers,
                                                                Duration interval) {
  std::unique_ptr<HeartbeatSender> sender(new HeartbeatSender());
  sender->peers_ = std::move(peers);
  sender->interval_ = interval;
  wire::RpcEnvelope envelope;
  envelope.set_kind(wire::RpcEnvelope::KIND_PROBE_REPLY);
  envelope.set_body(std::exchange(options.advertised_address, {}));
  sender->heartbeat_.header = envelope.SerializeAsString();
  // Nothing calls this transport.
  options.listen_address = TcpOptions().listen_address;
  ARROW_ASSIGN_OR_RAISE(sender->transport_, OpenTcpTransport(sender->runtime_, options));
  sender->transport_->SetHandlers({.on_frame = [](const std::string&, const Frame&) {},
                                   .on_disconnect = [](const std::string&) {}});
  sender->runtime_.Post([self = sender.get()] { self->SendHeartbeats(); });
  sender->thread_ = std::jthread([self = sender.get()] { self->runtime_.Run(); });
  return sender;
}

bool HeartbeatSender::WasSuspendedWithin(Duration duration) const {
  const Time now = runtime_.GetTime();
  const bool is_short = duration < 2 * kMinSuspension;
  // The thread may not have run since the suspension.
  return now - send_time_.load() >= (is_short ? kMinShortSuspension : kMinSuspension) ||
         (is_short ? short_resume_time_ : resume_time_).load() >= now - duration;
}

void HeartbeatSender::SendHeartbeats() {
  const Time now = runtime_.GetTime();
  if (now - send_time_.load() >= kMinSuspension) resume_time_ = now;
  if (now - send_time_.load() >= kMinShortSuspension) short_resume_time_ = now;
  send_time_ = now;
  for (const std::string& peer : peers_) transport_->Send(peer, heartbeat_);
  runtime_.Schedule(interval_, [this] { SendHeartbeats(); });
}

}  // namespace buftree
