#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/runtime.h"

namespace buftree {

// A handler's view of the process that waits for its response.
class Caller {
 public:
  // Returns whether the caller has cancelled the request, has timed out or has lost its connection.
  bool HasLeft() const {
    return state_ != nullptr && state_->runtime.GetTime() >= state_->deadline;
  }

 private:
  friend class HeldRequests;

  struct State {
    const Runtime& runtime;
    std::string peer;
    Time deadline;
  };

  std::shared_ptr<State> state_;
};

// The requests that a server has received and whose response has not reached their caller.
class HeldRequests {
 public:
  explicit HeldRequests(Runtime& runtime) : runtime_(runtime) {}

  // Returns nothing if the request is a duplicate of a held one.
  std::optional<Caller> AddRequest(uint64_t call_id, const std::string& peer, Duration timeout);
  bool HasRequest(uint64_t call_id) const { return callers_.contains(call_id); }

  // Called with the response. If that `is_large`, a probe's reply may overtake it, so the request
  // is held until its caller's timeout.
  void FinishRequest(uint64_t call_id, bool is_large);
  // Returns whether the request was held.
  bool CancelRequest(uint64_t call_id);
  void RecordDisconnect(const std::string& peer);

 private:
  Runtime& runtime_;
  // Call ids start at a random value in each process, so they need no peer to be unique.
  std::map<uint64_t, Caller> callers_;
};

}  // namespace buftree
