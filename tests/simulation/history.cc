#include "simulation/history.h"

#include <algorithm>
#include <format>
#include <ranges>

namespace buftree {
namespace {

using Table = std::map<std::string, std::string>;

BatchResult ApplyBatch(const std::vector<Operation>& operations, Table& table) {
  BatchResult result;
  for (uint64_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    switch (operation.type) {
      case Operation::Type::kInsert:
        table[operation.key] = operation.value;
        break;
      case Operation::Type::kDelete:
        table.erase(operation.key);
        break;
      case Operation::Type::kDeleteRange:
        table.erase(table.lower_bound(operation.key), table.lower_bound(operation.end_key));
        break;
      case Operation::Type::kExpire:
        std::erase_if(table, [&](const auto& record) {
          return record.first.substr(operation.column_offset) < operation.end_key;
        });
        break;
      case Operation::Type::kLookup:
        if (table.contains(operation.key)) result[index].emplace_back(*table.find(operation.key));
        break;
      case Operation::Type::kRange: {
        uint64_t remaining_count = operation.limit.value_or(table.size());
        for (auto record = table.lower_bound(operation.key);
             record != table.end() && record->first < operation.end_key && remaining_count > 0;
             ++record, --remaining_count) {
          result[index].emplace_back(*record);
        }
      }
    }
  }
  return result;
}

// Values start with a name that is unique to the operation that wrote them.
std::string DescribeDifference(const Records& actual, const Records& expected) {
  const auto [actual_row, expected_row] = std::ranges::mismatch(actual, expected);
  const auto describe_row = [](const Records& records, auto row) {
    if (row == records.end()) return std::string("nothing");
    return row->first + "=" + row->second.substr(0, row->second.find(' '));
  };
  return std::format("{} rows, expected {}; first got {}, expected {}", actual.size(),
                     expected.size(), describe_row(actual, actual_row),
                     describe_row(expected, expected_row));
}

template <typename Value>
auto FindAll(const std::multimap<uint64_t, Value>& values, uint64_t sequence) {
  const auto [first, last] = values.equal_range(sequence);
  return std::ranges::subrange(first, last) | std::views::values;
}

}  // namespace

std::vector<std::string> CheckHistory(const History& history) {
  std::vector<std::string> violations = history.violations;
  std::map<TableIdentity, Table> tables;
  uint64_t last_sequence = 0;
  const auto check_exports = [&] {
    for (const auto& [identity, records] : FindAll(history.exports, last_sequence)) {
      const Table& table = tables[identity];
      if (const Records expected(table.begin(), table.end()); records != expected) {
        violations.push_back(std::format("export of {} at {}: {}", identity.first, last_sequence,
                                         DescribeDifference(records, expected)));
      }
    }
  };
  check_exports();
  for (const auto& [sequence, batch] : history.batches) {
    if (sequence != ++last_sequence) {
      violations.push_back(
          std::format("sequence {} was saved but not acknowledged", last_sequence));
      return violations;
    }
    BatchResult expected = ApplyBatch(batch.operations, tables[batch.table]);
    ApplyBatch(batch.further_operations, tables[batch.further_table]);
    for (BatchResult actual : FindAll(history.results, sequence)) {
      for (uint64_t index = 0; index < batch.operations.size(); ++index) {
        if (actual[index] == expected[index]) continue;
        violations.push_back(std::format("sequence {}, operation {}: {}", sequence, index,
                                         DescribeDifference(actual[index], expected[index])));
      }
    }
    check_exports();
  }
  if (!history.exports.empty() && history.exports.rbegin()->first > last_sequence) {
    violations.emplace_back("an export names a sequence that was never acknowledged");
  }
  return violations;
}

}  // namespace buftree
