#include "sim_runtime/simulated_network.h"

#include <algorithm>
#include <map>
#include <utility>

namespace buftree {

class SimulatedNetwork::Endpoint final : public Transport {
 public:
  Endpoint(SimulatedNetwork& network, SimulatedRuntime& runtime, std::string address,
           FrameResponder responder)
      : network_(network),
        runtime_(runtime),
        address_(std::move(address)),
        opaque_name_("#" + std::to_string(network.endpoint_count_++)),
        responder_(std::move(responder)) {
    const bool is_address_unique = network_.endpoints_.emplace(address_, this).second;
    BUFTREE_CHECK(is_address_unique);
    network_.endpoints_.emplace(opaque_name_, this);
  }

  ~Endpoint() override {
    network_.endpoints_.erase(address_);
    network_.endpoints_.erase(opaque_name_);
    for (const auto& [peer, arrival_time] : last_arrival_times_) {
      Endpoint* endpoint = network_.FindEndpoint(peer);
      if (endpoint != nullptr && !network_.IsPartitioned(address_, endpoint->address_)) {
        endpoint->ScheduleDisconnectHint(GetNameSeenBy(*endpoint, peer));
      }
    }
  }

  void SetHandlers(Handlers handlers) override { handlers_ = std::move(handlers); }
  const std::string& GetAddress() const override { return address_; }

  NetworkCounters GetCounters() const override {
    return {sent_bytes_, received_bytes_, last_arrival_times_.size()};
  }

  void Send(const std::string& peer, Frame frame) override {
    const size_t frame_bytes = CountFrameBytes(frame);
    BUFTREE_CHECK(IsWithinFrameLimits(frame));
    if (!runtime_.IsAlive()) return;
    sent_bytes_ += frame_bytes;
    network_.simulator_.AddToTrace(frame_bytes);
    Endpoint* receiver = network_.FindEndpoint(peer);
    if (receiver == nullptr || network_.IsPartitioned(address_, receiver->address_) ||
        (network_.closed_addresses_.contains(peer) && receiver != this) ||
        GetRandom().GenerateBool(network_.conditions_.loss_probability)) {
      ScheduleDisconnectHint(peer);
      return;
    }
    if (GetRandom().GenerateBool(network_.conditions_.duplication_probability)) {
      ScheduleDelivery(*receiver, peer, frame);
    }
    ScheduleDelivery(*receiver, peer, std::move(frame));
  }

  bool IsAlive() const { return runtime_.IsAlive(); }

 private:
  SeededRandom& GetRandom() { return network_.simulator_.GetRandom(); }

  Duration GenerateDelay() {
    return GetRandom().GenerateDuration(network_.conditions_.min_delay,
                                        network_.conditions_.max_delay);
  }

  // Returns the name under which `receiver` gets the frames that are sent to it as `peer`.
  const std::string& GetNameSeenBy(const Endpoint& receiver, const std::string& peer) const {
    return peer == receiver.address_ ? opaque_name_ : address_;
  }

  void ScheduleDelivery(Endpoint& receiver, const std::string& peer, Frame frame) {
    const Time now = network_.simulator_.GetTime();
    Time& arrival_time = last_arrival_times_[peer];
    arrival_time = std::max(arrival_time, now + GenerateDelay());
    Duration delay = arrival_time - now;
    if (GetRandom().GenerateBool(network_.conditions_.reorder_probability)) {
      delay += GetRandom().GenerateDuration({}, network_.conditions_.max_reorder_delay);
    }
    if (auto reply = receiver.responder_ ? receiver.responder_(frame) : std::nullopt) {
      ScheduleReply(receiver, GetNameSeenBy(receiver, peer), *std::move(reply), delay);
    }
    receiver.runtime_.Schedule(delay, [&receiver, sender = GetNameSeenBy(receiver, peer),
                                       frame = std::move(frame)]() mutable {
      receiver.received_bytes_ += CountFrameBytes(frame);
      receiver.last_arrival_times_.try_emplace(sender);
      if (receiver.handlers_.on_frame) receiver.handlers_.on_frame(sender, std::move(frame));
    });
  }

  void ScheduleReply(const Endpoint& receiver, const std::string& sender, Frame reply,
                     Duration delay) {
    network_.simulator_.Schedule(delay, [&network = network_, name = receiver.opaque_name_, sender,
                                         reply = std::move(reply)]() mutable {
      Endpoint* endpoint = network.FindEndpoint(name);
      if (endpoint != nullptr && !endpoint->runtime_.IsPaused()) {
        endpoint->Send(sender, std::move(reply));
      }
    });
  }

  void ScheduleDisconnectHint(const std::string& peer) {
    if (!GetRandom().GenerateBool(network_.conditions_.disconnect_hint_probability)) return;
    runtime_.Schedule(GenerateDelay(), [this, peer] {
      if (network_.FindEndpoint(peer) == nullptr) last_arrival_times_.erase(peer);
      if (handlers_.on_disconnect) handlers_.on_disconnect(peer);
    });
  }

  SimulatedNetwork& network_;
  SimulatedRuntime& runtime_;
  const std::string address_;
  const std::string opaque_name_;
  const FrameResponder responder_;
  Handlers handlers_;
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  // For each connected peer, when the last frame sent to it arrives.
  std::map<std::string, Time> last_arrival_times_;
};

std::unique_ptr<Transport> SimulatedNetwork::CreateTransport(SimulatedRuntime& runtime,
                                                             const std::string& address,
                                                             FrameResponder responder) {
  return std::make_unique<Endpoint>(*this, runtime, address, std::move(responder));
}

void SimulatedNetwork::PartitionOneWay(const std::vector<std::string>& sources,
                                       const std::vector<std::string>& destinations) {
  partitions_.push_back(
      {{sources.begin(), sources.end()}, {destinations.begin(), destinations.end()}});
}

void SimulatedNetwork::Partition(const std::vector<std::string>& left,
                                 const std::vector<std::string>& right) {
  PartitionOneWay(left, right);
  PartitionOneWay(right, left);
}

bool SimulatedNetwork::IsPartitioned(const std::string& source,
                                     const std::string& destination) const {
  return std::ranges::any_of(partitions_, [&](const OneWayPartition& partition) {
    return partition.sources.contains(source) && partition.destinations.contains(destination);
  });
}

SimulatedNetwork::Endpoint* SimulatedNetwork::FindEndpoint(const std::string& peer) const {
  const auto match = endpoints_.find(peer);
  return match != endpoints_.end() && match->second->IsAlive() ? match->second : nullptr;
}

}  // namespace buftree
