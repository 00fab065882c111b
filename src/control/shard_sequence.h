#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <ranges>
#include <string_view>
#include <utility>
#include <vector>

#include "control/shard.h"

namespace buftree {

// Shards in key order, in chunks that copies of the sequence share until one changes them. Each
// chunk has an index of its replicas, so a search visits only the chunks and the shards it returns.
class ShardSequence {
 public:
  // What turns one sequence into another.
  struct Delta {
    // Ascending, in the earlier sequence.
    std::vector<uint32_t> removed_indexes;
    std::vector<ShardPointer> added_shards;
  };

  size_t size() const { return size_; }
  const ShardPointer& GetShard(size_t index) const;
  auto GetAllShards() const {
    return chunks_ |
           std::views::transform([](const auto& chunk) -> const auto& { return chunk->shards; }) |
           std::views::join;
  }
  // Returns the number of shards whose lower bound is at most `key`.
  size_t CountShardsUpTo(std::string_view key) const;

  // These return ascending indexes.
  std::vector<size_t> FindShards(ReplicaRole replica_role, NodeSpan nodes) const;
  std::vector<size_t> FindUnreachableShards() const;
  bool HasReplicas(NodeId node) const { return HasReplicaWithout(0, node); }
  bool HasIncompleteReplicas(NodeId node) const {
    return HasReplicaWithout(GetRoleBit(ReplicaRole::kCompleteReplica), node);
  }
  BackfillStart FindBackfillStart() const;

  void InsertShard(size_t index, ShardPointer shard);
  void ReplaceShard(size_t index, ShardPointer shard);
  void EraseShard(size_t index);

  Delta FindDelta(const ShardSequence& earlier) const;
  // REQUIRES: the removed indexes are ascending and less than size().
  void ApplyDelta(const Delta& delta);

  // The heap bytes that a copy of the sequence takes before it changes.
  size_t GetChunkListBytes() const;
  // The heap bytes of all chunks that this sequence, or one that it is a copy of, has had to copy.
  size_t copied_bytes() const { return copied_bytes_; }

 private:
  struct ReplicaReference {
    NodeId node = 0;
    // Of the shard in its chunk.
    uint8_t offset = 0;
    ReplicaRoles replica_roles = 0;
  };

  // Never empty.
  struct Chunk {
    void InsertShard(size_t offset, ShardPointer shard);
    ShardPointer ExtractShard(size_t offset);
    auto FindFirstReplica(NodeId node) const {
      return std::ranges::lower_bound(replicas, node, {}, &ReplicaReference::node);
    }

    std::vector<ShardPointer> shards;
    // Sorted by node.
    std::vector<ReplicaReference> replicas;
    BackfillStart backfill_start;
    uint32_t unreachable_count = 0;
  };

  class Cursor;

  // Returns whether `node` has a replica with none of `roles`.
  bool HasReplicaWithout(ReplicaRoles replica_roles, NodeId node) const;
  // Returns the chunk's index and the offset in it. REQUIRES: there is a chunk.
  std::pair<size_t, size_t> LocateShard(size_t index) const;
  Chunk& GetMutableChunk(size_t chunk_index);
  void SplitChunk(size_t chunk_index);
  // Appends the next chunk's shards to this one.
  void JoinChunks(size_t chunk_index);
  void EraseChunk(size_t chunk_index);

  std::vector<std::shared_ptr<Chunk>> chunks_;
  // The index of each chunk's first shard.
  std::vector<uint32_t> first_indexes_;
  size_t size_ = 0;
  size_t copied_bytes_ = 0;
};

}  // namespace buftree
