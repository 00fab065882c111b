#include "simulation/simulated_client.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <format>
#include <map>
#include <tuple>
#include <utility>

#include <xxhash.h>

#include "block/patch_model.h"
#include "block/range_tombstone.h"
#include "control/layout.h"
#include "gateway/aggregate_events.h"
#include "record/key_codec.h"
#include "round/stored_entries.h"

namespace buftree {
namespace {

using std::chrono::seconds;
using Role = SimulatedCluster::Role;

constexpr size_t kTablePrefixBytes = sizeof(uint32_t);
constexpr Duration kCallTimeout = seconds(12);
// Large batches exceed it, and single queries do not.
constexpr size_t kCombinerBytes = 256 * kKiB;

void AppendOperation(const Operation& operation, uint64_t op_index, const std::string& prefix,
                     std::string& packed) {
  if (operation.type == Operation::Type::kDeleteRange) {
    RangeTombstone{{prefix + operation.key, prefix + operation.end_key}, op_index}.AppendTo(packed);
    return;
  }
  if (operation.type == Operation::Type::kExpire) {
    ColumnBound bound{{kTablePrefixBytes}, operation.end_key};
    if (operation.column_offset != 0) bound.skipped_widths.push_back(operation.column_offset);
    RangeTombstone{GetTableRange(GetTableId(prefix)), op_index, bound}.AppendTo(packed);
    return;
  }
  if (operation.type == Operation::Type::kUpdate) {
    const std::string patch = ModelPatch{operation.column_mask, operation.value}.Encode();
    AppendEntry({prefix + operation.key, patch, op_index, EntryKind::kUpdate}, packed);
    return;
  }
  static constexpr std::array kKinds = {EntryKind::kInsert, EntryKind::kDelete, EntryKind::kLookup,
                                        EntryKind::kRange};
  const std::string upper = operation.end_key == SimulatedClient::kTableEnd
                                ? GetPrefixEnd(prefix)
                                : prefix + operation.end_key;
  const std::string value = operation.type == Operation::Type::kRange
                                ? EncodeRangeValue({upper, operation.limit.value_or(kNoLimit)})
                                : operation.value;
  AppendEntry(
      {prefix + operation.key, value, op_index, kKinds.at(std::to_underlying(operation.type))},
      packed);
}

size_t CountFirstTableOperations(const SimulatedClient::Batch& batch) {
  return std::ranges::count(batch, "", &Operation::further_table);
}

// Replaces the rows of `events` by final aggregates. Returns the queries to repeat.
Result<std::vector<QueryRepetition>> CombineAggregates(PartialCombiner& combiner,
                                                       ResultEvents& events) {
  ARROW_RETURN_NOT_OK(AddAggregateEvents(combiner, events));
  while (combiner.HasResults()) {
    std::string rows;
    ARROW_RETURN_NOT_OK(combiner.TakeResults(kKiB, rows));
    events.rows.push_back(MakeBytes(std::move(rows)));
  }
  return FinishAggregateEvents(combiner, events);
}

// Stores the operations in [begin_index, end_index), which belong to `table_id`.
Task<Status> StoreOperations(Gateway& gateway, const UploadInfo& upload, uint32_t table_id,
                             const SimulatedClient::Batch& batch, size_t begin_index,
                             size_t end_index, BatchSummary& summary) {
  const std::string prefix = GetTableRange(table_id).lower;
  std::string queries;
  for (size_t index = begin_index; index < end_index; ++index) {
    if (batch[index].IsQuery()) {
      AppendOperation(batch[index], index, prefix, queries);
    }
  }
  for (const bool are_queries : {false, true}) {
    std::string packed;
    for (size_t index = begin_index; index < end_index; ++index) {
      if (batch[index].IsQuery() == are_queries) {
        const size_t offset = packed.size();
        AppendOperation(batch[index], index, prefix, packed);
        summary.digest += XXH3_64bits(packed.data() + offset, packed.size() - offset);
        summary.has_queries |= are_queries;
        summary.query_count += are_queries ? 1 : 0;
      }
      if (packed.empty() || (packed.size() < upload.segment_bytes && index + 1 < end_index)) {
        continue;
      }
      summary.touches_unreachable_ranges |=
          TouchesKeys(packed, upload.unreachable_ranges, *upload.layout);
      Segment segment =
          BuildSegment(std::exchange(packed, {}), upload.sample_count, InterleavedQueries{queries});
      segment.table_id = table_id;
      BUFTREE_CO_RETURN_NOT_OK(co_await gateway.StoreSegment(upload.id, std::move(segment)));
    }
  }
  co_return Status::OK();
}

Task<Result<uint64_t>> UploadBatch(Gateway& gateway, Runtime& runtime, std::string table_name,
                                   SimulatedClient::Batch batch, BatchId id,
                                   std::optional<Duration> result_deadline, Duration commit_delay) {
  co_await gateway.WaitForUploadTurn(id);
  const size_t first_count = CountFirstTableOperations(batch);
  std::vector table_names = {table_name};
  if (first_count < batch.size()) table_names.push_back(batch.back().further_table);
  BUFTREE_CO_ASSIGN(const UploadInfo upload, co_await gateway.BeginAtomicUpload(table_names, id));
  BatchSummary summary{.operation_count = batch.size(), .result_deadline = result_deadline};
  Status status =
      co_await StoreOperations(gateway, upload, upload.table.id, batch, 0, first_count, summary);
  if (status.ok() && first_count < batch.size()) {
    status = co_await StoreOperations(gateway, upload, upload.further_tables.front().id, batch,
                                      first_count, batch.size(), summary);
  }
  if (!status.ok()) {
    BUFTREE_CO_RETURN_NOT_OK(co_await gateway.AbortUpload(upload.id, id));
    co_return status;
  }
  if (commit_delay != Duration::zero()) co_await Sleep(runtime, commit_delay);
  co_return co_await gateway.CommitBatch(upload.id, id, summary);
}

// Puts one batch's rows in order, without repetitions and within their limits.
class ResultCollector {
 public:
  explicit ResultCollector(const BatchStamps& stamps) : stamps_(stamps) {}

  // Returns false if the row contradicts an earlier one.
  bool AddRow(Entry row) {
    const uint64_t op_index = row.stamp - stamps_.first_stamp;
    if (row.stamp < stamps_.first_stamp || op_index >= stamps_.operation_count) return true;
    if (row.kind == EntryKind::kLimitedResult) {
      row.value.remove_suffix(sizeof(uint64_t));
      std::memcpy(&limits_[op_index], row.value.data() + row.value.size(), sizeof(uint64_t));
    }
    const std::string key(row.key.empty() ? "" : row.key.substr(kTablePrefixBytes));
    return rows_[op_index].try_emplace(key, row.value).first->second == row.value;
  }

  BatchResult GetResult(bool is_descending) const {
    BatchResult result;
    for (const auto& [op_index, rows] : rows_) {
      Records& records = result[op_index] = {rows.begin(), rows.end()};
      if (is_descending) std::ranges::reverse(records);
      if (limits_.contains(op_index)) records.resize(std::min(rows.size(), limits_.at(op_index)));
    }
    return result;
  }

 private:
  BatchStamps stamps_;
  std::map<uint64_t, std::map<std::string, std::string>> rows_;
  std::map<uint64_t, uint64_t> limits_;
};

}  // namespace

Task<> SimulatedClient::CreateTable() {
  const auto create = [this](Gateway& gateway) {
    return gateway.CreateTable(table_name_, "{}", std::nullopt);
  };
  while (!(co_await cluster_.CallGateway<TableInfo>(cluster_.PickProcess(Role::kGateway), create,
                                                    kCallTimeout))
              .ok()) {
  }
}

Task<Status> SimulatedClient::DropTable() {
  outstanding_sequences_.clear();
  unconfirmed_sequences_.clear();
  const auto drop = [this](Gateway& gateway) {
    return AdaptStatus(gateway.DropTable(table_name_, std::nullopt));
  };
  BUFTREE_CO_RETURN_NOT_OK((co_await cluster_.CallGateway<bool>(
                                cluster_.PickProcess(Role::kGateway), drop, kCallTimeout))
                               .status());
  ++history_.drop_counts[table_name_];
  co_return Status::OK();
}

Task<size_t> SimulatedClient::SubmitBatches(std::vector<Batch> batches) {
  const uint64_t earlier_sequence = history_.batches.empty() ? 0 : history_.batches.rbegin()->first;
  submitted_batches_ = batches;
  first_submitted_counter_ = next_counter_;
  size_t acknowledged_count = 0;
  uint64_t saved_count = next_counter_;
  for (bool is_refused = false; acknowledged_count < batches.size();) {
    if (!attempt_) {
      const auto session = co_await cluster_.CallGateway<SessionInfo>(
          cluster_.PickProcess(Role::kGateway),
          [this](Gateway& gateway) { return gateway.OpenSession(session_, /*owner=*/0); },
          kCallTimeout);
      if (!session.ok()) continue;
      attempt_ = session->attempt;
      if (session->next_counter < next_counter_) {
        history_.violations.push_back(session_ + " lost an acknowledged batch");
      }
      saved_count = session->next_counter;
      if (is_refused && saved_count > next_counter_) {
        history_.violations.push_back(session_ + " had a refused batch applied");
      }
      // If the batch appears even later, the next one with its counter is invalid.
      if (is_refused) break;
    }

    std::vector<Result<uint64_t>> sequences(batches.size() - acknowledged_count);
    std::vector<Task<>> uploads;
    for (size_t index = 0; index < sequences.size(); ++index) {
      const BatchId id{session_, *attempt_, next_counter_ + index, next_counter_};
      uploads.push_back(SubmitBatch(batches[acknowledged_count + index], id, sequences[index]));
    }
    co_await AwaitAll(cluster_.runtime(), std::move(uploads));
    for (const Result<uint64_t>& sequence : sequences) {
      if (!sequence.ok()) {
        if (sequence.status().IsInvalid()) {
          history_.violations.push_back(session_ + ": " + sequence.status().message());
          co_return acknowledged_count;
        }
        is_refused = IsRefusal(sequence.status()) && next_counter_ >= saved_count;
        attempt_.reset();
        break;
      }
      RecordAcknowledgement(batches[acknowledged_count++], *sequence, earlier_sequence);
    }
  }
  co_return acknowledged_count;
}

void SimulatedClient::ReplaceSession(const ControlState& state) {
  if (const auto entry = state.sessions.find(session_); entry != state.sessions.end()) {
    const wire::SessionRecord& session = entry->second;
    while (next_counter_ < session.next_counter()) {
      const int age = static_cast<int>(session.next_counter() - next_counter_);
      RecordAcknowledgement(submitted_batches_.at(next_counter_ - first_submitted_counter_),
                            session.sequences(session.sequences_size() - age),
                            /*earlier_sequence=*/0);
    }
  }
  session_ += "-recovered";
  attempt_.reset();
  next_counter_ = 0;
  discarded_sequences_ = std::exchange(outstanding_sequences_, {});
  unconfirmed_sequences_.clear();
}

Task<> SimulatedClient::SubmitBatch(const Batch& batch, BatchId id, Result<uint64_t>& sequence) {
  SimulatedCluster::Process& process = cluster_.PickProcess(Role::kGateway);
  sequence = co_await cluster_.CallGateway<uint64_t>(
      process,
      [this, &process, batch, id, delay = commit_delay_](Gateway& gateway) {
        return UploadBatch(gateway, *process.runtime, table_name_, batch, id, result_deadline_,
                           delay);
      },
      commit_delay_ + cluster_.random().GenerateDuration(seconds(1), kCallTimeout));
}

void SimulatedClient::RecordAcknowledgement(const Batch& batch, uint64_t sequence,
                                            uint64_t earlier_sequence) {
  const auto middle = batch.begin() + static_cast<ptrdiff_t>(CountFirstTableOperations(batch));
  SavedBatch saved{.table = GetTableIdentity(), .operations = {batch.begin(), middle}};
  if (middle != batch.end()) {
    saved.further_table = {middle->further_table, history_.drop_counts[middle->further_table]};
    saved.further_operations.assign(middle, batch.end());
  }
  if (sequence <= std::max(earlier_sequence, last_sequence_) ||
      !history_.batches.emplace(sequence, std::move(saved)).second) {
    history_.violations.push_back(std::format("sequence {} is reused or out of order", sequence));
  }
  last_sequence_ = sequence;
  ++next_counter_;
  if (std::ranges::any_of(batch, &Operation::IsQuery)) {
    outstanding_sequences_.insert(sequence);
  }
}

struct SimulatedClient::ResultRead {
  std::set<uint64_t> incomplete_sequences;
  Duration interval{};
  Selection selection;
  std::map<uint64_t, ResultCollector> collectors;
  std::optional<StreamHandover> handover;
  bool is_invalid = false;
};

Task<size_t> SimulatedClient::FetchDiscardedResults() {
  for (const uint64_t sequence : discarded_sequences_) {
    const auto read = std::make_shared<ResultRead>(std::set{sequence});
    while (!read->incomplete_sequences.empty() && !read->is_invalid) {
      SimulatedCluster::Process& process = cluster_.PickProcess(Role::kGateway);
      std::ignore = co_await cluster_.CallGateway<bool>(
          process,
          [this, &process, read](Gateway& gateway) {
            return ReadResults(gateway, *process.runtime, read);
          },
          seconds(60));
    }
  }
  co_return std::exchange(discarded_sequences_, {}).size();
}

Task<> SimulatedClient::FetchResults(Duration read_interval) {
  const auto read = std::make_shared<ResultRead>(outstanding_sequences_, read_interval, selection_);
  for (bool is_due = HasOutstandingResults(); is_due;) {
    SimulatedCluster::Process& process = cluster_.PickProcess(Role::kGateway);
    const uint64_t start_count = process.start_count;
    const Result<bool> outcome = co_await cluster_.CallGateway<bool>(
        process,
        [this, &process, read](Gateway& gateway) {
          return ReadResults(gateway, *process.runtime, read);
        },
        seconds(60));
    // A call that has timed out may still be running.
    is_due = read->handover && (outcome.ok() || IsRefusal(outcome.status()) ||
                                !process.IsRunning() || process.start_count != start_count);
  }
  co_await ConfirmResults();
}

Task<> SimulatedClient::CancelResult() {
  if (outstanding_sequences_.empty()) co_return;
  const auto index =
      static_cast<ptrdiff_t>(cluster_.random().GenerateBelow(outstanding_sequences_.size()));
  unconfirmed_sequences_.insert(
      outstanding_sequences_.extract(std::next(outstanding_sequences_.begin(), index)));
  co_await ConfirmResults();
}

Task<> SimulatedClient::ConfirmResults() {
  const std::vector fetched(unconfirmed_sequences_.begin(), unconfirmed_sequences_.end());
  if (fetched.empty()) co_return;
  const auto is_confirmed = co_await cluster_.CallGateway<bool>(
      cluster_.PickProcess(Role::kGateway),
      [fetched](Gateway& gateway) { return AdaptStatus(gateway.ConfirmResults(fetched)); },
      kCallTimeout);
  if (!is_confirmed.ok()) co_return;
  for (const uint64_t sequence : fetched) unconfirmed_sequences_.erase(sequence);
}

Task<Result<ResultEvents>> SimulatedClient::ReadEvents(Gateway& gateway, uint64_t stream_id,
                                                       PartialCombiner* combiner) {
  BUFTREE_CO_ASSIGN(ResultEvents events, co_await gateway.ReadResults(stream_id, seconds(1)));
  if (combiner == nullptr) co_return events;
  for (const Bytes& rows : events.rows) aggregate_input_bytes_ += rows->size();
  const Result<std::vector<QueryRepetition>> repetitions = CombineAggregates(*combiner, events);
  if (!repetitions.ok()) {
    history_.violations.push_back(repetitions.status().message());
    co_return repetitions.status();
  }
  repeated_batch_count_ += repetitions->size();
  for (const QueryRepetition& queries : *repetitions) {
    BUFTREE_CO_RETURN_NOT_OK(co_await gateway.RepeatQueries(stream_id, queries));
  }
  co_return events;
}

Task<Result<bool>> SimulatedClient::ReadResults(Gateway& gateway, Runtime& runtime,
                                                std::shared_ptr<ResultRead> read) {
  BUFTREE_CO_ASSIGN(const TableInfo table, co_await gateway.GetTable(table_name_));
  const auto pushdown = std::make_shared<Pushdown>(read->selection.MakePushdown());
  CombinerMemory memory{.limit_bytes = kCombinerBytes};
  std::unique_ptr<PartialCombiner> combiner;
  ResumableStream stream;
  if (pushdown->HasAggregates()) {
    combiner = std::make_unique<PartialCombiner>(
        pushdown, std::vector<std::string>(pushdown->aggregates.size()), memory);
    BUFTREE_CO_ASSIGN(stream.id, co_await gateway.OpenResultStream(table.id, /*owner=*/0));
  } else {
    BUFTREE_CO_ASSIGN(stream,
                      co_await gateway.OpenResumableStream(table.id, /*owner=*/0, read->handover));
  }
  const uint64_t stream_id = stream.id;
  co_await gateway.SetPushdown(stream_id, pushdown->Serialize());
  auto& collectors = read->collectors;
  std::vector sequences(std::from_range, read->incomplete_sequences);
  if (const auto handover = std::exchange(read->handover, {}); handover && stream.is_resumed) {
    for (const uint64_t sequence : handover->sequences) std::erase(sequences, sequence);
  } else {
    collectors.clear();
  }
  const Status status = co_await gateway.SubscribeToResults(stream_id, sequences);
  read->is_invalid = status.IsInvalid();
  if (status.IsInvalid() && std::ranges::includes(outstanding_sequences_, sequences)) {
    history_.violations.push_back(session_ + ": " + status.message());
  }
  while (status.ok() && !read->incomplete_sequences.empty() && !read->handover) {
    const auto events = co_await ReadEvents(gateway, stream_id, combiner.get());
    if (!events.ok()) break;
    for (const BatchStamps& stamps : events->subscribed)
      collectors.emplace(stamps.sequence, stamps);
    for (const Bytes& rows : events->rows) {
      for (const Entry row : EntryRange(ViewBytes(rows))) {
        ++received_row_count_;
        for (auto& [sequence, collector] : collectors) {
          if (collector.AddRow(row) || !outstanding_sequences_.contains(sequence)) continue;
          history_.violations.push_back(std::format("sequence {} has conflicting rows", sequence));
        }
      }
    }
    for (const uint64_t sequence : events->completed_sequences) {
      BatchResult result = collectors.extract(sequence).mapped().GetResult(pushdown->is_descending);
      if (read->selection == Selection()) {
        history_.results.emplace(sequence, std::move(result));
      } else {
        history_.selected_results.emplace(sequence, std::pair(read->selection, std::move(result)));
      }
      if (outstanding_sequences_.erase(sequence) == 1) unconfirmed_sequences_.insert(sequence);
      read->incomplete_sequences.erase(sequence);
    }
    for (const uint64_t sequence : events->expired_sequences) {
      read->incomplete_sequences.erase(sequence);
    }
    read->handover = events->handover;
    if (!read->incomplete_sequences.empty() && !read->handover && read->interval > Duration::zero())
      co_await Sleep(runtime, read->interval);
  }
  co_await gateway.CloseResultStream(stream_id);
  co_return true;
}

Task<Status> SimulatedClient::ExportTable(std::optional<uint64_t> sequence) {
  const uint64_t earlier_sequence = history_.batches.empty() ? 0 : history_.batches.rbegin()->first;
  BUFTREE_CO_ASSIGN(const ExportInfo info, co_await cluster_.CallGateway<ExportInfo>(
                                               cluster_.PickProcess(Role::kGateway),
                                               [this, sequence](Gateway& gateway) {
                                                 return gateway.BeginExport(table_name_, sequence,
                                                                            {}, /*owner=*/0);
                                               },
                                               kCallTimeout));
  if (sequence ? info.sequence != *sequence : info.sequence < earlier_sequence) {
    history_.violations.push_back(std::format("an export is as of sequence {}", info.sequence));
  }
  Result<std::vector<ExportEndpoint>> endpoints;
  while (!endpoints.ok()) {
    endpoints = co_await cluster_.CallGateway<std::vector<ExportEndpoint>>(
        cluster_.PickProcess(Role::kGateway),
        [info](Gateway& gateway) { return gateway.DivideExport(info.id, info.ranges); },
        kCallTimeout);
    if (endpoints.status().IsInvalid()) co_return endpoints.status();
  }
  Records records;
  for (const ExportEndpoint& endpoint : *endpoints) {
    KeyRange range = endpoint.range;
    while (!range.IsEmpty()) {
      const auto chunk = co_await cluster_.CallGateway<ExportChunk>(
          cluster_.PickProcess(Role::kGateway),
          [id = info.id, range](Gateway& gateway) { return gateway.ReadExport(id, range); },
          kCallTimeout);
      if (chunk.status().IsInvalid()) co_return chunk.status();
      if (!chunk.ok()) continue;
      for (const Entry entry : EntryRange(ViewBytes(chunk->packed))) {
        records.emplace_back(entry.key.substr(kTablePrefixBytes), entry.value);
      }
      range = chunk->remaining_range;
    }
  }
  history_.exports.emplace(info.sequence, TableExport{GetTableIdentity(), std::move(records)});
  std::ignore = co_await cluster_.CallGateway<bool>(
      cluster_.PickProcess(Role::kGateway),
      [id = info.id](Gateway& gateway) { return AdaptStatus(gateway.EndExport(id)); },
      kCallTimeout);
  co_return Status::OK();
}

}  // namespace buftree
