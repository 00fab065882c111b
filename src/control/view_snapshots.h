#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "base/bytes.h"
#include "base/runtime.h"
#include "control/calls.pb.h"
#include "control/control_state.h"
#include "net/rpc.h"

namespace buftree {

// The snapshots that a coordinator is sending to followers. Each is a part that all followers have,
// which is serialized once per entry, and then the follower's own batches.
class ViewSnapshots {
 public:
  explicit ViewSnapshots(Runtime& runtime) : runtime_(runtime) {}

  // Continues the transfer that `request` names, or starts one from `state`. Returns an error while
  // the transfers in progress use too many different states.
  Reply<wire::FollowLog> GetNextPart(const ControlState& state, const wire::FollowLog& request);

  // Frees the transfers that their followers have abandoned.
  void RemoveIdleTransfers();

 private:
  struct Transfer {
    uint64_t id = 0;
    uint64_t index = 0;
    Bytes common_part;
    Bytes own_part;
    Time use_time{};
  };

  Result<Transfer> StartTransfer(const ControlState& state, const wire::Follower& follower);

  Runtime& runtime_;
  // By the follower's role and id.
  std::map<std::pair<int, uint32_t>, Transfer> transfers_;
};

}  // namespace buftree
