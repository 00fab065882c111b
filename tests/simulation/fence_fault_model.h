#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "base/runtime.h"
#include "control/control_state.h"
#include "simulation/simulated_cluster.h"

namespace buftree {

// What the fault injector has done to the hosts and nodes.
struct InjectedFaults {
  // The hosts whose data it has destroyed since the last complete repair.
  std::set<uint32_t> damaged_hosts;
  // It stays down, also after a repair.
  std::optional<uint32_t> destroyed_host;
  // No spare host had been admitted by then, so that one loss may need the operator.
  bool was_destroyed_without_spare = false;
  // The nodes for which it has ever requested a drain.
  std::set<NodeId> drained_nodes;
};

// Decides whether the injected faults exceed what a takeover tolerates without the operator. It
// keeps its own holder set, from which a node is removed only for a documented reason. An outage
// that is due to a wrongly shrunk holder set therefore never counts as an exceeded fault model.
class FenceFaultModel {
 public:
  explicit FenceFaultModel(const ClusterShape& shape)
      : host_count_(shape.host_count),
        replication_factor_(shape.coordinator.replication_factor),
        repair_delay_(shape.coordinator.repair_delay) {}

  // `state` is the result of the entry after that of the previous call.
  void RecordEntry(const ControlState& state, const InjectedFaults& faults, Time time);

  bool HasSpareHost() const { return GetMemberHosts().size() > replication_factor_; }
  bool IsExceeded(const InjectedFaults& faults) const;

 private:
  // Returns the hosts of the expected members other than `excluded_node`.
  std::set<uint32_t> GetMemberHosts(std::optional<NodeId> excluded_node = std::nullopt) const;

  const uint32_t host_count_;
  const uint32_t replication_factor_;
  const Duration repair_delay_;
  // With the last time at which each was not down.
  std::map<NodeId, Time> expected_members_;
};

}  // namespace buftree
