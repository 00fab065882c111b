#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include <arrow/type_fwd.h>
#include <nlohmann/json_fwd.hpp>

#include "base/status.h"

namespace buftree::bench {

struct Key {
  uint64_t merchant_id;
  // Microseconds since the epoch.
  int64_t timestamp;
  uint64_t transaction_id;

  auto operator<=>(const Key&) const = default;
};

struct Value {
  std::array<uint64_t, 2> card_token;
  uint64_t amount;
  uint32_t currency;
  uint32_t merchant_category;
  uint32_t country;
  uint32_t ipv4;
  uint64_t terminal_id;
  std::array<char, 6> authorization_code;
  uint8_t status;
  uint8_t entry_mode;
  uint64_t device_hash;
  std::array<char, 32> descriptor;
  uint64_t risk_score;

  bool operator==(const Value&) const = default;
};

// One card transaction.
struct Record {
  Key key;
  Value value;

  bool operator==(const Record&) const = default;
};
static_assert(sizeof(Record) == 128);

// The key columns are the first columns of the table.
inline constexpr int kKeyColumnCount = 3;

// Returns the value columns of a transaction at `merchant_id`, a pure function of both arguments.
Value MakeValue(uint64_t merchant_id, uint64_t value_seed);

std::string FormatKey(const Key& key);

// Returns the table's schema as `create_table` takes it.
nlohmann::json MakeTableSchemaJson();

// Returns the table's columns.
const arrow::FieldVector& GetTableFields();

// Returns one array per table column. The bitmaps, which may be null, become the validity bitmaps
// of `txn_id` and of every value column.
Result<arrow::ArrayVector> ConvertRecordsToColumns(
    std::span<const Record> records, const std::shared_ptr<arrow::Buffer>& transaction_id_validity,
    const std::shared_ptr<arrow::Buffer>& value_validity);

// Reads the table's columns from `batch` by name. Fails if one is missing, has another type or
// holds a null.
Result<std::vector<Record>> ConvertColumnsToRecords(const arrow::RecordBatch& batch);

}  // namespace buftree::bench
