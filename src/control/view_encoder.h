#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "control/control_state.h"

namespace buftree {

namespace wire {
class ViewEntry;
}  // namespace wire

// Turns each entry that a coordinator applies into a ViewEntry, which is the same for all
// followers.
class ViewEncoder {
 public:
  explicit ViewEncoder(const ControlState& state);

  // Returns the serialized difference from the state of the previous call, or of the constructor.
  // REQUIRES: `state` is that state after `log_entry`.
  std::string EncodeEntry(const ControlState& state, std::string_view log_entry);

 private:
  // Serialized records by key.
  template <typename Key>
  using Records = std::map<Key, std::string>;

  void AddCluster(const ControlState& state, wire::ViewEntry& entry);
  void AddRecords(const ControlState& state, wire::ViewEntry& entry);
  void AddTables(const ControlState& state, wire::ViewEntry& entry);
  void AddRounds(const ControlState& state, wire::ViewEntry& entry);
  // Returns a serialized ViewEntry with the batches of `entry`. A round may name tens of thousands,
  // whose parsed records would take as much memory as the control state.
  std::string EncodeBatches(const ControlState& state, const wire::ViewEntry& entry) const;

  // What the followers have.
  uint64_t term_ = 0;
  wire::ClusterRecord cluster_;
  Records<NodeId> nodes_;
  Records<uint32_t> gateways_;
  Records<uint64_t> exports_;
  Records<uint32_t> token_owners_;
  // By id, and without their schemas.
  Records<uint32_t> tables_;
  std::string layouts_;
  std::set<uint64_t> pushdown_ids_;
  std::shared_ptr<const Directory> directory_;
};

}  // namespace buftree
