#include "node/backfiller.h"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "control/horizon.h"
#include "control/table_ranges.h"

namespace buftree {
namespace {

// At most kMaxMoveCount of the running jobs are not repairs.
constexpr int kConcurrentCopyCount = 4;
constexpr size_t kMaxMoveCount = 2;
constexpr CallTimeouts kReadTimeouts = {std::chrono::seconds(3), std::chrono::seconds(10)};
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
// A copy yields while this node trails the closed round, since results wait for that. It then takes
// this fraction of the bytes that the rounds bring, or one chunk per kMaxYieldDuration if that is
// more. The ranges that wait for their copy grow with the same rounds, so a much smaller share
// never finishes a repair (journal/host-loss.md).
constexpr uint64_t kYieldingShareDivisor = 2;
constexpr Duration kMaxYieldDuration = std::chrono::seconds(1);
// A copy waits this long for space that a merge has taken, before it is suspended.
constexpr Duration kSpaceTimeout = std::chrono::seconds(5);
constexpr Duration kSuspensionInterval = std::chrono::milliseconds(500);
// Copies resume once this fraction of the reserve is spare, so that each attempt gets somewhere.
constexpr uint64_t kResumeReserveDivisor = 8;
// After a placement, all nodes complete dozens of copies at once, and the coordinator holds each
// proposal until its entry. Every node may have its part of this many, and at least one.
constexpr size_t kMaxClusterProposalCount = 1024;

}  // namespace

Backfiller::Backfiller(Rpc& rpc, ControlClient& client, LocalReplica& local,
                       const RoundApplier& applier)
    : rpc_(rpc),
      client_(client),
      local_(local),
      state_(local.state()),
      applier_(applier),
      proposal_ended_(rpc.runtime()),
      scope_(rpc.runtime()) {
  for (int index = 0; index < kConcurrentCopyCount; ++index) scope_.Spawn(RunJobs());
  scope_.Spawn(UpdateSuspensions());
}

std::optional<Backfiller::Job> Backfiller::FindJob() const {
  if (local_.incarnation() == 0 || state_.IsDown(local_.id()) || local_.lacks_space_for_copies()) {
    return std::nullopt;
  }
  const Directory& directory = *state_.directory;
  const RangeSet& replica_ranges =
      directory.GetRanges(Directory::ReplicaRole::kReplica, {local_.id()});
  if (replica_ranges == local_.GetCompleteRanges()) return std::nullopt;
  const bool may_move = repair_sources_.empty() && move_sources_.size() < kMaxMoveCount;
  std::optional<Job> move;
  for (const KeyRange& range :
       replica_ranges.Subtract(local_.GetCompleteRanges()).Subtract(running_ranges_)) {
    for (const size_t index : directory.FindShards(range)) {
      const bool is_repair = state_.CountMissingCopies(directory.GetShard(index)) > 0;
      if (!is_repair && (!may_move || move)) continue;
      const wire::Replica& replica = *FindReplica(directory.GetShard(index), local_.id());
      Job job{directory.GetRange(index).Intersect(range), replica.backfill_round(),
              replica.backfill_stamp(), local_.reset_count()};
      if (job.round > local_.applied().round()) continue;
      const std::vector<std::string> sources = GetSources(job);
      if (sources.empty() ||
          (is_repair ? repair_sources_ : move_sources_).contains(sources.front()))
        continue;
      job.source = sources.front();
      job.is_repair = is_repair;
      if (is_repair) return job;
      move = std::move(job);
    }
  }
  return move;
}

bool Backfiller::IsCurrent(const Job& job) const {
  return job.reset_count == local_.reset_count() &&
         std::ranges::all_of(state_.directory->FindShards(job.range), [&](size_t index) {
           const auto* replica = FindReplica(state_.directory->GetShard(index), local_.id());
           return replica != nullptr && replica->backfill_round() == job.round;
         });
}

std::vector<std::string> Backfiller::GetSources(const Job& job) const {
  return state_.GetAddresses(
      GetCopySources(state_.directory->GetShard(state_.directory->FindShard(job.range.lower))));
}

Task<> Backfiller::RunJobs() {
  while (true) {
    std::optional<Job> found;
    co_await local_.changed().WaitUntil([&] { return (found = FindJob()).has_value(); });
    const Job job = std::move(found).value();
    running_ranges_.Add(job.range);
    std::set<std::string>& busy_sources = job.is_repair ? repair_sources_ : move_sources_;
    busy_sources.insert(job.source);
    KeyRange copied_range = co_await CopyRange(job);
    busy_sources.erase(job.source);
    // The next copy does not wait for this one's checkpoint.
    scope_.Spawn(FinishJob(job, std::move(copied_range)));
    local_.changed().NotifyAll();
  }
}

Task<> Backfiller::FinishJob(Job job, KeyRange copied_range) {
  const RangeSet job_ranges(std::exchange(job.range, std::move(copied_range)));
  if (!job.range.IsEmpty()) co_await ReportCompletion(job);
  running_ranges_ = running_ranges_.Subtract(job_ranges);
  local_.changed().NotifyAll();
}

// A key's patches arrive before its record, so no merge may purge them meanwhile. The tree's
// horizon therefore stays where it is until the backfill ends, and the source applies older
// patches.
Horizon Backfiller::GetReadStamps(const KeyRange& range) const {
  std::vector<RangeHorizon> steps;
  ForEachTable(range, [&](uint32_t table_id, const KeyRange& part) {
    steps.push_back({part, GetTableHorizon(state_, table_id)});
  });
  return local_.tree().GetHorizon().Raise(Horizon(0, std::move(steps)));
}

Task<KeyRange> Backfiller::CopyRange(const Job& job) {
  const Horizon read_stamps = GetReadStamps(job.range);
  for (const RangeHorizon& step : read_stamps.SelectSteps(job.range)) {
    const KeyRange part = step.range.Intersect(job.range);
    const std::optional<std::string> end_key = co_await CopyPart(job, part, step.stamp);
    if (end_key != part.upper)
      co_return KeyRange{job.range.lower, end_key.value_or(job.range.lower)};
  }
  co_return job.range;
}

Task<std::optional<std::string>> Backfiller::CopyPart(const Job& job, KeyRange range,
                                                      Stamp min_read_stamp) {
  wire::ReadRange request;
  *request.mutable_range() = ToWire(range);
  request.set_min_read_stamp(min_read_stamp);
  request.set_end_stamp(job.end_stamp);
  request.set_min_round(job.round - 1);
  request.set_includes_history(true);
  request.set_credit_bytes(local_.memory().credit_bytes);
  while (IsCurrent(job)) {
    const auto response = co_await rpc_.CallAny(GetSources(job), request, kReadTimeouts);
    if (!response.ok() || response->payloads.size() != 1 ||
        !ValidateEntries(ViewBytes(response->payloads.front())).ok()) {
      co_await Sleep(rpc_.runtime(), kRetryDelay);
      // The source may be lost for good, and the copied keys then have no other exact copy.
      if (GetSources(job).empty()) co_return request.range().lower();
      // The parts of a shard that has split may no longer have a source in common.
      if (state_.directory->FindShards(job.range).size() > 1) break;
      continue;
    }
    if (!co_await WaitForSpace(response->payloads.front()->size())) {
      // The last key may have further versions.
      co_return request.range().lower();
    }
    co_await AddVersions(job, ViewBytes(response->payloads.front()));
    backfilled_bytes_ += response->payloads.front()->size();
    if (!response->body.has_next_request()) co_return range.upper;
    request = response->body.next_request();
  }
  co_return std::nullopt;
}

Task<bool> Backfiller::WaitForSpace(uint64_t byte_count) {
  const Time deadline = rpc_.runtime().GetTime() + kSpaceTimeout;
  while (!local_.lacks_space_for_copies()) {
    const uint64_t added_bytes = backfilled_bytes_;
    const uint64_t unflushed_bytes =
        std::min<uint64_t>(added_bytes - flushed_bytes_, local_.memory().tree_bytes);
    if (local_.GetSpareBytesForCopies() >= unflushed_bytes + byte_count) co_return true;
    if (unflushed_bytes > 0) {
      co_await local_.WriteCheckpoint();
      flushed_bytes_ = std::max(flushed_bytes_, added_bytes);
    } else if (rpc_.runtime().GetTime() < deadline) {
      co_await Sleep(rpc_.runtime(), kRetryDelay);
    } else {
      spdlog::warn("backfills are suspended until the disk has space above its reserve of {} bytes",
                   local_.GetReservedDiskBytes());
      local_.set_lacks_space_for_copies(true);
    }
  }
  co_return false;
}

Task<> Backfiller::YieldToRounds(const Job& job, size_t byte_count) {
  // While the tree has room, a repair is not what delays the rounds.
  if (job.is_repair && local_.tree().CanAddUpdates()) co_return;
  const uint64_t turn_bytes = applier_.applied_bytes() + kYieldingShareDivisor * byte_count;
  co_await local_.changed().WaitUntil(
      [&] {
        return local_.applied().round() >= state_.cluster.closed_round() ||
               applier_.applied_bytes() >= turn_bytes;
      },
      kMaxYieldDuration);
}

Task<> Backfiller::AddVersions(const Job& job, std::string_view packed) {
  while (!packed.empty()) {
    co_await YieldToRounds(job, std::min(packed.size(), local_.memory().credit_bytes));
    co_await local_.changed().WaitUntil(
        [&] { return local_.tree().CanAddUpdates() || !IsCurrent(job); });
    if (!IsCurrent(job)) co_return;
    size_t size = 0;
    for (const Entry entry : EntryRange(packed)) {
      if (size != 0 && size + GetPackedSize(entry) > local_.memory().credit_bytes) break;
      size += GetPackedSize(entry);
    }
    local_.tree().AddCopies(packed.substr(0, size));
    packed.remove_prefix(size);
  }
}

Task<> Backfiller::ReportCompletion(const Job& job) {
  while (IsCurrent(job)) {
    const wire::CheckpointVersion version = co_await local_.WriteCheckpoint();
    wire::Command command;
    wire::CompleteBackfill* completion = command.mutable_complete_backfill();
    completion->set_node(local_.id());
    *completion->mutable_range() = ToWire(job.range);
    completion->set_backfill_round(job.round);
    *completion->mutable_checkpoint() = version;
    co_await proposal_ended_.WaitUntil([this] {
      return proposal_count_ == 0 ||
             (proposal_count_ + 1) * state_.nodes.size() <= kMaxClusterProposalCount;
    });
    ++proposal_count_;
    while (IsCurrent(job) && version.incarnation() == local_.incarnation()) {
      std::ignore = co_await client_.Propose(command);
      if (IsCurrent(job)) co_await Sleep(rpc_.runtime(), kRetryDelay);
    }
    --proposal_count_;
    proposal_ended_.NotifyAll();
  }
}

Task<> Backfiller::UpdateSuspensions() {
  while (true) {
    co_await Sleep(rpc_.runtime(), kSuspensionInterval);
    if (local_.incarnation() == 0) continue;
    if (local_.lacks_space_for_copies() &&
        local_.GetSpareBytesForCopies() >=
            2 * local_.memory().credit_bytes +
                local_.GetReservedDiskBytes() / kResumeReserveDivisor) {
      local_.set_lacks_space_for_copies(false);
      local_.changed().NotifyAll();
    }
    for (const bool suspends : {true, false}) co_await ChangeSuspensions(suspends);
  }
}

bool Backfiller::MustSuspend(const wire::Shard& shard) const {
  return local_.lacks_space_for_copies() ||
         (HasDamagedReplica(shard) && state_.GetAddresses(GetCopySources(shard)).empty());
}

Task<> Backfiller::ChangeSuspensions(bool suspends) {
  const Directory& directory = *state_.directory;
  RangeSet idle_ranges = local_.GetIncompleteRanges().Subtract(running_ranges_);
  // A salvage ends only the backfill that it has named.
  for (const wire::Salvage& salvage : local_.applied().salvages()) {
    idle_ranges.Remove(FromWire(salvage.range()));
  }
  RangeSet ranges;
  for (const KeyRange& range : idle_ranges) {
    for (const size_t index : directory.FindShards(range)) {
      const wire::Shard& shard = directory.GetShard(index);
      // Without a source, a resumption would only race with a salvage.
      if (!suspends && state_.GetAddresses(GetCopySources(shard)).empty()) continue;
      if (MustSuspend(shard) == suspends &&
          IsSuspended(*FindReplica(shard, local_.id())) != suspends) {
        ranges.Add(directory.GetRange(index).Intersect(range));
      }
    }
  }
  if (ranges.IsEmpty()) co_return;
  wire::Command command;
  wire::SetBackfillSuspension* suspension = command.mutable_set_backfill_suspension();
  suspension->set_node(local_.id());
  suspension->set_incarnation(local_.incarnation());
  *suspension->mutable_ranges() = ToWire(ranges);
  suspension->set_is_suspended(suspends);
  std::ignore = co_await client_.Propose(std::move(command));
}

}  // namespace buftree
