#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/task.h"
#include "control/calls.pb.h"
#include "control/control_state.h"
#include "control/entry_window.h"
#include "net/rpc.h"

namespace buftree {

// A coordinator's copy of the control state, or a follower's view of it, with the recent entries
// that other processes ask for. A coordinator serves both kinds, and a follower only view entries.
class ControlReplica {
 public:
  // For a coordinator.
  explicit ControlReplica(Rpc& rpc);
  ControlReplica(Rpc& rpc, wire::Role role, uint32_t id);
  ~ControlReplica();

  // The reference stays valid; see ControlState for pointers into it.
  const ControlState& state() const { return state_; }
  // Notified after every change of the state.
  Notifier& changed() { return changed_; }

  // REQUIRES: this is a coordinator's, and `entry` is the committed entry after the state's index.
  Result<std::vector<wire::Outcome>> AppendEntry(const Bytes& entry);
  Status LoadSnapshot(std::string_view snapshot);

  // Returns to the state before the first entry.
  void DiscardState();

  // Returns whether the retained entries continue a state at `index`.
  bool HasEntriesAfter(uint64_t index) const { return entries_.HasEntriesAfter(index); }
  // REQUIRES: HasEntriesAfter(index), and `index` is at most the state's.
  auto GetEntriesAfter(uint64_t index) const { return entries_.GetEntriesAfter(index); }

  // Asks one of `peers` for the next entries and applies them. The peer waits for one for up to
  // `poll_interval`. Returns Status::Cancelled if the state is from before a recovery of the log.
  // One call at a time.
  Task<Status> FollowLog(std::vector<std::string> peers, CallTimeouts timeouts,
                         Duration poll_interval);
  bool IsReceivingSnapshot() const { return !incoming_snapshot_.contents.empty(); }
  Task<Reply<wire::FollowLog>> ServeFollowLog(wire::FollowLog request);

 private:
  struct PartialSnapshot {
    uint64_t id = 0;
    std::string contents;
  };

  struct ViewSource;

  Status AppendViewEntry(const Bytes& entry);
  Status ReceiveSnapshotPart(const Message<wire::FollowLog::Response>& response);
  Message<wire::FollowLog::Response> GetSnapshotPart(const wire::FollowLog& request);
  void DiscardEntries();
  void PublishChange();

  Rpc& rpc_;
  ControlState state_;
  Notifier changed_;
  // A follower has the first of these, and a coordinator the second.
  std::optional<wire::Follower> follower_;
  std::unique_ptr<ViewSource> view_source_;
  EntryWindow entries_;
  EntryWindow view_entries_;
  PartialSnapshot incoming_snapshot_;
  uint64_t outgoing_snapshot_id_ = 0;
  uint64_t outgoing_snapshot_index_ = 0;
  Bytes outgoing_snapshot_;
};

}  // namespace buftree
