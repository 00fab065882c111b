#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <ranges>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/key_range.h"
#include "base/work_counters.h"
#include "control/role_range_cache.h"
#include "control/shard.h"
#include "control/shard_sequence.h"

namespace buftree {

// Maps every key to a shard. A copy is a new version: it shares with the original all that neither
// has edited. No method visits all shards unless it returns them all.
class Directory {
 public:
  using ShardPointer = buftree::ShardPointer;
  using ReplicaRole = buftree::ReplicaRole;
  using Delta = ShardSequence::Delta;

  Directory() : Directory(std::vector<ShardPointer>{std::make_shared<wire::Shard>()}) {}
  explicit Directory(const std::vector<ShardPointer>& shards);
  Directory(const Directory& earlier);
  // REQUIRES: the removed indexes of `delta` are ascending and less than `earlier.size()`.
  Directory(const Directory& earlier, const Delta& delta);
  Directory& operator=(const Directory&) = delete;

  // A range of ShardPointer.
  auto shards() const {
    CountWork(Work::kScannedShards, size());
    return shards_.GetAllShards();
  }
  size_t size() const { return shards_.size(); }
  const wire::Shard& GetShard(size_t index) const { return *shards_.GetShard(index); }
  KeyRange GetRange(size_t index) const;
  size_t FindShard(std::string_view key) const { return shards_.CountShardsUpTo(key) - 1; }
  // Returns the indexes of the shards that overlap `range`, which is not empty.
  std::ranges::iota_view<size_t, size_t> FindShards(const KeyRange& range = {}) const;

  // Returns the keys for which one of `nodes` has `replica_role`. Valid until the next edit of this
  // version, and never across a suspension. The versions share a cache, so all must be copied,
  // edited and passed to GetRanges on one thread.
  const RangeSet& GetRanges(ReplicaRole replica_role, NodeSpan nodes) const {
    return *GetSharedRanges(replica_role, nodes);
  }
  // The same set, which stays valid and unchanged as long as a copy of the pointer is kept.
  std::shared_ptr<const RangeSet> GetSharedRanges(ReplicaRole replica_role, NodeSpan nodes) const;

  // Unlike GetRanges, these keep nothing per node, and so suit callers that ask about any node.
  RangeSet FindRanges(ReplicaRole replica_role, NodeSpan nodes) const;
  RangeSet FindReplicaRanges(NodeId node) const {
    return FindRanges(ReplicaRole::kReplica, {node});
  }
  // Returns ascending indexes.
  std::vector<size_t> FindReplicaShards(NodeId node) const {
    return shards_.FindShards(ReplicaRole::kReplica, {node});
  }
  bool HasReplicas(NodeId node) const { return shards_.HasReplicas(node); }
  bool HasIncompleteReplicas(NodeId node) const { return shards_.HasIncompleteReplicas(node); }

  // Returns the keys of tables that no node can answer queries for.
  const RangeSet& GetUnreachableRanges() const { return *unreachable_ranges_; }
  // Returns the keys with a replica that is marked as damaged.
  const RangeSet& GetDamagedRanges() const { return *damaged_ranges_; }
  BackfillStart GetBackfillStart() const { return backfill_start_; }

  Delta FindDelta(const Directory& earlier) const { return shards_.FindDelta(earlier.shards_); }
  // Returns the heap bytes that this version adds to those of the one that it is a copy of.
  size_t EstimateAddedBytes() const;

  // Splits shards at the bounds of `range`, calls `edit` on each shard inside it, and joins
  // neighbours that have become alike.
  void EditShards(const KeyRange& range, const std::function<void(wire::Shard&)>& edit);
  // Returns the ranges that were passed to EditShards since the previous call.
  std::vector<KeyRange> TakeEditedRanges() { return std::exchange(edited_ranges_, {}); }

 private:
  RangeSet GetShardRanges(const std::vector<size_t>& indexes) const;
  // Returns the index of the shard that starts at `key`.
  size_t SplitShard(const std::string& key);
  void UpdateRangeSets(const KeyRange& range, const wire::Shard& before, const wire::Shard& after);
  void JoinShards(size_t first_index, size_t end_index);

  ShardSequence shards_;
  size_t inherited_copied_bytes_ = 0;
  std::vector<KeyRange> edited_ranges_;
  // Edits keep these current.
  std::shared_ptr<RangeSet> unreachable_ranges_;
  std::shared_ptr<RangeSet> damaged_ranges_ = std::make_shared<RangeSet>();
  BackfillStart backfill_start_;
  std::shared_ptr<RoleRangeCache> cache_;
  uint64_t version_;
};

// Returns the keys of the replicas of `node` that are marked as damaged.
RangeSet FindDamagedRanges(const Directory& directory, NodeId node);

}  // namespace buftree
