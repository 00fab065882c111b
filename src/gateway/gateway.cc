#include "gateway/gateway.h"

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>

#include "base/error_reason.h"
#include "base/parse_number.h"
#include "control/snapshot_transitions.h"
#include "control/transitions.h"
#include "gateway/cluster_link.h"
#include "gateway/exporter.h"
#include "gateway/layout_copier.h"
#include "gateway/owner_publisher.h"
#include "gateway/query_checker.h"
#include "gateway/result_router.h"
#include "gateway/uploader.h"
#include "net/rpc.h"

namespace buftree {
namespace {

Status CheckName(std::string_view kind, const std::string& name) {
  if (!name.empty() && name.size() <= kMaxNameBytes) return Status::OK();
  return Status::Invalid("the ", kind, " name has ", name.size(), " bytes, but must have 1 to ",
                         kMaxNameBytes);
}

Result<wire::SnapshotReference> MakeSnapshotReference(const std::string& table_name,
                                                      const std::string& snapshot_name) {
  ARROW_RETURN_NOT_OK(CheckName("table", table_name));
  ARROW_RETURN_NOT_OK(CheckName("snapshot", snapshot_name));
  wire::SnapshotReference reference;
  reference.set_table_name(table_name);
  reference.set_snapshot_name(snapshot_name);
  return reference;
}

// The coordinators do work for each element of a request.
std::vector<uint64_t> RemoveDuplicates(std::vector<uint64_t> sequences) {
  std::ranges::sort(sequences);
  sequences.erase(std::ranges::unique(sequences).begin(), sequences.end());
  return sequences;
}

class GatewayProcess final : public Gateway {
 public:
  GatewayProcess(Runtime& runtime, Transport& transport, GatewayOptions options)
      : rpc_(runtime, transport),
        link_(rpc_, std::move(options)),
        state_(link_.state()),
        uploader_(rpc_, link_),
        router_(rpc_, link_),
        exporter_(rpc_, link_),
        copier_(rpc_, link_, uploader_),
        query_checker_(rpc_, link_),
        publisher_(rpc_.runtime(), link_) {}

  Task<Result<uint64_t>> GetRevision() override {
    BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
    co_return state_.cluster.index();
  }

  Task<Result<TableInfo>> CreateTable(std::string name, std::string schema,
                                      std::optional<uint64_t> revision) override {
    BUFTREE_CO_RETURN_NOT_OK(CheckName("table", name));
    wire::ClientRequest request;
    request.mutable_create_table()->set_name(name);
    request.mutable_create_table()->set_schema(schema);
    BUFTREE_CO_RETURN_NOT_OK((co_await ExecuteAtRevision(std::move(request), revision)).status());
    co_return FindTable(name).ValueOr(TableInfo{.name = name, .schema = schema});
  }

  Task<Status> DropTable(std::string name, std::optional<uint64_t> revision) override {
    BUFTREE_CO_RETURN_NOT_OK(CheckName("table", name));
    wire::ClientRequest request;
    request.set_drop_table(std::move(name));
    co_return (co_await ExecuteAtRevision(std::move(request), revision)).status();
  }

  Task<Result<uint64_t>> AddColumn(TableInfo table, std::string definition,
                                   std::optional<uint64_t> revision) override {
    wire::ClientRequest request;
    wire::AddColumn& command = *request.mutable_add_column();
    command.set_table_name(table.name);
    command.set_table_id(table.id);
    command.set_schema_offset(table.schema.size());
    command.set_definition(std::move(definition));
    BUFTREE_CO_ASSIGN(const wire::Outcome outcome,
                      co_await ExecuteAtRevision(std::move(request), revision));
    co_return outcome.sequence();
  }

  Task<Result<TableInfo>> GetTable(std::string name) override {
    BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
    BUFTREE_CO_ASSIGN(TableInfo table, FindTable(name));
    co_return AddSnapshots(std::move(table));
  }

  Task<Result<std::vector<TableInfo>>> ListTables() override {
    BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
    std::vector<TableInfo> tables;
    tables.reserve(state_.tables.size());
    for (const auto& [name, table] : state_.tables) {
      tables.push_back(AddSnapshots(ToTableInfo(table)));
    }
    co_return tables;
  }

  Task<ReplySizes> EstimateReplySizes() override {
    constexpr size_t kProcessBytes = 4 * kKiB;
    constexpr size_t kRecordBytes = 256;
    ReplySizes sizes{.cluster_bytes =
                         ((state_.nodes.size() + state_.gateways.size()) * kProcessBytes) +
                         ((state_.tables.size() + state_.exports.size()) * kRecordBytes)};
    for (const auto& [name, table] : state_.tables) {
      sizes.table_bytes = std::max(sizes.table_bytes, table.schema().size());
      sizes.cluster_bytes += table.schema().size();
    }
    co_return sizes;
  }

  Task<Result<SessionInfo>> OpenSession(std::string session, uint64_t owner) override {
    BUFTREE_CO_RETURN_NOT_OK(CheckName("session", session));
    wire::ClientRequest request;
    request.set_owner(owner);
    request.set_open_session(std::move(session));
    BUFTREE_CO_ASSIGN(const wire::Outcome outcome, co_await link_.Execute(std::move(request)));
    co_return SessionInfo{outcome.attempt(), outcome.next_counter()};
  }

  Task<Status> CloseSession(std::string session, std::optional<uint64_t> revision) override {
    BUFTREE_CO_RETURN_NOT_OK(CheckName("session", session));
    wire::ClientRequest request;
    request.set_close_session(std::move(session));
    // Most sessions have a name that is never used again, and their close needs no refresh.
    if (revision) request.set_revision(*revision);
    co_return co_await Execute(std::move(request));
  }

  Task<Status> ForgetExpiredSessions(uint64_t owner) override {
    wire::ClientRequest request;
    request.set_forget_expired_sessions(owner);
    return Execute(std::move(request));
  }

  Task<> WaitForUploadTurn(BatchId batch_id) override {
    return uploader_.WaitForTurn(std::move(batch_id));
  }

  Task<Result<UploadInfo>> BeginAtomicUpload(std::vector<std::string> table_names,
                                             BatchId batch_id) override {
    const auto is_known = [this](const std::string& name) { return state_.tables.contains(name); };
    // The commit is checked against the current state, so a busy gateway needs no append here. One
    // that may be cut off refuses now, because its commit would have an unknown outcome.
    if (!link_.HasRecentState() || !std::ranges::all_of(table_names, is_known)) {
      BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
    }
    std::vector<TableInfo> tables;
    for (const std::string& name : table_names) {
      BUFTREE_CO_ASSIGN(tables.emplace_back(), FindTable(name));
    }
    co_return co_await uploader_.BeginUpload(std::move(tables), std::move(batch_id));
  }

  Task<Status> StoreSegment(uint64_t upload_id, Segment segment) override {
    return uploader_.StoreSegment(upload_id, std::move(segment));
  }

  Task<Result<uint64_t>> CommitBatch(uint64_t upload_id, BatchId batch_id,
                                     BatchSummary summary) override {
    return uploader_.CommitBatch(upload_id, std::move(batch_id), std::move(summary));
  }

  Task<Status> AbortUpload(uint64_t upload_id, BatchId batch_id) override {
    return uploader_.AbortUpload(upload_id, std::move(batch_id));
  }

  Task<Result<TableInfo>> GetResultTable(uint64_t sequence) override {
    BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
    BUFTREE_CO_ASSIGN(const ControlState open,
                      co_await link_.FetchOpenBatches(std::vector(1, sequence)));
    BUFTREE_CO_RETURN_NOT_OK(CheckOpenResults(open, sequence));
    // The coordinator's reply may be older or newer than this gateway's state.
    const uint32_t table_id = open.FindBatch(sequence)->table_id();
    if (table_id > state_.cluster.last_table_id())
      BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
    co_return FindTable(table_id);
  }

  Task<Result<uint64_t>> OpenResultStream(uint32_t table_id, uint64_t owner) override {
    return router_.OpenStream(table_id, owner);
  }

  Task<Result<ResumableStream>> OpenResumableStream(
      uint32_t table_id, uint64_t owner, std::optional<StreamHandover> handover) override {
    return router_.OpenResumableStream(table_id, owner, std::move(handover));
  }

  Task<> HandOverStreams() override { return router_.HandOverStreams(); }

  Task<> SetPushdown(uint64_t stream_id, std::string pushdown) override {
    co_return router_.SetPushdown(stream_id, std::move(pushdown));
  }

  Task<Status> SubscribeToResults(uint64_t stream_id, std::vector<uint64_t> sequences) override {
    return router_.Subscribe(stream_id, RemoveDuplicates(std::move(sequences)));
  }

  Task<Status> RepeatQueries(uint64_t stream_id, QueryRepetition queries) override {
    wire::OperationInterval operations;
    operations.set_begin(queries.begin_index);
    operations.set_end(queries.end_index);
    return router_.Subscribe(stream_id, {queries.sequence}, std::move(operations));
  }

  Task<Result<ResultEvents>> ReadResults(uint64_t stream_id, Duration timeout) override {
    BUFTREE_CO_ASSIGN(ResultEvents events, co_await router_.ReadResults(stream_id, timeout));
    for (const uint64_t sequence : events.completed_sequences) {
      const wire::BatchRecord* batch = state_.FindBatch(sequence);
      if (batch == nullptr) continue;
      events.completed_queries[sequence] = {batch->query_count(),
                                            state_.GetLayout(batch->layout_id())};
    }
    co_return events;
  }

  Task<> CloseResultStream(uint64_t stream_id) override {
    router_.CloseStream(stream_id);
    co_return;
  }

  Task<Status> ConfirmResults(std::vector<uint64_t> sequences) override {
    sequences = RemoveDuplicates(std::move(sequences));
    wire::ClientRequest request;
    request.mutable_confirm_results()->mutable_sequences()->Assign(sequences.begin(),
                                                                   sequences.end());
    return Execute(std::move(request));
  }

  Task<Result<ExportInfo>> BeginExport(std::string table_name, std::optional<uint64_t> sequence,
                                       Duration idle_timeout, uint64_t owner) override {
    return PinTable(std::move(table_name), sequence, idle_timeout, owner, /*is_evictable=*/false);
  }

  Task<Result<ExportInfo>> BeginEvictableExport(std::string table_name, uint64_t owner) override {
    return PinTable(std::move(table_name), std::nullopt, {}, owner, /*is_evictable=*/true);
  }

  Task<Result<std::vector<ExportEndpoint>>> DivideExport(uint64_t export_id,
                                                         std::vector<KeyRange> ranges) override {
    return exporter_.DivideExport(export_id, std::move(ranges));
  }

  Task<Result<TableInfo>> GetExportTable(uint64_t export_id) override {
    BUFTREE_CO_ASSIGN(const wire::ExportRecord pin, co_await exporter_.FindExport(export_id));
    BUFTREE_CO_ASSIGN(TableInfo table, FindTable(pin.table_id()));
    table.RevertSchemaTo(pin.sequence());
    co_return AddSnapshots(std::move(table));
  }

  Task<Result<std::string>> GetSnapshotId(uint64_t export_id) override {
    return exporter_.GetSnapshotId(export_id);
  }

  Task<Result<bool>> CheckLineage(std::string table_name, uint64_t sequence, std::string lineage,
                                  uint64_t owner) override {
    BUFTREE_CO_RETURN_NOT_OK(CheckName("table", table_name));
    co_return co_await exporter_.CheckLineage(std::move(table_name), sequence, std::move(lineage),
                                              owner);
  }

  Task<Result<ExportChunk>> ReadExport(uint64_t export_id, KeyRange range) override {
    return exporter_.ReadExport(export_id, std::move(range), /*pair_id=*/0);
  }

  Task<Result<ExportChunk>> ReadPairedExport(uint64_t export_id, KeyRange range,
                                             uint64_t pair_id) override {
    return exporter_.ReadExport(export_id, std::move(range), pair_id);
  }

  Task<Status> EndExport(uint64_t export_id) override { return exporter_.EndExport(export_id); }

  Task<Result<uint64_t>> CreateSnapshot(std::string table_name, std::string snapshot_name,
                                        std::optional<uint64_t> sequence,
                                        std::optional<uint64_t> revision) override {
    wire::ClientRequest request;
    BUFTREE_CO_ASSIGN(*request.mutable_create_snapshot(),
                      MakeSnapshotReference(table_name, snapshot_name));
    if (sequence) request.mutable_create_snapshot()->set_sequence(*sequence);
    BUFTREE_CO_ASSIGN(const wire::Outcome outcome,
                      co_await ExecuteAtRevision(std::move(request), revision));
    co_return outcome.sequence();
  }

  Task<Status> DropSnapshot(std::string table_name, std::string snapshot_name,
                            std::optional<uint64_t> revision) override {
    wire::ClientRequest request;
    BUFTREE_CO_ASSIGN(*request.mutable_drop_snapshot(),
                      MakeSnapshotReference(table_name, snapshot_name));
    co_return (co_await ExecuteAtRevision(std::move(request), revision)).status();
  }

  Task<Result<std::string>> ListPins() override { return link_.ListPins(); }

  Task<Result<std::string>> BeginPurge(std::string table_name) override {
    BUFTREE_CO_ASSIGN(const TableInfo table, co_await GetTable(std::move(table_name)));
    co_return co_await link_.PollPurge(table.id, state_.cluster.next_stamp());
  }

  Task<Result<std::string>> PollPurge(std::string purge_id) override {
    BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
    const std::string_view text = purge_id;
    const size_t dot_index = text.find('.');
    const auto table_id = ParseNumber<uint32_t>(text.substr(0, dot_index));
    const auto end_stamp = ParseNumber<uint64_t>(text.substr(dot_index + 1));
    if (dot_index == std::string::npos || !table_id || !end_stamp ||
        *table_id > state_.cluster.last_table_id() || *end_stamp > state_.cluster.next_stamp()) {
      co_return Status::Invalid("\"purge\" must be the id from an earlier reply");
    }
    co_return co_await link_.PollPurge(*table_id, *end_stamp);
  }

  Task<Result<uint64_t>> ReleasePins(std::optional<std::string> table_name,
                                     std::optional<std::string> session,
                                     std::optional<uint64_t> revision) override {
    if (!table_name && !session) co_return Status::Invalid("name a table, a session or both");
    if (table_name) BUFTREE_CO_RETURN_NOT_OK(CheckName("table", *table_name));
    if (session) BUFTREE_CO_RETURN_NOT_OK(CheckName("session", *session));
    wire::ClientRequest request;
    request.mutable_release_pins()->set_table_name(table_name.value_or(""));
    request.mutable_release_pins()->set_session(session.value_or(""));
    BUFTREE_CO_ASSIGN(const wire::Outcome outcome,
                      co_await ExecuteAtRevision(std::move(request), revision));
    co_return outcome.released_count();
  }

  Task<Status> SetNodeMode(uint32_t node, NodeMode mode,
                           std::optional<uint64_t> revision) override {
    wire::ClientRequest request;
    request.mutable_set_node_mode()->set_node(node);
    request.mutable_set_node_mode()->set_mode(static_cast<wire::NodeMode>(mode));
    co_return (co_await ExecuteAtRevision(std::move(request), revision)).status();
  }

  Task<Status> HandOverQueries(std::vector<uint32_t> nodes) override {
    wire::ClientRequest request;
    request.mutable_hand_over_queries()->mutable_nodes()->Assign(nodes.begin(), nodes.end());
    return Execute(std::move(request));
  }

  Task<Result<std::map<uint64_t, uint64_t>>> GetOwners(OwnedKind kind,
                                                       std::vector<uint64_t> ids) override {
    BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
    std::map<uint64_t, uint64_t> owners;
    if (kind == OwnedKind::kResults) {
      BUFTREE_CO_ASSIGN(const ControlState open,
                        co_await link_.FetchOpenBatches(RemoveDuplicates(std::move(ids))));
      for (const auto& [sequence, batch] : open.batches) owners[sequence] = batch.owner();
      co_return owners;
    }
    for (const uint64_t id : ids) {
      if (state_.exports.contains(id)) owners[id] = state_.exports.at(id).owner();
    }
    co_return owners;
  }

  Task<> SetTokenOwners(std::set<uint64_t> owners, std::set<uint64_t> revoked_owners) override {
    publisher_.SetOwners(owners, std::move(revoked_owners));
    co_return;
  }

  Task<Result<std::string>> GetStatus() override { return link_.GetStatus(); }

 private:
  Task<Result<ExportInfo>> PinTable(std::string table_name, std::optional<uint64_t> sequence,
                                    Duration idle_timeout, uint64_t owner, bool is_evictable) {
    BUFTREE_CO_RETURN_NOT_OK(CheckName("table", table_name));
    BUFTREE_CO_ASSIGN(ExportInfo info,
                      co_await exporter_.BeginExport(std::move(table_name), sequence, idle_timeout,
                                                     owner, is_evictable));
    BUFTREE_CO_ASSIGN(info.table, co_await GetExportTable(info.id));
    co_return info;
  }

  Task<Status> Execute(wire::ClientRequest request) {
    co_return (co_await link_.Execute(std::move(request))).status();
  }

  Task<Result<wire::Outcome>> ExecuteAtRevision(wire::ClientRequest request,
                                                std::optional<uint64_t> revision) {
    if (!revision) {
      BUFTREE_CO_ASSIGN(revision, co_await GetRevision());
    }
    request.set_revision(*revision);
    co_return co_await link_.Execute(std::move(request));
  }

  Result<TableInfo> FindTable(const std::string& name) const {
    const auto table = state_.tables.find(name);
    if (table == state_.tables.end()) return MakeMissingTableError(name);
    return ToTableInfo(table->second);
  }

  TableInfo ToTableInfo(const wire::TableRecord& table) const {
    TableInfo info{table.id(), table.name(), table.schema(), state_.cluster.cluster_id()};
    for (const wire::AddedColumn& column : table.added_columns()) {
      info.added_columns.push_back({column.sequence(), column.schema_offset()});
    }
    return info;
  }

  TableInfo AddSnapshots(TableInfo table) const {
    for (const wire::ExportRecord& pin : std::views::values(state_.exports)) {
      if (pin.table_id() != table.id || !IsNamedSnapshot(pin)) continue;
      table.snapshots[pin.snapshot_name()] = {pin.sequence(), pin.id()};
    }
    return table;
  }

  Result<TableInfo> FindTable(uint32_t table_id) const {
    const wire::TableRecord* table = state_.FindTable(table_id);
    if (table != nullptr) return ToTableInfo(*table);
    return AttachReason(ErrorReason::kNoResults,
                        Status::Invalid("the table with id ", table_id,
                                        " was dropped, which ends its results and exports"));
  }

  Rpc rpc_;
  ClusterLink link_;
  const ControlState& state_;
  Uploader uploader_;
  ResultRouter router_;
  Exporter exporter_;
  LayoutCopier copier_;
  QueryChecker query_checker_;
  OwnerPublisher publisher_;
};

}  // namespace

std::unique_ptr<Gateway> Gateway::Start(Runtime& runtime, Transport& transport,
                                        GatewayOptions options) {
  return std::make_unique<GatewayProcess>(runtime, transport, std::move(options));
}

}  // namespace buftree
