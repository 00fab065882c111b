#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "gateway/gateway.h"

namespace buftree {

// A Gateway that records uploads and plays back scripted results. Used on its event loop only.
class FakeGateway final : public Gateway {
 public:
  static constexpr uint64_t kStreamId = 9'007'199'254'740'993;  // Not exact as a double.
  static constexpr uint64_t kExportId = 77;
  static constexpr size_t kExportChunkEntryCount = 100;

  struct Batch {
    BatchId id;
    BatchSummary summary;
    std::vector<Segment> segments;
  };

  explicit FakeGateway(Runtime& runtime) : changed(runtime) {}

  Task<Result<uint64_t>> GetRevision() override { co_return 1; }

  Task<Result<TableInfo>> CreateTable(std::string name, std::string schema,
                                      std::optional<uint64_t>) override {
    co_return tables[name] = {static_cast<uint32_t>(tables.size() + 1), name, schema};
  }

  Task<Status> DropTable(std::string name, std::optional<uint64_t>) override {
    tables.erase(name);
    co_return Status::OK();
  }

  Task<Result<uint64_t>> AddColumn(TableInfo, std::string, std::optional<uint64_t>) override {
    co_return Status::NotImplemented("AddColumn");
  }

  Task<Result<TableInfo>> GetTable(std::string name) override {
    if (!tables.contains(name)) co_return Status::Invalid("table '", name, "' does not exist");
    co_return tables[name];
  }

  Task<ReplySizes> EstimateReplySizes() override { co_return {}; }

  Task<Result<std::vector<TableInfo>>> ListTables() override {
    std::vector<TableInfo> list;
    list.reserve(tables.size());
    for (const auto& [name, table] : tables) list.push_back(table);
    co_return list;
  }

  Task<Result<SessionInfo>> OpenSession(std::string, uint64_t) override {
    co_return SessionInfo{.attempt = 3, .next_counter = committed.size()};
  }

  Task<Status> CloseSession(std::string, std::optional<uint64_t>) override {
    co_return Status::OK();
  }

  Task<Status> ForgetExpiredSessions(uint64_t) override { co_return Status::OK(); }

  Task<> SetTokenOwners(std::set<uint64_t>, std::set<uint64_t>) override { co_return; }

  Task<> WaitForUploadTurn(BatchId) override { co_return; }

  Task<Result<UploadInfo>> BeginAtomicUpload(std::vector<std::string> table_names,
                                             BatchId) override {
    const std::string& table_name = table_names.front();
    UploadInfo upload{.id = ++last_upload_id,
                      .unreachable_ranges = unreachable_ranges,
                      .segment_bytes = segment_bytes};
    BUFTREE_CO_ASSIGN(upload.table, co_await GetTable(table_name));
    uploads[upload.id];
    co_return upload;
  }

  Task<Status> StoreSegment(uint64_t upload_id, Segment segment) override {
    if (!keeps_contents) segment.contents = nullptr;
    uploads.at(upload_id).push_back(std::move(segment));
    ++waiting_store_count;
    co_await changed.WaitUntil([&] { return !are_stores_paused; });
    --waiting_store_count;
    co_return store_status;
  }

  Task<Result<uint64_t>> CommitBatch(uint64_t upload_id, BatchId id,
                                     BatchSummary summary) override {
    Batch batch{id, summary, std::move(uploads.extract(upload_id).mapped())};
    ++waiting_commit_count;
    co_await changed.WaitUntil(
        [&] { return id.session.empty() || id.counter == committed.size(); });
    --waiting_commit_count;
    BUFTREE_CO_RETURN_NOT_OK(commit_status);
    committed.push_back(std::move(batch));
    changed.NotifyAll();
    co_return committed.size();
  }

  Task<Status> AbortUpload(uint64_t upload_id, BatchId id) override {
    uploads.erase(upload_id);
    aborted.push_back(id);
    co_return abort_status;
  }

  Task<Result<TableInfo>> GetResultTable(uint64_t) override { co_return tables.begin()->second; }

  Task<Result<uint64_t>> OpenResultStream(uint32_t, uint64_t) override {
    ++open_stream_count;
    co_return kStreamId;
  }

  Task<Status> SubscribeToResults(uint64_t stream_id, std::vector<uint64_t> sequences) override {
    if (stream_id != kStreamId) co_return MakeRefusal("unknown stream");
    subscribed.insert_range(sequences);
    changed.NotifyAll();
    co_return Status::OK();
  }

  Task<Status> RepeatQueries(uint64_t stream_id, QueryRepetition queries) override {
    return SubscribeToResults(stream_id, {queries.sequence});
  }

  Task<Result<ResultEvents>> ReadResults(uint64_t, Duration timeout) override {
    const auto has_events = [&] { return !subscribed.empty() && !result_events.empty(); };
    if (!co_await changed.WaitUntil(has_events, timeout)) co_return ResultEvents();
    const ResultEvents events = result_events.front();
    if (!repeats_results) result_events.pop_front();
    co_return events;
  }

  Task<> CloseResultStream(uint64_t) override {
    --open_stream_count;
    co_return;
  }

  Task<Status> ConfirmResults(std::vector<uint64_t> sequences) override {
    confirmed.insert_range(sequences);
    co_return Status::OK();
  }

  Task<Result<ExportInfo>> BeginExport(std::string table_name, std::optional<uint64_t> sequence,
                                       Duration /*idle_timeout*/, uint64_t /*owner*/) override {
    BUFTREE_CO_ASSIGN(const TableInfo table, co_await GetTable(table_name));
    const KeyRange range = GetTableRange(table.id);
    const std::string middle = std::next(records.begin(), std::ssize(records) / 2)->first;
    co_return ExportInfo{kExportId,
                         sequence.value_or(committed.size()),
                         table,
                         {{range.lower, middle}, {middle, range.upper}},
                         "1-1"};
  }

  Task<Result<ExportInfo>> BeginEvictableExport(std::string table_name, uint64_t owner) override {
    return BeginExport(std::move(table_name), std::nullopt, {}, owner);
  }

  Task<Result<std::vector<ExportEndpoint>>> DivideExport(uint64_t /*export_id*/,
                                                         std::vector<KeyRange> ranges) override {
    std::vector<ExportEndpoint> endpoints;
    endpoints.reserve(ranges.size());
    for (const KeyRange& range : ranges) endpoints.push_back({range});
    co_return endpoints;
  }

  Task<Result<TableInfo>> GetExportTable(uint64_t export_id) override {
    if (export_id != kExportId) co_return Status::Invalid("unknown export");
    co_return tables.begin()->second;
  }

  Task<Result<std::string>> GetSnapshotId(uint64_t) override { co_return std::string("1-1"); }

  Task<Result<bool>> CheckLineage(std::string, uint64_t, std::string, uint64_t) override {
    co_return Status::NotImplemented("CheckLineage");
  }

  Task<Result<ExportChunk>> ReadExport(uint64_t, KeyRange range) override {
    std::string packed;
    auto record = records.lower_bound(range.lower);
    const auto end = records.lower_bound(range.upper);
    for (size_t count = 0; count < kExportChunkEntryCount && record != end; ++count, ++record) {
      AppendEntry({record->first, record->second}, packed);
    }
    co_return ExportChunk{MakeBytes(std::move(packed)),
                          {record == end ? range.upper : record->first, range.upper}};
  }

  Task<Result<ExportChunk>> ReadPairedExport(uint64_t export_id, KeyRange range,
                                             uint64_t) override {
    return ReadExport(export_id, std::move(range));
  }

  Task<Result<std::map<uint64_t, uint64_t>>> GetOwners(OwnedKind, std::vector<uint64_t>) override {
    co_return Status::NotImplemented("these tests have no read-only caller");
  }

  Task<Status> EndExport(uint64_t) override { co_return Status::OK(); }

  Task<Result<uint64_t>> CreateSnapshot(std::string, std::string, std::optional<uint64_t>,
                                        std::optional<uint64_t>) override {
    co_return Status::NotImplemented("CreateSnapshot");
  }
  Task<Status> DropSnapshot(std::string, std::string, std::optional<uint64_t>) override {
    co_return Status::NotImplemented("DropSnapshot");
  }

  Task<Result<std::string>> ListPins() override { co_return std::string("{}"); }
  Task<Result<std::string>> BeginPurge(std::string) override { co_return std::string("{}"); }
  Task<Result<std::string>> PollPurge(std::string) override { co_return std::string("{}"); }
  Task<Result<uint64_t>> ReleasePins(std::optional<std::string>, std::optional<std::string>,
                                     std::optional<uint64_t>) override {
    co_return 0;
  }

  Task<Result<ResumableStream>> OpenResumableStream(uint32_t table_id, uint64_t owner,
                                                    std::optional<StreamHandover>) override {
    BUFTREE_CO_ASSIGN(const uint64_t id, co_await OpenResultStream(table_id, owner));
    co_return ResumableStream{id};
  }

  Task<> HandOverStreams() override { co_return; }
  Task<> SetPushdown(uint64_t, std::string) override { co_return; }
  Task<Status> HandOverQueries(std::vector<uint32_t>) override { co_return Status::OK(); }

  Task<Status> SetNodeMode(uint32_t, NodeMode, std::optional<uint64_t>) override {
    co_return Status::OK();
  }

  Task<Result<std::string>> GetStatus() override { co_return std::string(R"({"is_ready":true})"); }

  // Set by tests.
  Notifier changed;
  RangeSet unreachable_ranges;
  size_t segment_bytes = kMaxSegmentPackedBytes;
  bool keeps_contents = true;
  bool are_stores_paused = false;
  bool repeats_results = false;
  Status store_status;
  Status commit_status;
  Status abort_status;
  std::deque<ResultEvents> result_events;
  std::map<std::string, std::string> records;

  // Read by tests.
  std::map<std::string, TableInfo> tables;
  uint64_t last_upload_id = 0;
  std::map<uint64_t, std::vector<Segment>> uploads;
  std::vector<Batch> committed;
  std::vector<BatchId> aborted;
  std::set<uint64_t> subscribed;
  std::set<uint64_t> confirmed;
  size_t waiting_store_count = 0;
  size_t waiting_commit_count = 0;
  size_t open_stream_count = 0;
};

}  // namespace buftree
