#include "coordinator/balancing/table_placer.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

#include <spdlog/spdlog.h>

#include "block/entry.h"
#include "control/batch_tables.h"
#include "coordinator/balancing/node_loads.h"
#include "coordinator/balancing/placement.h"

namespace buftree {
namespace {

// A batch with this many times the bytes of its table so far waits for a placement.
constexpr uint64_t kOutgrowingFactor = 3;
// A provisional placement from fewer than the sufficient number of samples is repeated once the
// table has this many times the bytes and the samples.
constexpr uint64_t kByteGrowthFactor = 8;
constexpr double kSampleGrowthFactor = 4;
constexpr size_t kMinSufficientSampleCount = 4096;
constexpr size_t kSufficientSamplesPerNode = 64;
// A table is one shard until it has this fraction of the bytes that are worth a move.
constexpr uint64_t kMinPlacedBytesDivisor = 8;

// A node's share is off by about one over the square root of its samples. A placement that delays
// commits waits for this many, while further batches keep arriving.
constexpr size_t kTargetSamplesPerNode = 384;
// It also waits for one batch per this many nodes, since no number of samples of a few clients
// shows the keys of the others.
constexpr size_t kNodesPerBatch = 4;
constexpr Duration kBatchTimeoutPerNode = std::chrono::milliseconds(1);
// The clients of a large cluster start over a longer time, and each may have large keys of its own.
constexpr Duration kMinCollectionTimeout = std::chrono::seconds(4);
constexpr Duration kCollectionTimeoutPerNode = std::chrono::milliseconds(10);
// A retiring replica first answers its queries, which takes a cycle of the sweep under a flood.
constexpr Duration kRemovalTimeout = std::chrono::minutes(2);
// Batches wait for that if they would give one node this multiple of its share.
constexpr double kMaxRetiringLoad = 2;

constexpr size_t kMinSampleBytes = 2 * kMiB;
constexpr size_t kSampleBytesPerNode = 48 * kKiB;
constexpr size_t kMaxSampleBytes = 48 * kMiB;
// They also take at most this fraction of the memory. A provisional placement copies them.
constexpr size_t kSampleMemoryDivisor = 8;
// At the memory limit, the number of samples is divided by about this.
constexpr double kThinningFactor = 1.5;
// Keeps an entry below the store's limit, however long the keys are.
constexpr size_t kMaxCommandBytesPerEntry = 128 * kKiB;

size_t CountShards(const wire::Command& command) {
  return std::max<size_t>(command.change_layout().striping().stripe_count(), 1);
}

// Returns whether the table has a retiring replica whose removal no fault holds up.
bool ExpectsReplicaRemoval(const ControlState& state, uint32_t table_id) {
  const auto is_working = [&](const wire::Replica& replica) {
    return state.IsUp(replica.node()) && !IsSuspended(replica) && !replica.is_damaged();
  };
  return std::ranges::any_of(state.directory->FindShards(GetTableRange(table_id)),
                             [&](size_t index) {
                               const auto& replicas = state.directory->GetShard(index).replicas();
                               return std::ranges::any_of(replicas, &wire::Replica::is_retiring) &&
                                      std::ranges::all_of(replicas, is_working);
                             });
}

}  // namespace

void TablePlacer::SampleSet::AddToTotals(const KeySample& sample) {
  memory_bytes += GetMemoryBytes(sample);
  total_weight += sample.weight;
  total_squared_weight += sample.weight * sample.weight;
}

void TablePlacer::SampleSet::AddSample(KeySample sample, size_t max_bytes) {
  // The capacity does not double beyond what the limit can fill.
  if (const size_t count = elements.size(); count != 0 && count == elements.capacity()) {
    elements.reserve(std::clamp(count * max_bytes / memory_bytes, count + count / 8, 2 * count) +
                     1);
  }
  AddToTotals(elements.emplace_back(std::move(sample)));
  while (memory_bytes > max_bytes) {
    MergeLightSamples(elements,
                      kThinningFactor * total_weight / static_cast<double>(elements.size()));
    *this = {.elements = std::move(elements), .has_reached_memory_limit = true};
    for (const KeySample& element : elements) AddToTotals(element);
  }
}

void TablePlacer::AddBatch(const wire::Propose& request, Time now) {
  const wire::CommitBatch& commit = request.command().client_request().commit_batch();
  for (const auto& [table_id, share] : GetTableShares(commit)) {
    AddTableShare(request, table_id, share.update_bytes, now);
  }
}

void TablePlacer::AddTableShare(const wire::Propose& request, uint32_t table_id,
                                uint64_t batch_bytes, Time now) {
  const wire::CommitBatch& commit = request.command().client_request().commit_batch();
  const wire::TableRecord* record = state_.FindTable(table_id);
  if (record == nullptr || batch_bytes == 0 ||
      (!state_.IsSmall(*record) && !tables_.contains(table_id))) {
    return;
  }
  const auto [entry, is_new] = tables_.try_emplace(table_id);
  Table& table = entry->second;
  if (is_new) {
    table.byte_count = record->committed_bytes();
    if (table.byte_count >= GetMinPlacedBytes()) table.placed_bytes = table.byte_count;
  }
  const bool outgrows_table =
      request.has_dense_samples() && state_.IsSmall(*record) &&
      batch_bytes > kOutgrowingFactor * std::max(record->committed_bytes(), table.placed_bytes);
  if (table.has_final_placement && !outgrows_table) return;
  if (!DelaysCommit(commit)) table.request_ids.clear();
  if (!table.request_ids.insert(request.command().client_request().id()).second) return;

  table.use_number = ++use_count_;
  table.byte_count += batch_bytes;
  const KeyRange table_range = GetTableRange(table_id);
  for (KeySample& sample : GetKeySamples(request)) {
    if (sample.is_query || !table_range.Contains(sample.key)) continue;
    table.samples.AddSample(std::move(sample), GetMaxSampleBytes());
  }
  if (collections_.contains(table_id) || NeedsFinalPlacement(table) ||
      (outgrows_table && table.byte_count >= GetMinPlacedBytes())) {
    Collection& collection =
        collections_.try_emplace(table_id, Collection{.start_time = now}).first->second;
    collection.last_batch_time = now;
    ++collection.batch_count;
    std::erase_if(placements_, [table_id](const Placement& placement) {
      return placement.table_id == table_id;
    });
  } else if (NeedsProvisionalPlacement(table) &&
             !std::ranges::contains(placements_, table_id, &Placement::table_id)) {
    PlaceTable(*record, table, /*delays_commits=*/false);
  }
  LimitMemory(now);
}

bool TablePlacer::NeedsFinalPlacement(const Table& table) const {
  wire::TableRecord grown_record;
  grown_record.set_committed_bytes(table.byte_count);
  if (state_.IsSmall(grown_record) &&
      table.byte_count < options_.round_bytes_per_node * state_.nodes.size()) {
    return false;
  }
  // A takeover loses the samples, which postpones the placement.
  const double unsampled_bytes = static_cast<double>(table.byte_count) - table.samples.total_weight;
  return table.has_final_placement ||
         table.samples.CountEffectiveSamples() >= GetSufficientSampleCount() ||
         kByteGrowthFactor * unsampled_bytes <= static_cast<double>(table.byte_count);
}

bool TablePlacer::NeedsProvisionalPlacement(const Table& table) const {
  return table.placed_sample_count < GetSufficientSampleCount() &&
         table.byte_count >=
             std::max(GetMinPlacedBytes(), kByteGrowthFactor * table.placed_bytes) &&
         table.samples.CountEffectiveSamples() >= kSampleGrowthFactor * table.placed_sample_count;
}

void TablePlacer::FinishDueCollections(Time now) {
  const size_t node_count = state_.nodes.size();
  const size_t target_count =
      std::max(kMinSufficientSampleCount, kTargetSamplesPerNode * node_count);
  const Duration timeout =
      std::max<Duration>(kMinCollectionTimeout, kCollectionTimeoutPerNode * node_count);
  for (auto next = collections_.begin(); next != collections_.end();) {
    const auto& [table_id, collection] = *next++;
    const SampleSet& samples = tables_.at(table_id).samples;
    const bool has_enough_samples =
        samples.CountEffectiveSamples() >= static_cast<double>(target_count) ||
        samples.has_reached_memory_limit;
    if ((has_enough_samples && collection.batch_count >= node_count / kNodesPerBatch) ||
        now - collection.last_batch_time >= kBatchTimeoutPerNode * node_count ||
        now - collection.start_time >= timeout) {
      FinishCollection(table_id, now);
    }
  }
}

void TablePlacer::FinishCollection(uint32_t table_id, Time now) {
  collections_.erase(table_id);
  const wire::TableRecord* record = state_.FindTable(table_id);
  if (record == nullptr) return;
  Table& table = tables_.at(table_id);
  const double node_weight = table.samples.total_weight * state_.cluster.replication_factor() /
                             static_cast<double>(state_.nodes.size());
  const auto window_bytes =
      static_cast<double>(options_.round_window * options_.round_bytes_per_node);
  if (record->committed_bytes() != 0 &&
      ComputeMaxNodeWeight(state_, table.samples.elements) >
          std::max(window_bytes, kMaxRetiringLoad * node_weight)) {
    removal_deadlines_[table_id] = now + kRemovalTimeout;
  }
  PlaceTable(*record, table, /*delays_commits=*/true);
}

void TablePlacer::PlaceTable(const wire::TableRecord& record, Table& table, bool delays_commits) {
  table.has_final_placement = NeedsFinalPlacement(table);
  table.placed_bytes = table.byte_count;
  table.placed_sample_count = table.samples.CountEffectiveSamples();
  SampleSet samples = table.has_final_placement ? std::exchange(table.samples, {}) : table.samples;
  std::vector<wire::Command> commands =
      PlanPlacement(state_, ComputeNodeLoads(state_, monitor_), options_, record,
                    std::move(samples.elements), !table.has_final_placement);
  if (commands.empty()) return;
  spdlog::info("placing table {}{} with {} commands, from {:.0f} samples of {} bytes",
               record.name(), table.has_final_placement ? "" : " provisionally", commands.size(),
               table.placed_sample_count, table.byte_count);
  placements_.push_back(
      {record.id(), delays_commits, {std::from_range, commands | std::views::as_rvalue}});
}

uint64_t TablePlacer::GetMinPlacedBytes() const {
  return std::min<uint64_t>(options_.min_move_bytes, options_.round_bytes_per_node) /
         kMinPlacedBytesDivisor;
}

double TablePlacer::GetSufficientSampleCount() const {
  return static_cast<double>(
      std::max(kMinSufficientSampleCount, kSufficientSamplesPerNode * state_.nodes.size()));
}

size_t TablePlacer::GetMaxSampleBytes() const {
  return std::min(
      kMinSampleBytes + std::min(kSampleBytesPerNode * state_.nodes.size(), kMaxSampleBytes),
      std::max(kMinSampleBytes, options_.process.memory_bytes / kSampleMemoryDivisor));
}

void TablePlacer::LimitMemory(Time now) {
  const size_t max_bytes = GetMaxSampleBytes();
  size_t byte_count = 0;
  for (const Table& table : std::views::values(tables_)) {
    byte_count += sizeof table + table.samples.memory_bytes;
  }
  while (byte_count > max_bytes && tables_.size() > 1) {
    const auto oldest = std::ranges::min_element(
        tables_, {}, [](const auto& entry) { return entry.second.use_number; });
    byte_count -= sizeof(Table) + oldest->second.samples.memory_bytes;
    if (collections_.contains(oldest->first)) FinishCollection(oldest->first, now);
    tables_.erase(oldest);
  }
}

bool TablePlacer::DelaysCommits(uint32_t table_id) const {
  return collections_.contains(table_id) ||
         std::ranges::any_of(placements_, [table_id](const Placement& placement) {
           return placement.table_id == table_id && placement.delays_commits;
         });
}

bool TablePlacer::DelaysCommit(const wire::CommitBatch& commit) const {
  if (collections_.empty() && placements_.empty() && removal_deadlines_.empty()) return false;
  return std::ranges::any_of(GetTableShares(commit), [this](const auto& element) {
    const auto& [table_id, share] = element;
    return DelaysCommits(table_id) ||
           (removal_deadlines_.contains(table_id) && share.update_bytes >= GetMinPlacedBytes());
  });
}

void TablePlacer::AddCommands(wire::ControlEntry& entry, Time now) {
  std::erase_if(placements_, [](const Placement& placement) { return placement.commands.empty(); });
  FinishDueCollections(now);
  std::erase_if(removal_deadlines_, [&](const auto& element) {
    const auto& [table_id, deadline] = element;
    return !DelaysCommits(table_id) &&
           (now >= deadline || !ExpectsReplicaRemoval(state_, table_id));
  });
  size_t shard_count = 0;
  size_t byte_count = 0;
  for (Placement& placement : placements_) {
    std::deque<wire::Command>& commands = placement.commands;
    for (; !commands.empty(); commands.pop_front()) {
      if (shard_count >= kShardsPerEntry || byte_count >= kMaxCommandBytesPerEntry) return;
      shard_count += CountShards(commands.front());
      byte_count += commands.front().ByteSizeLong();
      *entry.add_commands() = std::move(commands.front());
    }
  }
}

void TablePlacer::Reset() {
  tables_.clear();
  collections_.clear();
  placements_.clear();
  removal_deadlines_.clear();
}

}  // namespace buftree
