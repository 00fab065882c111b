#pragma once

#include <cstdint>

#include "base/task.h"
#include "control/control_client.h"
#include "node/copy_verifier.h"
#include "node/local_replica.h"
#include "node/round_applier.h"
#include "tree/scheduling/stall_timer.h"

namespace buftree {

// Has the tree's damaged ranges copied again. Where that is impossible, it has them marked in the
// directory, so that the other keys of their shards can be copied from this node, until they are
// readable again.
class DamageRepairer {
 public:
  DamageRepairer(Runtime& runtime, ControlClient& client, LocalReplica& local,
                 const RoundApplier& applier, CopyVerifier& verifier);

  // How often this process has found its tree damaged.
  uint64_t damage_count() const { return damage_count_; }
  // Whether the tree was opened with damage, which has not been reported yet.
  bool has_initial_damage() const { return has_initial_damage_; }
  // Returns whether a report of damage has waited for a checkpoint for StallTimer::kTimeout.
  bool IsStalledByCheckpoint() const { return checkpoint_timer_.IsStalled(); }

 private:
  // Returns the keys of the tree's damaged blocks, or their whole shards if they are scattered.
  RangeSet GetDamagedRanges() const;
  // Returns what the directory should mark as damaged, and does not yet.
  RangeSet FindUnmarkedRanges() const;
  // Returns the shards that the directory marks as damaged, although they have no damage.
  RangeSet FindReadableShards() const;
  Task<> RepairRanges();

  Runtime& runtime_;
  ControlClient& client_;
  LocalReplica& local_;
  const ControlState& state_;
  const RoundApplier& applier_;
  CopyVerifier& verifier_;
  uint64_t damage_count_;
  bool has_initial_damage_;
  StallTimer checkpoint_timer_{runtime_};
  TaskScope scope_;
};

}  // namespace buftree
