#include "tree/passes/urgent_passes.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "tree/passes/query_join.h"
#include "tree/queries/stored_query.h"
#include "tree/storage/run_writer.h"

namespace buftree::tree {
namespace {

using Seconds = std::chrono::duration<double>;

// The share of each cap of the disk. A flood uses up the bandwidth, but leaves requests to spare.
constexpr double kRequestShare = 0.5;
constexpr double kByteShare = 0.1;
// Without caps, costs are estimated for this disk, and passes run for this share of the time.
constexpr uint64_t kNominalRequestsPerSecond = 10'000;
constexpr uint64_t kNominalBytesPerSecond = 1024 * kMiB;
constexpr double kUncappedTimeShare = 0.25;
// For the CPU time, and for the messages that a job's results take.
constexpr Seconds kPassOverhead = std::chrono::milliseconds(2);
constexpr Seconds kQueryOverhead = std::chrono::microseconds(10);

constexpr Seconds kBucketCapacity = std::chrono::seconds(20);
constexpr Duration kPacingInterval = std::chrono::milliseconds(100);
// While the bucket is under half full, a job is given up beyond twice its estimate plus this.
constexpr Seconds kOverrunTolerance = std::chrono::seconds(1);

// These keep a pass short, because no job preempts it.
constexpr Seconds kPassCost = std::chrono::milliseconds(250);
constexpr size_t kMaxPassRangeCount = 8;
constexpr size_t kMaxPassEntryCount = size_t{1} << 15;
// A pass whose rows have taken this long leaves the rest to the sweep if another job is waiting.
constexpr Duration kContendedOutputTimeout = std::chrono::seconds(1);

StoredQuery ParseQuery(const std::string& packed) {
  return StoredQuery::FromEntry(ReadEntry(packed.data()));
}

KeyRange GetQueriedRange(const StoredQuery& query) {
  return {std::string(query.key),
          query.is_range ? std::string(query.upper) : GetSuccessor(query.key)};
}

constexpr auto kGetKey = [](const std::string& query) { return ReadEntry(query.data()).key; };

}  // namespace

// A join that has read its versions. Overlapping ranges with a pushdown share those, so their rows
// can take any multiple of the bytes that were read.
struct UrgentPasses::Pass {
  // Reads the versions for as much of `packed` as one pass may. Blocks.
  Pass(std::string_view packed, QueryBatch batch, RangeSnapshot snapshot, StampInterval stamps,
       const TreeLimits& limits);

  // Returns the next chunk of rows, which is empty only if the pass has finished. Blocks.
  std::string TakeRows();

  std::optional<QueryJoin> join;
  ReadContext reads;
  bool has_seen_all_versions = false;
  bool is_finished = false;
  // The unanswered parts of the queries.
  std::string deferred_queries;
};

UrgentPasses::Pass::Pass(std::string_view packed, QueryBatch batch, RangeSnapshot snapshot,
                         StampInterval stamps, const TreeLimits& limits) {
  batch.sources.push_back(BuildResidentExtents(packed, limits.run_block_bytes));
  ReadPlan plan = PlanReads(batch, Run(), limits).ValueOrDie();
  std::vector<ExtentList> sources = snapshot.TakeSources(limits);
  size_t memory_bytes = limits.pass_read_bytes / 8;
  auto sparse_reader = MakeSparseReader(plan, sources, memory_bytes);
  MergingCursor versions(std::move(sources), batch.range, memory_bytes, limits,
                         std::move(snapshot.tombstones));
  versions.context().sparse_reader = std::move(sparse_reader);
  versions.context().needed_ranges = std::move(plan.needed_ranges);
  versions.context().priority = IoPriority::kLog;
  join.emplace(std::move(batch), 0, stamps, limits);
  // A deferred query starts again at its key's newest version, so the first key has no limit.
  const auto is_within_limit = [&](size_t count) {
    return count < kMaxPassEntryCount || versions.entry().key == versions.context().range.lower;
  };
  for (size_t count = 0;
       versions.IsValid() && is_within_limit(count) && join->MatchVersion(versions); ++count) {
    join->SkipVersions(versions);
  }
  has_seen_all_versions = !versions.IsValid() && versions.status().ok();
  reads = std::move(versions.context());
}

std::string UrgentPasses::Pass::TakeRows() {
  std::string rows;
  while (!is_finished && rows.empty()) {
    is_finished = join->FinishQueries(has_seen_all_versions);
    const QueryJoin::Output part = join->TakeOutput();
    for (const std::string& packed : std::views::values(part.rows_by_stream)) rows += packed;
    deferred_queries += part.deferred_queries;
    for (const std::string& packed : std::views::values(part.suspended_by_stream)) {
      deferred_queries += packed;
    }
  }
  return rows;
}

UrgentPasses::UrgentPasses(TreeContext& context, VersionStore& store, QueryBuffer& sweep_queries)
    : context_(context),
      store_(store),
      sweep_queries_(sweep_queries),
      tokens_(kBucketCapacity),
      changed_(context.runtime),
      scope_(context.runtime) {
  scope_.Spawn(RunJobs());
}

Seconds UrgentPasses::ComputeCost(uint64_t request_count, uint64_t byte_count) const {
  const auto divide = [](uint64_t count, uint64_t cap, uint64_t nominal_rate) {
    return static_cast<double>(count) / static_cast<double>(cap != 0 ? cap : nominal_rate);
  };
  const TreeOptions& options = context_.options;
  // A request reads whole pages.
  const uint64_t paged_bytes = byte_count + (request_count * kIoAlignment);
  return Seconds(std::max(
      divide(request_count, options.disk_requests_per_second, kNominalRequestsPerSecond) /
          kRequestShare,
      divide(paged_bytes, options.disk_bytes_per_second, kNominalBytesPerSecond) / kByteShare));
}

Seconds UrgentPasses::EstimateReadCost(const KeyRange& range, uint64_t row_limit) const {
  std::vector<RunId> ids = store_.nodes().CollectRunIds(range);
  ids.push_back(kLeafRunId);
  uint64_t request_count = 0;
  uint64_t byte_count = 0;
  for (const RunId id : ids) {
    const ExtentSummary summary = GetRun(store_.runs(), id).Summarize(range);
    if (summary.bytes == 0) continue;
    const uint64_t bytes = row_limit < summary.entry_count
                               ? summary.bytes / summary.entry_count * row_limit
                               : summary.bytes;
    request_count += 1 + (bytes / context_.limits.extent_bytes);
    byte_count += std::max(bytes, context_.limits.run_block_bytes);
  }
  return ComputeCost(request_count, byte_count);
}

bool UrgentPasses::HasPushdown(const std::string& query) const {
  return FindPushdown(context_.pushdowns.get(), ParseQuery(query).origin.stream_id) != nullptr;
}

Seconds UrgentPasses::EstimateCost(const std::vector<std::string>& queries, Seconds limit) const {
  // Queries that lie close together share their reads, but each range returns its own rows.
  KeyRange hull{std::string(kGetKey(queries.back())), GetSuccessor(kGetKey(queries.front()))};
  const bool has_pushdown = HasPushdown(queries.back());
  if (has_pushdown) {
    for (const std::string& packed : queries) {
      hull.upper = std::max(hull.upper, GetQueriedRange(ParseQuery(packed)).upper);
    }
  }
  const Seconds scan_cost = EstimateReadCost(hull, kNoLimit);
  Seconds lookup_cost{};
  Seconds cost = kPassOverhead + (kQueryOverhead * queries.size());
  for (const std::string& packed : queries) {
    if (cost + std::min(lookup_cost, scan_cost) > limit) break;
    const StoredQuery query = ParseQuery(packed);
    if (query.is_range && !has_pushdown) {
      cost += EstimateReadCost(GetQueriedRange(query), query.limits.limit) +
              (kPassOverhead / kMaxPassRangeCount);
    } else if (lookup_cost < scan_cost) {
      lookup_cost +=
          EstimateReadCost(GetQueriedRange(query), query.is_range ? query.limits.limit : kNoLimit);
    }
  }
  return cost + std::min(lookup_cost, scan_cost);
}

Seconds UrgentPasses::GetTokens() const {
  return std::min<Seconds>(tokens_ + (context_.runtime.GetTime() - token_time_), kBucketCapacity);
}

Seconds UrgentPasses::GetUnspentCost(bool is_paced) const {
  Seconds cost{};
  for (const auto& job : jobs_) {
    if (job->is_paced == is_paced) cost += std::max(job->estimated_cost - job->spent_cost, {});
  }
  return cost;
}

bool UrgentPasses::AddQueries(const UrgentRequest& request, std::string_view packed) {
  const Time now = context_.runtime.GetTime();
  Job job{.request = request, .arrival_time = now, .memory_bytes = 3 * packed.size()};
  size_t memory_bytes = job.memory_bytes;
  for (const auto& other : jobs_) memory_bytes += other->memory_bytes;
  if (memory_bytes > context_.limits.query_bytes / 4) return false;
  const Pushdown* pushdown = FindPushdown(context_.pushdowns.get(), request.stream_id);
  for (const Entry entry : EntryRange(packed)) {
    if (const auto query =
            StoredQuery::FromRequest(entry, {request.stream_id, request.round}, pushdown)) {
      query->AppendTo(job.queries.emplace_back());
    }
  }
  if (job.queries.empty()) {
    PublishResults(request, {}, true);
    return true;
  }
  std::ranges::sort(job.queries, std::greater(), kGetKey);
  job.query_count = job.queries.size();

  // A job takes at most half of what is spare, so cheaper ones are still admitted under overload.
  const Seconds spare_cost = (GetTokens() - GetUnspentCost(false)) / 2;
  const Seconds paced_cost =
      request.timeout ? (Seconds(*request.timeout) / 2) - GetUnspentCost(true) : Seconds();
  job.estimated_cost = EstimateCost(job.queries, std::max(spare_cost, paced_cost));
  if (job.estimated_cost > std::max(spare_cost, paced_cost)) return false;
  // A job that has the time leaves the bucket's lower half to those that do not.
  job.is_paced = job.estimated_cost <= paced_cost && job.estimated_cost > spare_cost / 4;
  job.due_time = now + request.timeout.value_or(std::chrono::ceil<Duration>(job.estimated_cost));
  jobs_.push_back(std::make_shared<Job>(std::move(job)));
  changed_.NotifyAll();
  return true;
}

std::optional<UrgentResults> UrgentPasses::TakeResults() {
  if (results_.empty()) return std::nullopt;
  UrgentResults results = std::move(results_.front().results);
  results_.pop_front();
  result_bytes_ -= results.rows.packed.size() + sizeof(PendingResults);
  changed_.NotifyAll();
  context_.NotifyChange();
  return results;
}

void UrgentPasses::SetFilter(QuerySuspensionPolicy filter) {
  filter_ = std::move(filter);
  changed_.NotifyAll();
}

void UrgentPasses::DropRange(const KeyRange& range) {
  for (const auto& job : jobs_) job->dropped_ranges.Add(range);
}

void UrgentPasses::DiscardQueries() {
  jobs_.clear();
  results_.clear();
  result_bytes_ = 0;
  changed_.NotifyAll();
}

std::optional<uint64_t> UrgentPasses::GetOldestRound() const {
  std::optional<uint64_t> round;
  const auto include = [&](uint64_t other) { round = std::min(round.value_or(other), other); };
  for (const auto& job : jobs_) include(job->request.round);
  for (const PendingResults& pending : results_) include(pending.round);
  return round;
}

Task<> UrgentPasses::RunJobs() {
  while (true) {
    LeaveFilteredJobsToSweep();
    if (std::shared_ptr<Job> job = ChooseJob()) {
      co_await RunPass(std::move(job));
    } else {
      co_await changed_.Wait(jobs_.empty() ? Notifier::kNoTimeout : kPacingInterval);
    }
  }
}

void UrgentPasses::LeaveFilteredJobsToSweep() {
  for (const std::shared_ptr<Job>& job : std::vector(jobs_)) {
    // The queries of a job belong to one batch.
    const Stamp stamp = ParseQuery(job->queries.back()).stamp;
    if (filter_.ChooseAction(job->request.stream_id, stamp) !=
        QuerySuspensionPolicy::Action::kAnswer) {
      LeaveToSweep(job);
    }
  }
}

std::shared_ptr<UrgentPasses::Job> UrgentPasses::ChooseJob() const {
  if (!HasOutputSpace()) return nullptr;
  const bool runs_paced_jobs = GetTokens() > kBucketCapacity / 2;
  std::shared_ptr<Job> chosen;
  for (const auto& job : jobs_) {
    // The sweep's answered round must advance even if other jobs keep the bucket low.
    const bool is_runnable =
        !job->is_paced || runs_paced_jobs || context_.runtime.GetTime() >= job->due_time;
    if (is_runnable && (chosen == nullptr || job->due_time < chosen->due_time)) chosen = job;
  }
  return chosen;
}

std::pair<std::string, KeyRange> UrgentPasses::TakePassQueries(Job& job) const {
  KeyRange bounds{std::string(kGetKey(job.queries.back()))};
  bounds.upper = store_.nodes().FindLeafParent(bounds.lower).range.upper;
  const RangeSet blocked_ranges = store_.blocked_ranges().Intersect(RangeSet(bounds));
  if (!blocked_ranges.IsEmpty()) bounds.upper = blocked_ranges.begin()->lower;

  const double max_count = static_cast<double>(job.query_count) * (kPassCost / job.estimated_cost);
  std::string packed;
  KeyRange range{bounds.lower, {}};
  for (size_t count = 0, range_count = 0;
       !job.queries.empty() && bounds.Contains(kGetKey(job.queries.back())) &&
       static_cast<double>(count) < max_count && range_count < kMaxPassRangeCount;
       ++count, job.queries.pop_back()) {
    const StoredQuery query = ParseQuery(job.queries.back());
    range_count += query.is_range && !HasPushdown(job.queries.back()) ? 1 : 0;
    range.upper = std::max(range.upper, GetQueriedRange(query).upper);
    packed += job.queries.back();
  }
  return {std::move(packed), range.Intersect(bounds)};
}

Task<> UrgentPasses::RunPass(std::shared_ptr<Job> job) {
  const Time start_time = context_.runtime.GetTime();
  // A debt shows that the queued jobs cost more than was estimated, as after a flush of their keys.
  const Seconds wait = GetTokens() < Seconds::zero() ? start_time - job->arrival_time : Duration();
  const bool has_overrun = job->is_paced ? start_time >= job->due_time
                                         : std::max(wait, job->spent_cost) >
                                               (2 * job->estimated_cost) + kOverrunTolerance;
  if (has_overrun && GetTokens() <= kBucketCapacity / 2) co_return LeaveToSweep(job);
  const auto [packed, range] = TakePassQueries(*job);
  if (packed.empty()) co_return LeaveToSweep(job);

  QueryBatch batch{
      .range = range, .dropped_ranges = {job->dropped_ranges}, .pushdowns = context_.pushdowns};
  Stamp max_stamp = 0;
  for (const Entry query : EntryRange(packed)) {
    batch.min_stamp = std::min(batch.min_stamp, query.stamp);
    max_stamp = std::max(max_stamp, query.stamp);
  }
  const StampInterval stamps = store_.FindReaderStamps(range, batch.min_stamp);
  if (max_stamp >= stamps.end) {
    sweep_queries_.ReturnQueries(packed, job->arrival_time, job->dropped_ranges, false);
    co_return LeaveToSweep(job);
  }
  const uint64_t drop_count = store_.GetDropCount();
  RangeSnapshot snapshot = store_.TakeReaderSnapshot(range, stamps.first);
  const Stamp min_stamp = batch.min_stamp;
  std::unique_ptr<Pass> pass;
  std::string rows = co_await Offload(context_.runtime, [&] {
    pass = std::make_unique<Pass>(packed, std::move(batch), std::move(snapshot), stamps,
                                  context_.limits);
    return pass->TakeRows();
  });

  const ReadContext& reads = pass->reads;
  if (!reads.status.ok()) store_.AddDamage(reads.damaged_range, reads.status, drop_count);
  const bool is_given_up = !co_await FinishPass(job, min_stamp, *pass, rows);
  const Time end_time = context_.runtime.GetTime();
  const TreeOptions& options = context_.options;
  const bool has_caps = options.disk_requests_per_second != 0 || options.disk_bytes_per_second != 0;
  const Seconds cost = kPassOverhead + std::max(ComputeCost(reads.request_count, reads.read_bytes),
                                                Seconds(end_time - start_time) /
                                                    (has_caps ? 1 : kUncappedTimeShare));
  // A disk that has stalled must not leave a lasting debt.
  tokens_ = std::max(GetTokens() - cost, -kBucketCapacity / 4);
  token_time_ = end_time;
  job->spent_cost += cost;
  if (!std::ranges::contains(jobs_, job)) co_return;

  for (const Entry entry : EntryRange(pass->deferred_queries)) {
    const auto position =
        std::ranges::lower_bound(job->queries, entry.key, std::greater(), kGetKey);
    AppendEntry(entry, *job->queries.emplace(position));
  }
  if (job->queries.empty()) std::erase(jobs_, job);
  PublishResults(job->request, std::move(rows), job->queries.empty());
  if (is_given_up && !job->queries.empty()) LeaveToSweep(job);
}

Task<bool> UrgentPasses::FinishPass(std::shared_ptr<Job> job, Stamp stamp, Pass& pass,
                                    std::string& rows) {
  const Time deadline = context_.runtime.GetTime() + kContendedOutputTimeout;
  const uint64_t stream_id = job->request.stream_id;
  const auto is_filtered = [&] {
    return filter_.ChooseAction(stream_id, stamp) != QuerySuspensionPolicy::Action::kAnswer;
  };
  bool is_given_up = false;
  while (!pass.is_finished && std::ranges::contains(jobs_, job)) {
    PublishResults(job->request, std::move(rows), /*is_last=*/false);
    // A filtered pass only finishes the rows of its current window.
    co_await changed_.WaitUntil([&] { return HasOutputSpace() || is_filtered(); });
    is_given_up |= is_filtered() || (jobs_.size() > 1 && context_.runtime.GetTime() > deadline);
    rows = co_await Offload(context_.runtime, [&] {
      if (is_given_up) {
        pass.join->SetFilter(std::make_shared<QuerySuspensionPolicy>(
            QuerySuspensionPolicy{.suspended_streams = {stream_id}}));
      }
      return pass.TakeRows();
    });
  }
  co_return !is_given_up;
}

void UrgentPasses::LeaveToSweep(const std::shared_ptr<Job>& job) {
  std::string packed;
  for (const std::string& query : job->queries) packed += query;
  sweep_queries_.ReturnQueries(packed, job->arrival_time, job->dropped_ranges, false);
  std::erase(jobs_, job);
}

void UrgentPasses::PublishResults(const UrgentRequest& request, std::string rows, bool is_last) {
  if (rows.empty() && !is_last) return;
  result_bytes_ += rows.size() + sizeof(PendingResults);
  results_.push_back({{.rows = {request.stream_id, std::move(rows)},
                       .answered_id = is_last ? std::optional(request.id) : std::nullopt},
                      request.round});
  answered_count_ += is_last ? 1 : 0;
  context_.NotifyChange();
}

}  // namespace buftree::tree
