#include "node/damage_repairer.h"

#include <chrono>
#include <iterator>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr Duration kMarkInterval = std::chrono::seconds(5);
// Each reported range adds two shards to the directory.
constexpr int kMaxReportedRangeCount = 256;

}  // namespace

DamageRepairer::DamageRepairer(Runtime& runtime, ControlClient& client, LocalReplica& local,
                               const RoundApplier& applier, CopyVerifier& verifier)
    : runtime_(runtime),
      client_(client),
      local_(local),
      state_(local.state()),
      applier_(applier),
      verifier_(verifier),
      damage_count_(local.has_damaged_tree() ? 1 : 0),
      has_initial_damage_(!local.tree().GetDamagedRanges().IsEmpty()),
      scope_(runtime) {
  scope_.Spawn(RepairRanges());
}

RangeSet DamageRepairer::GetDamagedRanges() const {
  RangeSet ranges = local_.tree().GetDamagedRanges();
  if (std::ranges::distance(ranges) <= kMaxReportedRangeCount) return ranges;
  const Directory& directory = *state_.directory;
  for (const KeyRange& range : ranges.Intersect(local_.GetCompleteRanges())) {
    for (const size_t index : directory.FindShards(range)) ranges.Add(directory.GetRange(index));
  }
  return ranges;
}

RangeSet DamageRepairer::FindUnmarkedRanges() const {
  return GetDamagedRanges()
      .Intersect(local_.GetCompleteRanges())
      .Subtract(FindDamagedRanges(*state_.directory, local_.id()));
}

RangeSet DamageRepairer::FindReadableShards() const {
  const Directory& directory = *state_.directory;
  RangeSet ranges;
  for (const KeyRange& marked_range : FindDamagedRanges(directory, local_.id())) {
    for (const size_t index : directory.FindShards(marked_range)) {
      const KeyRange range = directory.GetRange(index);
      if (!local_.tree().GetDamagedRanges().Overlaps(range.lower, range.upper)) ranges.Add(range);
    }
  }
  return ranges;
}

Task<> DamageRepairer::RepairRanges() {
  for (RangeSet counted_ranges;;) {
    counted_ranges = counted_ranges.Intersect(local_.tree().GetDamagedRanges());
    co_await local_.changed().WaitUntil(
        [this] { return local_.incarnation() != 0 && !local_.tree().GetDamagedRanges().IsEmpty(); },
        kMarkInterval);
    if (local_.incarnation() == 0) continue;
    if (state_.IsDown(local_.id())) {
      co_await local_.changed().WaitUntil([this] { return !state_.IsDown(local_.id()); });
      continue;
    }
    if (!local_.tree().GetDamagedRanges().Subtract(counted_ranges).IsEmpty()) ++damage_count_;
    counted_ranges = local_.tree().GetDamagedRanges();
    // Damage may block the rounds, so a range is set aside as soon as the directory gives up this
    // copy of it, without waiting for the round that says so.
    RangeSet kept_ranges;
    for (const size_t index : state_.directory->FindReplicaShards(local_.id())) {
      const wire::Replica* replica = FindReplica(state_.directory->GetShard(index), local_.id());
      if (replica->backfill_round() <= applier_.started_round()) {
        kept_ranges.Add(state_.directory->GetRange(index));
      }
    }
    local_.QuarantineRanges(local_.tree().GetDamagedRanges().Subtract(kept_ranges));
    wire::Command command;
    wire::ReportDamage* damage = command.mutable_report_damage();
    damage->set_node(local_.id());
    damage->set_incarnation(local_.incarnation());
    if (const RangeSet readable_ranges = FindReadableShards().Subtract(GetDamagedRanges());
        !readable_ranges.IsEmpty()) {
      *damage->mutable_readable_ranges() = ToWire(readable_ranges);
      std::ignore = co_await client_.Propose(command);
      damage->clear_readable_ranges();
    }
    // A mark may cover more than the damage. A new copy clears it.
    RangeSet ranges = FindDamagedRanges(*state_.directory, local_.id());
    ranges.Add(GetDamagedRanges());
    if (ranges.IsEmpty()) {
      has_initial_damage_ = false;
      continue;
    }

    // Pages that a failing sync has lost also read as damage. That ends the process here, and
    // recovery keeps the copy.
    checkpoint_timer_.SetWaiting(true);
    co_await local_.WriteCheckpoint();
    checkpoint_timer_.SetWaiting(false);
    // A read error may pass, so a last copy is kept.
    // Only the operator can choose between two different copies.
    ranges = ranges.Subtract(local_.GetDifferingRanges());
    *damage->mutable_ranges() =
        ToWire(ranges.Subtract(co_await verifier_.FindUnconfirmedRanges(ranges)));
    *damage->mutable_kept_ranges() = ToWire(FindUnmarkedRanges());
    if (damage->ranges().empty()) {
      spdlog::error("stored blocks are damaged, and no other replica of them answers");
    } else {
      spdlog::error("stored blocks are damaged; asking for a new copy from another replica");
    }
    if (!damage->ranges().empty() || !damage->kept_ranges().empty()) {
      const auto outcome = co_await client_.Propose(std::move(command));
      has_initial_damage_ &= !outcome.ok() || outcome->is_deferred();
    } else {
      has_initial_damage_ = false;
    }
    co_await Sleep(runtime_, kCheckInterval);
  }
}

}  // namespace buftree
