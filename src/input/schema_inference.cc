#include "input/schema_inference.h"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

#include <arrow/api.h>
#include <arrow/compute/api_vector.h>
#include <xxhash.h>

#include "input/column_names.h"
#include "input/column_scan.h"
#include "input/operation_reader.h"
#include "record/conversion.h"
#include "record/key_codec.h"
#include "record/operation_rows.h"
#include "record/pandas_index.h"

namespace buftree {
namespace {

// Returns the names that describe operations and not records.
std::set<std::string> FindOperationColumns(const std::vector<std::string>& names,
                                           const std::vector<std::string>& key_names) {
  if (!FindColumnName(kOpColumn, names)) return {};
  std::vector<std::string> reserved_names = {kOpColumn, kLimitColumn};
  for (const std::string& name : key_names) reserved_names.push_back(kEndColumnPrefix + name);
  std::set<std::string> found_names;
  for (const std::string& name : reserved_names) {
    if (const auto index = FindColumnName(name, names)) found_names.insert(names[*index]);
  }
  return found_names;
}

// The inserts of one record batch.
struct InsertKeys {
  arrow::ArrayVector columns;
  std::shared_ptr<arrow::BinaryArray> encoded_keys;
  std::vector<int64_t> row_indices;
};

Result<std::vector<int64_t>> FindInsertRows(const arrow::RecordBatch& rows,
                                            int64_t first_row_index) {
  const auto ops = std::static_pointer_cast<arrow::StringArray>(rows.GetColumnByName(kOpColumn));
  std::vector<int64_t> insert_rows;
  for (int64_t row = 0; row < rows.num_rows(); ++row) {
    const std::string_view op = ops == nullptr ? "insert" : ops->GetView(row);
    const std::optional<OpKind> kind = ParseOpName(op);
    if (kind == OpKind::kInsert) {
      insert_rows.push_back(row);
    } else if (!kind) {
      return MakeValueError(*ops, row, first_row_index + row, kOpColumn,
                            std::string(kUnknownOpProblem) +
                                "; the name 'op' is reserved, so "
                                "pass --rename op=NAME if the column holds data");
    }
  }
  return insert_rows;
}

Result<InsertKeys> GetInsertKeys(const arrow::RecordBatch& rows, int64_t first_row_index,
                                 const std::vector<std::string>& key_names) {
  InsertKeys inserts;
  ARROW_ASSIGN_OR_RAISE(inserts.row_indices, FindInsertRows(rows, first_row_index));
  const arrow::Int64Array selection(std::ssize(inserts.row_indices),
                                    arrow::Buffer::FromVector(inserts.row_indices));
  for (int64_t& row_index : inserts.row_indices) row_index += first_row_index;
  for (const std::string& name : key_names) {
    const auto all_values = rows.GetColumnByName(name);
    if (all_values == nullptr) return Status::Invalid("the file has no column '", name, "'");
    ARROW_ASSIGN_OR_RAISE(const auto values, arrow::compute::Take(*all_values, selection));
    for (int64_t index = 0; values->null_count() > 0; ++index) {
      if (values->IsValid(index)) continue;
      return MakeValueError(
          *values, index, inserts.row_indices[index], name,
          "cannot be part of a key; choose columns that have a value in every row");
    }
    inserts.columns.push_back(values);
  }
  ARROW_ASSIGN_OR_RAISE(inserts.encoded_keys, EncodeKeys(inserts.columns));
  return inserts;
}

class KeyScanner {
 public:
  using Visitor = std::function<Status(const InsertKeys& inserts, int64_t index, uint64_t hash)>;

  KeyScanner(const InputFile& file, const TableSchema& table) : file_(file), table_(table) {
    for (const int index : table.GetKeyIndices()) {
      key_names_.push_back(table.GetArrowSchema()->field(index)->name());
    }
  }

  Status ForEachInsert(const Visitor& visit) const {
    ARROW_ASSIGN_OR_RAISE(const auto reader, OpenOperationReader(file_, table_));
    for (int64_t row_count = 0;;) {
      ARROW_ASSIGN_OR_RAISE(const auto rows, reader->Next());
      if (rows == nullptr) return Status::OK();
      ARROW_ASSIGN_OR_RAISE(const InsertKeys inserts, GetInsertKeys(*rows, row_count, key_names_));
      for (int64_t index = 0; index < inserts.encoded_keys->length(); ++index) {
        const std::string_view key = inserts.encoded_keys->GetView(index);
        ARROW_RETURN_NOT_OK(visit(inserts, index, XXH3_64bits(key.data(), key.size())));
      }
      row_count += rows->num_rows();
    }
  }

  // Compares the keys whose hash repeats in `hashes`.
  Status CheckRepeatedHashes(std::vector<uint64_t> hashes) const {
    // Far more than could all be collisions of different keys.
    constexpr size_t kMaxCandidateCount = 10'000;
    std::ranges::sort(hashes);
    std::set<uint64_t> candidates;
    for (const auto [previous, hash] : std::views::pairwise(hashes)) {
      if (previous == hash && candidates.size() < kMaxCandidateCount) candidates.insert(hash);
    }
    if (candidates.empty()) return Status::OK();
    std::map<std::string, int64_t> first_rows;
    return ForEachInsert([&](const InsertKeys& inserts, int64_t index, uint64_t hash) {
      if (!candidates.contains(hash)) return Status::OK();
      const auto [entry, is_new] =
          first_rows.emplace(inserts.encoded_keys->GetView(index), inserts.row_indices[index]);
      return is_new ? Status::OK() : MakeRepetitionError(inserts, index, entry->second);
    });
  }

 private:
  Status MakeRepetitionError(const InsertKeys& inserts, int64_t index, int64_t first_row) const {
    std::string key;
    for (const auto& [name, column] : std::views::zip(key_names_, inserts.columns)) {
      ARROW_ASSIGN_OR_RAISE(const auto value, column->GetScalar(index));
      key += (key.empty() ? "" : ", ") + name + " = '" + value->ToString() + "'";
    }
    return Status::Invalid(
        "the key is not unique: rows ", first_row, " and ", inserts.row_indices[index],
        " both insert ", key,
        ", so one would replace the other. Add a column that tells them apart, such as a "
        "transaction id, to --key, or create the table with --schema if replacing is intended");
  }

  const InputFile& file_;
  const TableSchema& table_;
  std::vector<std::string> key_names_;
};

}  // namespace

Result<TableSchema> InferTableSchema(const InputFile& file,
                                     const std::vector<std::string>& key_names,
                                     const std::function<void(const Status&)>& handle_warning) {
  ARROW_ASSIGN_OR_RAISE(FileScan scan, ScanColumns(file, key_names));
  for (ScannedColumn& column : scan.columns) column.name = std::string(TrimSpace(column.name));
  if (!scan.has_types) {
    return Status::Invalid("the file has no rows to infer types from; pass --schema instead");
  }
  ARROW_RETURN_NOT_OK(CheckTextColumnsExist(file.options(), scan.columns));
  const std::vector<std::string> names = GetColumnNames(scan.columns);
  ARROW_ASSIGN_OR_RAISE(const std::vector<int> key_indices, FindKeyColumns(key_names, names));
  const auto exact_key_names = key_indices |
                               std::views::transform([&](int index) { return names[index]; }) |
                               std::ranges::to<std::vector>();
  const std::set<std::string> operation_names = FindOperationColumns(names, exact_key_names);
  arrow::FieldVector fields;
  for (const ScannedColumn& column : scan.columns) {
    const bool is_key = std::ranges::contains(exact_key_names, column.name);
    if (operation_names.contains(column.name) || (!is_key && IsUnnamedPandasIndex(column.name)))
      continue;
    const Status& warning = column.text_inference.mixture_error();
    if (handle_warning && !warning.ok()) handle_warning(warning);
    auto type = column.stated_type;
    if (type == nullptr) {
      ARROW_ASSIGN_OR_RAISE(type, column.text_inference.GetType(is_key));
    }
    fields.push_back(arrow::field(column.name, type));
  }
  return TableSchema::Infer(arrow::Schema(fields), exact_key_names);
}

Status CheckKeysAreUnique(const InputFile& file, const TableSchema& table,
                          uint64_t max_hash_count) {
  const KeyScanner scanner(file, table);
  std::vector<uint64_t> hashes;
  uint64_t insert_count = 0;
  ARROW_RETURN_NOT_OK(scanner.ForEachInsert([&](const InsertKeys&, int64_t, uint64_t hash) {
    if (++insert_count <= max_hash_count) hashes.push_back(hash);
    return Status::OK();
  }));
  if (insert_count <= max_hash_count) return scanner.CheckRepeatedHashes(std::move(hashes));

  const uint64_t partition_count = insert_count * 5 / 4 / max_hash_count + 1;
  for (uint64_t partition = 0; partition < partition_count; ++partition) {
    hashes.clear();
    ARROW_RETURN_NOT_OK(scanner.ForEachInsert([&](const InsertKeys&, int64_t, uint64_t hash) {
      if (hash % partition_count == partition) hashes.push_back(hash);
      return Status::OK();
    }));
    ARROW_RETURN_NOT_OK(scanner.CheckRepeatedHashes(std::exchange(hashes, {})));
  }
  return Status::OK();
}

}  // namespace buftree
