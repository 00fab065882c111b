#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/task.h"
#include "control/backup.pb.h"
#include "control/control_replica.h"
#include "net/rpc.h"

namespace buftree {

// Keeps a backup of the control log, a snapshot and the entries after it, on replication_factor + 1
// nodes of different hosts. Nodes make nothing durable that depends on a later entry than
// replication_factor of them store. See journal/control-recovery.md.
class BackupWriter {
 public:
  // `on_change` is called when a write has finished.
  BackupWriter(Rpc& rpc, const ControlReplica& replica, std::function<void()> on_change)
      : rpc_(rpc),
        replica_(replica),
        state_(replica.state()),
        on_change_(std::move(on_change)),
        scope_(rpc.runtime()) {}

  // Forgets what other coordinators may have changed since the previous term.
  void StartTerm();

  // A node's checkpoint waits for the entry at `index`.
  void RequestBackup(uint64_t index) { awaited_index_ = std::max(awaited_index_, index); }

  // Starts the writes that are due, each call with `timeout`. Returns a mark if enough nodes store
  // a later state than the control state records.
  std::optional<wire::BackupMark> UpdateBackups(Duration timeout);

  // Returns the position of a node's backup that this log lacks, if one was found.
  std::optional<wire::LogPosition> TakeLostPosition() { return std::exchange(lost_position_, {}); }

 private:
  struct Holder {
    NodeId node = 0;
    uint64_t incarnation = 0;
    // What this writer has stored there.
    wire::BackupMark mark;
    // What the node stores, perhaps from an earlier term.
    wire::LogPosition stored_position;
    // 0 if the next write starts with a snapshot.
    uint64_t backup_id = 0;
    uint64_t data_bytes = 0;
    // The disk space that further entries may take.
    int64_t remaining_bytes = 0;
    bool is_writing = false;
    // When its last snapshot was started.
    Time snapshot_time{};
  };

  void ChooseHolders(Time now);
  void ChooseTarget(Time now);
  // `snapshot` is shared between calls, and filled by the first one that needs it.
  void StartWrite(const std::shared_ptr<Holder>& holder, Bytes& snapshot, Duration timeout);
  Task<> WriteBackup(std::shared_ptr<Holder> holder, Bytes data, Duration timeout);
  Task<Status> SendParts(Holder& holder, Bytes data, wire::LogPosition position, Duration timeout);

  Rpc& rpc_;
  const ControlReplica& replica_;
  const ControlState& state_;
  std::function<void()> on_change_;

  std::vector<std::shared_ptr<Holder>> holders_;
  // By incarnation: when a node that has failed to store a snapshot may be chosen again.
  std::map<uint64_t, Time> retry_times_;
  std::optional<wire::LogPosition> lost_position_;

  uint64_t awaited_index_ = 0;
  // Every holder is brought up to this entry.
  uint64_t target_index_ = 0;
  uint64_t target_issued_count_ = 0;
  Time target_time_{};
  TaskScope scope_;
};

}  // namespace buftree
