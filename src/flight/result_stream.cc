#include "flight/result_stream.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <ranges>
#include <utility>

#include <arrow/record_batch.h>
#include <spdlog/spdlog.h>

#include "flight/flight_data.h"
#include "flight/result_encoder.h"
#include "flight/table_id.h"
#include "gateway/aggregate_events.h"
#include "pushdown/result_request.h"

namespace buftree {
namespace {

constexpr size_t kMessagePackedBytes = kMiB;
constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);
constexpr Duration kHandoverPollInterval = std::chrono::milliseconds(20);

size_t CountBytes(const std::vector<Bytes>& buffers) {
  size_t byte_count = 0;
  for (const Bytes& buffer : buffers) byte_count += buffer->size();
  return byte_count;
}

bool EndsBatches(const ResultEvents& events) {
  return !events.completed_sequences.empty() || !events.expired_sequences.empty();
}

class ResultStream {
 public:
  ResultStream(ServerContext& context, GrpcCall& call, uint64_t owner, ResumableStream stream,
               ResultEncoder encoder, std::unique_ptr<PartialCombiner> combiner)
      : context_(context),
        call_(call),
        owner_(owner),
        stream_id_(stream.id),
        is_resumed_(stream.is_resumed),
        encoder_(std::move(encoder)),
        combiner_(std::move(combiner)) {}

  Task<Status> Serve(std::vector<uint64_t> sequences, bool is_following,
                     Budget::Reservation ticket_memory) {
    if (!sequences.empty()) {
      BUFTREE_CO_RETURN_NOT_OK(co_await context_.CallGateway(&Gateway::SubscribeToResults,
                                                             stream_id_, std::move(sequences)));
    }
    ticket_memory = {};
    BUFTREE_CO_ASSIGN(auto schema_message, SerializeSchema(*encoder_.GetEmptyResult().schema()));
    BUFTREE_CO_RETURN_NOT_OK(co_await call_.WriteMessage(std::move(schema_message)));
    Json first_metadata = {{"stream", std::to_string(stream_id_)}};
    if (is_resumed_) first_metadata["resumed"] = true;
    BUFTREE_CO_RETURN_NOT_OK(co_await SendEmptyMessage(first_metadata));

    for (bool has_subscribed = false;
         is_following || !has_subscribed || encoder_.HasOpenBatches();) {
      BUFTREE_CO_ASSIGN(ResultEvents events, co_await ReadEvents(kHeartbeatInterval));
      has_subscribed = has_subscribed || !events.subscribed.empty();
      const std::optional<StreamHandover> handover = std::exchange(events.handover, {});
      BUFTREE_CO_RETURN_NOT_OK(co_await SendEvents(std::move(events)));
      if (handover) co_return co_await SendHandover(*handover);
    }
    co_return Status::OK();
  }

 private:
  Task<Result<ResultEvents>> ReadEvents(Duration timeout) {
    BUFTREE_CO_ASSIGN(ResultEvents events,
                      co_await context_.CallGateway(&Gateway::ReadResults, stream_id_, timeout));
    for (const BatchStamps& batch : events.subscribed) encoder_.OpenBatch(batch);
    co_return events;
  }

  // Runs `work` on a worker, and queues heartbeats while it takes long.
  Task<Status> RunWithHeartbeats(std::function<Status()> work) {
    const auto lifetime = std::make_shared<std::monostate>();
    ScheduleHeartbeats(lifetime);
    co_return co_await context_.RunOnWorker(owner_, std::move(work));
  }

  void ScheduleHeartbeats(const std::weak_ptr<void>& lifetime) {
    // The work may start a whole kHeartbeatInterval after the last message.
    context_.runtime.Schedule(kHeartbeatInterval / 2, [this, lifetime] {
      if (lifetime.expired()) return;
      if (auto message = SerializeRows(encoder_.GetEmptyResult(), "");
          message.ok() && !call_.HasQueuedOutput()) {
        call_.QueueMessage(*std::move(message));
      }
      ScheduleHeartbeats(lifetime);
    });
  }

  // Sends the final aggregates that `events` provide, and repeats the queries that still lack
  // theirs.
  Task<Status> SendAggregates(ResultEvents& events) {
    BUFTREE_CO_RETURN_NOT_OK(
        co_await RunWithHeartbeats([&] { return AddAggregateEvents(*combiner_, events); }));
    if (!events.rows.empty()) BUFTREE_CO_RETURN_NOT_OK(co_await SendRows(events.rows));
    while (combiner_->HasResults()) {
      Budget::Reservation memory =
          co_await ReserveRows(kMessagePackedBytes + combiner_->GetMaxResultBytes());
      std::string packed;
      BUFTREE_CO_RETURN_NOT_OK(co_await RunWithHeartbeats(
          [&] { return combiner_->TakeResults(kMessagePackedBytes, packed); }));
      std::vector<Bytes> rows;
      rows.push_back(MakeBytes(std::move(packed)));
      BUFTREE_CO_RETURN_NOT_OK(co_await SendRows(rows, std::move(memory)));
    }
    BUFTREE_CO_ASSIGN(const std::vector<QueryRepetition> repetitions,
                      FinishAggregateEvents(*combiner_, events));
    for (const QueryRepetition& queries : repetitions) {
      const uint64_t sequence = queries.sequence;
      spdlog::info("repeating the queries of sequence {} in [{}, {}) to complete their aggregates",
                   sequence, queries.begin_index, queries.end_index);
      const Status status =
          co_await context_.CallGateway(&Gateway::RepeatQueries, stream_id_, queries);
      if (status.ok()) continue;
      if (!status.IsInvalid()) co_return status;
      events.expired_sequences.push_back(sequence);
      combiner_->CloseBatch(sequence);
    }
    co_return Status::OK();
  }

  Task<Status> SendEvents(ResultEvents events) {
    has_sent_rows_ = false;
    if (combiner_ != nullptr) {
      BUFTREE_CO_RETURN_NOT_OK(co_await SendAggregates(events));
    } else if (!events.rows.empty()) {
      BUFTREE_CO_RETURN_NOT_OK(co_await SendRows(events.rows));
    }
    const bool needs_message = !has_sent_rows_ || EndsBatches(events);
    Json metadata;
    if (!events.completed_sequences.empty()) metadata["complete"] = events.completed_sequences;
    if (!events.expired_sequences.empty()) metadata["expired"] = events.expired_sequences;
    encoder_.CloseBatches(std::move(events.completed_sequences));
    encoder_.CloseBatches(std::move(events.expired_sequences));
    events = {};
    if (needs_message) co_return co_await SendEmptyMessage(metadata);
    co_return Status::OK();
  }

  // Returns once the client has cancelled the call, which shows that it has read the handover.
  Task<Status> SendHandover(const StreamHandover& handover) {
    Json metadata = {{"resume_token", std::to_string(handover.token)},
                     {"resume_sequences", handover.sequences}};
    for (;; metadata = nullptr) {
      BUFTREE_CO_RETURN_NOT_OK(co_await SendEmptyMessage(metadata));
      co_await Sleep(context_.runtime, kHandoverPollInterval);
    }
  }

  // The reservation covers the packed rows and about as many bytes of their record batches.
  Task<Budget::Reservation> ReserveRows(size_t packed_bytes) {
    return context_.outgoing.Reserve(owner_, 2 * std::max(packed_bytes, kMessagePackedBytes));
  }

  Task<Status> SendRows(std::vector<Bytes>& rows) {
    co_return co_await SendRows(rows, co_await ReserveRows(CountBytes(rows)));
  }

  // Empties `rows` before it waits for the client, since other streams may wait for their release.
  // A null in an added column takes no packed bytes, so the record batches may need many steps.
  Task<Status> SendRows(std::vector<Bytes>& rows, Budget::Reservation memory) {
    const size_t step_bytes = std::max(CountBytes(rows), kMessagePackedBytes);
    std::vector<std::string_view> chunks(std::from_range, std::views::transform(rows, ViewBytes));
    std::span remaining(chunks);
    std::string copied_rows;
    while (true) {
      BUFTREE_CO_ASSIGN(auto messages, co_await context_.RunOnWorker(owner_, [&] {
        return EncodeMessages(remaining, step_bytes);
      }));
      if (!rows.empty() && !remaining.empty()) {
        for (const std::string_view chunk : remaining) copied_rows += chunk;
        chunks = {copied_rows};
        remaining = chunks;
      }
      rows.clear();
      size_t byte_count = copied_rows.size();
      for (std::vector<Bytes>& message : messages) {
        byte_count += call_.QueueMessage(std::move(message));
      }
      has_sent_rows_ = true;
      if (remaining.empty()) {
        memory.Shrink(byte_count);
        co_return co_await call_.FlushOutput(std::move(memory));
      }
      BUFTREE_CO_RETURN_NOT_OK(co_await call_.WaitForOutput(memory));
    }
  }

  // Removes rows from the front of `chunks` until their messages have `byte_limit` bytes.
  Result<std::vector<std::vector<Bytes>>> EncodeMessages(std::span<std::string_view>& chunks,
                                                         size_t byte_limit) const {
    std::vector<std::vector<Bytes>> messages;
    for (size_t byte_count = 0; !chunks.empty() && byte_count < byte_limit;) {
      ARROW_ASSIGN_OR_RAISE(const auto batch, encoder_.TakeRows(chunks));
      ARROW_ASSIGN_OR_RAISE(messages.emplace_back(), SerializeRows(*batch, {}));
      byte_count += CountBytes(messages.back());
    }
    return messages;
  }

  Task<Status> SendEmptyMessage(const Json& metadata) {
    BUFTREE_CO_ASSIGN(auto message, SerializeRows(encoder_.GetEmptyResult(),
                                                  metadata.is_null() ? "" : FormatJson(metadata)));
    co_return co_await call_.WriteMessage(std::move(message));
  }

  ServerContext& context_;
  GrpcCall& call_;
  const uint64_t owner_;
  const uint64_t stream_id_;
  const bool is_resumed_;
  ResultEncoder encoder_;
  // Null without aggregates.
  const std::unique_ptr<PartialCombiner> combiner_;
  // For the current events.
  bool has_sent_rows_ = false;
};

Task<Result<TableInfo>> FindTable(ServerContext& context, const JsonRequest& ticket,
                                  const std::vector<uint64_t>& sequences) {
  if (!ticket.Has("table") && !sequences.empty()) {
    co_return co_await context.CallGateway(&Gateway::GetResultTable, sequences.front());
  }
  BUFTREE_CO_ASSIGN(const std::string name, ticket.GetString("table"));
  co_return co_await context.CallGateway(&Gateway::GetTable, name);
}

Task<Result<ResumableStream>> OpenStream(ServerContext& context, uint32_t table_id, uint64_t owner,
                                         bool is_resumable,
                                         std::optional<StreamHandover> handover) {
  if (is_resumable) {
    co_return co_await context.CallGateway(&Gateway::OpenResumableStream, table_id, owner,
                                           std::move(handover));
  }
  BUFTREE_CO_ASSIGN(const uint64_t stream_id,
                    co_await context.CallGateway(&Gateway::OpenResultStream, table_id, owner));
  co_return ResumableStream{stream_id};
}

Result<std::optional<StreamHandover>> ParseHandover(const JsonRequest& ticket, bool is_resumable) {
  if (!ticket.Has("resume_token") && !ticket.Has("resume_sequences")) return std::nullopt;
  if (!is_resumable) return Status::Invalid(R"("resume_token" requires "resumable")");
  StreamHandover handover;
  ARROW_ASSIGN_OR_RAISE(handover.token, ticket.GetId("resume_token"));
  ARROW_ASSIGN_OR_RAISE(handover.sequences, ticket.GetIntegers("resume_sequences"));
  return handover;
}

}  // namespace

Task<Status> ServeResults(ServerContext& context, GrpcCall& call, uint64_t owner,
                          JsonRequest ticket, Budget::Reservation memory) {
  BUFTREE_CO_RETURN_NOT_OK(ticket.CheckFields(
      {"type", "sequences", "table", "table_id", "follow", "columns", "schema_sequence",
       "resumable", "resume_token", "resume_sequences", "filters", "descending", "aggregates"}));
  BUFTREE_CO_ASSIGN(const bool is_following, ticket.GetBool("follow", false));
  BUFTREE_CO_ASSIGN(const bool is_resumable, ticket.GetBool("resumable", false));
  if (is_resumable && !is_following) co_return Status::Invalid(R"("resumable" requires "follow")");
  BUFTREE_CO_ASSIGN(auto handover, ParseHandover(ticket, is_resumable));
  std::vector<uint64_t> sequences;
  if (!is_following || ticket.Has("sequences")) {
    BUFTREE_CO_ASSIGN(sequences, ticket.GetIntegers("sequences"));
  }
  if (!is_following && sequences.empty()) co_return Status::Invalid("\"sequences\" is empty");
  BUFTREE_CO_ASSIGN(TableInfo table, co_await FindTable(context, ticket, sequences));
  BUFTREE_CO_ASSIGN(const std::string table_id, ticket.GetString("table_id", ""));
  BUFTREE_CO_RETURN_NOT_OK(CheckIsExpectedTable(table, table_id));
  BUFTREE_CO_ASSIGN(const uint64_t schema_sequence,
                    ticket.GetInteger("schema_sequence",
                                      is_following ? UINT64_MAX : std::ranges::max(sequences)));
  table.RevertSchemaTo(schema_sequence);
  BUFTREE_CO_ASSIGN(ColumnNames names, ticket.GetStrings("columns"));
  BUFTREE_CO_ASSIGN(auto output,
                    context.schemas.GetOutputSchema(owner, std::move(table.schema), names));
  names.reset();
  BUFTREE_CO_ASSIGN(CompiledRequest request,
                    CompileRequest(output->columns.table(), ticket.object()));
  ticket.Clear();
  std::string pushdown = request.pushdown.Serialize();
  ResultEncoder encoder(std::move(output));
  std::unique_ptr<PartialCombiner> combiner;
  if (request.pushdown.HasAggregates()) {
    BUFTREE_CO_ASSIGN(auto empty_result, MakeEmptyResult(request.aggregate_fields));
    encoder = ResultEncoder(std::move(empty_result));
    // The nodes apply them.
    request.pushdown.conditions = std::vector<Condition>();
    combiner = std::make_unique<PartialCombiner>(
        std::make_shared<Pushdown>(std::move(request.pushdown)),
        arrow::Schema(request.aggregate_fields).field_names(), context.partial_aggregates);
  }
  request = {};
  // Another gateway would lack the partial aggregates.
  BUFTREE_CO_ASSIGN(const ResumableStream opened,
                    co_await OpenStream(context, table.id, owner,
                                        is_resumable && combiner == nullptr, std::move(handover)));
  if (!pushdown.empty()) {
    co_await context.CallGateway(&Gateway::SetPushdown, opened.id, std::move(pushdown));
  }
  const uint64_t stream_id = opened.id;
  context.stream_owners[stream_id] = owner;
  ResultStream stream(context, call, owner, opened, std::move(encoder), std::move(combiner));
  const Status status =
      co_await stream.Serve(std::move(sequences), is_following, std::move(memory));
  context.stream_owners.erase(stream_id);
  co_await context.CallGateway(&Gateway::CloseResultStream, stream_id);
  co_return status;
}

}  // namespace buftree
