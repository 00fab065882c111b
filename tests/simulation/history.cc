#include "simulation/history.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "block/patch_model.h"

namespace buftree {
namespace {

using Table = std::map<std::string, std::string>;

Records AnswerQuery(const Operation& query, const Table& table, const Selection& selection) {
  const bool is_range = query.type == Operation::Type::kRange;
  const std::string end_key = is_range ? std::max(query.end_key, query.key) : query.key + '\0';
  const uint64_t limit = is_range ? query.limit.value_or(table.size()) : 1;
  Records records;
  for (auto first = table.lower_bound(query.key), last = table.lower_bound(end_key);
       first != last && records.size() < limit;) {
    const auto& [key, value] = selection.is_descending ? *--last : *first++;
    if (selection.Accepts(key, value)) records.emplace_back(key, value);
  }
  return selection.has_aggregates ? Records{{"", Selection::AggregateRecords(records)}} : records;
}

// Fills each element of `results`.
void ApplyBatch(const std::vector<Operation>& operations, Table& table,
                std::map<Selection, BatchResult>& results) {
  for (uint64_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    switch (operation.type) {
      case Operation::Type::kInsert:
        table[operation.key] = operation.value;
        break;
      case Operation::Type::kDelete:
        table.erase(operation.key);
        break;
      case Operation::Type::kUpdate:
        if (const auto record = table.find(operation.key); record != table.end()) {
          ModelPatch{operation.column_mask, operation.value}.ApplyTo(record->second);
        }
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
      case Operation::Type::kRange:
        for (auto& [selection, result] : results) {
          result[index] = AnswerQuery(operation, table, selection);
        }
    }
  }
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
    if (const auto skipped = history.skipped_sequences.find(last_sequence);
        skipped != history.skipped_sequences.end()) {
      last_sequence = skipped->second;
      check_exports();
    }
    if (sequence != ++last_sequence) {
      violations.push_back(
          std::format("sequence {} was saved but not acknowledged", last_sequence));
      return violations;
    }
    std::vector actual_results(std::from_range, FindAll(history.selected_results, sequence));
    for (const BatchResult& result : FindAll(history.results, sequence)) {
      actual_results.emplace_back(Selection(), result);
    }
    std::map<Selection, BatchResult> expected_results;
    for (const Selection& selection : std::views::keys(actual_results)) {
      expected_results.try_emplace(selection);
    }
    ApplyBatch(batch.operations, tables[batch.table], expected_results);
    std::map<Selection, BatchResult> no_results;
    ApplyBatch(batch.further_operations, tables[batch.further_table], no_results);
    for (auto& [selection, actual] : actual_results) {
      BatchResult& expected = expected_results[selection];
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
