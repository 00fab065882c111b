#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/task.h"
#include "control/backup.pb.h"
#include "control/control_replica.h"
#include "net/rpc.h"

namespace buftree {

// Keeps a backup of the control log, a snapshot and the entries after it, on replication_factor + 1
// hosts. An entry is *synced* once replication_factor of them store it, or all usable ones. Nodes
// make nothing durable that depends on a later entry, and clients learn of no later change of the
// tables. See journal/control-recovery.md and journal/acknowledged-backup.md.
class BackupWriter {
 public:
  // Each call to a node has `timeout`. `on_change` is called when the control log has a mark or a
  // lost position to record.
  BackupWriter(Rpc& rpc, const ControlReplica& replica, Duration timeout,
               std::function<void()> on_change)
      : rpc_(rpc),
        replica_(replica),
        state_(replica.state()),
        timeout_(timeout),
        on_change_(std::move(on_change)),
        synced_(rpc.runtime()),
        scope_(rpc.runtime()) {}

  // Forgets what other coordinators may have changed since the previous term.
  void StartTerm();
  void EndTerm();

  // Takes the entry that the replica has just appended. It is written at once if it has added a
  // batch after `previous_sequence`, has changed a schema by creating or dropping a table or by
  // adding a column, or has changed which nodes count as having a copy of some data.
  void AddEntry(const Bytes& entry, uint64_t previous_sequence, bool changes_schema,
                bool changes_copies);
  bool HasUnsyncedSchemaChange() const { return synced_index() < schema_change_index_; }

  // Returns once the latest change of the tables is synced or no node can store it, or an error.
  // With `confirms_batch`, it also waits while no node is up.
  Task<Status> WaitForTableChanges(bool confirms_batch);
  // Returns once replication_factor hosts store each of the batches `sequences` that has updates,
  // however few hosts are usable, or an error. `sequences` must be ascending.
  Task<Status> WaitForReplication(std::span<const uint64_t> sequences);
  // Returns whether a recovery could still undo a change of the copies, although nodes can store
  // it.
  bool HasUnsyncedCopyChange() const { return !IsCopyChangeSynced(copy_change_index_); }
  // Returns whether a wait has timed out since all changes of the copies were last synced.
  bool HasOverdueCopyChange() const { return has_copy_wait_failed_ && HasUnsyncedCopyChange(); }
  // Returns true once the latest change of the copies is synced, or false if it is overdue.
  Task<bool> WaitForCopyChanges();
  uint64_t synced_index() const { return synced_point_.index(); }
  // The batches up to this one are known to be synced.
  uint64_t synced_sequence() const { return synced_point_.mark.sequence(); }

  // A node's checkpoint waits for the entry at `index`.
  void RequestBackup(uint64_t index) { awaited_index_ = std::max(awaited_index_, index); }

  // Starts the writes that are due. Returns the synced mark if the control state has an older one.
  std::optional<wire::BackupMark> UpdateBackups();
  // Returns whether that mark needs an entry now. Otherwise the next entry takes it.
  bool IsMarkAwaited() const;

  // Returns the position of a node's backup that this log lacks, if one was found.
  std::optional<wire::LogPosition> TakeLostPosition() { return std::exchange(lost_position_, {}); }

 private:
  // The control state with which a backup ends.
  struct EndPoint {
    wire::BackupMark mark;

    uint64_t index() const { return mark.position().index(); }
  };

  // A backup in one of a node's two files.
  struct Stream {
    uint64_t id = 0;
    uint64_t data_bytes = 0;
    int64_t snapshot_bytes = 0;
    // The disk space that further entries may take.
    int64_t remaining_bytes = 0;
    Time start_time{};
    // Another writer began it, and this one has not extended it yet.
    bool is_inherited = false;
  };

  // A backup that is still being sent.
  struct Replacement {
    Stream stream;
    Bytes snapshot;
    // Those since the snapshot.
    std::vector<Bytes> entries;
  };

  struct Holder {
    NodeId node = 0;
    uint64_t incarnation = 0;
    // What this writer has stored there.
    EndPoint end_point;
    // What the node stores, perhaps from an earlier term.
    wire::StoreBackup::Response stored;
    // Absent if the stored backup cannot be extended.
    std::optional<Stream> stream;
    std::optional<Replacement> replacement;
    bool is_writing = false;
    Time next_write_time{};
    // Of its first snapshot, if the node has failed before.
    Time retry_time{};
    // Its calls have failed for `timeout_`, so no entry waits for it until it has stored a backup.
    bool is_failing = false;
  };

  // The consecutive failures of a node.
  struct Failures {
    Time first_time{};
    Time last_time{};
  };

  uint64_t GetWriteIndex() const {
    return std::max({target_index_, table_change_index_, copy_change_index_});
  }
  bool IsCopyChangeSynced(uint64_t index) const;
  EndPoint GetCurrentPoint() const;
  void ChooseHolders(Time now);
  void ChooseTarget(Time now);
  void AddUnreplicatedBatches(uint64_t previous_sequence);
  void UpdateSyncedPoint();
  void StartReplacements(Time now);
  void StartWrites();
  // Extends the stored backup, and sends one part of its replacement.
  Task<> WriteBackup(std::shared_ptr<Holder> holder);
  Task<> ExtendBackup(Holder& holder);
  Task<> ContinueReplacement(Holder& holder);
  // Lets the backup that the node already stores take entries until its replacement is complete.
  void InheritStoredBackup(Holder& holder, int64_t remaining_bytes) const;
  void ExcludeHolder(const Holder& holder, const Status& reason);
  // With `end_point`, `data` completes the backup, and is synced.
  Task<Status> SendParts(Holder& holder, Stream& stream, Bytes data,
                         std::optional<EndPoint> end_point);

  Rpc& rpc_;
  const ControlReplica& replica_;
  const ControlState& state_;
  const Duration timeout_;
  std::function<void()> on_change_;

  // 0 while this coordinator is a standby.
  uint64_t term_ = 0;
  std::vector<std::shared_ptr<Holder>> holders_;
  // By incarnation.
  std::map<uint64_t, Failures> failures_;
  std::optional<wire::LogPosition> lost_position_;

  uint64_t table_change_index_ = 0;
  uint64_t schema_change_index_ = 0;
  uint64_t copy_change_index_ = 0;
  bool has_copy_wait_failed_ = false;
  EndPoint synced_point_;
  // The batches with updates that fewer than replication_factor hosts are known to store.
  std::set<uint64_t> unreplicated_sequences_;
  // The term is fenced, and all its holders are failing, if it has any.
  bool lacks_working_holder_ = false;
  Notifier synced_;

  uint64_t awaited_index_ = 0;
  // The control log records a mark as soon as this entry is synced.
  uint64_t target_index_ = 0;
  uint64_t target_issued_count_ = 0;
  Time target_time_{};
  TaskScope scope_;
};

}  // namespace buftree
