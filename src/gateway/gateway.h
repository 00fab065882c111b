#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/key_range.h"
#include "base/runtime.h"
#include "base/status.h"
#include "base/task.h"
#include "block/entry.h"
#include "control/layout.h"
#include "control/process.h"
#include "net/transport.h"
#include "record/segment.h"

namespace buftree {

class Layout;

constexpr uint64_t kMaxBatchOperations = 1'000'000'000;
constexpr size_t kMaxBatchSegments = 20'000;
// Of a table or a session.
constexpr size_t kMaxNameBytes = 256;

struct GatewayOptions {
  ProcessOptions process;
  // Where clients reach this gateway, as "host:port".
  std::string flight_address;
};

struct TableInfo {
  struct AddedColumn {
    uint64_t sequence = 0;
    // Where its definition starts in `schema`.
    size_t schema_offset = 0;
  };

  struct Snapshot {
    uint64_t sequence = 0;
    // For ReadExport.
    uint64_t export_id = 0;
  };

  // Removes the columns that were added after `sequence`.
  void RevertSchemaTo(uint64_t sequence) {
    for (; !added_columns.empty() && added_columns.back().sequence > sequence;
         added_columns.pop_back()) {
      schema.resize(added_columns.back().schema_offset);
    }
  }

  uint32_t id = 0;
  std::string name;
  // Opaque to the cluster: the text of CreateTable, then those of AddColumn.
  std::string schema;
  uint64_t cluster_id = 0;
  std::vector<AddedColumn> added_columns;
  // By name. Empty in an UploadInfo.
  std::map<std::string, Snapshot> snapshots;
};

enum class NodeMode : uint8_t { kActive, kDraining, kRemoved };

// The text of replies that grow with the cluster, in bytes.
struct ReplySizes {
  // The largest description of a table.
  size_t table_bytes = 0;
  // The list of all tables or pins, or the status.
  size_t cluster_bytes = 0;
};

struct SessionInfo {
  uint64_t attempt = 0;
  uint64_t next_counter = 0;
};

// Identifies a batch within its session. An empty `session` means that the batch has none.
struct BatchId {
  std::string session;
  uint64_t attempt = 0;
  uint64_t counter = 0;
  // The client will not repeat batches with lower counters.
  uint64_t forget_below = 0;
};

struct UploadInfo {
  uint64_t id = 0;
  TableInfo table;
  // Of an atomic batch, after `table`.
  std::vector<TableInfo> further_tables;
  // The caller checks every operation against these with TouchesKeys.
  RangeSet unreachable_ranges;
  std::shared_ptr<const Layout> layout = std::make_shared<Layout>();
  // The number of key samples to take per segment.
  size_t sample_count = 0;
  // The packed size at which to cut segments, so that they suit the nodes' memory.
  size_t segment_bytes = kMaxSegmentPackedBytes;
};

struct BatchSummary {
  uint64_t operation_count = 0;
  // Of the batch's operations, independent of how they were divided into messages.
  uint64_t digest = 0;
  // Whether the batch has a lookup or range row, even one that can return nothing.
  bool has_queries = false;
  // The number of those rows. If it is 0, aggregates are not checked against it.
  uint64_t query_count = 0;
  bool touches_unreachable_ranges = false;
  // See control/quotas.h.
  uint64_t owner = 0;
  // How soon after the commit the client expects the results.
  std::optional<Duration> result_deadline;
  // Polled on the event loop while the commit waits. True once the client is gone.
  std::function<bool()> is_cancelled = [] { return false; };
};

// A subscribed batch. A result row with stamp s has op_index s - first_stamp.
struct BatchStamps {
  uint64_t sequence = 0;
  Stamp first_stamp = 0;
  uint64_t operation_count = 0;
};

// The queries of a batch with an op_index in [begin_index, end_index).
struct QueryRepetition {
  uint64_t sequence = 0;
  uint64_t begin_index = 0;
  uint64_t end_index = 0;
};

// Lets another gateway continue a result stream. Valid only for a reader that has kept every row
// that the stream has returned for `sequences`.
struct StreamHandover {
  uint64_t token = 0;
  // The batches that are subscribed and not complete.
  std::vector<uint64_t> sequences;
};

struct ResumableStream {
  uint64_t id = 0;
  // The sequences of the handover are subscribed, and only their remaining rows follow.
  bool is_resumed = false;
};

struct BatchQueries {
  // BatchSummary::query_count.
  uint64_t count = 0;
  // Where they read their keys.
  std::shared_ptr<const Layout> layout;
};

// Handle the fields in order.
struct ResultEvents {
  // Each subscription is announced here before its first row.
  std::vector<BatchStamps> subscribed;
  // Packed kResult and kLimitedResult entries. They may repeat, and may belong to batches that are
  // already complete.
  std::vector<Bytes> rows;
  // Every row of these batches has been returned.
  std::vector<uint64_t> completed_sequences;
  // For each of `completed_sequences` that has not been confirmed since.
  std::map<uint64_t, BatchQueries> completed_queries;
  // These batches were confirmed or expired before their results were complete.
  std::vector<uint64_t> expired_sequences;
  // Ends the stream.
  std::optional<StreamHandover> handover;
};

struct ExportInfo {
  uint64_t id = 0;
  uint64_t sequence = 0;
  TableInfo table;
  // Ascending and disjoint; together they cover the table.
  std::vector<KeyRange> ranges;
  // Equal for all pins of `sequence`, except in a copy of the cluster that has other batches.
  std::string snapshot_id;
  // `snapshot_id` and the control log's position, which a cluster recognizes for much longer.
  std::string lineage;
};

struct ExportEndpoint {
  KeyRange range;
  // An estimate of the compressed bytes of one copy, or 0 if no replica has answered.
  uint64_t stored_bytes = 0;
};

struct ExportChunk {
  Bytes packed;  // kInsert entries in key order. May be empty.
  // The keys that are still to be read; empty at the end.
  KeyRange remaining_range;
};

enum class OwnedKind { kResults, kExports };

// A gateway's protocol logic, without Flight and without knowledge of schemas. Errors use the
// classes of base/status.h. Every call returns within a bounded time, except CommitBatch under
// backpressure. It must be called on its event loop.
class Gateway {
 public:
  // Called on the event loop, or before it starts.
  static std::unique_ptr<Gateway> Start(Runtime& runtime, Transport& transport,
                                        GatewayOptions options);

  virtual ~Gateway() = default;

  // Returns a value for the `revision` of the calls below, with which a call never undoes a later
  // one; see control/revision_fence.h. The default is the revision at the start of the call.
  virtual Task<Result<uint64_t>> GetRevision() = 0;

  // Succeeds without a change if the table was created with the same schema. The result has no id
  // if another call has dropped the table again.
  virtual Task<Result<TableInfo>> CreateTable(std::string name, std::string schema,
                                              std::optional<uint64_t> revision) = 0;
  virtual Task<Status> DropTable(std::string name, std::optional<uint64_t> revision) = 0;
  // Appends `definition` to the schema, and returns the sequence number of that. Is refused if the
  // table differs from `table`.
  virtual Task<Result<uint64_t>> AddColumn(TableInfo table, std::string definition,
                                           std::optional<uint64_t> revision) = 0;
  virtual Task<Result<TableInfo>> GetTable(std::string name) = 0;
  virtual Task<Result<std::vector<TableInfo>>> ListTables() = 0;
  // By this gateway's view, without a call to the coordinator.
  virtual Task<ReplySizes> EstimateReplySizes() = 0;

  // Creates the session if necessary and starts a new attempt. No batch of an earlier attempt
  // commits afterwards.
  virtual Task<Result<SessionInfo>> OpenSession(std::string session, uint64_t owner) = 0;
  // Forgets a session, open or expired, whose batches will not be sent again.
  virtual Task<Status> CloseSession(std::string session, std::optional<uint64_t> revision) = 0;
  // Does the same for all expired sessions of `owner`.
  virtual Task<Status> ForgetExpiredSessions(uint64_t owner) = 0;

  // Precedes BeginUpload. Waits while the batch is far ahead of commits that wait for admission.
  virtual Task<> WaitForUploadTurn(BatchId batch_id) = 0;

  // Every upload ends with one call of CommitBatch or AbortUpload, after all its StoreSegment calls
  // have returned. The table may have been dropped or replaced shortly before the call. The commit
  // is then refused, and a batch counts as invalid only if GetTable confirms the table's id.
  // A batch that is known to be saved under `batch_id` needs no disk space, because only its digest
  // is compared.
  Task<Result<UploadInfo>> BeginUpload(std::string table_name, BatchId batch_id = {}) {
    return BeginAtomicUpload({std::move(table_name)}, std::move(batch_id));
  }
  // The same for one or more tables. A batch of several has no queries, and each of its segments
  // has the updates of the one table that it names.
  virtual Task<Result<UploadInfo>> BeginAtomicUpload(std::vector<std::string> table_names,
                                                     BatchId batch_id) = 0;

  // Returns once the segment is durable on replication_factor hosts, unless its batch is saved
  // already. Calls may overlap, but update segments must be passed in op_index order.
  virtual Task<Status> StoreSegment(uint64_t upload_id, Segment segment) = 0;

  // Returns the batch's sequence number: the original one if the session has committed this counter
  // with the same digest. Waits for the session's earlier counters and for admission.
  virtual Task<Result<uint64_t>> CommitBatch(uint64_t upload_id, BatchId batch_id,
                                             BatchSummary summary) = 0;

  // Ends the batch's attempt, so that its pipelined successors are refused. Returns an unknown
  // outcome if the counter may have been committed by another upload. `upload_id` is 0 if
  // BeginUpload failed.
  virtual Task<Status> AbortUpload(uint64_t upload_id, BatchId batch_id) = 0;

  // Returns the table of a batch whose results are still available.
  virtual Task<Result<TableInfo>> GetResultTable(uint64_t sequence) = 0;

  // Every stream ends with CloseResultStream.
  virtual Task<Result<uint64_t>> OpenResultStream(uint32_t table_id, uint64_t owner) = 0;
  // Opens a stream that HandOverStreams applies to. It continues `handover` if that is still
  // possible, and is otherwise a new one without subscriptions.
  virtual Task<Result<ResumableStream>> OpenResumableStream(
      uint32_t table_id, uint64_t owner, std::optional<StreamHandover> handover) = 0;
  // Prepares the end of the process: ends each resumable stream with a handover, and refuses new
  // ones. Returns once they are closed, or after a few seconds.
  virtual Task<> HandOverStreams() = 0;
  // Sets the serialized Pushdown of a stream, before its first subscription. With aggregates, its
  // rows are the input of a PartialCombiner.
  virtual Task<> SetPushdown(uint64_t stream_id, std::string pushdown) = 0;
  // Has the results of `sequences` computed and sent to the stream. All or nothing.
  virtual Task<Status> SubscribeToResults(uint64_t stream_id, std::vector<uint64_t> sequences) = 0;
  // Runs some queries of a batch that the stream has completed again. It then completes once more.
  virtual Task<Status> RepeatQueries(uint64_t stream_id, QueryRepetition queries) = 0;
  // Returns as soon as there is an event other than rows, or enough rows for a message, and at the
  // latest after `timeout`. One call at a time.
  virtual Task<Result<ResultEvents>> ReadResults(uint64_t stream_id, Duration timeout) = 0;
  virtual Task<> CloseResultStream(uint64_t stream_id) = 0;
  // Releases the batches' logged queries and the versions that they need, and cancels the queries
  // that are unanswered.
  virtual Task<Status> ConfirmResults(std::vector<uint64_t> sequences) = 0;

  // Pins `sequence`, by default the latest one. The pin expires `idle_timeout`, and at least 10
  // minutes, after its last use, and at the end of the lifetime that `owner` is allowed.
  virtual Task<Result<ExportInfo>> BeginExport(std::string table_name,
                                               std::optional<uint64_t> sequence,
                                               Duration idle_timeout, uint64_t owner) = 0;
  // Pins the latest sequence number for a client that may never call EndExport. At the quota of
  // `owner`, a new export ends the least recently used such pin.
  virtual Task<Result<ExportInfo>> BeginEvictableExport(std::string table_name, uint64_t owner) = 0;
  // Cuts the nonempty `ranges` of the pinned table into endpoints of bounded size, in key order.
  virtual Task<Result<std::vector<ExportEndpoint>>> DivideExport(uint64_t export_id,
                                                                 std::vector<KeyRange> ranges) = 0;
  // The schema is that of the pinned sequence number.
  virtual Task<Result<TableInfo>> GetExportTable(uint64_t export_id) = 0;
  // Returns ExportInfo::snapshot_id.
  virtual Task<Result<std::string>> GetSnapshotId(uint64_t export_id) = 0;
  // Returns whether this cluster is known to have the batches of the export of `sequence` that had
  // `lineage`. Takes a brief pin for `owner`, unless its log continues that of the export.
  virtual Task<Result<bool>> CheckLineage(std::string table_name, uint64_t sequence,
                                          std::string lineage, uint64_t owner) = 0;
  // Reads about 1 MiB from the start of `range`, through any gateway. Continuing with
  // `remaining_range` reuses the replica's read-ahead.
  virtual Task<Result<ExportChunk>> ReadExport(uint64_t export_id, KeyRange range) = 0;
  // The same for a reader that advances in two pins together, and gets memory for both or neither.
  // `pair_id` identifies that reader, and is not 0.
  virtual Task<Result<ExportChunk>> ReadPairedExport(uint64_t export_id, KeyRange range,
                                                     uint64_t pair_id) = 0;
  virtual Task<Status> EndExport(uint64_t export_id) = 0;

  // Pins `sequence`, by default the latest one, until the snapshot or its table is dropped. Returns
  // that sequence number, which BeginExport accepts meanwhile. See control/snapshot_transitions.h.
  virtual Task<Result<uint64_t>> CreateSnapshot(std::string table_name, std::string snapshot_name,
                                                std::optional<uint64_t> sequence,
                                                std::optional<uint64_t> revision) = 0;
  virtual Task<Status> DropSnapshot(std::string table_name, std::string snapshot_name,
                                    std::optional<uint64_t> revision) = 0;

  // Returns the JSON document of the `list_pins` action in docs/protocol.md.
  virtual Task<Result<std::string>> ListPins() = 0;
  // Ends the unconfirmed results and the exports of a table, a session or both, and returns their
  // number. An export has no session.
  virtual Task<Result<uint64_t>> ReleasePins(std::optional<std::string> table_name,
                                             std::optional<std::string> session,
                                             std::optional<uint64_t> revision) = 0;

  // Both return the JSON document of the `purge_table` action in docs/protocol.md.
  virtual Task<Result<std::string>> BeginPurge(std::string table_name) = 0;
  virtual Task<Result<std::string>> PollPurge(std::string purge_id) = 0;

  // Draining moves a node's data to the others, in the background. Removal is refused unless the
  // node is down and has no replicas.
  virtual Task<Status> SetNodeMode(uint32_t node, NodeMode mode,
                                   std::optional<uint64_t> revision) = 0;

  // Sends the new queries of `nodes` to other replicas, until they restart, the next call, or the
  // end of kHandoverLifetime.
  virtual Task<Status> HandOverQueries(std::vector<uint32_t> nodes) = 0;

  // Returns the owner of each of `ids` that is open now: of unconfirmed results by sequence
  // number, or of exports by id.
  virtual Task<Result<std::map<uint64_t, uint64_t>>> GetOwners(OwnedKind kind,
                                                               std::vector<uint64_t> ids) = 0;

  // Names the owners of the tokens that this gateway accepts, and publishes them in the background.
  // The cluster divides its quotas among them, and releases what a removed one holds, or one of
  // `revoked_owners` that only stopped gateways have accepted.
  virtual Task<> SetTokenOwners(std::set<uint64_t> owners, std::set<uint64_t> revoked_owners) = 0;

  // Returns the JSON document of the `status` action in docs/protocol.md.
  virtual Task<Result<std::string>> GetStatus() = 0;
};

}  // namespace buftree
