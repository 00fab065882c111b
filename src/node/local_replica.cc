#include "node/local_replica.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "control/horizon.h"
#include "control/table_ranges.h"
#include "control/unfilled_ranges.h"
#include "node/damaged_tree.h"

namespace buftree {
namespace {

constexpr uint32_t kCheckpointFormatVersion = 1;
// The set-aside stamp of a copy that has every batch, but may differ from the contents that an
// earlier salvage has left. It exceeds every reader's stamp. UINT64_MAX marks an outdated copy.
constexpr Stamp kUnprovenCopyStamp = UINT64_MAX - 1;
// The disk reserve is a tenth of the capacity, or this many memory budgets if that is less.
constexpr uint64_t kReservedMemoryBudgets = 4;
// Deletes leave no more than this fraction of the reserve for flushes and merges.
constexpr uint64_t kWorkingSpaceDivisor = 3;
// A commit to the manifest takes less than this fraction of the memory budget.
constexpr uint64_t kCommitReserveDivisor = 128;

uint64_t ComputeReservedBytes(const DiskSpace& space, size_t memory_bytes) {
  return std::min(space.capacity_bytes / 10, kReservedMemoryBudgets * memory_bytes);
}

Horizon LoadSetAsideStamps(const wire::NodeCheckpoint& checkpoint) {
  if (!checkpoint.has_set_aside_stamps()) return Horizon(UINT64_MAX);
  std::vector<RangeHorizon> steps;
  for (const wire::RangeStamps::Step& step : checkpoint.set_aside_stamps().steps()) {
    steps.push_back({FromWire(step.range()), step.stamp()});
  }
  return Horizon(0, std::move(steps));
}

bool HasOutdatedRanges(const wire::NodeCheckpoint& checkpoint) {
  return !checkpoint.salvageable_ranges().empty() &&
         (!checkpoint.has_set_aside_stamps() ||
          std::ranges::contains(checkpoint.set_aside_stamps().steps(), UINT64_MAX,
                                &wire::RangeStamps::Step::stamp));
}

// Returns the last batch of `plan`, or the one before it, whose updates precede the round's end.
uint64_t FindAppliedSequence(const ControlState& state, const wire::RoundPlan& plan) {
  uint64_t sequence = 0;
  for (const wire::RoundItem& item : plan.items()) {
    const wire::BatchRecord* batch = state.FindBatch(item.sequence());
    if (batch == nullptr || item.sequence() > state.cluster.last_sequence() ||
        batch->first_stamp() > plan.end_stamp()) {
      continue;
    }
    const bool is_whole = batch->first_stamp() + batch->operation_count() <= plan.end_stamp();
    sequence = std::max(sequence, item.sequence() - (is_whole ? 0 : 1));
  }
  return sequence;
}

std::vector<RangeHorizon> ClipSteps(const Horizon& horizon, const RangeSet& ranges) {
  std::vector<RangeHorizon> steps;
  for (const KeyRange& range : ranges) {
    for (const RangeHorizon& step : horizon.SelectSteps(range)) {
      steps.push_back({step.range.Intersect(range), step.stamp});
    }
  }
  return steps;
}

wire::RangeStamps EncodeSteps(std::span<const RangeHorizon> steps) {
  wire::RangeStamps stamps;
  for (const RangeHorizon& step : steps) {
    if (step.stamp == 0) continue;
    wire::RangeStamps::Step& output = *stamps.add_steps();
    *output.mutable_range() = ToWire(step.range);
    output.set_stamp(step.stamp);
  }
  return stamps;
}

void RaiseSetAsideStamps(wire::NodeCheckpoint& checkpoint, const Horizon& horizon,
                         const RangeSet& ranges) {
  const Horizon stamps =
      LoadSetAsideStamps(checkpoint).Raise(Horizon(0, ClipSteps(horizon, ranges)));
  *checkpoint.mutable_set_aside_stamps() = EncodeSteps(stamps.SelectSteps());
}

// Returns whether `checkpoint` is one of those that `released` describes.
bool IsDescribedBy(const wire::NodeCheckpoint& checkpoint,
                   const wire::LegacyCheckpointRanges& released) {
  const wire::CheckpointVersion& version = checkpoint.version();
  const wire::CheckpointVersion& required = released.required_checkpoint();
  return std::pair(version.incarnation(), version.counter()) >=
             std::pair(required.incarnation(), required.counter()) &&
         version.incarnation() <= released.last_incarnation() &&
         checkpoint.round() >= released.min_round();
}

// Returns whether 0.3 may have merged or copied outdated blocks of 0.1.0 or 0.2.0 into the tree of
// `checkpoint`. See journal/bugs/outdated-block-after-a-merge.md.
bool MayHaveRewrittenBlocks(const ControlState& state, const wire::NodeRecord& record,
                            const wire::NodeCheckpoint& checkpoint) {
  const auto has_run_before_write_numbers = [](const wire::NodeRecord& node) {
    return node.has_released_directory() || node.process().version().empty();
  };
  return !checkpoint.tracks_rewritten_blocks() &&
         checkpoint.version().incarnation() > record.released_directory().last_incarnation() &&
         std::ranges::any_of(std::views::values(state.nodes), has_run_before_write_numbers);
}

// Returns the keys among `ranges` that no layout change can ever have had as its target.
RangeSet RemovePossibleTargets(const ControlState& state, RangeSet ranges) {
  std::set<uint32_t> known_ids;
  for (const wire::Striping& striping : state.settled_layout.stripings()) {
    known_ids.insert(striping.id());
    ranges.Remove(GetStripeArea(striping));
  }
  for (const wire::LayoutChange& change : state.layout_changes) {
    known_ids.insert(change.striping().id());
  }
  // The state has forgotten the other changes, each of which may have unstriped any keys.
  if (known_ids.size() != state.cluster.last_layout_id()) return {};
  // Every target is unfilled before the first round.
  return ranges.Subtract(FindUnfilledRanges(state, /*round=*/0));
}

// A striping that has settled stays listed until a round has removed its unstriped keys.
void UpdateUnsettledStripings(const ControlState& state, wire::NodeCheckpoint& checkpoint) {
  std::vector<wire::Striping> stripings;
  for (const wire::Striping& striping : checkpoint.unsettled_stripings()) {
    if (state.FindLayoutChange(striping.id()) == nullptr) stripings.push_back(striping);
  }
  for (const wire::LayoutChange& change : state.layout_changes) {
    const auto layout = state.GetLayout(change.striping().id() - 1);
    for (const Layout::Interval& interval :
         layout->SplitRange(FromWire(change.striping().range()))) {
      if (interval.striping != nullptr) continue;
      *stripings.emplace_back(change.striping()).mutable_range() = ToWire(interval.range);
    }
  }
  const RangeSet ranges = FromWire(checkpoint.salvageable_ranges());
  std::erase_if(stripings, [&](const wire::Striping& striping) {
    return !ranges.Overlaps(striping.range().lower(), striping.range().upper());
  });
  checkpoint.mutable_unsettled_stripings()->Assign(stripings.begin(), stripings.end());
}

}  // namespace

LocalReplica::LocalReplica(Runtime& runtime, FileSystem& file_system, ControlReplica& control,
                           const NodeOptions& options)
    : runtime_(runtime),
      file_system_(file_system),
      control_(control),
      id_(options.process.id),
      memory_bytes_(options.process.memory_bytes),
      memory_(memory_bytes_),
      result_deadline_(options.tree.result_deadline),
      changed_(runtime),
      scope_(runtime) {}

Result<std::unique_ptr<LocalReplica>> LocalReplica::Open(Runtime& runtime, FileSystem& file_system,
                                                         ControlReplica& control,
                                                         const NodeOptions& options) {
  std::unique_ptr<LocalReplica> self(new LocalReplica(runtime, file_system, control, options));
  TreeOptions tree_options = options.tree;
  tree_options.memory_bytes = self->memory_.tree_bytes;
  tree_options.commit_reserve_bytes = self->memory_bytes_ / kCommitReserveDivisor;
  tree_options.commit_barrier = [replica = self.get()] { return replica->WaitForBackup(); };
  const auto open_tree = [&] {
    return BufferTree::Open(runtime, file_system, tree_options,
                            [replica = self.get()] { replica->HandleChange(); });
  };
  ARROW_RETURN_NOT_OK(RestoreDamagedTree(file_system));
  auto tree = open_tree();
  if (IsCorruption(tree.status())) {
    spdlog::error("{}; setting the tree aside and joining without it", tree.status().message());
    ARROW_RETURN_NOT_OK(SetTreeAside(file_system));
    tree = open_tree();
  }
  ARROW_ASSIGN_OR_RAISE(self->tree_, std::move(tree));
  ARROW_RETURN_NOT_OK(self->ReadDurableState());
  if (!self->durable_.has_version()) ARROW_RETURN_NOT_OK(SetVersion1LogAside(file_system));
  ARROW_ASSIGN_OR_RAISE(self->has_damaged_tree_, HasDamagedTree(file_system));
  self->applied_ = self->durable_;
  self->scope_.Spawn(self->WatchControlState());
  return self;
}

Status LocalReplica::ReadDurableState() {
  if (tree_->GetDurableState().empty()) return Status::OK();
  if (!durable_.ParseFromString(tree_->GetDurableState())) {
    return MakeCorruption("malformed node checkpoint");
  }
  if (durable_.format_version() != kCheckpointFormatVersion) {
    return Status::NotImplemented("the node checkpoint has format version ",
                                  durable_.format_version(), "; this build reads version ",
                                  kCheckpointFormatVersion);
  }
  if (durable_.node() != id_) {
    return Status::Invalid("the data directory belongs to node ", durable_.node(), ", not ", id_);
  }
  return Status::OK();
}

bool LocalReplica::HasCheckpoint() const {
  return incarnation() != 0 &&
         (!registration_.was_reset() || durable_.version().incarnation() == incarnation());
}

uint64_t LocalReplica::GetDurableRound() const {
  // Without its checkpoint, a restarted node is reset again and needs no earlier round.
  return HasCheckpoint() ? durable_.round() : registered_round();
}

uint64_t LocalReplica::GetAnsweredRound() const {
  const auto unanswered_round = tree_->GetOldestUnansweredRound();
  return unanswered_round ? std::min(applied_.round(), *unanswered_round - 1) : applied_.round();
}

const RangeSet& LocalReplica::GetCompleteRanges() const {
  return state().directory->GetRanges(Directory::ReplicaRole::kCompleteReplica, {id_});
}

RangeSet LocalReplica::GetIncompleteRanges() const {
  return state()
      .directory->GetRanges(Directory::ReplicaRole::kReplica, {id_})
      .Subtract(GetCompleteRanges());
}

RangeSet LocalReplica::FindUnreplacedRanges(const RangeSet& ranges) const {
  const Directory& directory = *state().directory;
  RangeSet unreplaced_ranges;
  for (const KeyRange& range : ranges.Subtract(GetCompleteRanges())) {
    for (const size_t index : directory.FindShards(range)) {
      const wire::Shard& shard = directory.GetShard(index);
      if (!shard.replicas().empty() && state().CountMissingCopies(shard) != 0) {
        unreplaced_ranges.Add(directory.GetRange(index).Intersect(range));
      }
    }
  }
  return unreplaced_ranges;
}

uint64_t LocalReplica::EstimateUnrepairedBytes() const {
  const Directory& directory = *state().directory;
  const auto is_down = [&](const wire::Replica& replica) { return state().IsDown(replica.node()); };
  uint64_t byte_count = 0;
  for (const KeyRange& range : directory.GetRanges(Directory::ReplicaRole::kQueryNode, {id_})) {
    for (const size_t index : directory.FindShards(range)) {
      const wire::Shard& shard = directory.GetShard(index);
      if (std::ranges::none_of(shard.replicas(), is_down)) continue;
      byte_count +=
          state().CountMissingCopies(shard) * tree_->EstimateBytes(directory.GetRange(index));
    }
  }
  return byte_count;
}

wire::ReserveUsage LocalReplica::MeasureReserve(bool counts_tombstones) const {
  const DiskSpace space = file_system_.GetDiskSpace().ValueOr(DiskSpace());
  const uint64_t manifest_bytes = std::min<uint64_t>(space.capacity_bytes / 25, memory_bytes_);
  wire::ReserveUsage usage;
  usage.set_writable_bytes(space.available_bytes - std::min(space.available_bytes, manifest_bytes));
  usage.set_max_working_bytes(ComputeReservedBytes(space, memory_bytes_) / kWorkingSpaceDivisor);
  if (counts_tombstones) usage.set_tombstone_bytes(tree_->GetStatistics().pacing.tombstone_bytes);
  return usage;
}

uint64_t LocalReplica::GetReservedDiskBytes() const {
  return ComputeReservedBytes(file_system_.GetDiskSpace().ValueOr(DiskSpace()), memory_bytes_);
}

uint64_t LocalReplica::GetSpareDiskBytes() const {
  const DiskSpace space = file_system_.GetDiskSpace().ValueOr(DiskSpace());
  return space.available_bytes -
         std::min(space.available_bytes, ComputeReservedBytes(space, memory_bytes_));
}

uint64_t LocalReplica::GetSpareBytesForCopies() const {
  const DiskSpace space = file_system_.GetDiskSpace().ValueOr(DiskSpace());
  uint64_t reserved_bytes = ComputeReservedBytes(space, memory_bytes_);
  if (tree_->HasSetAsideVersions()) {
    uint64_t replaced_bytes = 0;
    for (const KeyRange& range :
         state().directory->GetRanges(Directory::ReplicaRole::kReplica, {id_})) {
      replaced_bytes += tree_->EstimateSetAsideBytes(range);
    }
    reserved_bytes -= std::min(reserved_bytes / 2, replaced_bytes);
  }
  return space.available_bytes - std::min(space.available_bytes, reserved_bytes);
}

uint64_t LocalReplica::ComputeInsertLimit() const {
  // A committed batch cannot be refused any more, and deletes queue behind it, so it must fit. Each
  // byte is stored in replication_factor logs and as many trees. Counting uncompressed bytes
  // leaves a margin for skew.
  const uint64_t copy_count = 2 * uint64_t{state().cluster.replication_factor()};
  const uint64_t spare_bytes = lacks_space_for_copies_ ? 0 : GetSpareDiskBytes();
  return state().GetPlannedBytes(GetDurableRound()) +
         spare_bytes * state().nodes.size() / copy_count;
}

void LocalReplica::AcceptRegistration(const wire::NodeRecord& record) {
  registration_ = record;
  if (applied_.cluster_id() == state().cluster.cluster_id() &&
      IsDescribedBy(applied_, record.released_directory())) {
    *applied_.mutable_salvageable_ranges() = record.released_directory().complete_ranges();
  } else if (!applied_.tracks_layout_changes() && state().cluster.last_layout_id() != 0) {
    RemoveUnprovenRanges(record.was_reset());
  }
  tree_->DiscardQueries();
  if (!record.was_reset() && MayHaveRewrittenBlocks(state(), record, applied_)) {
    applied_.set_compares_from_common_horizon(tree_->GetUncomparedRanges().IsEmpty());
    tree_->MarkUncompared(state().directory->FindReplicaRanges(id_));
  }
  applied_.set_tracks_rewritten_blocks(true);
  applied_.set_tracks_layout_changes(true);
  applied_.set_format_version(kCheckpointFormatVersion);
  applied_.set_cluster_id(state().cluster.cluster_id());
  applied_.set_node(id_);
  applied_.set_directory_id(record.directory_id());
  applied_.mutable_version()->set_incarnation(record.incarnation());
  applied_.mutable_version()->set_counter(0);
  if (record.was_reset()) {
    ++reset_count_;
    if (!HasOutdatedRanges(applied_)) applied_.set_outdated_sequence(applied_.applied_sequence());
    for (const KeyRange& range : state().directory->FindReplicaRanges(id_)) {
      tree_->QuarantineRange(range);
    }
    tree_->DropRange({});
    *applied_.mutable_salvageable_ranges() = ToWire(FindSalvageableRangesAtReset());
    applied_.clear_salvages();
    // An outdated copy may lack updates, so it is exact at no stamp.
    applied_.clear_set_aside_stamps();
    applied_.set_round(record.registered_round());
    applied_.set_end_stamp(record.registered_stamp());
    StartCheckpoint();
  } else {
    CheckpointRegisteredRound();
  }
  spdlog::info("registered as incarnation {} at round {}{}", record.incarnation(), applied_.round(),
               record.was_reset() ? ", with an empty tree" : "");
  changed_.NotifyAll();
}

Task<> LocalReplica::WaitForBackup() {
  const uint64_t index = awaited_backup_index_ = state().cluster.index();
  changed_.NotifyAll();
  co_await control_.changed().WaitUntil(
      [&] { return state().cluster.backup().position().index() >= index; });
}

void LocalReplica::FinishRound(const wire::RoundPlan& plan) {
  applied_.set_round(plan.number());
  applied_.set_end_stamp(plan.end_stamp());
  applied_.set_applied_sequence(
      std::max(applied_.applied_sequence(), FindAppliedSequence(state(), plan)));
  if (const auto round = state().FindRound(plan.number())) UpdateSalvageableRanges(*round);
  SaveAppliedState();
  CheckpointRegisteredRound();
  changed_.NotifyAll();
}

// Until this checkpoint exists, the coordinator counts the registration toward a restart loop.
void LocalReplica::CheckpointRegisteredRound() {
  if (applied_.round() == registered_round() && durable_.round() < registered_round()) {
    tree_->RequestCheckpoint();
  }
}

void LocalReplica::UpdateSalvageableRanges(const Round& round) {
  const uint64_t number = round.plan.number();
  const auto previous = state().FindRound(number - 1);
  RangeSet unfilled_ranges = FindUnfilledRanges(state(), number);
  if (previous != nullptr && previous->directory == round.directory &&
      unfilled_ranges == unfilled_ranges_) {
    return;
  }
  unfilled_ranges_ = unfilled_ranges;
  RangeSet ranges =
      FromWire(applied_.salvageable_ranges())
          .Intersect(round.directory->GetRanges(Directory::ReplicaRole::kReplica, {id_}));
  // A former data directory replays rounds that count on the backfills of its replacement.
  const RangeSet complete_ranges =
      round.directory->GetRanges(Directory::ReplicaRole::kCompleteReplica, {id_})
          .Intersect(GetCompleteRanges());
  if (applied_.salvages().empty()) {
    wire::RangeStamps stamps = GetSetAsideStamps(ranges.Subtract(complete_ranges));
    *applied_.mutable_set_aside_stamps() = std::move(stamps);
  }
  ranges.Add(complete_ranges);
  *applied_.mutable_salvageable_ranges() = ToWire(ranges.Subtract(unfilled_ranges));
  UpdateUnsettledStripings(state(), applied_);
}

void LocalReplica::RemoveUnprovenRanges(bool was_reset) {
  const RangeSet listed_ranges =
      FromWire(applied_.salvageable_ranges()).Intersect(state().directory->FindReplicaRanges(id_));
  RangeSet ranges = RemovePossibleTargets(state(), listed_ranges);
  // A checkpoint that can be replayed has the copies of every change that has settled.
  if (!was_reset) {
    ranges.Add(listed_ranges.Intersect(GetCompleteRanges())
                   .Subtract(FindUnfilledRanges(state(), applied_.round())));
  }
  if (was_reset && ranges != listed_ranges) {
    spdlog::warn(
        "a version before 0.3.2 wrote the outdated tree, so --salvage omits the keys that may have "
        "been striped or unstriped");
  }
  *applied_.mutable_salvageable_ranges() = ToWire(ranges);
  UpdateUnsettledStripings(state(), applied_);
}

RangeSet LocalReplica::FindSalvageableRangesAtReset() const {
  RangeSet ranges =
      FromWire(applied_.salvageable_ranges()).Intersect(state().directory->FindReplicaRanges(id_));
  for (const wire::Striping& striping : applied_.unsettled_stripings()) {
    // If this node has these keys after the striping has settled, they have returned from stripes.
    if (state().FindLayoutChange(striping.id()) == nullptr) {
      ranges.Remove(FromWire(striping.range()));
    }
  }
  return ranges;
}

void LocalReplica::QuarantineRanges(const RangeSet& ranges) {
  if (ranges.IsEmpty()) return;
  RaiseSetAsideStamps(applied_, tree_->GetMergedHorizon(), ranges);
  // The tree commits the edit only together with this state.
  SaveAppliedState();
  for (const KeyRange& range : ranges) tree_->QuarantineRange(range);
}

void LocalReplica::SetSalvages(Salvages salvages) {
  // This is decided before the first of `salvages` raises a table's min_read_stamp itself.
  RangeSet unproven_ranges;
  for (const wire::Salvage& salvage : salvages) {
    ForEachTable(FromWire(salvage.range()), [&](uint32_t table_id, const KeyRange& range) {
      const wire::TableRecord* table = state().FindTable(table_id);
      if (table != nullptr && table->min_read_stamp() > 0) unproven_ranges.Add(range);
    });
  }
  if (!unproven_ranges.IsEmpty()) {
    spdlog::warn(
        "the copy may predate an earlier salvage of its table, so the table's snapshots, exports "
        "and earlier sequence numbers are lost");
    RaiseSetAsideStamps(applied_, Horizon(kUnprovenCopyStamp), unproven_ranges);
  }
  *applied_.mutable_salvages() = std::move(salvages);
}

wire::RangeStamps LocalReplica::GetSetAsideStamps(const RangeSet& ranges) const {
  return EncodeSteps(ClipSteps(LoadSetAsideStamps(applied_), ranges));
}

uint64_t LocalReplica::FindFirstMissingSequence() const {
  if (!HasOutdatedRanges(applied_)) return 0;
  // A copy that was empty has no versions, and can be salvaged too.
  const bool has_copy =
      tree_->HasSetAsideVersions() ||
      !GetIncompleteRanges().Intersect(FromWire(applied_.salvageable_ranges())).IsEmpty();
  return has_copy ? applied_.outdated_sequence() + 1 : 0;
}

RangeSet LocalReplica::GetDifferingRanges() const {
  return FromWire(applied_.differing_ranges()).Intersect(tree_->GetUncomparedRanges());
}

void LocalReplica::AddDifferingRange(const KeyRange& range) {
  RangeSet ranges = GetDifferingRanges();
  ranges.Add(range);
  *applied_.mutable_differing_ranges() = ToWire(ranges);
  StartCheckpoint();
}

void LocalReplica::RemoveSalvageableRanges(const RangeSet& ranges) {
  const RangeSet salvageable_ranges = FromWire(applied_.salvageable_ranges());
  if (salvageable_ranges.Intersect(ranges).IsEmpty()) return;
  *applied_.mutable_salvageable_ranges() = ToWire(salvageable_ranges.Subtract(ranges));
  StartCheckpoint();
}

wire::CheckpointVersion LocalReplica::StartCheckpoint() {
  applied_.mutable_version()->set_counter(applied_.version().counter() + 1);
  SaveAppliedState();
  tree_->RequestCheckpoint();
  return applied_.version();
}

Task<wire::CheckpointVersion> LocalReplica::WriteCheckpoint() {
  const wire::CheckpointVersion version = StartCheckpoint();
  co_await changed_.WaitUntil(
      [&] { return IsDurable(version) || version.incarnation() != incarnation(); });
  co_return version;
}

Task<> LocalReplica::RemoveDamagedTree() {
  co_await WaitForBackup();
  const Status status =
      co_await Offload(runtime_, [this] { return RemoveDamagedTrees(file_system_); });
  if (!status.ok()) spdlog::warn("cannot remove a damaged tree: {}", status.message());
  has_damaged_tree_ = !status.ok();
}

bool LocalReplica::IsDurable(const wire::CheckpointVersion& version) const {
  return durable_.version().incarnation() == version.incarnation() &&
         durable_.version().counter() >= version.counter();
}

void LocalReplica::SaveAppliedState() {
  *applied_.mutable_position() = state().GetPosition();
  tree_->SetCheckpointState(applied_.SerializeAsString());
}

void LocalReplica::HandleChange() {
  if (const Status status = ReadDurableState(); !status.ok()) runtime_.Crash(status);
  changed_.NotifyAll();
}

void LocalReplica::ReleaseUnpinnedStamps() {
  // Recovery replays the rounds after the durable one, which must not fall below the horizon.
  Stamp horizon = std::min(GetCommonHorizon(state()), durable_.end_stamp());
  // A copy that is still to be applied would revive a record whose tombstone has been purged.
  for (const wire::LayoutChange& change : state().layout_changes) {
    if (durable_.round() < change.last_round()) horizon = std::min(horizon, change.first_stamp());
  }
  // A salvage needs the stamps and the tombstones that hide the versions which are set aside.
  const RangeSet incomplete_ranges = GetIncompleteRanges();
  RangeSet held_ranges = incomplete_ranges.Intersect(FromWire(applied_.salvageable_ranges()));
  // A backfill adds a key's patches before the record that they update.
  for (const KeyRange& range : incomplete_ranges) {
    for (const size_t index : state().directory->FindShards(range)) {
      if (IsSuspended(*FindReplica(state().directory->GetShard(index), id_))) continue;
      held_ranges.Add(state().directory->GetRange(index));
    }
  }
  // A comparison reads at the other replica's horizon. Each step of the horizon splits a tree node,
  // so whole shards are held.
  for (const KeyRange& range : tree_->GetUncomparedRanges().Intersect(GetCompleteRanges())) {
    for (const size_t index : state().directory->FindShards(range)) {
      held_ranges.Add(state().directory->GetRange(index));
    }
  }
  std::vector<RangeHorizon> exceptions;
  std::vector<PinGap> gaps;
  for (const KeyRange& range : held_ranges) exceptions.push_back({range, 0});
  for (const wire::TableHorizon& table : state().cluster.table_horizons()) {
    const Stamp stamp = std::min(horizon, table.stamp());
    RangeSet ranges(GetTableRange(table.table_id()));
    ranges.Add(GetStripeArea(table.table_id(), 0, UINT32_MAX));
    for (const KeyRange& range : ranges.Subtract(held_ranges)) {
      exceptions.push_back({range, stamp});
      for (const wire::TableHorizon::Gap& gap : table.gaps()) {
        const StampInterval stamps{gap.first_stamp(), std::min(gap.end_stamp(), horizon)};
        if (!stamps.IsEmpty()) gaps.push_back({range, stamps});
      }
    }
  }
  tree_->AdvanceHorizon(Horizon(horizon, std::move(exceptions)));
  tree_->ReleaseStamps(gaps);
}

Task<> LocalReplica::WatchControlState() {
  while (true) {
    co_await control_.changed().Wait();
    if (HasCheckpoint()) {
      // The copies of a layout change have stamp 0, and follow the updates that hide them.
      RangeSet incomplete_ranges = GetIncompleteRanges();
      incomplete_ranges.Add(FindUnfilledRanges(state(), durable_.round()));
      tree_->SetCompleteStamp(durable_.end_stamp(), std::move(incomplete_ranges));
      if (horizon_pin_.use_count() == 1) ReleaseUnpinnedStamps();
    }
    changed_.NotifyAll();
  }
}

}  // namespace buftree
