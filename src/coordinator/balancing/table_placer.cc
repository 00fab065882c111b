#include "coordinator/balancing/table_placer.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

#include <spdlog/spdlog.h>

#include "coordinator/balancing/node_loads.h"
#include "coordinator/balancing/placement.h"

namespace buftree {
namespace {

// A batch with this many times the bytes of its table so far chooses the splitters by itself.
constexpr uint64_t kOutgrowingFactor = 3;
// A table is placed again once it has this many times the bytes and the samples of a placement that
// had fewer than the sufficient number of samples.
constexpr uint64_t kByteGrowthFactor = 8;
constexpr double kSampleGrowthFactor = 4;
constexpr size_t kMinSufficientSampleCount = 4096;
constexpr size_t kSufficientSamplesPerNode = 64;
// A table is one shard until it has this fraction of the bytes that are worth a move.
constexpr uint64_t kMinPlacedBytesDivisor = 8;

// A node's share is off by about one over the square root of its samples. A placement that delays
// commits waits for this many, while further batches keep arriving.
constexpr size_t kTargetSamplesPerNode = 384;
constexpr Duration kBatchTimeoutPerNode = std::chrono::milliseconds(1);
constexpr Duration kCollectionTimeout = std::chrono::seconds(4);

constexpr size_t kMinSampleBytes = 2 * kMiB;
constexpr size_t kSampleBytesPerNode = 48 * kKiB;
constexpr size_t kMaxSampleBytes = 48 * kMiB;
// Keeps an entry below the store's limit, however long the keys are.
constexpr size_t kMaxCommandBytesPerEntry = 128 * kKiB;

size_t CountShards(const wire::Command& command) {
  return std::max<size_t>(command.change_layout().striping().stripe_count(), 1);
}

}  // namespace

void TablePlacer::Table::AddSample(KeySample sample) {
  sample_bytes += GetMemoryBytes(sample);
  total_weight += sample.weight;
  max_weight = std::max(max_weight, sample.weight);
  samples.push_back(std::move(sample));
}

void TablePlacer::Table::ClearSamples() {
  *this = {.placed_bytes = placed_bytes,
           .placed_sample_count = placed_sample_count,
           .use_number = use_number};
}

void TablePlacer::AddBatch(const wire::Propose& request, Time now) {
  const wire::CommitBatch& commit = request.command().client_request().commit_batch();
  const uint64_t batch_bytes = CountUpdateBytes(commit.segments());
  const wire::TableRecord* record = state_.FindTable(commit.table_id());
  if (record == nullptr || !state_.IsSmall(*record) || batch_bytes == 0 ||
      std::ranges::contains(placements_, record->id(), &Placement::table_id)) {
    return;
  }
  const uint64_t min_bytes =
      std::min<uint64_t>(options_.min_move_bytes, options_.round_bytes_per_node) /
      kMinPlacedBytesDivisor;
  const auto [entry, is_new] = tables_.try_emplace(record->id());
  Table& table = entry->second;
  if (is_new && record->committed_bytes() >= min_bytes) {
    table.placed_bytes = record->committed_bytes();
  }
  table.use_number = ++use_count_;

  const uint64_t byte_count = record->committed_bytes() + batch_bytes;
  const bool outgrows_table =
      request.has_dense_samples() &&
      batch_bytes > kOutgrowingFactor * std::max(record->committed_bytes(), table.placed_bytes);
  if (!collections_.contains(record->id())) {
    if (outgrows_table || IsWellPlaced(table)) table.ClearSamples();
    if (!outgrows_table && IsWellPlaced(table)) return;
    if (outgrows_table && byte_count >= min_bytes) collections_[record->id()].start_time = now;
  }
  const auto collection = collections_.find(record->id());
  if (collection != collections_.end()) {
    // A few heavy samples would make the dense ones count for as little.
    if (!request.has_dense_samples() ||
        !collection->second.request_ids.insert(request.command().client_request().id()).second) {
      return;
    }
    collection->second.last_batch_time = now;
    collection->second.byte_count += batch_bytes;
  }
  for (KeySample& sample : GetKeySamples(request)) {
    if (!sample.is_query) table.AddSample(std::move(sample));
  }
  if (collection != collections_.end()) {
    FinishDueCollections(now);
  } else if (byte_count >= std::max(min_bytes, kByteGrowthFactor * table.placed_bytes) &&
             table.CountEffectiveSamples() >= kSampleGrowthFactor * table.placed_sample_count) {
    PlaceTable(*record, table, byte_count, /*delays_commits=*/false);
  }
  LimitMemory(table);
}

void TablePlacer::FinishDueCollections(Time now) {
  const size_t node_count = state_.nodes.size();
  const size_t target_count =
      std::max(kMinSufficientSampleCount, kTargetSamplesPerNode * node_count);
  for (auto next = collections_.begin(); next != collections_.end();) {
    const auto& [table_id, collection] = *next++;
    const Table& table = tables_.at(table_id);
    if (table.CountEffectiveSamples() >= static_cast<double>(target_count) ||
        table.sample_bytes > GetMaxSampleBytes() ||
        now - collection.last_batch_time >= kBatchTimeoutPerNode * node_count ||
        now - collection.start_time >= kCollectionTimeout) {
      FinishCollection(table_id);
    }
  }
}

void TablePlacer::FinishCollection(uint32_t table_id) {
  const uint64_t byte_count = collections_.extract(table_id).mapped().byte_count;
  if (const wire::TableRecord* record = state_.FindTable(table_id)) {
    PlaceTable(*record, tables_.at(table_id), record->committed_bytes() + byte_count,
               /*delays_commits=*/true);
  }
}

void TablePlacer::PlaceTable(const wire::TableRecord& record, Table& table, uint64_t byte_count,
                             bool delays_commits) {
  table.placed_bytes = byte_count;
  table.placed_sample_count = table.CountEffectiveSamples();
  std::vector<KeySample> samples = ResampleEvenly(table.samples, table.max_weight);
  if (IsWellPlaced(table)) table.ClearSamples();
  // Only a small table is placed again.
  wire::TableRecord grown_record;
  grown_record.set_committed_bytes(kByteGrowthFactor * byte_count);
  const bool is_provisional = samples.size() < kSufficientSamplesPerNode * state_.nodes.size() &&
                              state_.IsSmall(grown_record);
  std::vector<wire::Command> commands =
      PlanPlacement(state_, ComputeNodeLoads(state_, monitor_), options_, record,
                    std::move(samples), is_provisional);
  if (commands.empty()) return;
  spdlog::info("placing table {} with {} commands, from {:.0f} samples of {} bytes", record.name(),
               commands.size(), table.placed_sample_count, byte_count);
  placements_.push_back(
      {record.id(), delays_commits, {std::from_range, commands | std::views::as_rvalue}});
}

size_t TablePlacer::GetMaxSampleBytes() const {
  return kMinSampleBytes + std::min(kSampleBytesPerNode * state_.nodes.size(), kMaxSampleBytes);
}

bool TablePlacer::IsWellPlaced(const Table& table) const {
  return table.placed_sample_count >=
         static_cast<double>(
             std::max(kMinSufficientSampleCount, kSufficientSamplesPerNode * state_.nodes.size()));
}

void TablePlacer::LimitMemory(Table& current_table) {
  const size_t max_bytes = GetMaxSampleBytes();
  if (current_table.sample_bytes > max_bytes) {
    std::vector<KeySample> samples =
        ResampleEvenly(current_table.samples, 2 * current_table.max_weight);
    current_table.ClearSamples();
    for (KeySample& sample : samples) current_table.AddSample(std::move(sample));
  }
  size_t byte_count = 0;
  for (const Table& table : std::views::values(tables_)) {
    byte_count += sizeof table + table.sample_bytes;
  }
  while (byte_count > max_bytes && tables_.size() > 1) {
    const auto oldest = std::ranges::min_element(
        tables_, {}, [](const auto& entry) { return entry.second.use_number; });
    byte_count -= sizeof(Table) + oldest->second.sample_bytes;
    if (collections_.contains(oldest->first)) FinishCollection(oldest->first);
    tables_.erase(oldest);
  }
}

bool TablePlacer::DelaysCommits(uint32_t table_id) const {
  return collections_.contains(table_id) ||
         std::ranges::any_of(placements_, [table_id](const Placement& placement) {
           return placement.table_id == table_id && placement.delays_commits;
         });
}

void TablePlacer::AddCommands(wire::ControlEntry& entry, Time now) {
  FinishDueCollections(now);
  size_t shard_count = 0;
  size_t byte_count = 0;
  while (!placements_.empty() && shard_count < kShardsPerEntry &&
         byte_count < kMaxCommandBytesPerEntry) {
    std::deque<wire::Command>& commands = placements_.front().commands;
    shard_count += CountShards(commands.front());
    byte_count += commands.front().ByteSizeLong();
    *entry.add_commands() = std::move(commands.front());
    commands.pop_front();
    if (commands.empty()) placements_.pop_front();
  }
}

void TablePlacer::Reset() {
  tables_.clear();
  collections_.clear();
  placements_.clear();
}

}  // namespace buftree
