#include "node/round_applier.h"

#include <chrono>
#include <map>
#include <ranges>
#include <string>
#include <utility>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/error_reason.h"
#include "base/work_counters.h"
#include "round/entry_transfer.h"
#include "round/relay_choice.h"
#include "round/stored_entries.h"
#include "tree/queries/stored_query.h"

namespace buftree {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
// Failed fetches between two log messages.
constexpr int kWarningInterval = 100;
// After this many failed calls to the relays without a part in between, holders are asked too.
constexpr int kMaxRelayFailureCount = 3;
// After this many failed fetches without a part in between, the round counts as blocked.
constexpr int kMinBlockedFailureCount = 20;
constexpr Duration kTreeWarningInterval = std::chrono::seconds(5);
constexpr size_t kMaxCreditDivisor = 4;
// The backlog delays queries by this fraction of the result deadline. Any further wait, as that of
// repeated queries, is no sign of too many updates.
constexpr int kMaxQueryAgeDivisor = 10;

// The stamps in [begin, end).
struct QueryStamps {
  Stamp begin = 0;
  Stamp end = UINT64_MAX;
};

QueryStamps GetQueryStamps(const wire::BatchRecord& batch, const wire::Subscription& subscription) {
  if (!subscription.has_operations()) return {};
  return {batch.first_stamp() + subscription.operations().begin(),
          batch.first_stamp() + subscription.operations().end()};
}

// Cuts the queries with `stamps` down to a set of keys, in portions. A range query becomes one
// query per piece.
class QueryClipper {
 public:
  QueryClipper(std::string_view packed, const Layout& layout, QueryStamps stamps)
      : remaining_(packed), layout_(layout), stamps_(stamps) {}

  bool IsFinished() const { return remaining_.empty(); }

  // Returns at most `byte_limit` bytes, or one entry.
  std::string ClipQueries(const RangeSet& ranges, size_t byte_limit) {
    std::string output;
    output.reserve(std::min(remaining_.size(), byte_limit));
    const auto append_entry = [&](const Entry& entry) {
      if (!output.empty() && output.size() + GetPackedSize(entry) > byte_limit) return false;
      AppendEntry(entry, output);
      return true;
    };
    while (!remaining_.empty()) {
      const Entry query = ReadEntry(remaining_.data());
      const bool is_selected = stamps_.begin <= query.stamp && query.stamp < stamps_.end;
      if (is_selected && query.kind == EntryKind::kRange && !IsUncut(query, ranges)) {
        const RangeValue value = DecodeRangeValue(query.value);
        const KeyRange range{std::string(query.key), std::string(value.upper)};
        for (const KeyRange& piece : ResolveRangeQuery(range, layout_, ranges)) {
          if (piece.upper <= next_lower_) continue;
          const std::string& lower = std::max(piece.lower, next_lower_);
          const bool is_whole =
              lower == range.lower && piece.upper == range.upper && !IsStripedKey(lower);
          const EntryKind kind = is_whole ? EntryKind::kRange : EntryKind::kRangePiece;
          const std::string piece_value =
              is_whole ? std::string(query.value)
                       : tree::EncodePieceValue({piece.upper, value.limit}, range);
          if (!append_entry({lower, piece_value, query.stamp, kind})) return output;
          next_lower_ = piece.upper;
        }
        next_lower_.clear();
      } else if (is_selected && ranges.Contains(query.key) && !append_entry(query)) {
        return output;
      }
      remaining_.remove_prefix(GetPackedSize(query));
    }
    return output;
  }

 private:
  // Returns whether a range query is its own only piece, as most are.
  bool IsUncut(const Entry& query, const RangeSet& ranges) const {
    const std::string_view upper = DecodeRangeValue(query.value).upper;
    const auto range = std::ranges::partition_point(
        ranges, [&](const KeyRange& other) { return other.upper <= query.key; });
    return layout_.stripings().empty() && next_lower_.empty() && query.key < upper &&
           range != ranges.end() && range->lower <= query.key && upper <= range->upper;
  }

  std::string_view remaining_;
  const Layout& layout_;
  const QueryStamps stamps_;
  // The pieces of the first remaining query that lie below this key have been returned.
  std::string next_lower_;
};

const wire::RoundItem& GetItem(const Round& round, uint32_t item_index) {
  return round.plan.items(static_cast<int>(item_index));
}

// Returns none without the routing level.
std::vector<NodeId> ListRoundRelays(const ControlState& state, const Round& round, NodeId node) {
  if (state.cluster.group_size() == 0) return {};
  return ListRelays(state, node, round.plan.starved_nodes());
}

// A control log whose replay numbers the rounds differently would make the node skip updates.
Status CheckContinuity(const wire::NodeCheckpoint& applied, const wire::RoundPlan& plan) {
  if (plan.start_stamp() == 0 || plan.start_stamp() == applied.end_stamp()) return Status::OK();
  return MakeCorruption("the control log does not match this node's data: round ", plan.number(),
                        " starts at stamp ", plan.start_stamp(),
                        ", but the node has applied round ", applied.round(), " up to stamp ",
                        applied.end_stamp());
}

}  // namespace

Task<> RoundApplier::Run() {
  while (true) {
    std::shared_ptr<const Round> round;
    co_await local_.changed().WaitUntil([&] {
      round = state_.FindRound(local_.applied().round() + 1);
      return local_.incarnation() != 0 && !state_.IsDown(local_.id()) && round != nullptr;
    });
    if (const Status status = CheckContinuity(local_.applied(), round->plan); !status.ok()) {
      rpc_.runtime().Crash(status);
      co_return;
    }
    reset_count_ = local_.reset_count();
    RemoveUnusedPushdowns();
    co_await AdoptDirectory(*round);
    round_timer_.BeginInterval(rpc_.runtime().GetTime());
    co_await ApplyRound(*round);
    round_timer_.EndInterval(rpc_.runtime().GetTime());
    if (!IsCancelled()) local_.FinishRound(round->plan);
  }
}

Status RoundApplier::CheckProgress() const {
  if (progress_ == nullptr) return Status::OK();
  for (const SliceFetcher& fetcher : progress_->fetchers) {
    const auto failures = progress_->failure_counts.find(&fetcher);
    if (failures == progress_->failure_counts.end() || failures->second < kMinBlockedFailureCount ||
        fetcher.item_indexes().empty()) {
      continue;
    }
    const wire::RoundItem& item = GetItem(progress_->round, fetcher.item_indexes().front());
    if (const wire::SegmentRecord* segment = FindLiveSegment(state_, item)) {
      return AttachReason(
          ErrorReason::kRoundBlocked,
          MakeRefusal(fmt::format("an earlier batch is unreachable; node {} cannot fetch it from "
                                  "the nodes that hold it: {}",
                                  local_.id(), fmt::join(segment->holders(), ", "))));
    }
  }
  return Status::OK();
}

Task<> RoundApplier::AdoptDirectory(const Round& round) {
  if (round.directory == directory_) {
    started_round_ = round.plan.number();
    co_return;
  }
  const auto get_ranges = [this](const Directory& directory) -> const RangeSet& {
    return directory.GetRanges(Directory::ReplicaRole::kReplica, {local_.id()});
  };
  RangeSet dropped_ranges = (directory_ != nullptr ? get_ranges(*directory_) : RangeSet(KeyRange{}))
                                .Subtract(get_ranges(*round.directory));
  for (const size_t index : round.directory->FindReplicaShards(local_.id())) {
    const wire::Replica* replica = FindReplica(round.directory->GetShard(index), local_.id());
    if (replica != nullptr && replica->backfill_round() == round.plan.number()) {
      // A former data directory that has returned replays the backfills of its replacement, but
      // has the complete copy.
      dropped_ranges.Add(
          RangeSet(round.directory->GetRange(index)).Subtract(local_.GetCompleteRanges()));
    }
  }
  co_await SetUnreplacedCopiesAside(dropped_ranges, get_ranges(*round.directory));
  if (IsCancelled()) co_return;
  started_round_ = round.plan.number();
  directory_ = round.directory;
  auditor_.RecordDrop(dropped_ranges);
  // A replay from any earlier checkpoint reads none of these keys, and drops them again.
  for (const KeyRange& range : dropped_ranges) local_.tree().DropObsoleteRange(range);
}

Task<> RoundApplier::SetUnreplacedCopiesAside(RangeSet ranges, RangeSet replica_ranges) {
  // A salvage also needs the updates since these keys were last set aside, even if they are only in
  // memory.
  RangeSet stored_ranges =
      ranges.Intersect(replica_ranges).Intersect(FromWire(local_.applied().salvageable_ranges()));
  // The rest are partial copies of backfills that start again or are given up.
  if (directory_ != nullptr) {
    ranges = ranges.Intersect(
        directory_->GetRanges(Directory::ReplicaRole::kCompleteReplica, {local_.id()}));
  } else if (!local_.applied().salvageable_ranges().empty()) {
    // EstimateBytes also counts the neighbours of the keys that this node has had.
    ranges = ranges.Intersect(FromWire(local_.applied().salvageable_ranges()));
  }
  for (const KeyRange& range : ranges) {
    if (local_.tree().EstimateBytes(range) > 0) stored_ranges.Add(range);
  }
  ranges = local_.FindUnreplacedRanges(stored_ranges);
  local_.RemoveSalvageableRanges(stored_ranges.Subtract(ranges));
  if (ranges.IsEmpty()) co_return;
  // Only versions on disk can be set aside.
  co_await local_.WriteCheckpoint();
  if (IsCancelled()) co_return;
  local_.QuarantineRanges(ranges);
}

bool RoundApplier::IsAwaited(const Round& round, const wire::RoundItem& item) const {
  // The registration has had the queries of earlier rounds repeated.
  if (round.plan.number() <= local_.registered_round()) return false;
  // The view would lack the batch if the coordinator had wrongly counted this round as applied.
  return IsItemAwaited(state_, item) ||
         (round.plan.number() <= state_.cluster.applied_query_round() &&
          !state_.IsDown(local_.id()));
}

bool RoundApplier::IsNeeded(const Round& round, const wire::RoundItem& item) const {
  return IsItemNeeded(state_, item) && (!HoldsQueries(item) || IsAwaited(round, item));
}

void RoundApplier::RecordSkippedItems(Progress& progress) {
  const Round& round = progress.round;
  for (const auto& [item, count] :
       std::views::zip(round.plan.items(), progress.missing_part_counts)) {
    if (count != 0 && HoldsQueries(item) && IsAwaited(round, item)) {
      auditor_.RecordSkip(round.plan.number(), progress.ranges.GetRanges(item));
    }
  }
}

void RoundApplier::SetRoundAge(const Round& round) {
  uint64_t commit_time = state_.cluster.time();
  for (const wire::RoundItem& item : round.plan.items()) {
    // Other items wait for every node, also for one that has none of their keys.
    if (!HoldsQueries(item) || item.is_urgent() || !IsNeeded(round, item)) continue;
    commit_time = std::min(commit_time, state_.FindBatch(item.sequence())->commit_time());
  }
  const Duration deadline = local_.result_deadline();
  const Duration age = std::min(Duration(state_.cluster.time() - commit_time), deadline);
  if (age > deadline / kMaxQueryAgeDivisor) local_.tree().SetRoundAge(round.plan.number(), age);
}

Task<> RoundApplier::ApplyRound(const Round& round) {
  Progress progress{.round = round, .ranges = SliceRanges(round, {local_.id()})};
  progress.missing_part_counts.assign(round.plan.items_size(), 1);
  progress_ = &progress;
  auditor_.RecordRound(round);
  SetRoundAge(round);
  CreateFetchers(progress);
  co_await RunWorkers(progress);
  progress.has_all_updates = true;
  for (; !progress.early_queries.empty(); progress.early_queries.pop_front()) {
    co_await AddQueries(progress, std::move(progress.early_queries.front()));
  }
  progress.early_bytes = 0;
  co_await RunWorkers(progress);
  RecordSkippedItems(progress);
  progress_ = nullptr;
}

void RoundApplier::CreateFetchers(Progress& progress) {
  const Round& round = progress.round;
  const std::vector<NodeId> relays = ListRoundRelays(state_, round, local_.id());
  std::map<NodeId, std::vector<uint32_t>> items_by_source;
  const bool takes_updates = !progress.ranges.GetAssignedRanges(false).IsEmpty();
  // A plan lists its updates before its queries.
  for (int index = 0; index < round.plan.items_size(); ++index) {
    const wire::RoundItem& item = round.plan.items(index);
    const bool has_slice =
        HoldsQueries(item) ? !progress.ranges.GetRanges(item).IsEmpty() : takes_updates;
    if (!has_slice || !IsNeeded(round, item)) continue;
    NodeId source = local_.id();
    if (const wire::SegmentRecord* segment = FindLiveSegment(state_, item)) {
      source = relays.empty() ? ListHolders(state_, round, *segment).front()
                              : relays[FindRelayIndex(state_, relays, segment->holders(0))];
    }
    items_by_source[source].push_back(index);
  }
  for (auto& [source, item_indexes] : items_by_source) {
    progress.fetchers.emplace_back(rpc_, std::move(item_indexes));
  }
}

Task<> RoundApplier::RunWorkers(Progress& progress) {
  const auto fetcher_count = static_cast<size_t>(std::ranges::count_if(
      progress.fetchers, [](const auto& fetcher) { return !fetcher.item_indexes().empty(); }));
  if (fetcher_count == 0) co_return;
  // Each source of a large cluster has little for this node, so more are asked at once.
  const MemoryPlan& memory = local_.memory();
  progress.credit_bytes = std::clamp(memory.fetch_bytes / fetcher_count,
                                     memory.credit_bytes / kMaxCreditDivisor, memory.credit_bytes);
  progress.next_fetcher_index = 0;
  progress.worker_count = std::min(memory.fetch_bytes / progress.credit_bytes, fetcher_count);
  std::vector<Task<>> workers;
  while (workers.size() < progress.worker_count) workers.push_back(RunWorker(progress));
  co_await AwaitAll(rpc_.runtime(), std::move(workers));
}

Task<> RoundApplier::RunWorker(Progress& progress) {
  while (progress.next_fetcher_index < progress.fetchers.size()) {
    co_await RunFetcher(progress, progress.fetchers[progress.next_fetcher_index++]);
    // Early queries take the memory of credits.
    if (progress.worker_count > 1 &&
        progress.early_bytes + progress.worker_count * progress.credit_bytes >
            local_.memory().fetch_bytes + progress.credit_bytes) {
      break;
    }
  }
  --progress.worker_count;
}

Task<> RoundApplier::RunFetcher(Progress& progress, SliceFetcher& fetcher) {
  const Round& round = progress.round;
  const auto is_update = [&](uint32_t index) { return !HoldsQueries(GetItem(round, index)); };
  const auto is_skipped = [&](uint32_t index) { return !IsNeeded(round, GetItem(round, index)); };
  for (int call_count = 0, failure_count = 0; !IsCancelled(); ++call_count) {
    const std::vector<uint32_t>& items = fetcher.item_indexes();
    if (call_count > 0 && !items.empty() && (failure_count > 0 || is_skipped(items.front()))) {
      if (is_skipped(items.front())) progress.failure_counts.erase(&fetcher);
      fetcher.SkipItems(is_skipped);
    }
    const auto update_count =
        static_cast<size_t>(std::ranges::partition_point(items, is_update) - items.begin());
    // Until the last update is in the tree, queries only share the calls for updates, or have one.
    const bool takes_queries =
        progress.has_all_updates || ((update_count > 0 || call_count == 0) &&
                                     progress.early_bytes < local_.memory().fetch_bytes / 4);
    const size_t item_count = takes_queries ? items.size() : update_count;
    if (item_count == 0) co_return;

    const Time start_time = rpc_.runtime().GetTime();
    auto parts = co_await FetchParts(progress, fetcher, item_count);
    if (!parts.ok()) {
      ++progress.failure_counts[&fetcher];
      if (++failure_count % kWarningInterval == 0) {
        spdlog::warn("round {} is waiting for a segment of sequence {}: {}", round.plan.number(),
                     GetItem(round, items.front()).sequence(), parts.status().message());
      }
      co_await Sleep(rpc_.runtime(), kRetryDelay);
      continue;
    }
    fetch_latency_.RecordFetch(round.plan.number(), rpc_.runtime().GetTime() - start_time);
    if (!parts->empty()) progress.failure_counts.erase(&fetcher);
    for (SlicePart& part : *parts) {
      // An urgent item is reported as answered even if this node has none of its queries.
      const bool is_urgent = GetItem(round, part.item_index).is_urgent();
      if (is_urgent && !part.is_last) progress.divided_item_indexes.insert(part.item_index);
      if (!part.is_last) ++progress.missing_part_counts[part.item_index];
      if (part.packed->size() == 0 && !is_urgent) {
        --progress.missing_part_counts[part.item_index];
        continue;
      }
      ++applied_part_count_;
      applied_bytes_ += part.packed->size();
      CountWork(Work::kAppliedParts);
      CountWork(is_update(part.item_index) ? Work::kAppliedUpdateBytes : Work::kAppliedQueryBytes,
                part.packed->size());
      if (is_update(part.item_index)) {
        if (!local_.tree().CanAddUpdates()) {
          co_await WaitForTree(&BufferTree::CanAddUpdates, "merges");
        }
        if (!IsCancelled()) AddUpdates(progress, part);
      } else if (progress.has_all_updates) {
        co_await AddQueries(progress, std::move(part));
      } else {
        // The copy releases the response, which is mostly updates.
        part.packed = MakeBytes(part.packed->ToString());
        progress.early_bytes += part.packed->size();
        auto& queries = progress.early_queries;
        queries.insert(is_urgent ? queries.begin() : queries.end(), std::move(part));
      }
    }
  }
}

Task<Result<std::vector<SlicePart>>> RoundApplier::FetchParts(const Progress& progress,
                                                              SliceFetcher& fetcher,
                                                              size_t item_count) {
  wire::FetchSlices request;
  request.set_round(progress.round.plan.number());
  request.set_destination(local_.id());
  request.set_credit_bytes(progress.credit_bytes);
  std::vector<NodeId> sources;
  // Without a segment the round was truncated while this node was down, and its next registration
  // resets it.
  if (const wire::SegmentRecord* segment =
          FindLiveSegment(state_, GetItem(progress.round, fetcher.item_indexes().front()))) {
    sources = ListRoundRelays(state_, progress.round, local_.id());
    if (!sources.empty()) {
      sources = ListRelayCandidates(state_, sources,
                                    FindRelayIndex(state_, sources, segment->holders(0)));
      request.set_first_relay(sources.front());
      request.set_is_compressed(sources.front() != local_.id());
    }
    // If relays on two hosts are briefly silent, this node is probably the slow one. A call to a
    // holder would cost it a connection, and the holder a decode, for one small slice.
    const auto failures = progress.failure_counts.find(&fetcher);
    if (sources.empty() ||
        (failures != progress.failure_counts.end() && failures->second >= kMaxRelayFailureCount)) {
      for (const NodeId holder : segment->holders()) {
        if (!std::ranges::contains(sources, holder)) sources.push_back(holder);
      }
    }
  }
  const CallTimeouts timeouts = request.has_first_relay()
                                    ? fetch_latency_.ExtendHedgeTimeout(kRelayTimeouts)
                                    : kHolderTimeouts;
  std::vector<std::string> addresses = state_.GetAddresses(sources);
  if (!addresses.empty() && !IsSameMachine(addresses.front(), rpc_.transport().GetAddress())) {
    request.set_is_compressed(true);
  }
  return fetcher.FetchParts(std::move(request), item_count, std::move(addresses), timeouts);
}

void RoundApplier::AddUpdates(const Progress& progress, const SlicePart& part) {
  const std::string_view packed = ViewBytes(part.packed);
  std::string tombstones;
  size_t begin = 0;
  size_t end = 0;
  for (const Entry entry : EntryRange(packed)) {
    const size_t offset = std::exchange(end, end + GetPackedSize(entry));
    if (entry.kind != EntryKind::kDeleteRange) continue;
    AppendEntry(entry, tombstones);
    local_.tree().AddUpdates(packed.substr(begin, offset - begin));
    begin = end;
  }
  local_.tree().AddUpdates(packed.substr(begin));
  if (tombstones.empty()) return;
  // Without the batch, the round was truncated while this node was down, and it will be reset.
  const auto* batch = state_.FindBatch(GetItem(progress.round, part.item_index).sequence());
  if (batch == nullptr) return;
  local_.tree().AddRangeTombstones(ResolveRangeTombstones(
      tombstones, *state_.GetLayout(batch->layout_id()), progress.ranges.GetAssignedRanges(false)));
}

Task<> RoundApplier::WaitForTree(bool (BufferTree::*has_capacity)() const, const char* bottleneck) {
  const auto is_ready = [&] { return (local_.tree().*has_capacity)() || IsCancelled(); };
  tree_wait_timer_.BeginInterval(rpc_.runtime().GetTime());
  while (!co_await local_.changed().WaitUntil(is_ready, kTreeWarningInterval)) {
    spdlog::warn("round {} is waiting for {}; {} bytes of the disk are spare", started_round_,
                 bottleneck, local_.GetSpareDiskBytes());
  }
  tree_wait_timer_.EndInterval(rpc_.runtime().GetTime());
}

const RangeSet& RoundApplier::GetAnswerableRanges(Progress& progress,
                                                  const wire::RoundItem& item) const {
  if (std::exchange(progress.answerable_index, state_.cluster.index()) != state_.cluster.index()) {
    progress.answerable_ranges.clear();
  }
  const auto [ranges, is_new] = progress.answerable_ranges.try_emplace(item.range_set());
  // A copy that was discarded after this round was planned may already be gone from the tree.
  if (is_new) {
    const RangeSet& assigned_ranges = progress.ranges.GetRanges(item);
    ranges->second = assigned_ranges.Intersect(local_.GetCompleteRanges());
    auditor_.RecordSkip(progress.round.plan.number(), assigned_ranges.Subtract(ranges->second));
  }
  return ranges->second;
}

void RoundApplier::AddPushdown(const wire::Subscription& subscription) {
  const std::string_view pushdown = state_.GetPushdown(subscription);
  if (pushdown.empty() || pushdowns_.contains(subscription.stream_id())) return;
  pushdowns_[subscription.stream_id()] = Pushdown::Parse(pushdown);
  local_.tree().SetPushdowns(pushdowns_);
}

void RoundApplier::RemoveUnusedPushdowns() {
  if (std::erase_if(pushdowns_, [&](const auto& entry) { return state_.IsFenced(entry.first); })) {
    local_.tree().SetPushdowns(pushdowns_);
  }
}

Task<> RoundApplier::AddQueries(Progress& progress, SlicePart part) {
  const Round& round = progress.round;
  const wire::RoundItem& item = GetItem(round, part.item_index);
  if (!IsNeeded(round, item)) co_return;
  const wire::BatchRecord& batch = *state_.FindBatch(item.sequence());
  const auto layout = state_.GetLayout(batch.layout_id());
  const wire::Subscription& subscription =
      *state_.FindSubscription(item.sequence(), item.stream_id());
  const QueryStamps stamps = GetQueryStamps(batch, subscription);
  AddPushdown(subscription);
  // Queries that are repeated, or have waited for a copy, are due sooner.
  const Duration sweep_deadline = local_.result_deadline();
  const Duration own_deadline(batch.urgency().result_deadline());
  const bool has_deadline = own_deadline != Duration::zero();
  const Duration timeout =
      std::max((has_deadline ? std::min(own_deadline, sweep_deadline) : sweep_deadline) -
                   Duration(state_.cluster.time() - batch.commit_time()),
               Duration::zero());
  if (item.is_urgent() && own_deadline < sweep_deadline && !IsCancelled() &&
      !progress.divided_item_indexes.contains(part.item_index) &&
      !throttle_.ExceedsQuota(item.stream_id())) {
    QueryClipper clipper(ViewBytes(part.packed), *layout, stamps);
    const std::string queries =
        clipper.ClipQueries(GetAnswerableRanges(progress, item), local_.memory().credit_bytes);
    const UrgentRequest request{.id = GetItemId(round.plan.number(), part.item_index),
                                .round = round.plan.number(),
                                .stream_id = item.stream_id(),
                                .timeout = has_deadline ? std::optional(timeout) : std::nullopt};
    if (clipper.IsFinished() && local_.tree().AddUrgentQueries(request, queries)) {
      if (!queries.empty()) throttle_.RecordQueries(item.stream_id(), queries);
      --progress.missing_part_counts[part.item_index];
      co_return;
    }
  }
  for (QueryClipper clipper(ViewBytes(part.packed), *layout, stamps); !clipper.IsFinished();) {
    if (!local_.tree().CanAddQueries()) {
      co_await WaitForTree(&BufferTree::CanAddQueries, "the sweep");
      if (!IsNeeded(round, item)) co_return;
    }
    if (IsCancelled()) co_return;
    const std::string queries =
        clipper.ClipQueries(GetAnswerableRanges(progress, item), local_.memory().credit_bytes);
    if (queries.empty()) continue;
    throttle_.RecordQueries(item.stream_id(), queries);
    const Duration max_age = sweep_deadline / (item.is_urgent() ? 1 : kMaxQueryAgeDivisor);
    local_.tree().AddQueries(round.plan.number(), item.stream_id(), queries,
                             std::min(sweep_deadline - timeout, max_age));
  }
  --progress.missing_part_counts[part.item_index];
}

}  // namespace buftree
