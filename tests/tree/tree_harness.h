#pragma once

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstring>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

#include "base/check.h"
#include "block/patch_model.h"
#include "sim_runtime/simulated_file_system.h"
#include "sim_runtime/simulator.h"
#include "tree/buffer_tree.h"
#include "tree/tree_limits.h"
#include "tree/version_model.h"

namespace buftree {

inline std::string MakeKey(uint64_t number, size_t padding_size = 0) {
  const uint64_t big_endian = std::byteswap(number);
  return std::string("\0\0\0\1", 4) + std::string(padding_size, 'k') +
         std::string(reinterpret_cast<const char*>(&big_endian), sizeof big_endian);
}

inline TreeOptions MakeOptions(size_t memory_bytes, size_t thread_count = 1) {
  return {.memory_bytes = memory_bytes,
          .flush_interval = std::chrono::seconds(2),
          .thread_count = thread_count};
}

// Drives a tree on a simulated disk, and compares every result with the model.
class TreeHarness {
 public:
  using Rows = VersionModel::Rows;

  struct Update {
    std::string key;
    std::optional<std::string> value;
    Stamp stamp = 0;
    // If set, the other members are unused.
    std::optional<RangeTombstone> tombstone;
    // If set, `value` is its encoding.
    std::optional<ModelPatch> patch;

    Entry GetEntry() const {
      if (!value) return {key, {}, stamp, EntryKind::kDelete};
      return {key, *value, stamp, patch ? EntryKind::kUpdate : EntryKind::kInsert};
    }
  };

  TreeHarness(uint64_t seed, const TreeOptions& options,
              const std::optional<tree::TreeLimits>& limits = {})
      : simulator(seed),
        file_system(seed),
        options_(options),
        limits_(limits.value_or(tree::TreeLimits(options))),
        random_(seed) {
    BUFTREE_CHECK(OpenTree().ok());
  }
  ~TreeHarness() { runtime_->Kill(); }

  BufferTree& tree() { return *tree_; }
  uint64_t DrawBelow(uint64_t bound) { return random_.Generate() % bound; }

  std::string MakeValue(size_t size) {
    std::string value(size, '\0');
    for (char& byte : value) byte = static_cast<char>(random_.Generate());
    return value;
  }

  // Ends the process, and forgets its queries.
  void Kill() {
    runtime_->Kill();
    scope_.reset();
    tree_.reset();
    queries_.clear();
  }

  Status OpenTree() {
    runtime_ = std::make_unique<SimulatedRuntime>(
        simulator, SimulatedRuntimeOptions{.on_crash = [this](const Status&) { ++crash_count; }});
    return tree::OpenTree(*runtime_, file_system, options_, limits_, [this] { TakeResults(); })
        .Value(&tree_);
  }

  // Runs `task` until the process ends.
  void Spawn(Task<> task) {
    if (!scope_) scope_.emplace(*runtime_);
    scope_->Spawn(std::move(task));
  }

  std::string ReadFile(const std::string& name) {
    const std::shared_ptr<File> file = file_system.OpenFile(name).ValueOrDie();
    const AlignedBuffer buffer(file->GetSize().ValueOrDie());
    BUFTREE_CHECK(file->Read(0, buffer.span(), IoPriority::kForeground).ok());
    return {buffer.data(), buffer.size()};
  }

  void InterruptAfter(uint64_t operation_count) {
    file_system.InterruptAfter(operation_count, [this] { runtime_->Kill(); });
  }
  bool IsAlive() const { return runtime_->IsAlive(); }

  // Returns early if the process ends.
  void WaitUntil(const std::function<bool()>& is_done) {
    BUFTREE_CHECK(simulator.RunUntil([&] { return !IsAlive() || is_done(); }));
  }

  // Records the update in the model. It reaches the tree with the next SendUpdates.
  void Write(std::string key, std::optional<std::string> value) {
    model.Write(key, next_stamp, value);
    unsent_updates.push_back({std::move(key), std::move(value), next_stamp++});
  }

  // As Write. With `end_byte`, deletes only the keys whose last byte is lower.
  // REQUIRES: the keys in `range` are as long as `range.lower`; `mask` has no striped key.
  void DeleteRange(const KeyRange& range, std::optional<uint8_t> end_byte = std::nullopt,
                   KeyMask mask = nullptr) {
    RangeTombstone tombstone{.range = range, .stamp = next_stamp++, .mask = std::move(mask)};
    if (end_byte) {
      tombstone.bound = {{static_cast<uint16_t>(range.lower.size() - 1)},
                         {static_cast<char>(*end_byte)}};
    }
    ApplyToModel(unsent_updates.emplace_back(Update{.tombstone = std::move(tombstone)}));
  }

  // As Write. REQUIRES: the key's values are results of ModelPatch::MakeValue.
  void Patch(std::string key, const ModelPatch& patch) {
    unsent_updates.push_back({std::move(key), patch.Encode(), next_stamp++, std::nullopt, patch});
    ApplyToModel(unsent_updates.back());
  }

  // REQUIRES: all earlier updates have been applied.
  void ApplyToModel(const Update& update) {
    if (update.patch) {
      for (auto& [key, value] : model.Read(update.key, update.key + '\0', update.stamp)) {
        update.patch->ApplyTo(value);
        model.Write(key, update.stamp, value);
      }
      return;
    }
    if (!update.tombstone) {
      model.Write(update.key, update.stamp, update.value);
      return;
    }
    const auto& [range, stamp, bound, mask] = *update.tombstone;
    model.DeleteKeys(range.lower, range.upper, stamp, [&](const std::string& key) {
      return (!mask || mask->Contains(key)) &&
             (!bound || key.substr(key.size() - 1) < bound->upper);
    });
  }

  void WriteRecords(uint64_t begin, uint64_t end, size_t value_size) {
    for (uint64_t number = begin; number < end; ++number) {
      Write(MakeKey(number), MakeValue(value_size));
    }
    SendUpdates();
  }

  // Sends the updates in random order, in calls of random size.
  void SendUpdates() {
    std::vector<Update> updates = std::exchange(unsent_updates, {});
    for (size_t count = updates.size(); count > 1; --count) {
      std::swap(updates[count - 1], updates[DrawBelow(count)]);
    }
    for (size_t index = 0; index < updates.size() && IsAlive();) {
      const size_t byte_limit = 1 + DrawBelow(options_.memory_bytes / 32);
      std::vector<Entry> entries;
      std::vector<RangeTombstone> tombstones;
      for (size_t size = 0; index < updates.size(); ++index) {
        const Update& update = updates[index];
        if (update.tombstone) {
          tombstones.push_back(*update.tombstone);
          continue;
        }
        const Entry entry = update.GetEntry();
        size += GetPackedSize(entry);
        if (size > byte_limit && !entries.empty()) break;
        entries.push_back(entry);
      }
      std::ranges::sort(entries, IsOrderedBefore);
      std::string packed;
      for (const Entry& entry : entries) AppendEntry(entry, packed);
      WaitUntil([this] { return tree_->CanAddUpdates(); });
      if (IsAlive()) tree_->AddUpdates(packed);
      if (IsAlive() && !tombstones.empty()) tree_->AddRangeTombstones(std::move(tombstones));
    }
  }

  void Lookup(const std::string& key) { AddQuery({key, key + '\0'}, kNoLimit, true); }
  void ReadRange(const KeyRange& range, uint64_t limit = kNoLimit) {
    AddQuery(range, limit, false);
  }

  // A late or repeated query. Does nothing if an open query has `stamp`.
  void AddQueryAt(Stamp stamp, const KeyRange& range, uint64_t limit = kNoLimit,
                  bool is_lookup = false) {
    if (queries_.contains(stamp)) return;
    queries_[stamp] = {range, limit, is_lookup, model.Read(range.lower, range.upper, stamp, limit)};
    unsent_queries_.push_back(stamp);
  }

  // Sends the unsent updates, then the queries as one round.
  void SendRound() {
    SendUpdates();
    ++round_;
    for (const Stamp stamp : std::exchange(unsent_queries_, {})) {
      Query& query = queries_.at(stamp);
      query.round = round_;
      query.stream_id = stamp % kStreamCount;
      std::string packed;
      AppendQuery(stamp, packed);
      WaitUntil([this] { return tree_->CanAddQueries(); });
      if (IsAlive()) tree_->AddQueries(round_, stamp % kStreamCount, packed);
    }
    sent_round_ = round_;
  }

  // Sends the unsent updates, then the queries as one urgent request, or to the sweep if the tree
  // refuses that. Returns whether it has accepted the request.
  bool SendUrgentRound(std::optional<Duration> timeout = std::nullopt) {
    SendUpdates();
    std::string packed;
    for (const Stamp stamp : unsent_queries_) AppendQuery(stamp, packed);
    const uint64_t round = round_ + 1;
    if (!tree_->AddUrgentQueries({round, round, kUrgentStreamId, timeout}, packed)) {
      SendRound();
      return false;
    }
    for (const Stamp stamp : std::exchange(unsent_queries_, {})) {
      queries_.at(stamp).round = round;
      queries_.at(stamp).stream_id = kUrgentStreamId;
    }
    sent_round_ = round_ = round;
    return true;
  }

  void AwaitResults() {
    SendRound();
    WaitUntil([this] {
      TakeResults();
      return queries_.empty();
    });
  }

  void DropRange(const KeyRange& range) {
    SendRound();
    if (!IsAlive()) return;
    tree_->DropRange(range);
    model.Drop(range.lower, range.upper);
    for (auto& [stamp, query] : queries_) query.dropped_ranges.Add(range);
  }

  void DiscardQueries() {
    tree_->DiscardQueries();
    queries_.clear();
  }

  // Returns the highest horizon that leaves every open query answerable.
  Stamp GetSafeHorizon() const { return queries_.empty() ? next_stamp : queries_.begin()->first; }

  void Checkpoint(const std::string& state) {
    tree_->SetCheckpointState(state);
    tree_->RequestCheckpoint();
    WaitUntil([&] { return tree_->GetDurableState() == state; });
  }

  // Lets the tree merge everything that it wants to.
  void Settle() {
    tree_->AdvanceHorizon(GetSafeHorizon());
    simulator.RunFor(std::chrono::seconds(60));
  }

  Result<ScanChunk> ReadChunk(TreeScan& scan, size_t byte_limit) {
    std::optional<Result<ScanChunk>> chunk;
    scan.ReadChunk(byte_limit, [&](Result<ScanChunk> result) { chunk = std::move(result); });
    WaitUntil([&] { return chunk.has_value(); });
    return chunk ? std::move(*chunk) : Status::Cancelled("the process has ended");
  }

  Result<std::string> ScanEntries(ScanRequest request) {
    const std::unique_ptr<TreeScan> scan = tree_->OpenScan(std::move(request));
    std::string packed;
    while (true) {
      ARROW_ASSIGN_OR_RAISE(const ScanChunk chunk, ReadChunk(*scan, 1 + DrawBelow(64 * kKiB)));
      packed += chunk.packed;
      if (chunk.is_last) return packed;
    }
  }

  static Rows ToRows(std::string_view packed) {
    Rows rows;
    for (const Entry entry : EntryRange(packed)) rows.emplace_back(entry.key, entry.value);
    return rows;
  }

  void ExpectScanMatchesModel(const KeyRange& range, Stamp end_stamp) {
    const Result<std::string> packed = ScanEntries({range, end_stamp});
    if (!IsAlive()) return;
    ASSERT_TRUE(packed.ok()) << packed.status();
    const Rows actual = ToRows(*packed);
    const Rows expected = model.Read(range.lower, range.upper, end_stamp);
    EXPECT_TRUE(actual == expected) << actual.size() << " rows, expected " << expected.size();
  }

  // Checks that a copy of the history below `end_stamp` would serve a reader at `read_stamp`.
  void ExpectHistoryMatchesModel(const KeyRange& range, Stamp end_stamp, Stamp read_stamp) {
    const Result<std::string> packed = ScanEntries({range, end_stamp, true});
    if (!IsAlive()) return;
    ASSERT_TRUE(packed.ok()) << packed.status();
    VersionModel copy;
    for (const Entry entry : EntryRange(*packed)) {
      copy.Write(std::string(entry.key), entry.stamp,
                 entry.kind == EntryKind::kInsert ? std::optional(std::string(entry.value))
                                                  : std::nullopt);
    }
    EXPECT_TRUE(copy.Read(range.lower, range.upper, read_stamp) ==
                model.Read(range.lower, range.upper, read_stamp));
  }

  size_t GetOpenQueryCount() const { return queries_.size(); }

  Simulator simulator;
  SimulatedFileSystem file_system;
  VersionModel model;
  std::vector<Update> unsent_updates;
  Stamp next_stamp = 1;
  bool takes_results = true;
  uint64_t row_count = 0;
  uint64_t crash_count = 0;
  // Of the urgent requests that were answered ahead of the sweep, in that order.
  std::vector<uint64_t> answered_rounds;

 private:
  static constexpr uint64_t kStreamCount = 3;
  static constexpr uint64_t kUrgentStreamId = kStreamCount;

  struct Query {
    KeyRange range;
    uint64_t limit;
    bool is_lookup;
    Rows expected_rows;
    Rows actual_rows;
    RangeSet dropped_ranges;
    uint64_t round = UINT64_MAX;
    uint64_t stream_id = 0;
  };

  void AppendQuery(Stamp stamp, std::string& packed) const {
    const Query& query = queries_.at(stamp);
    const std::string value =
        query.is_lookup ? "" : EncodeRangeValue({query.range.upper, query.limit});
    AppendEntry(
        {query.range.lower, value, stamp, query.is_lookup ? EntryKind::kLookup : EntryKind::kRange},
        packed);
  }

  // Checks and forgets the queries whose stamp and record satisfy `is_answered`.
  void FinishQueries(const auto& is_answered) {
    for (auto next = queries_.begin(); next != queries_.end();) {
      const auto query = next++;
      if (!is_answered(query->first, query->second)) continue;
      CheckQuery(query->first, query->second);
      queries_.erase(query);
    }
  }

  void AddQuery(const KeyRange& range, uint64_t limit, bool is_lookup) {
    AddQueryAt(next_stamp++, range, limit, is_lookup);
  }

  void TakeResults() {
    if (!takes_results) return;
    while (const std::optional<ResultChunk> chunk = tree_->TakeResults()) {
      for (const Entry row : EntryRange(chunk->packed)) RecordRow(chunk->stream_id, row);
    }
    while (const std::optional<UrgentResults> results = tree_->TakeUrgentResults()) {
      for (const Entry row : EntryRange(results->rows.packed))
        RecordRow(results->rows.stream_id, row);
      if (!results->answered_id) continue;
      FinishQueries([&](Stamp, const Query& query) { return query.round == results->answered_id; });
      answered_rounds.push_back(*results->answered_id);
    }
    const uint64_t end_round =
        std::min(tree_->GetOldestUnansweredRound().value_or(UINT64_MAX), sent_round_ + 1);
    if (queries_.empty() || queries_.begin()->second.round >= end_round) return;
    const std::vector<BlockedStamps> blocked = tree_->ListBlockedQueries();
    FinishQueries([&](Stamp stamp, const Query& query) {
      return query.round < end_round && std::ranges::none_of(
                                            blocked,
                                            [&](const auto& stamps) {
                                              return stamps.stream_id == query.stream_id &&
                                                     stamps.first_stamp <= stamp &&
                                                     stamp <= stamps.last_stamp;
                                            });
    });
  }

  void RecordRow(uint64_t stream_id, Entry row) {
    ++row_count;
    ASSERT_TRUE(queries_.contains(row.stamp)) << "a row for the finished query " << row.stamp;
    Query& query = queries_.at(row.stamp);
    EXPECT_EQ(stream_id, query.stream_id);
    ASSERT_EQ(row.kind, query.limit == kNoLimit ? EntryKind::kResult : EntryKind::kLimitedResult);
    if (query.limit != kNoLimit) {
      uint64_t limit = 0;
      std::memcpy(&limit, row.value.end() - sizeof limit, sizeof limit);
      EXPECT_EQ(limit, query.limit);
      row.value.remove_suffix(sizeof limit);
    }
    query.actual_rows.emplace_back(row.key, row.value);
  }

  // A drop makes the rows in its range optional, and permits extra rows beyond a limit.
  static void CheckQuery(Stamp stamp, Query& query) {
    Rows& actual = query.actual_rows;
    Rows& expected = query.expected_rows;
    std::ranges::sort(actual);
    if (!query.dropped_ranges.IsEmpty()) {
      std::erase_if(actual, [&](const auto& row) {
        return expected.size() == query.limit && row.first > expected.back().first;
      });
      std::erase_if(expected, [&](const auto& row) {
        return query.dropped_ranges.Contains(row.first) && !std::ranges::binary_search(actual, row);
      });
    }
    EXPECT_TRUE(actual == expected)
        << "query " << stamp << " has " << actual.size() << " rows, expected " << expected.size();
  }

  const TreeOptions options_;
  const tree::TreeLimits limits_;
  SeededRandom random_;
  std::unique_ptr<SimulatedRuntime> runtime_;
  std::unique_ptr<BufferTree> tree_;
  std::optional<TaskScope> scope_;
  std::map<Stamp, Query> queries_;
  std::vector<Stamp> unsent_queries_;
  uint64_t round_ = 0;
  uint64_t sent_round_ = 0;
};

}  // namespace buftree
