#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "net/probe_responder.h"
#include "net/transport.h"
#include "sim_runtime/simulator.h"

namespace buftree {

struct NetworkConditions {
  Duration min_delay = std::chrono::microseconds(50);
  Duration max_delay = std::chrono::microseconds(500);
  double loss_probability = 0;
  double duplication_probability = 0;
  // Frames between two processes arrive in order, except that with this probability a frame is
  // held for up to `max_reorder_delay` while later ones pass it.
  double reorder_probability = 0;
  Duration max_reorder_delay = std::chrono::milliseconds(50);
  // The probability that the sender of an undelivered frame gets on_disconnect.
  double disconnect_hint_probability = 1;
};

// Connects simulated processes. It must outlive its transports.
//
// Peer names behave as with TCP: a frame sent to an address arrives under an opaque name that is
// valid for one life of the sender, and a frame sent to that name arrives under the address.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator, const NetworkConditions& conditions = {})
      : simulator_(simulator), conditions_(conditions) {}

  // REQUIRES: no other transport has `address`, and `runtime` is killed before the transport is
  // destroyed. The destruction sends disconnect hints to the peers.
  // `responder` runs as on a network thread: at once, unless the process is paused.
  std::unique_ptr<Transport> CreateTransport(SimulatedRuntime& runtime, const std::string& address,
                                             FrameResponder responder = nullptr);

  void SetConditions(const NetworkConditions& conditions) { conditions_ = conditions; }

  // Drops all frames sent from `sources` to `destinations` until Heal, also across restarts. The
  // opposite direction is unaffected. Partitions accumulate.
  void PartitionOneWay(const std::vector<std::string>& sources,
                       const std::vector<std::string>& destinations);
  // Drops frames in both directions.
  void Partition(const std::vector<std::string>& left, const std::vector<std::string>& right);
  // Drops the frames that other processes send to `address` until Heal, as a firewall does. Those
  // on the connections that its process has opened still arrive.
  void CloseInboundPort(const std::string& address) { closed_addresses_.insert(address); }
  void Heal() {
    partitions_.clear();
    closed_addresses_.clear();
  }

 private:
  class Endpoint;

  struct OneWayPartition {
    std::unordered_set<std::string> sources;
    std::unordered_set<std::string> destinations;
  };

  bool IsPartitioned(const std::string& source, const std::string& destination) const;
  // Returns null unless `peer` names a live process.
  Endpoint* FindEndpoint(const std::string& peer) const;

  Simulator& simulator_;
  NetworkConditions conditions_;
  uint64_t endpoint_count_ = 0;
  // Holds each endpoint under both its address and its opaque name.
  std::unordered_map<std::string, Endpoint*> endpoints_;
  std::vector<OneWayPartition> partitions_;
  std::unordered_set<std::string> closed_addresses_;
};

}  // namespace buftree
