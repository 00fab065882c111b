#include "simulation/scale_clients.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstring>
#include <tuple>
#include <utility>

#include "base/data_scale.h"

namespace buftree {
namespace {

using Role = SimulatedCluster::Role;

constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr size_t kKeyBytes = 28;
constexpr size_t kValueBytes = 104;
// A lookup returns as many bytes as a query of the benchmark does on average, with its ranges.
constexpr size_t kLookedUpValueBytes = 450;
// The rest of a value is constant, so that records compress to about half.
constexpr size_t kRandomValuePercent = 40;
constexpr uint64_t kMaxClientCount = 1024;
constexpr int kLoadBatchesPerClient = 4;
constexpr size_t kConcurrentBurstSegments = 48;

uint64_t ComputeHash(uint64_t value) { return SeededRandom(value).Generate(); }
double ToFraction(uint64_t hash) { return static_cast<double>(hash >> 11) * 0x1p-53; }

std::string MakeValue(std::string_view key, bool is_looked_up = false) {
  uint64_t transaction = 0;
  std::memcpy(&transaction, &key[key.size() - sizeof transaction], sizeof transaction);
  const size_t value_bytes = is_looked_up ? kLookedUpValueBytes : kValueBytes;
  std::string value =
      SeededRandom(transaction).GenerateString(value_bytes * kRandomValuePercent / 100);
  value.resize(value_bytes, 'v');
  return value;
}

Task<> StoreSegment(Gateway& gateway, uint64_t upload_id, Segment segment, Status& status) {
  status &= co_await gateway.StoreSegment(upload_id, std::move(segment));
}

Task<> RunAndCount(Task<> task, size_t& finished_count) {
  co_await task;
  ++finished_count;
}

}  // namespace

size_t ScaleClients::GetRecordBytes() {
  const std::string key(kKeyBytes, 'k');
  return GetPackedSize({key, MakeValue(key), 0, EntryKind::kInsert});
}

ScaleClients::ScaleClients(SimulatedCluster& cluster, uint32_t client_count, uint32_t gateway_count,
                           ScaleKeys keys)
    : cluster_(cluster), keys_(std::move(keys)) {
  BUFTREE_CHECK(client_count <= kMaxClientCount);
  for (uint32_t id = 0; id < client_count; ++id) {
    clients_.push_back({id, &cluster.GetProcess(Role::kGateway, id % gateway_count)});
  }
}

void ScaleClients::SpawnInGateway(Client& client, std::function<Task<>()> start) {
  client.runtime().Post(
      [&client, start = std::move(start)] { client.process->client_calls->Spawn(start()); });
}

void ScaleClients::RunInGateway(Client& client, const std::function<Task<>()>& start) {
  size_t finished_count = 0;
  SpawnInGateway(client, [&] { return RunAndCount(start(), finished_count); });
  const bool finished_before_timeout =
      cluster_.simulator().RunUntil([&] { return finished_count > 0; });
  BUFTREE_CHECK(finished_before_timeout);
}

void ScaleClients::CreateTable(const std::string& name) {
  RunInGateway(clients_[0], [&] { return CreateTableInGateway(clients_[0], name); });
}

Task<> ScaleClients::CreateTableInGateway(Client& client, std::string name) {
  while (!(co_await client.gateway().CreateTable(name, "{}", std::nullopt)).ok()) {
    ++statistics_.failed_call_count;
    co_await Sleep(client.runtime(), kRetryDelay);
  }
}

void ScaleClients::InsertSerially(uint64_t record_count, uint64_t batch_size,
                                  bool is_in_key_order) {
  std::vector<std::string> keys;
  while (keys.size() < ScaleDataBytes(record_count)) {
    for (Client& client : clients_) {
      keys.push_back(keys_.MakeZipfKey(client.id, client.next_record_index++));
    }
  }
  if (is_in_key_order) std::ranges::sort(keys);
  Client uploader{.process = clients_[0].process};
  while (uploader.next_record_index < keys.size()) {
    const BatchShape shape{
        .insert_count = std::clamp<uint64_t>(ScaleDataBytes(batch_size), 1,
                                             keys.size() - uploader.next_record_index),
        .make_key = [&keys](uint64_t index) { return keys[index]; }};
    RunInGateway(uploader, [&] { return UploadUntilSaved(uploader, shape); });
  }
}

void ScaleClients::InsertFirstBatches(uint64_t batch_size,
                                      const std::function<bool()>& may_others_start) {
  const BatchShape shape{.insert_count = std::max<uint64_t>(ScaleDataBytes(batch_size), 1),
                         .is_looked_up = true,
                         .concurrent_segment_count = kConcurrentBurstSegments};
  const uint64_t first_index = clients_[0].next_record_index;
  looked_up_indexes_ = {first_index, first_index + shape.insert_count};
  size_t saved_count = 0;
  for (Client& client : clients_) {
    SpawnInGateway(client, [this, &client, &saved_count, shape] {
      return RunAndCount(UploadUntilSaved(client, shape), saved_count);
    });
    if (client.id == 0) cluster_.simulator().RunUntil(may_others_start);
  }
  const bool finished_before_timeout =
      cluster_.simulator().RunUntil([&] { return saved_count == clients_.size(); });
  BUFTREE_CHECK(finished_before_timeout);
}

void ScaleClients::StartLoad(uint64_t batch_size) {
  is_loading_ = true;
  const BatchShape shape{.insert_count = std::max<uint64_t>(ScaleDataBytes(batch_size), 1)};
  for (Client& client : clients_) {
    for (int index = 0; index < kLoadBatchesPerClient; ++index) {
      SpawnInGateway(client, [this, &client, shape] { return RunLoad(client, shape); });
    }
  }
}

void ScaleClients::StartFlood(double operations_per_second, uint64_t batch_size,
                              double hot_fraction) {
  is_flooding_ = true;
  const uint64_t operation_count = std::max<uint64_t>(ScaleDataBytes(batch_size), 5);
  const uint64_t lookup_count = operation_count * 2 / 5;
  const BatchShape shape{.insert_count = operation_count - lookup_count - lookup_count / 2,
                         .delete_count = lookup_count / 2,
                         .lookup_count = lookup_count,
                         .hot_fraction = hot_fraction};
  const Duration interval(std::llround(1e6 * static_cast<double>(batch_size * clients_.size()) /
                                       operations_per_second));
  for (Client& client : clients_) {
    SpawnInGateway(client,
                   [this, &client, shape, interval] { return RunFlood(client, shape, interval); });
  }
}

void ScaleClients::StartBurst(uint32_t gateway_id, uint64_t record_count, BurstTarget target) {
  burst_client_.process = &cluster_.GetProcess(Role::kGateway, gateway_id);
  BatchShape shape{.insert_count = 1, .concurrent_segment_count = kConcurrentBurstSegments};
  if (target == BurstTarget::kRange) {
    shape.make_key = [this](uint64_t index) { return keys_.MakeRangeBurstKey(index); };
  } else {
    shape.table = kBurstTable;
    CreateTable(shape.table);
  }
  if (target == BurstTarget::kTinyTable) {
    RunInGateway(burst_client_, [&] { return UploadUntilSaved(burst_client_, shape); });
  }
  shape.insert_count = std::max<uint64_t>(ScaleDataBytes(record_count), 1);
  SpawnInGateway(burst_client_, [this, shape] { return UploadUntilSaved(burst_client_, shape); });
}

void ScaleClients::StartStatusPolling(Duration interval) {
  SpawnInGateway(clients_[0], [this, interval] { return PollStatus(clients_[0], interval); });
}

ScaleClients::Statistics ScaleClients::TakeStatistics() {
  for (const Time start_time : pending_start_times_) {
    statistics_.acknowledgement_times.push_back(GetTime() - start_time);
  }
  return std::exchange(statistics_, {});
}

std::string ScaleClients::MakeUpdatedKey(const BatchShape& shape, uint32_t client_id,
                                         uint64_t record_index) const {
  if (shape.make_key) return shape.make_key(record_index);
  return ToFraction(ComputeHash(record_index * kMaxClientCount + client_id)) < shape.hot_fraction
             ? keys_.MakeHotKey(client_id, record_index)
             : keys_.MakeZipfKey(client_id, record_index);
}

Segment ScaleClients::BuildNextSegment(const UploadInfo& upload, const BatchShape& shape,
                                       uint32_t client_id, uint64_t first_record_index,
                                       uint64_t& op_index) const {
  const bool holds_lookups = op_index >= shape.CountUpdates();
  const uint64_t end_index = shape.CountUpdates() + (holds_lookups ? shape.lookup_count : 0);
  const std::string table_prefix = GetTableRange(upload.table.id).lower;
  std::string packed;
  for (; op_index < end_index && packed.size() < upload.segment_bytes; ++op_index) {
    const uint64_t record_index = first_record_index + op_index;
    if (holds_lookups) {
      const uint64_t hash = ComputeHash(record_index * kMaxClientCount + client_id);
      const uint64_t looked_up_index = looked_up_indexes_.begin + hash % looked_up_indexes_.size();
      AppendEntry(
          {table_prefix + keys_.MakeZipfKey((hash >> 32) % clients_.size(), looked_up_index), "",
           op_index, EntryKind::kLookup},
          packed);
      continue;
    }
    const std::string key = table_prefix + MakeUpdatedKey(shape, client_id, record_index);
    if (op_index < shape.insert_count) {
      AppendEntry({key, MakeValue(key, shape.is_looked_up), op_index, EntryKind::kInsert}, packed);
    } else {
      AppendEntry({key, "", op_index, EntryKind::kDelete}, packed);
    }
  }
  return BuildSegment(packed, upload.sample_count);
}

Task<Result<uint64_t>> ScaleClients::UploadBatch(Client& client, BatchShape shape) {
  Gateway& gateway = client.gateway();
  BUFTREE_CO_ASSIGN(const UploadInfo upload, co_await gateway.BeginUpload(shape.table));
  const uint64_t first_record_index =
      std::exchange(client.next_record_index, client.next_record_index + shape.CountUpdates());
  const uint64_t operation_count = shape.CountUpdates() + shape.lookup_count;
  Status status;
  for (uint64_t op_index = 0; op_index < operation_count && status.ok();) {
    std::vector<Task<>> stores;
    while (op_index < operation_count && stores.size() < shape.concurrent_segment_count) {
      Segment segment = co_await Offload(client.runtime(), [&] {
        return BuildNextSegment(upload, shape, client.id, first_record_index, op_index);
      });
      stores.push_back(StoreSegment(gateway, upload.id, std::move(segment), status));
    }
    co_await AwaitAll(client.runtime(), std::move(stores));
  }
  if (!status.ok()) {
    BUFTREE_CO_RETURN_NOT_OK(co_await gateway.AbortUpload(upload.id, {}));
    co_return status;
  }
  const BatchSummary summary{.operation_count = operation_count,
                             .has_queries = shape.lookup_count > 0,
                             .touches_unreachable_ranges = !upload.unreachable_ranges.IsEmpty()};
  co_return co_await gateway.CommitBatch(upload.id, {}, summary);
}

Task<> ScaleClients::UploadUntilSaved(Client& client, BatchShape shape) {
  const uint64_t first_record_index = client.next_record_index;
  while (!(co_await UploadBatch(client, shape)).ok()) {
    ++statistics_.failed_call_count;
    client.next_record_index = first_record_index;
    co_await Sleep(client.runtime(), kRetryDelay);
  }
}

Task<> ScaleClients::RunLoad(Client& client, BatchShape shape) {
  co_await Sleep(client.runtime(), cluster_.random().GenerateDuration({}, kRetryDelay));
  while (is_loading_) {
    const Time start_time = GetTime();
    if ((co_await UploadBatch(client, shape)).ok()) {
      if (is_loading_) statistics_.acknowledgement_times.push_back(GetTime() - start_time);
    } else {
      ++statistics_.failed_call_count;
      co_await Sleep(client.runtime(), kRetryDelay);
    }
  }
}

Task<> ScaleClients::RunFlood(Client& client, BatchShape shape, Duration interval) {
  Time next_time = GetTime() + interval * client.id / clients_.size();
  while (client.stream_id == 0) {
    const Result<TableInfo> table = co_await client.gateway().GetTable(shape.table);
    if (table.ok()) {
      client.stream_id =
          (co_await client.gateway().OpenResultStream(table->id, /*owner=*/0)).ValueOr(0);
    }
    if (client.stream_id == 0) co_await Sleep(client.runtime(), kRetryDelay);
  }
  client.process->client_calls->Spawn(ReadResults(client));
  for (; is_flooding_; next_time += interval) {
    co_await Sleep(client.runtime(), std::max(next_time - GetTime(), Duration::zero()));
    client.process->client_calls->Spawn(SubmitFloodBatch(client, shape));
  }
}

Task<> ScaleClients::SubmitFloodBatch(Client& client, BatchShape shape) {
  const Time start_time = GetTime();
  const auto pending = pending_start_times_.insert(start_time);
  const Result<uint64_t> sequence = co_await UploadBatch(client, shape);
  pending_start_times_.erase(pending);
  statistics_.acknowledgement_times.push_back(GetTime() - start_time);
  if (!sequence.ok()) {
    ++statistics_.failed_call_count;
    co_return;
  }
  client.open_batches[*sequence] = {start_time, shape.CountUpdates(),
                                    std::vector<bool>(shape.lookup_count)};
  const std::vector<uint64_t> sequences = {*sequence};
  while (true) {
    const Status status = co_await client.gateway().SubscribeToResults(client.stream_id, sequences);
    if (status.ok()) break;
    ++statistics_.failed_call_count;
    if (status.IsInvalid()) break;
    co_await Sleep(client.runtime(), kRetryDelay);
  }
}

Task<> ScaleClients::ReadResults(Client& client) {
  while (true) {
    const auto events = co_await client.gateway().ReadResults(client.stream_id, kRetryDelay);
    if (!events.ok()) {
      ++statistics_.failed_call_count;
      co_return;
    }
    for (const BatchStamps& stamps : events->subscribed) {
      client.sequences_by_first_stamp[stamps.first_stamp] = stamps.sequence;
    }
    for (const Bytes& rows : events->rows) CheckRows(client, ViewBytes(rows));
    for (const uint64_t sequence : events->completed_sequences) {
      const auto batch = client.open_batches.extract(sequence);
      if (batch.empty()) continue;
      statistics_.mismatch_count += std::ranges::count(batch.mapped().has_row, false);
      statistics_.result_times.push_back(GetTime() - batch.mapped().start_time);
    }
    if (!events->completed_sequences.empty()) {
      client.process->client_calls->Spawn(ConfirmResults(client, events->completed_sequences));
    }
  }
}

void ScaleClients::CheckRows(Client& client, std::string_view packed) {
  for (const Entry row : EntryRange(packed)) {
    const auto [first_stamp, sequence] =
        *std::prev(client.sequences_by_first_stamp.upper_bound(row.stamp));
    const auto batch = client.open_batches.find(sequence);
    if (batch == client.open_batches.end()) continue;
    const uint64_t lookup_index = row.stamp - first_stamp - batch->second.update_count;
    if (lookup_index < batch->second.has_row.size() && row.value == MakeValue(row.key, true)) {
      batch->second.has_row[lookup_index] = true;
    } else {
      ++statistics_.mismatch_count;
    }
  }
}

Task<> ScaleClients::ConfirmResults(Client& client, std::vector<uint64_t> sequences) {
  if (!(co_await client.gateway().ConfirmResults(std::move(sequences))).ok()) {
    ++statistics_.failed_call_count;
  }
}

Task<> ScaleClients::PollStatus(Client& client, Duration interval) {
  while (true) {
    std::ignore = co_await client.gateway().GetStatus();
    co_await Sleep(client.runtime(), interval);
  }
}

}  // namespace buftree
