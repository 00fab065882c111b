#include "tree/passes/merging_cursor.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <queue>
#include <tuple>
#include <utility>

namespace buftree::tree {
namespace {

bool IsOnDisk(const ExtentList& source) { return !source.empty() && !source.front()->IsResident(); }

// Returns each source's read size. The number of requests is lowest if it is proportional to the
// square root of the source's size.
std::vector<size_t> DivideMemory(const std::vector<ExtentList>& sources,
                                 const std::vector<uint64_t>& source_bytes, size_t memory_bytes,
                                 const TreeLimits& limits) {
  const auto get_weight = [&](size_t index) { return std::sqrt(source_bytes[index] + 1); };
  const auto get_max_share = [&](size_t index) {
    const uint64_t max_bytes = source_bytes[index] + (limits.seek_bytes / 2);
    return static_cast<double>(std::min<uint64_t>(max_bytes, limits.extent_bytes));
  };
  double total_weight = 0;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < sources.size(); ++index) {
    if (!IsOnDisk(sources[index])) continue;
    total_weight += get_weight(index);
    indexes.push_back(index);
  }
  // What a source cannot use, because of its size or that of an extent, goes to the later ones.
  std::ranges::sort(indexes, {},
                    [&](size_t index) { return get_max_share(index) / get_weight(index); });
  // A decoder needs about half as much again as the packed entries, for offsets and slack.
  const size_t block_bytes = sources.size() * limits.run_block_bytes * 3 / 2;
  size_t free_bytes = memory_bytes - std::min(memory_bytes, block_bytes);
  std::vector<size_t> shares(sources.size());
  for (const size_t index : indexes) {
    const double fraction = std::min(get_weight(index) / total_weight, 1.0);
    shares[index] = static_cast<size_t>(std::min(fraction * free_bytes, get_max_share(index)));
    free_bytes -= shares[index];
    total_weight -= get_weight(index);
  }
  return shares;
}

}  // namespace

MergingCursor::MergingCursor(std::vector<ExtentList> sources, const KeyRange& range,
                             size_t memory_bytes, const TreeLimits& limits,
                             TombstoneList tombstones)
    : context_{
          .range = range,
          .seek_bytes = limits.seek_bytes,
          .max_block_bytes = std::min(2 * limits.leaf_block_bytes, 8 * limits.run_block_bytes)},
      limits_(limits) {
  if (sources.empty()) sources.emplace_back();
  std::vector<uint64_t> source_bytes;
  for (const ExtentList& source : sources) {
    uint64_t& bytes = source_bytes.emplace_back(0);
    for (const ExtentPtr& extent : source) bytes += extent->index().Summarize(range).bytes;
  }
  const std::vector<size_t> read_bytes = DivideMemory(sources, source_bytes, memory_bytes, limits);
  cursors_.reserve(sources.size());
  for (size_t index = 0; index < sources.size(); ++index) {
    cursors_.emplace_back(std::move(sources[index]), read_bytes[index], context_);
    prefixes_.emplace_back(cursors_.back().entry().key);
  }
  // Every cursor starts at a placeholder, to which no tombstone applies.
  BuildTournament(source_bytes);
  if (!tombstones.empty()) tombstones_.emplace(std::move(tombstones));
}

void MergingCursor::ApplyTombstones() {
  if (!HasWinner() || GetWinner().IsPlaceholder()) return;
  // This also matches the kDelete entry that an earlier merge has stored for the same tombstone.
  const Entry& version = GetWinner().entry();
  const std::optional<Stamp> stamp = tombstones_->FindDeletion(version.key, version.stamp);
  if (stamp &&
      *stamp < deleted_versions_.ResolveVersion(version, prefixes_[winner_]).max_reader_stamp &&
      *stamp != version.stamp) {
    cursors_[winner_].InsertTombstone(*stamp);
  }
}

void MergingCursor::BuildTournament(const std::vector<uint64_t>& source_bytes) {
  // (bytes, winner, last match) of each subtree.
  using Subtree = std::tuple<uint64_t, uint32_t, uint32_t>;
  std::priority_queue<Subtree, std::vector<Subtree>, std::greater<>> subtrees;
  for (uint32_t index = 0; index < cursors_.size(); ++index) {
    subtrees.emplace(source_bytes[index] + 1, index, kNoMatch);
  }
  first_matches_.assign(cursors_.size(), kNoMatch);
  while (subtrees.size() > 1) {
    const auto match = static_cast<uint32_t>(matches_.size());
    const auto take_subtree = [&] {
      const auto [bytes, winner, last_match] = subtrees.top();
      subtrees.pop();
      (last_match == kNoMatch ? first_matches_[winner] : matches_[last_match].parent) = match;
      return std::pair(bytes, winner);
    };
    auto [left_bytes, winner] = take_subtree();
    auto [right_bytes, loser] = take_subtree();
    if (IsCursorBefore(cursors_[loser], cursors_[winner])) std::swap(winner, loser);
    matches_.push_back({loser, kNoMatch});
    subtrees.emplace(left_bytes + right_bytes, winner, match);
  }
  winner_ = std::get<1>(subtrees.top());
}

bool MergingCursor::IsUnstampedVersionBefore(RunCursor& left, RunCursor& right) {
  if (left.IsPlaceholder() || right.IsPlaceholder()) return !right.IsPlaceholder();
  return left.LoadValue() && right.LoadValue() && left.entry().value < right.entry().value;
}

void MergingCursor::Seek(std::string_view key) {
  if (IsPatched() && chain_.key() >= key) return;
  is_patched_ = false;
  const auto is_before_key = [&] { return tree::CompareKeys(GetWinner().entry().key, key) < 0; };
  while (HasWinner() && is_before_key()) {
    // Under a dense load, one step is usually enough.
    if (!IsPlaceholder()) cursors_[winner_].Next();
    if (is_before_key()) cursors_[winner_].Seek(key);
    ReplayWinner();
  }
  ResolvePatches();
}

const Entry* MergingCursor::LoadWinner(std::string_view key) {
  for (; HasWinner() && GetWinner().entry().key == key; AdvanceWinner()) {
    if (GetWinner().IsPlaceholder()) continue;
    return cursors_[winner_].LoadValue() ? &GetWinner().entry() : nullptr;
  }
  return nullptr;
}

void MergingCursor::LoadChain() {
  chain_.Clear();
  if (!HasWinner() || !cursors_[winner_].LoadValue()) return;
  const auto is_patch = [](const Entry* version) {
    return version != nullptr && version->kind == EntryKind::kUpdate;
  };
  const Entry* version = &GetWinner().entry();
  do {
    chain_.AddPatch(*version, winner_);
    AdvanceWinner();
    version = LoadWinner(chain_.key());
  } while (is_patch(version) && chain_.GetMemoryBytes() < limits_.pass_read_bytes / 16);
  if (is_patch(version)) {
    chain_.Resolve(ResolveWinner());
  } else {
    chain_.Resolve(version != nullptr ? std::optional(*version) : std::nullopt);
  }
  is_patched_ = true;
}

std::optional<Entry> MergingCursor::ResolveWinner() {
  const std::string& key = chain_.key();
  const Stamp stamp = GetWinner().entry().stamp;
  const bool knows_base = chain_base_ && chain_base_->key == key && chain_base_->stamp < stamp;
  ChainBase& base = knows_base ? *chain_base_ : chain_base_.emplace(key);

  const KeyRange range{key, GetSuccessor(key)};
  std::vector<ExtentList> sources;
  sources.reserve(cursors_.size());
  for (const RunCursor& cursor : cursors_) sources.push_back(cursor.ListRemainingExtents(range));
  MergingCursor reader(std::move(sources), range, limits_.pass_read_bytes / 16, limits_);
  reader.context_.priority = context_.priority;
  reader.context_.purpose = context_.purpose;
  if (knows_base) base.assignments.ExcludeLaterPatches(stamp);
  for (; !knows_base || base.assignments.HasMissingColumns(); reader.AdvanceWinner()) {
    const Entry* version = reader.LoadWinner(key);
    if (version == nullptr) break;
    if (version->stamp > stamp) continue;
    const auto deletion_stamp =
        tombstones_ ? tombstones_->FindDeletion(key, version->stamp) : std::nullopt;
    if (deletion_stamp && *deletion_stamp < stamp) {
      base = {key, EntryKind::kDelete, *deletion_stamp};
      break;
    }
    if (version->kind != EntryKind::kUpdate) {
      base.kind = version->kind;
      base.stamp = version->stamp;
      base.value = version->value;
      break;
    }
    base.assignments.AddPatch(*version);
  }
  if (!reader.status().ok()) {
    context_.status = reader.status();
    context_.damaged_range = reader.context_.damaged_range;
  }
  // Only a record depends on the patches.
  if (base.kind != EntryKind::kInsert) base.assignments = {};
  if (!base.kind) return std::nullopt;
  resolved_value_ = base.value;
  if (base.kind == EntryKind::kInsert) {
    ValuePatcher().UpdateValue(base.assignments.EncodePatch(), resolved_value_);
  }
  return Entry{key, resolved_value_, stamp, *base.kind};
}

}  // namespace buftree::tree
