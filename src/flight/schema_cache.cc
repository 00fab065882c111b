#include "flight/schema_cache.h"

#include <optional>

#include <arrow/record_batch.h>

#include "base/bytes.h"

namespace buftree {
namespace {

// A selected column has an Arrow field, an empty array, and copies of its name.
constexpr size_t kBytesPerColumn = kKiB;
constexpr size_t kNameCopyCount = 4;
constexpr size_t kUnreservedSelectionBytes = 64 * kKiB;
constexpr size_t kUnreservedTicketBytes = 16 * kKiB;

// Returns the value of `key` that a call holds, or else the result of `make_value`.
template <typename Key, typename Value, typename MakeValue>
Result<std::shared_ptr<Value>> FindOrMakeValue(std::map<Key, std::weak_ptr<Value>>& values, Key key,
                                               MakeValue make_value) {
  std::erase_if(values, [](const auto& entry) { return entry.second.expired(); });
  if (const auto entry = values.find(key); entry != values.end()) {
    if (std::shared_ptr<Value> value = entry->second.lock()) return value;
  }
  ARROW_ASSIGN_OR_RAISE(auto value, make_value(key));
  auto shared_value = std::make_shared<Value>(std::move(value));
  values[std::move(key)] = shared_value;
  return shared_value;
}

}  // namespace

Result<std::shared_ptr<arrow::RecordBatch>> MakeEmptyResult(const arrow::FieldVector& columns) {
  arrow::FieldVector fields = {arrow::field(kSequenceColumn, arrow::uint64(), /*nullable=*/false),
                               arrow::field(kOpIndexColumn, arrow::uint64(), /*nullable=*/false),
                               arrow::field(kLimitColumn, arrow::uint64())};
  fields.append_range(columns);
  return arrow::RecordBatch::MakeEmpty(arrow::schema(std::move(fields)));
}

Result<std::shared_ptr<const TableSchema>> SchemaCache::GetTableSchema(std::string serialized) {
  return FindOrMakeValue(tables_, std::move(serialized), &TableSchema::Parse);
}

Result<std::shared_ptr<const OutputSchema>> SchemaCache::GetOutputSchema(uint64_t owner,
                                                                         std::string serialized,
                                                                         const ColumnNames& names) {
  ARROW_ASSIGN_OR_RAISE(const TablePointer table, GetTableSchema(std::move(serialized)));
  return FindOrMakeValue(
      outputs_, {table, names, names ? owner : 0}, [&](const auto&) -> Result<OutputSchema> {
        ARROW_ASSIGN_OR_RAISE(ColumnSelection columns, ColumnSelection::Make(*table, names));
        ARROW_ASSIGN_OR_RAISE(Budget::Reservation memory, ReserveSelectionMemory(owner, names));
        ARROW_ASSIGN_OR_RAISE(auto empty_result,
                              MakeEmptyResult(columns.output().GetArrowSchema()->fields()));
        return OutputSchema{std::move(columns), std::move(empty_result), std::move(memory)};
      });
}

Result<Budget::Reservation> SchemaCache::ReserveTicketMemory(uint64_t owner, size_t byte_count) {
  if (byte_count <= kUnreservedTicketBytes) return Budget::Reservation();
  std::optional<Budget::Reservation> memory =
      selections_.TryReserve(owner, byte_count - kUnreservedTicketBytes);
  if (memory) return *std::move(memory);
  return MakeRefusal("the gateway has no memory for another ticket whose columns and filters take ",
                     byte_count, " bytes; retry, or read fewer endpoints at once");
}

Result<Budget::Reservation> SchemaCache::ReserveSelectionMemory(uint64_t owner,
                                                                const ColumnNames& names) {
  if (!names) return Budget::Reservation();
  size_t byte_count = 0;
  for (const std::string& name : *names)
    byte_count += kBytesPerColumn + kNameCopyCount * name.size();
  if (byte_count <= kUnreservedSelectionBytes) return Budget::Reservation();
  std::optional<Budget::Reservation> memory =
      selections_.TryReserve(owner, byte_count - kUnreservedSelectionBytes);
  if (!memory) {
    return MakeRefusal("the gateway has no memory for another selection of ", names->size(),
                       " columns; retry, or omit \"columns\"");
  }
  return *std::move(memory);
}

}  // namespace buftree
