#include "node/set_aside_copies.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(500);

}  // namespace

SetAsideCopies::SetAsideCopies(Runtime& runtime, ControlClient& client, LocalReplica& local,
                               bool salvages)
    : runtime_(runtime), client_(client), local_(local), state_(local.state()), scope_(runtime) {
  scope_.Spawn(ReleaseReplacedCopies());
  scope_.Spawn(SalvageCopies(salvages));
}

Task<> SetAsideCopies::ReleaseReplacedCopies() {
  BufferTree& tree = local_.tree();
  while (true) {
    co_await local_.changed().WaitUntil(
        [&] { return local_.has_damaged_tree() || tree.HasSetAsideVersions(); });
    co_await Sleep(runtime_, kCheckInterval);
    if (!local_.HasCheckpoint() || state_.cluster.is_halted()) continue;
    // Nothing records which keys a damaged tree held, so every shard counts.
    const RangeSet all_keys((KeyRange()));
    const RangeSet unreplaced_ranges = local_.FindUnreplacedRanges(all_keys);
    const RangeSet replaced_ranges = all_keys.Subtract(unreplaced_ranges);
    local_.RemoveSalvageableRanges(replaced_ranges.Subtract(local_.GetCompleteRanges()));
    for (const KeyRange& range : replaced_ranges) tree.ReleaseSetAsideVersions(range);
    if (local_.has_damaged_tree() && unreplaced_ranges.IsEmpty()) {
      co_await local_.RemoveDamagedTree();
    }
  }
}

Task<> SetAsideCopies::SalvageCopies(bool is_requested) {
  const bool has_used_option = local_.applied().has_used_salvage_option();
  // An option that was left in a service definition accepts no loss. With it, a restart while a
  // source is briefly down would discard that source's copy.
  if (is_requested && has_used_option && local_.applied().salvages().empty()) {
    spdlog::error(
        "--salvage is ignored, because the previous start had it too; to salvage again, first "
        "start the node once without it");
    co_return;
  }
  if (!is_requested && has_used_option) {
    co_await local_.changed().WaitUntil([this] { return local_.HasCheckpoint(); });
    local_.SetHasUsedSalvageOption(false);
    co_await local_.WriteCheckpoint();
  }
  if (!is_requested && local_.applied().salvages().empty()) co_return;
  // The round at which a backfill starts drops its range.
  co_await local_.changed().WaitUntil([this] {
    return local_.HasCheckpoint() && local_.applied().round() >= local_.registered_round() &&
           std::ranges::all_of(FindSalvages(), [this](const wire::Salvage& salvage) {
             return salvage.backfill_round() <= local_.applied().round() ||
                    salvage.backfill_round() == kSuspendedBackfill;
           });
  });
  // Old versions may revive deleted records, so a backfill must never complete with them as if it
  // were exact. The decision is therefore durable first, and a restart carries it out.
  if (is_requested && local_.applied().salvages().empty()) {
    local_.SetSalvages(FindSalvages());
    local_.SetHasUsedSalvageOption(true);
    spdlog::warn("salvaging the copies of {} shards that were set aside",
                 local_.applied().salvages_size());
    if (const uint64_t sequence = local_.FindFirstMissingSequence();
        sequence != 0 && !local_.applied().salvages().empty()) {
      spdlog::warn(
          "the copy is outdated, and may lack updates from sequence {} on; submit that batch and "
          "all later ones again, in their order and in a new session",
          sequence);
    }
    if (local_.applied().salvageable_ranges().empty() && local_.tree().HasSetAsideVersions()) {
      spdlog::warn(
          "nothing records which keys the old copy has completely; a version before 0.3.2 may have "
          "written it before keys were last moved or striped");
    }
    co_await local_.WriteCheckpoint();
  }
  for (const Salvages salvages = local_.applied().salvages(); const auto& salvage : salvages) {
    co_await FinishSalvage(salvage);
  }
  local_.SetSalvages({});
  co_await local_.WriteCheckpoint();
}

Salvages SetAsideCopies::FindSalvages() const {
  Salvages salvages;
  const RangeSet salvageable_ranges = FromWire(local_.applied().salvageable_ranges());
  const Directory& directory = *state_.directory;
  for (const size_t index : directory.FindReplicaShards(local_.id())) {
    const wire::Shard& shard = directory.GetShard(index);
    const wire::Replica& replica = *FindReplica(shard, local_.id());
    if (IsComplete(replica) || !state_.GetAddresses(GetCompleteNodes(shard)).empty()) continue;
    // The shard may include keys that came to the node after the checkpoint of an outdated copy.
    for (const KeyRange& range :
         salvageable_ranges.Intersect(RangeSet(directory.GetRange(index)))) {
      wire::Salvage& salvage = *salvages.Add();
      *salvage.mutable_range() = ToWire(range);
      salvage.set_backfill_round(replica.backfill_round());
    }
  }
  return salvages;
}

Task<> SetAsideCopies::FinishSalvage(wire::Salvage salvage) {
  const Directory& directory = *state_.directory;
  const KeyRange range = FromWire(salvage.range());
  for (const size_t index : directory.FindShards(range)) {
    const wire::Replica* replica = FindReplica(directory.GetShard(index), local_.id());
    if (replica != nullptr && replica->backfill_round() == salvage.backfill_round()) {
      local_.tree().RestoreSetAsideVersions(directory.GetRange(index).Intersect(range));
    }
  }
  for (;; co_await Sleep(runtime_, kCheckInterval)) {
    const wire::CheckpointVersion version = co_await local_.WriteCheckpoint();
    wire::Command command;
    wire::CompleteBackfill& completion = *command.mutable_complete_backfill();
    completion.set_node(local_.id());
    *completion.mutable_range() = salvage.range();
    completion.set_backfill_round(salvage.backfill_round());
    *completion.mutable_checkpoint() = version;
    completion.set_is_salvaged(true);
    completion.set_restarts_backfills(true);
    *completion.mutable_min_read_stamps() = local_.GetSetAsideStamps(RangeSet(range));
    const auto outcome = co_await client_.Propose(std::move(command));
    // The command has taken effect if it has raised the required checkpoint.
    const wire::CheckpointVersion& required = state_.nodes.at(local_.id()).required_checkpoint();
    if (outcome.ok() && required.incarnation() == version.incarnation() &&
        required.counter() >= version.counter()) {
      co_return;
    }
  }
}

}  // namespace buftree
