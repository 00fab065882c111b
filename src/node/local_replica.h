#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/task.h"
#include "control/calls.pb.h"
#include "control/control_replica.h"
#include "io/file_system.h"
#include "node/checkpoint.pb.h"
#include "node/memory_plan.h"
#include "node/node_options.h"
#include "tree/buffer_tree.h"

namespace buftree {

using Salvages = google::protobuf::RepeatedPtrField<wire::Salvage>;

// A node's tree, and its coverage: which rounds it holds in memory and on disk, and under which
// registration. The node's roles share it.
class LocalReplica {
 public:
  // Recovers the tree and its checkpoint. If they are corrupt, starts as if the disk were empty.
  // Blocks.
  static Result<std::unique_ptr<LocalReplica>> Open(Runtime& runtime, FileSystem& file_system,
                                                    ControlReplica& control,
                                                    const NodeOptions& options);

  NodeId id() const { return id_; }
  const MemoryPlan& memory() const { return memory_; }
  Duration result_deadline() const { return result_deadline_; }
  BufferTree& tree() const { return *tree_; }
  const ControlState& state() const { return control_.state(); }
  // Notified after every change of this object, the tree or the control state.
  Notifier& changed() { return changed_; }

  // 0 until this process has registered.
  uint64_t incarnation() const { return registration_.incarnation(); }
  uint64_t registered_round() const { return registration_.registered_round(); }
  // Increases whenever the tree is emptied, which cancels all work that adds to it.
  uint64_t reset_count() const { return reset_count_; }
  const wire::NodeCheckpoint& applied() const { return applied_; }
  const wire::NodeCheckpoint& durable() const { return durable_; }

  // Returns whether this process has registered, and its disk has a checkpoint that the cluster
  // would accept after a restart.
  bool HasCheckpoint() const;
  uint64_t GetDurableRound() const;
  // Returns the round through which all queries are answered and their results taken.
  uint64_t GetAnsweredRound() const;

  // Returns the keys for which the current directory counts on this node's copy.
  const RangeSet& GetCompleteRanges() const;
  // Returns the keys of its other replicas.
  RangeSet GetIncompleteRanges() const;
  // Returns the keys among `ranges` that lack a copy, and of which this node has no complete one.
  // What the node has stored of them may be needed.
  RangeSet FindUnreplacedRanges(const RangeSet& ranges) const;
  // Returns the stored bytes of the copies that this node's queried shards lack because a replica
  // is down.
  uint64_t EstimateUnrepairedBytes() const;
  // Counting the tombstones visits the whole tree.
  wire::ReserveUsage MeasureReserve(bool counts_tombstones) const;
  // Returns the free space that is kept for merges and deletes.
  uint64_t GetReservedDiskBytes() const;
  // Returns the free space above that reserve.
  uint64_t GetSpareDiskBytes() const;
  // Also counts up to half of the reserve, as far as the copies replace versions that are set
  // aside.
  uint64_t GetSpareBytesForCopies() const;
  bool IsDiskSpaceLow() const { return lacks_space_for_copies_ || GetSpareDiskBytes() == 0; }
  // While backfills wait for space, the node takes no inserts and no new replicas.
  bool lacks_space_for_copies() const { return lacks_space_for_copies_; }
  void set_lacks_space_for_copies(bool lacks_space) { lacks_space_for_copies_ = lacks_space; }
  // Returns the cluster's committed bytes up to which this node has space for its share.
  uint64_t ComputeInsertLimit() const;

  void AcceptRegistration(const wire::NodeRecord& record);
  // Returns once the control backup includes the current control state. Whatever that state has
  // caused becomes durable, or is deleted, only after this; see journal/control-recovery.md.
  Task<> WaitForBackup();
  uint64_t awaited_backup_index() const { return awaited_backup_index_; }

  void FinishRound(const wire::RoundPlan& plan);
  // Makes everything added so far durable, and returns the checkpoint's version. Returns early if
  // the node registers again.
  Task<wire::CheckpointVersion> WriteCheckpoint();

  // They become durable with the next checkpoint.
  void SetSalvages(Salvages salvages);
  void SetHasUsedSalvageOption(bool has_used) { applied_.set_has_used_salvage_option(has_used); }

  // Returns the first batch whose updates an outdated copy may lack, or 0 if none is set aside.
  uint64_t FindFirstMissingSequence() const;

  // Sets the stored versions of `ranges` aside, and records which readers they can serve.
  void QuarantineRanges(const RangeSet& ranges);
  // Returns the lowest stamps at which a salvage of `ranges` has every version that a reader needs.
  wire::RangeStamps GetSetAsideStamps(const RangeSet& ranges) const;

  // Records that the old copy of `ranges` is deleted before this node has a new one.
  void RemoveSalvageableRanges(const RangeSet& ranges);

  // Returns the uncompared keys on which another replica is known to differ; see ReplicaComparer.
  RangeSet GetDifferingRanges() const;
  void AddDifferingRange(const KeyRange& range);
  // The tree's horizon does not advance while a returned pointer exists.
  std::shared_ptr<const void> PinHorizon() const { return horizon_pin_; }

  // See node/damaged_tree.h.
  bool has_damaged_tree() const { return has_damaged_tree_; }
  Task<> RemoveDamagedTree();

 private:
  LocalReplica(Runtime& runtime, FileSystem& file_system, ControlReplica& control,
               const NodeOptions& options);

  void CheckpointRegisteredRound();
  void UpdateSalvageableRanges(const Round& round);
  // For a checkpoint without tracks_layout_changes.
  void RemoveUnprovenRanges(bool was_reset);
  RangeSet FindSalvageableRangesAtReset() const;
  wire::CheckpointVersion StartCheckpoint();
  bool IsDurable(const wire::CheckpointVersion& version) const;
  Status ReadDurableState();
  void SaveAppliedState();
  void HandleChange();
  // Tells the tree the stamps at which nothing reads any more.
  void ReleaseUnpinnedStamps();
  Task<> WatchControlState();

  Runtime& runtime_;
  FileSystem& file_system_;
  ControlReplica& control_;
  const NodeId id_;
  const size_t memory_bytes_;
  const MemoryPlan memory_;
  const Duration result_deadline_;
  Notifier changed_;
  std::unique_ptr<BufferTree> tree_;

  wire::NodeRecord registration_;
  uint64_t reset_count_ = 0;
  uint64_t awaited_backup_index_ = 0;
  bool has_damaged_tree_ = false;
  bool lacks_space_for_copies_ = false;
  // As of this process's last update of the salvageable ranges.
  std::optional<RangeSet> unfilled_ranges_;
  const std::shared_ptr<const void> horizon_pin_ = std::make_shared<char>();
  wire::NodeCheckpoint applied_;
  wire::NodeCheckpoint durable_;
  TaskScope scope_;
};

}  // namespace buftree
