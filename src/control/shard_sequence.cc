#include "control/shard_sequence.h"

#include <algorithm>

#include "base/work_counters.h"

namespace buftree {
namespace {

// A version of the directory copies one pointer per chunk and the chunks that it changes. For
// 8,000 to 25,000 shards, this size makes both parts a few KiB.
constexpr size_t kMaxChunkShards = 128;

template <typename Vector>
auto GetIterator(Vector& vector, size_t index) {
  return vector.begin() + static_cast<ptrdiff_t>(index);
}

}  // namespace

// Walks through a sequence by shard or by chunk.
class ShardSequence::Cursor {
 public:
  explicit Cursor(const ShardSequence& sequence) : sequence_(sequence) {}

  bool IsAtEnd() const { return chunk_index_ == sequence_.chunks_.size(); }
  // Returns null unless the cursor is at the first shard of a chunk.
  const Chunk* FindStartingChunk() const {
    return IsAtEnd() || offset_ != 0 ? nullptr : &GetChunk();
  }
  const ShardPointer& GetShard() const { return GetChunk().shards[offset_]; }
  uint32_t GetIndex() const { return sequence_.first_indexes_[chunk_index_] + offset_; }

  void SkipShard() {
    if (++offset_ == GetChunk().shards.size()) SkipChunk();
  }
  void SkipChunk() {
    ++chunk_index_;
    offset_ = 0;
  }

 private:
  const Chunk& GetChunk() const { return *sequence_.chunks_[chunk_index_]; }

  const ShardSequence& sequence_;
  size_t chunk_index_ = 0;
  uint32_t offset_ = 0;
};

void ShardSequence::Chunk::InsertShard(size_t offset, ShardPointer shard) {
  for (ReplicaReference& replica : replicas) replica.offset += replica.offset >= offset ? 1 : 0;
  for (const wire::Replica& replica : shard->replicas()) {
    replicas.insert(FindFirstReplica(replica.node()), {replica.node(), static_cast<uint8_t>(offset),
                                                       GetReplicaRoles(*shard, replica)});
  }
  backfill_start.Include(GetBackfillStart(*shard));
  unreachable_count += IsUnreachable(*shard) ? 1 : 0;
  shards.insert(GetIterator(shards, offset), std::move(shard));
}

ShardPointer ShardSequence::Chunk::ExtractShard(size_t offset) {
  ShardPointer shard = std::move(shards[offset]);
  shards.erase(GetIterator(shards, offset));
  std::erase_if(replicas,
                [offset](const ReplicaReference& replica) { return replica.offset == offset; });
  for (ReplicaReference& replica : replicas) replica.offset -= replica.offset > offset ? 1 : 0;
  unreachable_count -= IsUnreachable(*shard) ? 1 : 0;
  if (GetBackfillStart(*shard) == BackfillStart()) return shard;
  backfill_start = {};
  for (const ReplicaReference& replica : replicas) {
    if ((replica.replica_roles & GetRoleBit(ReplicaRole::kCompleteReplica)) != 0) continue;
    CountWork(Work::kScannedShards);
    backfill_start.Include(GetBackfillStart(*shards[replica.offset]));
  }
  return shard;
}

std::pair<size_t, size_t> ShardSequence::LocateShard(size_t index) const {
  const size_t chunk_index =
      std::ranges::upper_bound(first_indexes_, index) - first_indexes_.begin() - 1;
  return {chunk_index, index - first_indexes_[chunk_index]};
}

const ShardPointer& ShardSequence::GetShard(size_t index) const {
  const auto [chunk_index, offset] = LocateShard(index);
  return chunks_[chunk_index]->shards[offset];
}

size_t ShardSequence::CountShardsUpTo(std::string_view key) const {
  const auto starts_by_key = [key](const ShardPointer& shard) { return shard->lower() <= key; };
  const auto next_chunk = std::ranges::partition_point(
      chunks_, [&](const auto& chunk) { return starts_by_key(chunk->shards.front()); });
  if (next_chunk == chunks_.begin()) return 0;
  const size_t chunk_index = next_chunk - chunks_.begin() - 1;
  const std::vector<ShardPointer>& shards = chunks_[chunk_index]->shards;
  return first_indexes_[chunk_index] +
         (std::ranges::partition_point(shards, starts_by_key) - shards.begin());
}

std::vector<size_t> ShardSequence::FindShards(ReplicaRole replica_role, NodeSpan nodes) const {
  std::vector<size_t> indexes;
  for (const auto [chunk, first_index] : std::views::zip(chunks_, first_indexes_)) {
    for (auto replica = chunk->FindFirstReplica(nodes.first);
         replica != chunk->replicas.end() && nodes.Contains(replica->node); ++replica) {
      if ((replica->replica_roles & GetRoleBit(replica_role)) != 0) {
        indexes.push_back(first_index + replica->offset);
      }
    }
  }
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  CountWork(Work::kScannedShards, chunks_.size() + indexes.size());
  return indexes;
}

std::vector<size_t> ShardSequence::FindUnreachableShards() const {
  std::vector<size_t> indexes;
  for (const auto [chunk, first_index] : std::views::zip(chunks_, first_indexes_)) {
    if (chunk->unreachable_count == 0) continue;
    CountWork(Work::kScannedShards, chunk->shards.size());
    for (size_t offset = 0; offset < chunk->shards.size(); ++offset) {
      if (IsUnreachable(*chunk->shards[offset])) indexes.push_back(first_index + offset);
    }
  }
  return indexes;
}

bool ShardSequence::HasReplicaWithout(ReplicaRoles replica_roles, NodeId node) const {
  return std::ranges::any_of(chunks_, [&](const auto& chunk) {
    return std::ranges::any_of(
        std::ranges::equal_range(chunk->replicas, node, {}, &ReplicaReference::node),
        [replica_roles](const ReplicaReference& replica) {
          return (replica.replica_roles & replica_roles) == 0;
        });
  });
}

BackfillStart ShardSequence::FindBackfillStart() const {
  CountWork(Work::kScannedShards, chunks_.size());
  BackfillStart start;
  for (const auto& chunk : chunks_) start.Include(chunk->backfill_start);
  return start;
}

void ShardSequence::InsertShard(size_t index, ShardPointer shard) {
  if (chunks_.empty()) {
    chunks_.push_back(std::make_shared<Chunk>());
    first_indexes_.push_back(0);
  }
  const auto [chunk_index, offset] = LocateShard(index);
  Chunk& chunk = GetMutableChunk(chunk_index);
  chunk.InsertShard(offset, std::move(shard));
  ++size_;
  for (uint32_t& first_index : first_indexes_ | std::views::drop(chunk_index + 1)) ++first_index;
  if (chunk.shards.size() > kMaxChunkShards) SplitChunk(chunk_index);
}

void ShardSequence::ReplaceShard(size_t index, ShardPointer shard) {
  const auto [chunk_index, offset] = LocateShard(index);
  Chunk& chunk = GetMutableChunk(chunk_index);
  chunk.ExtractShard(offset);
  chunk.InsertShard(offset, std::move(shard));
}

void ShardSequence::EraseShard(size_t index) {
  const auto [chunk_index, offset] = LocateShard(index);
  Chunk& chunk = GetMutableChunk(chunk_index);
  chunk.ExtractShard(offset);
  --size_;
  for (uint32_t& first_index : first_indexes_ | std::views::drop(chunk_index + 1)) --first_index;
  const auto can_join = [&](size_t left_index) {
    return left_index + 1 < chunks_.size() &&
           chunks_[left_index]->shards.size() + chunks_[left_index + 1]->shards.size() <=
               kMaxChunkShards / 2;
  };
  if (chunk.shards.empty()) {
    EraseChunk(chunk_index);
  } else if (can_join(chunk_index)) {
    JoinChunks(chunk_index);
  } else if (chunk_index > 0 && can_join(chunk_index - 1)) {
    JoinChunks(chunk_index - 1);
  }
}

ShardSequence::Chunk& ShardSequence::GetMutableChunk(size_t chunk_index) {
  std::shared_ptr<Chunk>& chunk = chunks_[chunk_index];
  if (chunk.use_count() > 1) {
    chunk = std::make_shared<Chunk>(*chunk);
    copied_bytes_ += sizeof(Chunk) + sizeof(ShardPointer) * chunk->shards.size() +
                     sizeof(ReplicaReference) * chunk->replicas.size();
  }
  return *chunk;
}

void ShardSequence::SplitChunk(size_t chunk_index) {
  const std::shared_ptr<Chunk> whole = std::move(chunks_[chunk_index]);
  const size_t left_size = whole->shards.size() / 2;
  auto left = std::make_shared<Chunk>();
  auto right = std::make_shared<Chunk>();
  for (const ShardPointer& shard : whole->shards) {
    Chunk& half = left->shards.size() < left_size ? *left : *right;
    half.InsertShard(half.shards.size(), shard);
  }
  chunks_[chunk_index] = std::move(left);
  chunks_.insert(GetIterator(chunks_, chunk_index + 1), std::move(right));
  const uint32_t right_index = first_indexes_[chunk_index] + left_size;
  first_indexes_.insert(GetIterator(first_indexes_, chunk_index + 1), right_index);
}

void ShardSequence::JoinChunks(size_t chunk_index) {
  Chunk& left = GetMutableChunk(chunk_index);
  for (const ShardPointer& shard : chunks_[chunk_index + 1]->shards) {
    left.InsertShard(left.shards.size(), shard);
  }
  EraseChunk(chunk_index + 1);
}

void ShardSequence::EraseChunk(size_t chunk_index) {
  chunks_.erase(GetIterator(chunks_, chunk_index));
  first_indexes_.erase(GetIterator(first_indexes_, chunk_index));
}

ShardSequence::Delta ShardSequence::FindDelta(const ShardSequence& earlier) const {
  Delta delta;
  for (Cursor before(earlier), after(*this); !before.IsAtEnd() || !after.IsAtEnd();) {
    if (before.FindStartingChunk() != nullptr &&
        before.FindStartingChunk() == after.FindStartingChunk()) {
      before.SkipChunk();
      after.SkipChunk();
    } else if (!before.IsAtEnd() && !after.IsAtEnd() &&
               (before.GetShard() == after.GetShard() ||
                AreEqual(*before.GetShard(), *after.GetShard()))) {
      before.SkipShard();
      after.SkipShard();
    } else if (after.IsAtEnd() ||
               (!before.IsAtEnd() && before.GetShard()->lower() <= after.GetShard()->lower())) {
      delta.removed_indexes.push_back(before.GetIndex());
      before.SkipShard();
    } else {
      delta.added_shards.push_back(after.GetShard());
      after.SkipShard();
    }
  }
  return delta;
}

void ShardSequence::ApplyDelta(const Delta& delta) {
  for (const uint32_t index : std::views::reverse(delta.removed_indexes)) EraseShard(index);
  for (const ShardPointer& shard : delta.added_shards) {
    InsertShard(CountShardsUpTo(shard->lower()), shard);
  }
}

size_t ShardSequence::GetChunkListBytes() const {
  return chunks_.size() * (sizeof(std::shared_ptr<Chunk>) + sizeof(uint32_t));
}

}  // namespace buftree
