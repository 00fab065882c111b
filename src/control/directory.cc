#include "control/directory.h"

#include <algorithm>

namespace buftree {
namespace {

bool CanJoin(const wire::Shard& left, const wire::Shard& right) {
  const auto get_fields = [](const wire::Replica& replica) {
    return std::pair(replica.node(), replica.is_damaged());
  };
  return IsStable(left) && IsStable(right) &&
         std::ranges::equal(left.replicas(), right.replicas(), {}, get_fields, get_fields);
}

// Leaves the set as it is for all others that share it.
void SetMembership(std::shared_ptr<RangeSet>& ranges, const KeyRange& range, bool is_member) {
  if (ranges.use_count() > 1) ranges = std::make_shared<RangeSet>(*ranges);
  if (is_member) {
    ranges->Add(range);
  } else {
    ranges->Remove(range);
  }
}

// Returns whether `lowest`, which includes the backfills of `shard`, may rise without them.
bool HoldsBackfillStart(const wire::Shard& shard, BackfillStart lowest) {
  const BackfillStart start = GetBackfillStart(shard);
  return start != BackfillStart() && (start.round == lowest.round || start.stamp == lowest.stamp);
}

}  // namespace

Directory::Directory(const std::vector<ShardPointer>& shards)
    : cache_(std::make_shared<RoleRangeCache>()), version_(cache_->AddVersion()) {
  for (const ShardPointer& shard : shards) shards_.InsertShard(size(), shard);
  unreachable_ranges_ = std::make_shared<RangeSet>(GetShardRanges(shards_.FindUnreachableShards()));
  for (size_t index = 0; index < size(); ++index) {
    if (HasDamagedReplica(GetShard(index))) damaged_ranges_->Add(GetRange(index));
  }
  backfill_start_ = shards_.FindBackfillStart();
}

Directory::Directory(const Directory& earlier)
    : shards_(earlier.shards_),
      inherited_copied_bytes_(shards_.copied_bytes()),
      edited_ranges_(earlier.edited_ranges_),
      unreachable_ranges_(earlier.unreachable_ranges_),
      damaged_ranges_(earlier.damaged_ranges_),
      backfill_start_(earlier.backfill_start_),
      cache_(earlier.cache_),
      version_(cache_->AddVersion()) {
  RoleRangeCache::Sets sets = cache_->GetSets(earlier.version_);
  const bool has_all_sets = sets.size() == cache_->used_keys().size();
  cache_->GetSets(version_) = std::move(sets);
  if (has_all_sets) return;
  // A round's version is asked for its sets only after it has been copied. Without this, every
  // version would build them again.
  for (const auto [replica_role, first_node, node_count] : cache_->used_keys()) {
    GetRanges(replica_role, {first_node, node_count});
  }
}

Directory::Directory(const Directory& earlier, const Delta& delta) : Directory(earlier) {
  shards_.ApplyDelta(delta);
  RangeSet changed_ranges;
  bool may_raise_backfill_start = false;
  for (const uint32_t index : delta.removed_indexes) {
    changed_ranges.Add(earlier.GetRange(index));
    may_raise_backfill_start |=
        HoldsBackfillStart(earlier.GetShard(index), earlier.backfill_start_);
  }
  for (const ShardPointer& shard : delta.added_shards) {
    changed_ranges.Add(GetRange(FindShard(shard->lower())));
    backfill_start_.Include(buftree::GetBackfillStart(*shard));
  }
  if (may_raise_backfill_start) backfill_start_ = shards_.FindBackfillStart();
  for (const KeyRange& changed : changed_ranges) {
    for (KeyRange rest = changed; !rest.IsEmpty();) {
      const size_t before = earlier.FindShard(rest.lower);
      const size_t after = FindShard(rest.lower);
      const KeyRange part = rest.Intersect(earlier.GetRange(before)).Intersect(GetRange(after));
      CountWork(Work::kEditedShards);
      UpdateRangeSets(part, earlier.GetShard(before), GetShard(after));
      rest.lower = part.upper;
    }
  }
}

KeyRange Directory::GetRange(size_t index) const {
  return {GetShard(index).lower(),
          index + 1 < size() ? GetShard(index + 1).lower() : std::string(kEndKey)};
}

std::ranges::iota_view<size_t, size_t> Directory::FindShards(const KeyRange& range) const {
  const size_t last_index = FindShard(range.upper);
  const auto indexes = std::views::iota(
      FindShard(range.lower), last_index + (GetShard(last_index).lower() < range.upper ? 1 : 0));
  CountWork(Work::kScannedShards, indexes.size());
  return indexes;
}

std::shared_ptr<const RangeSet> Directory::GetSharedRanges(ReplicaRole replica_role,
                                                           NodeSpan nodes) const {
  const RoleRangeCache::Key key(replica_role, nodes.first, nodes.count);
  std::shared_ptr<RangeSet>& ranges = cache_->GetSets(version_)[key];
  if (ranges == nullptr) {
    ranges = std::make_shared<RangeSet>(FindRanges(replica_role, nodes));
    cache_->used_keys().insert(key);
  }
  return ranges;
}

RangeSet Directory::FindRanges(ReplicaRole replica_role, NodeSpan nodes) const {
  return GetShardRanges(shards_.FindShards(replica_role, nodes));
}

RangeSet Directory::GetShardRanges(const std::vector<size_t>& indexes) const {
  RangeSet ranges;
  for (const size_t index : indexes) ranges.Add(GetRange(index));
  return ranges;
}

size_t Directory::EstimateAddedBytes() const {
  return sizeof(Directory) + shards_.GetChunkListBytes() + shards_.copied_bytes() -
         inherited_copied_bytes_;
}

void Directory::EditShards(const KeyRange& range, const std::function<void(wire::Shard&)>& edit) {
  if (range.IsEmpty()) return;
  edited_ranges_.push_back(range);
  const size_t first_index = SplitShard(range.lower);
  const size_t end_index = range.upper < kEndKey ? SplitShard(range.upper) : size();
  bool may_raise_backfill_start = false;
  for (size_t index = first_index; index < end_index; ++index) {
    const wire::Shard& before = GetShard(index);
    wire::Shard after = before;
    edit(after);
    CountWork(Work::kEditedShards);
    if (AreEqual(before, after)) continue;
    UpdateRangeSets(GetRange(index), before, after);
    may_raise_backfill_start |= HoldsBackfillStart(before, backfill_start_);
    backfill_start_.Include(buftree::GetBackfillStart(after));
    shards_.ReplaceShard(index, std::make_shared<wire::Shard>(std::move(after)));
  }
  if (may_raise_backfill_start) backfill_start_ = shards_.FindBackfillStart();
  JoinShards(std::max<size_t>(first_index, 1), std::min(end_index + 1, size()));
}

size_t Directory::SplitShard(const std::string& key) {
  const size_t index = FindShard(key);
  if (GetShard(index).lower() == key) return index;
  auto right = std::make_shared<wire::Shard>(GetShard(index));
  right->set_lower(key);
  shards_.InsertShard(index + 1, std::move(right));
  return index + 1;
}

void Directory::UpdateRangeSets(const KeyRange& range, const wire::Shard& before,
                                const wire::Shard& after) {
  if (IsUnreachable(before) != IsUnreachable(after)) {
    SetMembership(unreachable_ranges_, range, IsUnreachable(after));
  }
  if (HasDamagedReplica(before) != HasDamagedReplica(after)) {
    SetMembership(damaged_ranges_, range, HasDamagedReplica(after));
  }
  for (auto& [key, ranges] : cache_->GetSets(version_)) {
    const auto [replica_role, first_node, node_count] = key;
    const bool has_replica_role = HasReplicaRole(after, {first_node, node_count}, replica_role);
    if (has_replica_role != HasReplicaRole(before, {first_node, node_count}, replica_role)) {
      SetMembership(ranges, range, has_replica_role);
    }
  }
}

void Directory::JoinShards(size_t first_index, size_t end_index) {
  for (size_t index = end_index; index-- > first_index;) {
    const wire::Shard& right = GetShard(index);
    if (!CanJoin(GetShard(index - 1), right)) continue;
    auto joined = std::make_shared<wire::Shard>(GetShard(index - 1));
    for (wire::Replica& replica : *joined->mutable_replicas()) {
      replica.set_last_query_round(std::max(
          replica.last_query_round(), FindReplica(right, replica.node())->last_query_round()));
    }
    UpdateRangeSets(GetRange(index), right, *joined);
    shards_.ReplaceShard(index - 1, std::move(joined));
    shards_.EraseShard(index);
  }
}

RangeSet FindDamagedRanges(const Directory& directory, NodeId node) {
  RangeSet ranges;
  for (const size_t index : directory.FindReplicaShards(node)) {
    if (FindReplica(directory.GetShard(index), node)->is_damaged()) {
      ranges.Add(directory.GetRange(index));
    }
  }
  return ranges;
}

}  // namespace buftree
