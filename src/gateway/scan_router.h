#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/lru_cache.h"
#include "base/task.h"
#include "control/control_state.h"
#include "net/rpc.h"

namespace buftree {

// Spreads the scans of exports over the replicas, so that no disk is idle while another has a
// queue. The replicas count their scans, because one gateway sees only some of them.
class ScanRouter {
 public:
  ScanRouter(Rpc& rpc, const ControlState& state) : rpc_(rpc), state_(state) {}

  // Returns the replica to ask first for the start of `range`. A scan is identified by its upper
  // bound. It starts on the replica with the fewest scans, and stays until that has several and
  // another has none.
  Task<std::optional<NodeId>> ChooseReplica(KeyRange range);

 private:
  struct Route {
    std::optional<NodeId> node;
    Time next_check_time{};
  };

  // Leaves `scan_count` unchanged if the node does not answer.
  Task<> CountScans(NodeId node, uint32_t& scan_count);

  Rpc& rpc_;
  const ControlState& state_;
  LruCache<std::string, std::shared_ptr<Route>> routes_;
};

}  // namespace buftree
