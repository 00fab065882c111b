#include "flight/change_stream.h"

#include <utility>
#include <vector>

#include <arrow/record_batch.h>

#include "flight/flight_data.h"
#include "flight/message_size.h"
#include "gateway/change_reader.h"
#include "record/change_rows.h"

namespace buftree {
namespace {

// The chunk of the pin that is read further than the other.
constexpr size_t kBufferedBytes = kMiB;
// The other chunk, the changes and their record batch.
constexpr size_t kStepReservationBytes = 4 * kMiB;

// Removes the changes of one message from the front of `packed`. `next_range` follows `packed`.
Result<std::shared_ptr<arrow::RecordBatch>> TakeRows(const TableSchema& table,
                                                     std::string_view& packed,
                                                     KeyRange& next_range) {
  std::vector<Entry> entries;
  for (MessageSizeLimiter limiter(*GetChangeSchema(table)); !packed.empty() && !limiter.IsFull();) {
    const Entry entry = ReadEntry(packed.data());
    if (!limiter.HasSpaceFor(entry)) break;
    limiter.AddRow(entries.emplace_back(entry));
    limiter.AddBytes(std::size("insert"));
    packed.remove_prefix(GetPackedSize(entries.back()));
  }
  if (!packed.empty()) next_range.lower = ReadEntry(packed.data()).key;
  return DecodeChanges(table, entries);
}

}  // namespace

Result<std::optional<BaseSnapshot>> FindBaseSnapshot(const TableInfo& table,
                                                     const JsonRequest& request) {
  if (!request.Has("since")) return std::nullopt;
  if (request.Has("columns")) {
    return Status::Invalid(R"(an export with "since" has all columns, and takes no "columns")");
  }
  if (request.Has("filters")) {
    return Status::Invalid(R"(an export with "since" has all changes, and takes no "filters")");
  }
  ARROW_ASSIGN_OR_RAISE(const std::string name, request.GetString("since"));
  const auto snapshot = table.snapshots.find(name);
  if (snapshot == table.snapshots.end()) {
    return Status::Invalid("table '", table.name, "' has no snapshot '", name, "'");
  }
  const uint64_t sequence = snapshot->second.sequence;
  ARROW_ASSIGN_OR_RAISE(const uint64_t expected, request.GetInteger("since_sequence", sequence));
  if (sequence == expected) return BaseSnapshot{name, snapshot->second};
  return Status::Invalid("snapshot '", name, "' was dropped and created again: it is of sequence ",
                         sequence, ", not ", expected);
}

Task<Status> StreamChanges(ServerContext& context, GrpcCall& call, uint64_t owner, TableInfo table,
                           BaseSnapshot base, uint64_t export_id, KeyRange range,
                           std::function<std::string(const KeyRange&)> format_ticket) {
  BUFTREE_CO_ASSIGN(const auto schema, context.schemas.GetTableSchema(std::move(table.schema)));
  BUFTREE_CO_ASSIGN(auto message, SerializeSchema(*GetChangeSchema(*schema)));
  BUFTREE_CO_RETURN_NOT_OK(co_await call.WriteMessage(std::move(message)));
  range = range.Intersect(GetTableRange(table.id));
  if (range.IsEmpty()) co_return Status::OK();

  const Budget::Reservation buffer = co_await context.comparisons.Reserve(owner, kBufferedBytes);
  const auto read_chunk = [&context, pair_id = ++context.last_pair_id](uint64_t id, KeyRange keys) {
    return context.CallGateway(&Gateway::ReadPairedExport, id, std::move(keys), pair_id);
  };
  ChangeReader reader(read_chunk, base.pin.export_id, export_id, range);
  while (!range.IsEmpty()) {
    Budget::Reservation memory = co_await context.outgoing.Reserve(owner, kStepReservationBytes);
    BUFTREE_CO_RETURN_NOT_OK(co_await reader.FillBuffers());
    ExportChunk changes = co_await context.RunOnWorker(owner, [&] { return reader.TakeChanges(); });
    std::string_view packed = ViewBytes(changes.packed);
    const auto take_message = [&]() -> Result<std::vector<Bytes>> {
      range = changes.remaining_range;
      ARROW_ASSIGN_OR_RAISE(const auto rows, TakeRows(*schema, packed, range));
      return SerializeRows(*rows, format_ticket(range));
    };
    while (true) {
      BUFTREE_CO_ASSIGN(message, co_await context.RunOnWorker(owner, take_message));
      if (packed.empty()) break;
      call.QueueMessage(std::move(message));
      BUFTREE_CO_RETURN_NOT_OK(co_await call.WaitForOutput(memory));
    }
    changes.packed = nullptr;
    memory.Shrink(call.QueueMessage(std::move(message)));
    BUFTREE_CO_RETURN_NOT_OK(co_await call.FlushOutput(std::move(memory)));
  }
  co_return Status::OK();
}

}  // namespace buftree
