#pragma once

#include <string_view>
#include <vector>

#include "base/status.h"
#include "control/calls.pb.h"
#include "control/control_state.h"
#include "control/view_encoder.h"

namespace buftree {

// Checks that view entries keep a node's and a gateway's view equal to that of the whole state. It
// finds a transition that changes a record without the encoder's notice.
class ViewChecker {
 public:
  ViewChecker();

  // REQUIRES: `state` is the result of the log entries of all calls.
  Status CheckEntry(const ControlState& state, std::string_view log_entry);

 private:
  struct View {
    wire::Follower follower;
    ControlState state;
  };

  ViewEncoder encoder_{ControlState()};
  std::vector<View> views_;
};

}  // namespace buftree
