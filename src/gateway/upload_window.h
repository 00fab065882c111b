#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/runtime.h"
#include "base/task.h"
#include "control/control_state.h"
#include "gateway/gateway.h"

namespace buftree {

// Keeps the later batches of a session at the client while the stored batches that wait for their
// commits exceed this gateway's share of the holders' segment caches. Further ones would be read
// from the log again, which slows the sweeps that cause the wait. See journal/overload.md.
class UploadWindow {
 public:
  // `changed` is notified whenever `state` changes. Keeps the references.
  UploadWindow(Runtime& runtime, const ControlState& state, Notifier& changed)
      : runtime_(runtime), state_(state), changed_(changed) {}

  // Returns once the batch is within the window of its session, or that session is idle here.
  Task<> WaitForTurn(BatchId batch_id);

  // Call these before and after the commit of a batch whose segments have `stored_bytes`.
  void BeginCommit(const BatchId& batch_id, uint64_t stored_bytes);
  void EndCommit(const BatchId& batch_id, uint64_t stored_bytes);

 private:
  struct Session {
    // Of the commits that have begun and not ended.
    uint64_t commit_count = 0;
    uint64_t waiting_bytes = 0;
    // A batch with this many uncommitted predecessors is not read yet.
    std::optional<uint64_t> window_size;
    Time commit_end_time{};
  };

  // Returns the number of earlier batches that are not committed, or 0 if the batch is committed or
  // its attempt is not the current one.
  uint64_t CountPredecessors(const BatchId& batch_id) const;
  bool MustWait(const BatchId& batch_id, Time arrival_time) const;
  uint64_t ComputeBudgetBytes() const;

  Runtime& runtime_;
  const ControlState& state_;
  Notifier& changed_;
  std::map<std::string, Session> sessions_;
  // The sum over `sessions_`.
  uint64_t waiting_bytes_ = 0;
};

}  // namespace buftree
