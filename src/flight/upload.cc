#include "flight/upload.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include <arrow/flight/types.h>
#include <arrow/record_batch.h>

#include "base/error_reason.h"
#include "flight/atomic_batch.h"
#include "flight/caller_scope.h"
#include "flight/flight_data.h"
#include "flight/json_request.h"
#include "flight/segment_pipeline.h"
#include "flight/table_id.h"
#include "record/operation_rows.h"

namespace buftree {
namespace {

// 4 MiB of data, and room for the IPC header.
constexpr size_t kMaxMessageBytes = 4 * kMiB + 128 * kKiB;
constexpr Duration kIdleTimeout = std::chrono::minutes(10);
// An upload gives its encoder to a waiting one if its client keeps it idle for this long.
constexpr Duration kEncoderIdleTimeout = std::chrono::milliseconds(20);
constexpr Duration kPendingInterval = std::chrono::milliseconds(250);
// gRPC sends a second ping within 1 s only if a message has arrived since the first. Heartbeats
// that are more frequent than a client's pings let it notice any pause after one ping timeout.
constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);
// A client reads them only after its commit marker, so they must not fill its window.
constexpr Duration kHeartbeatDuration = std::chrono::minutes(1);
// A schema and dictionaries up to this size, such as that of `op`, need no reservation.
constexpr size_t kUnreservedParserBytes = 32 * kKiB;
constexpr size_t kMaxDictionaryBytes = 8 * kMiB;
constexpr const char* kDeadlineField = "result_deadline_milliseconds";
// A year. Any deadline beyond the nodes' own has the same effect.
constexpr uint64_t kMaxDeadlineMilliseconds = uint64_t{365} * 24 * 3600 * 1000;

struct Message {
  Budget::Reservation memory;
  FlightData data;
};

// Sends `reply` once per `interval`, until `token` expires or `duration` has passed.
Task<> RepeatReply(Runtime& runtime, std::shared_ptr<GrpcCall> call, std::weak_ptr<void> token,
                   const char* reply, Duration interval, Duration duration = Duration::max()) {
  for (; duration >= interval; duration -= interval) {
    co_await Sleep(runtime, interval);
    if (token.expired()) co_return;
    if (!call->HasQueuedOutput()) call->QueueMessage(SerializeReply(reply));
  }
}

Status CheckHasOpColumn(const arrow::Schema& batch_schema) {
  if (batch_schema.GetFieldIndex(kOpColumn) >= 0) return Status::OK();
  return Status::Invalid(
      "update_columns needs a column 'op' with the value 'update'; without it, every row is an "
      "insert, which replaces the whole record");
}

class Upload {
 public:
  Upload(ServerContext& context, std::shared_ptr<GrpcCall> call, Caller caller)
      : context_(context), call_(std::move(call)), caller_(std::move(caller)) {}

  Task<Status> Serve() {
    BUFTREE_CO_ASSIGN(std::optional<Message> first, co_await ReadMessage());
    if (!first) co_return Status::Invalid("the DoPut call has no descriptor");
    BUFTREE_CO_RETURN_NOT_OK(ParseDescriptor(first->data.descriptor));
    if (call_->IsRetry() && batch_id_.session.empty()) {
      co_return MakeUnknownOutcome(
          "gRPC has repeated this call, and its earlier attempt may have saved the batch; only a "
          "batch with a \"session\" can be retried");
    }
    const auto heartbeat_token = std::make_shared<bool>();
    if (call_->RequestsHeartbeats()) {
      context_.Spawn(RepeatReply(context_.runtime, call_, heartbeat_token, R"({"heartbeat":true})",
                                 kHeartbeatInterval, kHeartbeatDuration));
    }
    co_await context_.CallGateway(&Gateway::WaitForUploadTurn, batch_id_);
    auto upload =
        co_await context_.CallGateway(&Gateway::BeginAtomicUpload, table_names_, batch_id_);
    if (upload.status().IsInvalid()) co_return co_await Abort(/*upload_id=*/0, upload.status());
    BUFTREE_CO_RETURN_NOT_OK(upload.status());

    Status status = co_await ReceiveBatch(*upload, std::exchange(first, std::nullopt));
    if (pipeline_) status &= co_await pipeline_->WaitForStores();
    dictionary_memory_ = {};
    status = co_await (status.ok() ? Commit(upload->id) : Abort(upload->id, status));
    if (status.IsInvalid()) BUFTREE_CO_RETURN_NOT_OK(co_await CheckTablesAreCurrent());
    co_return status;
  }

 private:
  struct Table {
    uint32_t id = 0;
    size_t added_column_count = 0;
    std::shared_ptr<const TableSchema> schema;
  };

  // A batch that is invalid for a dropped table may be valid for the one that has its name now, and
  // one with an unknown column may be valid for the current schema.
  Task<Status> CheckTablesAreCurrent() {
    for (size_t index = 0; index < tables_.size(); ++index) {
      BUFTREE_CO_ASSIGN(const TableInfo table,
                        co_await context_.CallGateway(&Gateway::GetTable, table_names_[index]));
      if (table.id != tables_[index].id) {
        co_return MakeRefusal("the table was replaced during the upload");
      }
      if (table.added_columns.size() != tables_[index].added_column_count) {
        co_return MakeRefusal("a column was added to the table during the upload");
      }
    }
    co_return Status::OK();
  }

  Status ParseTableNames(const JsonRequest& request) {
    is_atomic_ = request.Has("tables");
    if (request.Has(is_atomic_ ? "table" : "table_ids") ||
        (is_atomic_ && request.Has("table_id"))) {
      return Status::Invalid(
          R"(the descriptor has either "table" and "table_id", or "tables" and "table_ids")");
    }
    if (!is_atomic_) {
      ARROW_ASSIGN_OR_RAISE(table_names_.emplace_back(), request.GetString("table"));
      return request.GetString("table_id", "").Value(&expected_table_ids_.emplace_back());
    }
    ARROW_ASSIGN_OR_RAISE(const auto names, request.GetStrings("tables"));
    table_names_ = names.value_or({});
    ARROW_RETURN_NOT_OK(CheckAtomicTableNames(table_names_));
    ARROW_ASSIGN_OR_RAISE(const auto ids, request.GetStrings("table_ids"));
    expected_table_ids_ = ids.value_or(std::vector<std::string>(table_names_.size()));
    if (expected_table_ids_.size() == table_names_.size()) return Status::OK();
    return Status::Invalid(R"("table_ids" must have one element for each of "tables")");
  }

  // Takes the schemas of `upload`.
  Status ResolveTables(UploadInfo& upload) {
    Status status;
    for (size_t index = 0; index < table_names_.size(); ++index) {
      TableInfo& table = index == 0 ? upload.table : upload.further_tables[index - 1];
      ARROW_ASSIGN_OR_RAISE(auto schema, context_.schemas.GetTableSchema(std::move(table.schema)));
      tables_.push_back({table.id, table.added_columns.size(), std::move(schema)});
      status &= CheckIsExpectedTable(table, expected_table_ids_[index]);
    }
    return status;
  }

  Status ParseDescriptor(std::string_view serialized) {
    const auto descriptor = arrow::flight::FlightDescriptor::Deserialize(serialized);
    if (!descriptor.ok() || descriptor->type != arrow::flight::FlightDescriptor::CMD) {
      return Status::Invalid(R"(the descriptor must be a command such as {"table": "payments"})");
    }
    ARROW_ASSIGN_OR_RAISE(const JsonRequest request, JsonRequest::Parse(descriptor->cmd));
    ARROW_RETURN_NOT_OK(request.CheckFields({"table", "table_id", "tables", "table_ids", "session",
                                             "attempt", "counter", "forget_below", "has_filters",
                                             "update_columns", kDeadlineField}));
    ARROW_RETURN_NOT_OK(ParseTableNames(request));
    ARROW_ASSIGN_OR_RAISE(update_columns_, request.GetStrings("update_columns"));
    ARROW_ASSIGN_OR_RAISE(const std::string session, request.GetString("session", ""));
    if (session.size() > kMaxNameBytes) {
      return Status::Invalid("the session name has more than ", kMaxNameBytes, " bytes");
    }
    if (session.empty() && (request.Has("attempt") || request.Has("counter"))) {
      return Status::Invalid(R"("attempt" and "counter" need a "session" that is not empty)");
    }
    batch_id_.session = GetStoredSessionName(caller_, session);
    // A default counter would turn a session's second batch into a retry of its first.
    const auto default_value = batch_id_.session.empty() ? std::optional(0UL) : std::nullopt;
    ARROW_ASSIGN_OR_RAISE(batch_id_.attempt, request.GetInteger("attempt", default_value));
    ARROW_ASSIGN_OR_RAISE(batch_id_.counter, request.GetInteger("counter", default_value));
    ARROW_ASSIGN_OR_RAISE(batch_id_.forget_below, request.GetInteger("forget_below", 0));
    ARROW_ASSIGN_OR_RAISE(has_filters_, request.GetBool("has_filters", false));
    if (!request.Has(kDeadlineField)) return Status::OK();
    ARROW_ASSIGN_OR_RAISE(const uint64_t milliseconds, request.GetInteger(kDeadlineField));
    result_deadline_ = std::chrono::milliseconds(std::min(milliseconds, kMaxDeadlineMilliseconds));
    return Status::OK();
  }

  bool HasEncoder() const { return pipeline_ && pipeline_->HasEncoder(); }

  // Waits for the client without keeping an encoder from other uploads. `memory` covers the message
  // in transfer, and is null between messages.
  Task<Status> WaitForClient(const Budget::Reservation* memory) {
    const Time start_time = context_.runtime.GetTime();
    while (!co_await call_->WaitForInput(HasEncoder() ? kEncoderIdleTimeout
                                                      : GrpcCall::kPollInterval)) {
      if (memory != nullptr) {
        BUFTREE_CO_RETURN_NOT_OK(call_->CheckTransferTime(start_time, *memory));
      } else if (context_.runtime.GetTime() - start_time > kIdleTimeout) {
        co_return MakeRefusal(
            "the client sent nothing for 10 minutes; a batch ends with the "
            "commit marker and by closing the writing side");
      }
      if (pipeline_) co_await pipeline_->ReleaseIdleRows();
      if (HasEncoder() && context_.encoders.HasWaiters()) co_await pipeline_->YieldEncoder();
    }
    co_return Status::OK();
  }

  // Messages wait for encoders, so an encoder's holder must not wait for message memory.
  Task<Budget::Reservation> ReserveMessage(size_t size) {
    if (size <= GrpcCall::kWindowBytes) co_return Budget::Reservation();
    if (HasEncoder()) {
      if (auto memory = context_.encoder_input.TryReserve(owner_, size))
        co_return std::move(*memory);
      if (auto memory = context_.incoming.TryReserve(owner_, size)) co_return std::move(*memory);
      co_await pipeline_->YieldEncoder();
    }
    co_return co_await context_.incoming.Reserve(owner_, size);
  }

  // Returns nothing once the client has closed its writing side.
  Task<Result<std::optional<Message>>> ReadMessage() {
    BUFTREE_CO_RETURN_NOT_OK(co_await WaitForClient(nullptr));
    BUFTREE_CO_ASSIGN(const std::optional<size_t> size, call_->GetMessageSize());
    if (!size) co_return std::nullopt;
    if (*size > kMaxMessageBytes) {
      co_return Status::Invalid(
          "a record batch or dictionary has ", *size,
          " bytes; the limit is 4 MiB. Write the same "
          "rows as record batches of about 1 MiB in one DoPut call; in pyarrow, use "
          "writer.write_table(table, max_chunksize=ROW_COUNT)");
    }
    // The wait for the client may have yielded the encoder.
    if (pipeline_) co_await pipeline_->ReserveRowMemory();
    Message message;
    message.memory = co_await ReserveMessage(*size);
    BUFTREE_CO_RETURN_NOT_OK(call_->BeginMessage());
    BUFTREE_CO_RETURN_NOT_OK(co_await WaitForClient(&message.memory));
    BUFTREE_CO_ASSIGN(const Bytes contents, call_->TakeMessage());
    BUFTREE_CO_ASSIGN(message.data, ParseFlightData(contents));
    co_return std::optional(std::move(message));
  }

  Status ReserveParserMemory(const IpcParser& parser) {
    dictionary_memory_ = {};
    const size_t size = parser.GetSchemaBytes() + parser.GetDictionaryBytes();
    if (size <= kUnreservedParserBytes) return Status::OK();
    if (parser.GetDictionaryBytes() > kMaxDictionaryBytes) {
      return Status::Invalid("the batch's dictionaries have ", parser.GetDictionaryBytes(),
                             " bytes; the limit is 8 MiB. Send the columns as plain values");
    }
    std::optional<Budget::Reservation> memory =
        context_.dictionaries.TryReserve(owner_, size - kUnreservedParserBytes);
    if (!memory) {
      return MakeRefusal("the gateway has no memory for a schema and dictionaries of ", size,
                         " bytes; retry, or send the columns as plain values");
    }
    dictionary_memory_ = std::move(*memory);
    return Status::OK();
  }

  Status PrefixTableName(const Status& status, size_t table_index) const {
    if (!status.IsInvalid()) return status;
    return status.WithMessage("table '", table_names_[table_index], "': ", status.message());
  }

  Status CheckUpdateColumns(const TableSchema& table, const arrow::Schema& batch_schema) const {
    if (!update_columns_) return Status::OK();
    ARROW_RETURN_NOT_OK(PatchEncoder::Create(table, *update_columns_));
    return CheckHasOpColumn(batch_schema);
  }

  Status ValidateStreamSchema(const arrow::Schema& stream_schema) const {
    if (!is_atomic_) {
      ARROW_RETURN_NOT_OK(ValidateBatchSchema(*tables_.front().schema, stream_schema));
      return CheckUpdateColumns(*tables_.front().schema, stream_schema);
    }
    ARROW_ASSIGN_OR_RAISE(const auto schemas, GetAtomicSchemas(stream_schema, table_names_));
    for (size_t index = 0; index < schemas.size(); ++index) {
      const TableSchema& table = *tables_[index].schema;
      ARROW_RETURN_NOT_OK(PrefixTableName(ValidateBatchSchema(table, *schemas[index]), index));
      if (update_columns_ && HasAnyValueColumn(table, *update_columns_)) {
        ARROW_RETURN_NOT_OK(PrefixTableName(CheckHasOpColumn(*schemas[index]), index));
      }
    }
    // The other tables may have no updates.
    Status status;
    for (size_t index = 0; index < schemas.size(); ++index) {
      const Status table_status = CheckUpdateColumns(*tables_[index].schema, *schemas[index]);
      if (table_status.ok()) return table_status;
      status &= PrefixTableName(table_status, index);
    }
    return status;
  }

  // A segment has consecutive operations of one table, so the tables follow each other.
  Task<Status> AddTableRows(size_t table_index, const arrow::Array& column) {
    BUFTREE_CO_ASSIGN(const auto rows, GetAtomicRows(column));
    if (rows->num_rows() == 0) co_return Status::OK();
    if (table_index < table_index_) {
      co_return Status::Invalid("its rows must all precede those of table '",
                                table_names_[table_index_], "'");
    }
    if (std::exchange(table_index_, table_index) != table_index) {
      co_await pipeline_->SwitchTable(tables_[table_index].id, tables_[table_index].schema);
    }
    BUFTREE_CO_RETURN_NOT_OK(co_await pipeline_->AddRows(*rows));
    if (!pipeline_->GetSummary().has_queries) co_return Status::OK();
    co_return Status::Invalid(
        "an atomic batch cannot have a lookup or a range; submit queries as a batch of their own");
  }

  Task<Status> AddIpcMessage(IpcParser& parser, const FlightData& data) {
    const bool is_schema = parser.GetSchema() == nullptr;
    if (!is_schema) co_await pipeline_->AcquireEncoder();
    const auto parse = [&] { return parser.ParseMessage(data); };
    // Each record batch, however small, has its dictionaries validated again.
    const bool is_slow = parser.GetDictionaryBytes() > kUnreservedParserBytes;
    Result<std::shared_ptr<arrow::RecordBatch>> parsed;
    if (is_slow) {
      parsed = co_await context_.RunOnWorker(owner_, parse);
    } else {
      parsed = parse();
    }
    BUFTREE_CO_ASSIGN(const auto rows, std::move(parsed));
    if (is_schema) BUFTREE_CO_RETURN_NOT_OK(ValidateStreamSchema(*parser.GetSchema()));
    BUFTREE_CO_RETURN_NOT_OK(ReserveParserMemory(parser));
    if (rows == nullptr) co_return Status::OK();
    if (!is_atomic_) co_return co_await pipeline_->AddRows(*rows);
    for (int index = 0; index < rows->num_columns(); ++index) {
      const std::shared_ptr<arrow::Array> column = rows->column(index);
      BUFTREE_CO_RETURN_NOT_OK(PrefixTableName(co_await AddTableRows(index, *column), index));
    }
    co_return Status::OK();
  }

  Status HandleMetadata(std::string_view metadata) {
    ARROW_ASSIGN_OR_RAISE(const JsonRequest request, JsonRequest::Parse(metadata));
    ARROW_RETURN_NOT_OK(request.CheckFields({"commit"}));
    ARROW_ASSIGN_OR_RAISE(const bool is_marker, request.GetBool("commit", false));
    if (is_marker) {
      pending_token_ = std::make_shared<bool>();
      context_.Spawn(RepeatReply(context_.runtime, call_, pending_token_, R"({"pending":true})",
                                 kPendingInterval));
    }
    return Status::OK();
  }

  // Starts to store every row, and succeeds if the stream ends with the commit marker.
  Task<Status> ReceiveBatch(UploadInfo& upload, std::optional<Message> message) {
    BUFTREE_CO_RETURN_NOT_OK(ResolveTables(upload));
    pipeline_.emplace(context_, upload, tables_.front().schema, caller_,
                      update_columns_.value_or({}));
    IpcParser parser;
    while (message) {
      if (pending_token_) co_return Status::Invalid("a message follows the commit marker");
      if (!message->data.ipc_header.empty()) {
        BUFTREE_CO_RETURN_NOT_OK(co_await AddIpcMessage(parser, message->data));
      }
      if (pipeline_->ShouldYieldEncoder()) co_await pipeline_->YieldEncoder();
      BUFTREE_CO_RETURN_NOT_OK(HandleMetadata(message->data.app_metadata));
      message.reset();
      BUFTREE_CO_ASSIGN(message, co_await ReadMessage());
    }
    if (!pending_token_) {
      co_return Status::Invalid(
          R"(the batch was discarded, because it did not end with the metadata {"commit": true})");
    }
    if (has_filters_ && pipeline_->HasRangeDeletions()) {
      co_return Status::Invalid(
          "filters select only what queries return, not what 'delete_range' or 'expire' removes; "
          "submit those rows without filters");
    }
    co_await pipeline_->ReleaseEncoder();
    co_return Status::OK();
  }

  Task<Status> Commit(uint64_t upload_id) {
    BatchSummary summary = pipeline_->GetSummary();
    summary.owner = owner_;
    summary.result_deadline = result_deadline_;
    summary.is_cancelled = call_->MakeClosedPredicate();
    pipeline_.reset();
    BUFTREE_CO_ASSIGN(
        const uint64_t sequence,
        co_await context_.CallGateway(&Gateway::CommitBatch, upload_id, batch_id_, summary));
    call_->QueueMessage(SerializeReply(FormatJson({{"sequence", sequence},
                                                   {"operations", summary.operation_count},
                                                   {"has_queries", summary.has_queries}})));
    co_return Status::OK();
  }

  // Ends the session's attempt, and returns the status for the client.
  Task<Status> Abort(uint64_t upload_id, Status cause) {
    const Status status =
        co_await context_.CallGateway(&Gateway::AbortUpload, upload_id, batch_id_);
    if (!IsUnknownOutcome(status)) co_return cause;
    const bool is_invalid =
        cause.IsInvalid() && !IsUnauthenticated(cause) && !IsPermissionDenied(cause);
    const Status error =
        status.WithMessage(status.message(), "; this upload ", is_invalid ? "is invalid" : "failed",
                           " because ", cause.message());
    const bool is_saved = GetReason(status) == ErrorReason::kBatchAlreadySaved;
    co_return is_invalid&& is_saved ? AttachReason(ErrorReason::kInvalidRepetition, error) : error;
  }

  ServerContext& context_;
  const std::shared_ptr<GrpcCall> call_;
  const Caller caller_;
  const uint64_t owner_ = GetOwnerId(caller_);
  bool is_atomic_ = false;
  // These have one element per table, and only an atomic batch has several.
  std::vector<std::string> table_names_;
  std::vector<std::string> expected_table_ids_;
  std::vector<Table> tables_;
  // Of the table that the latest rows belong to.
  size_t table_index_ = 0;
  BatchId batch_id_;
  std::optional<Duration> result_deadline_;
  bool has_filters_ = false;
  std::optional<std::vector<std::string>> update_columns_;
  std::optional<SegmentPipeline> pipeline_;
  Budget::Reservation dictionary_memory_;
  // Exists from the commit marker on. Pending messages stop when it is destroyed.
  std::shared_ptr<void> pending_token_;
};

}  // namespace

Task<Status> ServeUpload(ServerContext& context, std::shared_ptr<GrpcCall> call, Caller caller) {
  // A broken connection is UNAVAILABLE too, and a batch without a session must not be sent twice.
  call->DisableRetries();
  Upload upload(context, std::move(call), std::move(caller));
  co_return co_await upload.Serve();
}

}  // namespace buftree
