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

// Keeps the later batches of a session at the client while its commits wait for admission. Uploaded
// at once, they would overflow the holders' caches and be read from the log again, which slows the
// sweeps that cause the wait. See journal/standard-runs.md.
class UploadWindow {
 public:
  // `changed` is notified whenever `state` changes. Keeps the references.
  UploadWindow(Runtime& runtime, const ControlState& state, Notifier& changed)
      : runtime_(runtime), state_(state), changed_(changed), scope_(runtime) {}

  // Returns once the batch is among the next few of its session, or no commit of that session has
  // waited recently.
  Task<> WaitForTurn(BatchId batch_id);

  // Call when the commit of a batch with `packed_bytes` is proposed.
  void RecordProposal(BatchId batch_id, uint64_t packed_bytes);

 private:
  // Returns the number of earlier batches that are not committed, or nothing if the batch is
  // committed or its attempt is not the current one.
  std::optional<uint64_t> CountPredecessors(const BatchId& batch_id) const;
  Task<> WatchCommit(BatchId batch_id);

  Runtime& runtime_;
  const ControlState& state_;
  Notifier& changed_;
  // By session: until when its uploads are limited.
  std::map<std::string, Time> limit_end_times_;
  TaskScope scope_;
};

}  // namespace buftree
