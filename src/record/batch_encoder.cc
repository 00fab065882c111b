#include "record/batch_encoder.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include <arrow/api.h>
#include <xxhash.h>

#include "base/check.h"
#include "block/range_tombstone.h"
#include "block/string_length.h"
#include "record/key_codec.h"
#include "record/operation_rows.h"
#include "record/value_codec.h"

namespace buftree {
namespace {

// The entries of one step stay in the L2 cache while their columns are written.
constexpr int64_t kMaxStepRows = 2048;
// Columns can share buffers, so one row can be far larger than its message. Such a row is rejected
// before its conversion copies it.
constexpr size_t kMaxConvertedRowBytes = 20 * kMiB;

// Returns `data` with a type of the same layout whose every value is valid.
std::shared_ptr<arrow::ArrayData> EraseValueConstraints(const arrow::ArrayData& data) {
  std::shared_ptr<arrow::ArrayData> copy = data.Copy();
  if (copy->type->id() == arrow::Type::EXTENSION) {
    copy->type = static_cast<const arrow::ExtensionType&>(*copy->type).storage_type();
    return EraseValueConstraints(*copy);
  }
  const arrow::Type::type id = data.type->id();
  if (id == arrow::Type::DICTIONARY && data.dictionary != nullptr) {
    copy->dictionary = EraseValueConstraints(*data.dictionary);
    copy->type = arrow::dictionary(
        static_cast<const arrow::DictionaryType&>(*data.type).index_type(), copy->dictionary->type);
  } else if (id == arrow::Type::LIST || id == arrow::Type::STRUCT) {
    arrow::FieldVector fields;
    for (auto& child : copy->child_data) {
      child = EraseValueConstraints(*child);
      fields.push_back(arrow::field("", child->type));
    }
    copy->type = id == arrow::Type::LIST ? arrow::list(fields.front()) : arrow::struct_(fields);
  } else if (id == arrow::Type::STRING) {
    copy->type = arrow::binary();
  } else if (id == arrow::Type::LARGE_STRING) {
    copy->type = arrow::large_binary();
  } else if (id == arrow::Type::STRING_VIEW) {
    copy->type = arrow::binary_view();
  } else if (arrow::is_decimal(id) || id == arrow::Type::DATE64) {
    copy->type = arrow::fixed_size_binary(data.type->byte_width());
  }
  return copy;
}

// Returns the total length of the byte strings in rows [begin, end). Through a dictionary or views
// it can be far greater than the size of `column`.
size_t CountStringBytes(const arrow::Array& column, int64_t begin, int64_t end) {
  const arrow::Type::type id = column.type_id();
  const auto subtract_offsets = [&](const auto& strings) {
    return strings.value_offset(end) - strings.value_offset(begin);
  };
  if (arrow::is_binary_like(id)) {
    return subtract_offsets(static_cast<const arrow::BinaryArray&>(column));
  }
  if (arrow::is_large_binary_like(id)) {
    return subtract_offsets(static_cast<const arrow::LargeBinaryArray&>(column));
  }
  if (id == arrow::Type::FIXED_SIZE_BINARY) return (end - begin) * column.type()->byte_width();
  if (id == arrow::Type::EXTENSION) {
    return CountStringBytes(*static_cast<const arrow::ExtensionArray&>(column).storage(), begin,
                            end);
  }
  size_t total_bytes = 0;
  if (arrow::is_binary_view_like(id)) {
    const auto& views = static_cast<const arrow::BinaryViewArray&>(column);
    for (int64_t row = begin; row < end; ++row) {
      if (views.IsValid(row)) total_bytes += views.GetView(row).size();
    }
  } else if (id == arrow::Type::DICTIONARY) {
    const auto& encoded = static_cast<const arrow::DictionaryArray&>(column);
    const arrow::Array& values = *encoded.dictionary();
    // A null of fixed width takes as much memory as a value.
    if (values.type_id() == arrow::Type::FIXED_SIZE_BINARY) {
      return (end - begin) * values.type()->byte_width();
    }
    // No value is longer than all of them together.
    if (values.length() <= 16) {
      const size_t dictionary_bytes =
          values.length() == 0 ? 0 : CountStringBytes(values, 0, values.length());
      if (dictionary_bytes <= 64) return (end - begin) * dictionary_bytes;
    }
    for (int64_t row = begin; row < end; ++row) {
      if (encoded.IsNull(row)) continue;
      const int64_t index = encoded.GetValueIndex(row);
      total_bytes += CountStringBytes(values, index, index + 1);
    }
  }
  return total_bytes;
}

std::vector<ColumnView> ViewColumns(const arrow::ArrayVector& columns) {
  std::vector<ColumnView> views;
  views.reserve(columns.size());
  for (const auto& column : columns) views.emplace_back(*column);
  return views;
}

// Returns the start of `size` new, uninitialized bytes.
char* ExtendString(std::string& text, size_t size) {
  const size_t old_size = text.size();
  text.resize_and_overwrite(old_size + size, [&](char*, size_t) { return old_size + size; });
  return text.data() + old_size;
}

// Omits the ranges that have no rows, as the digests of releases before 0.6.0 do.
void HashQueries(std::string_view packed, XXH3_state_t& state) {
  size_t begin = 0;
  size_t end = 0;
  for (const Entry entry : EntryRange(packed)) {
    const size_t offset = std::exchange(end, end + GetPackedSize(entry));
    if (entry.kind != EntryKind::kRange || DecodeRangeValue(entry.value).limit != 0) continue;
    XXH3_64bits_update(&state, packed.data() + begin, offset - begin);
    begin = end;
  }
  XXH3_64bits_update(&state, packed.data() + begin, end - begin);
}

// Writes the entries of valid rows: sizes first, then headers, then one column at a time.
class EntryWriter {
 public:
  EntryWriter(const OperationRows& rows, size_t added_column_count, const std::string& table_prefix,
              Stamp first_stamp, Result<PatchEncoder>& patch_encoder)
      : rows_(rows),
        added_column_count_(added_column_count),
        patch_encoder_(patch_encoder),
        table_prefix_(table_prefix),
        first_stamp_(first_stamp),
        keys_(ViewColumns(rows.keys)),
        ends_(ViewColumns(rows.ends)),
        values_(ViewColumns(rows.values)) {}

  void WriteEntries(PackedOperations& output) {
    for (const OpKind kind : kColumnwiseKinds) {
      GetGroup(kind).rows = SelectRows([kind](OpKind other) { return other == kind; });
    }
    entry_sizes_.resize(rows_.kinds.size());
    for (const OpKind kind : kColumnwiseKinds) ComputeSizes(kind);
    const std::string other_entries = EncodeOtherRows();
    AllocateEntries(output);
    for (const OpKind kind : kColumnwiseKinds) WritePointEntries(kind);
    for (const Entry entry : EntryRange(other_entries)) {
      WriteEntry(entry, positions_[entry.stamp - first_stamp_]);
    }
  }

 private:
  // These are written one column at a time, and the others one row at a time.
  static constexpr std::array kColumnwiseKinds = {OpKind::kInsert, OpKind::kDelete,
                                                  OpKind::kLookup};

  // The rows of one kind.
  struct Group {
    std::vector<uint32_t> rows;
    std::vector<size_t> key_sizes;
    std::vector<size_t> value_sizes;
  };

  Group& GetGroup(OpKind kind) { return groups_[static_cast<size_t>(kind)]; }

  std::vector<uint32_t> SelectRows(auto is_selected) const {
    std::vector<uint32_t> selected(rows_.kinds.size());
    size_t count = 0;
    for (uint32_t row = 0; row < selected.size(); ++row) {
      selected[count] = row;
      count += is_selected(rows_.kinds[row]) ? 1 : 0;
    }
    selected.resize(count);
    return selected;
  }

  void ComputeSizes(OpKind kind) {
    Group& group = GetGroup(kind);
    group.key_sizes.assign(group.rows.size(), table_prefix_.size());
    group.value_sizes.assign(group.rows.size(), 0);
    for (const ColumnView& key : keys_) AddKeyColumnSizes(key, group.rows, group.key_sizes);
    if (kind == OpKind::kInsert) {
      AddValueSizes(values_, added_column_count_, group.rows, group.value_sizes);
    }
    for (size_t index = 0; index < group.rows.size(); ++index) {
      entry_sizes_[group.rows[index]] =
          sizeof(EntryHeader) + group.key_sizes[index] + group.value_sizes[index];
    }
  }

  KeyRange EncodeBounds(uint32_t row) const {
    KeyRange bounds{.lower = table_prefix_, .upper = {}};
    for (size_t index = 0; index < keys_.size(); ++index) {
      if (!ends_[index].IsNull(row)) {
        if (bounds.upper.empty()) bounds.upper = bounds.lower;
        AppendKeyColumn(ends_[index], row, bounds.upper);
      }
      if (!keys_[index].IsNull(row)) AppendKeyColumn(keys_[index], row, bounds.lower);
    }
    if (bounds.upper.empty()) bounds.upper = GetPrefixEnd(bounds.lower);
    // The two halves of a bound are limited separately, and no stored key is this long.
    bounds.upper.resize(std::min(bounds.upper.size(), kMaxEncodedKeyBytes));
    return bounds;
  }

  RangeTombstone EncodeExpiry(uint32_t row) const {
    ColumnBound bound{.skipped_widths = {static_cast<uint16_t>(table_prefix_.size())}};
    auto column = ends_.begin();
    for (; column->IsNull(row); ++column) bound.skipped_widths.push_back(column->GetWidth());
    AppendKeyColumn(*column, row, bound.upper);
    return {{table_prefix_, GetPrefixEnd(table_prefix_)}, first_stamp_ + row, std::move(bound)};
  }

  // Appends nothing for a range that selects no key.
  void AppendRangeEntry(uint32_t row, std::string& packed) const {
    if (rows_.kinds[row] == OpKind::kExpire) {
      EncodeExpiry(row).AppendTo(packed);
      return;
    }
    KeyRange bounds = EncodeBounds(row);
    if (rows_.kinds[row] == OpKind::kDeleteRange) {
      if (!bounds.IsEmpty()) RangeTombstone{std::move(bounds), first_stamp_ + row}.AppendTo(packed);
      return;
    }
    const uint64_t limit = bounds.IsEmpty() ? 0 : (*rows_.limits)[row].value_or(kNoLimit);
    // A range without rows still has a row of aggregates, which some node must return.
    if (limit == 0) bounds.upper = bounds.lower + '\0';
    const std::string value = EncodeRangeValue({bounds.upper, limit});
    AppendEntry({bounds.lower, value, first_stamp_ + row, EntryKind::kRange}, packed);
  }

  void AppendUpdateEntry(uint32_t row, std::string& packed) {
    key_ = table_prefix_;
    for (const ColumnView& column : keys_) AppendKeyColumn(column, row, key_);
    patch_.clear();
    patch_encoder_->AppendPatch(values_, row, patch_);
    AppendEntry({key_, patch_, first_stamp_ + row, EntryKind::kUpdate}, packed);
  }

  std::string EncodeOtherRows() {
    std::string packed;
    for (const uint32_t row :
         SelectRows([](OpKind kind) { return kind > kColumnwiseKinds.back(); })) {
      const size_t offset = packed.size();
      if (rows_.kinds[row] == OpKind::kUpdate) {
        AppendUpdateEntry(row, packed);
      } else {
        AppendRangeEntry(row, packed);
      }
      entry_sizes_[row] = packed.size() - offset;
    }
    return packed;
  }

  void AllocateEntries(PackedOperations& output) {
    // All ones for a query, so that the loops have no unpredictable branch.
    const auto get_query_mask = [&](size_t row) {
      return size_t{0} - (IsQuery(rows_.kinds[row]) ? 1 : 0);
    };
    size_t total_bytes = 0;
    size_t query_bytes = 0;
    for (size_t row = 0; row < entry_sizes_.size(); ++row) {
      total_bytes += entry_sizes_[row];
      query_bytes += entry_sizes_[row] & get_query_mask(row);
    }
    char* next_update = ExtendString(output.updates, total_bytes - query_bytes);
    char* next_query = ExtendString(output.queries, query_bytes);
    positions_.resize(entry_sizes_.size());
    for (size_t row = 0; row < entry_sizes_.size(); ++row) {
      const size_t mask = get_query_mask(row);
      positions_[row] = std::array{next_update, next_query}[mask & 1];
      next_update += entry_sizes_[row] & ~mask;
      next_query += entry_sizes_[row] & mask;
    }
  }

  void WritePointEntries(OpKind kind) {
    const Group& group = GetGroup(kind);
    const EntryKind entry_kind = std::array{EntryKind::kInsert, EntryKind::kDelete,
                                            EntryKind::kLookup}[static_cast<size_t>(kind)];
    std::vector<char*> outputs(group.rows.size());
    for (size_t index = 0; index < outputs.size(); ++index) {
      const uint32_t row = group.rows[index];
      const EntryHeader header{first_stamp_ + row, static_cast<uint32_t>(group.value_sizes[index]),
                               static_cast<uint16_t>(group.key_sizes[index]), entry_kind, 0};
      char* output = positions_[row];
      std::memcpy(output, &header, sizeof header);
      std::memcpy(output + sizeof header, table_prefix_.data(), sizeof(uint32_t));
      outputs[index] = output + sizeof header + sizeof(uint32_t);
    }
    for (const ColumnView& key : keys_) WriteKeyColumn(key, group.rows, outputs);
    if (kind == OpKind::kInsert) WriteValues(values_, added_column_count_, group.rows, outputs);
  }

  const OperationRows& rows_;
  const size_t added_column_count_;
  Result<PatchEncoder>& patch_encoder_;
  const std::string& table_prefix_;
  const Stamp first_stamp_;
  const std::vector<ColumnView> keys_;
  const std::vector<ColumnView> ends_;
  const std::vector<ColumnView> values_;
  std::array<Group, kColumnwiseKinds.size()> groups_;
  // Per row.
  std::vector<size_t> entry_sizes_;
  std::vector<char*> positions_;
  // Of the latest update.
  std::string key_;
  std::string patch_;
};

}  // namespace

Status ValidateLayout(const arrow::RecordBatch& rows) {
  arrow::FieldVector fields;
  arrow::ArrayDataVector columns;
  for (const auto& column : rows.column_data()) {
    columns.push_back(EraseValueConstraints(*column));
    fields.push_back(arrow::field("", columns.back()->type));
  }
  Status status =
      arrow::RecordBatch::Make(arrow::schema(fields), rows.num_rows(), columns)->ValidateFull();
  if (status.ok() && rows.num_rows() >= 0) return status;
  return Status::Invalid("malformed record batch of ", rows.num_rows(),
                         " rows: ", status.message());
}

BatchEncoder::BatchEncoder(uint32_t table_id, std::shared_ptr<const TableSchema> table,
                           size_t step_bytes, std::vector<std::string> update_columns)
    : step_bytes_(std::min(step_bytes, kMaxStepBytes)), update_columns_(std::move(update_columns)) {
  SwitchTable(table_id, std::move(table));
}

void BatchEncoder::SwitchTable(uint32_t table_id, std::shared_ptr<const TableSchema> table) {
  table_prefix_ = GetTableRange(table_id).lower;
  table_ = std::move(table);
  table_row_count_ = 0;
  fixed_row_bytes_ = sizeof(EntryHeader) + 2 * table_prefix_.size() + sizeof(uint64_t);
  // Covers a length or a terminator, and the text of a converted integer.
  constexpr size_t kVariableColumnBytes = 32;
  for (const auto& field : table_->GetArrowSchema()->fields()) {
    const size_t width = GetFixedWidth(*field->type());
    const size_t column_bytes = width > 0 ? width + GetLengthBytes(width) : kVariableColumnBytes;
    fixed_row_bytes_ += field->nullable() ? column_bytes : 2 * column_bytes;
  }
  patch_encoder_ = PatchEncoder::Create(*table_, update_columns_);
  // A patch has a header, and two assignments per column, with a position, a mask and a length.
  constexpr size_t kAssignmentBytes = 11;
  if (patch_encoder_.ok())
    fixed_row_bytes_ += ((2 * update_columns_.size()) + 1) * kAssignmentBytes;
}

void BatchEncoder::HashDeleter::operator()(XXH3_state_s* state) const { XXH3_freeState(state); }

BatchEncoder::HashState BatchEncoder::CreateHashState() {
  HashState state(XXH3_createState());
  BUFTREE_CHECK(XXH3_64bits_reset(state.get()) == XXH_OK);
  return state;
}

size_t BatchEncoder::BoundPackedBytes(const arrow::RecordBatch& rows, int64_t begin_row,
                                      int64_t row_count) const {
  // A key column may be escaped, and may be part of both bounds of a range.
  constexpr size_t kKeyExpansion = 4;
  size_t max_bytes = row_count * fixed_row_bytes_;
  for (int index = 0; index < rows.num_columns(); ++index) {
    const std::string& name = rows.column_name(index);
    const auto field = table_->GetArrowSchema()->GetFieldByName(name);
    const bool is_key = field != nullptr ? !field->nullable() : name != kOpColumn;
    max_bytes += CountStringBytes(*rows.column(index), begin_row, begin_row + row_count) *
                 (is_key ? kKeyExpansion : 1);
  }
  return max_bytes;
}

Result<int64_t> BatchEncoder::ChooseRowCount(const arrow::RecordBatch& rows,
                                             int64_t begin_row) const {
  int64_t row_count = std::min(kMaxStepRows, rows.num_rows() - begin_row);
  size_t max_bytes = BoundPackedBytes(rows, begin_row, row_count);
  while (row_count > 1 && max_bytes > step_bytes_) {
    row_count = std::max<int64_t>(1, row_count * (step_bytes_ * 7 / 8) / max_bytes);
    max_bytes = BoundPackedBytes(rows, begin_row, row_count);
  }
  if (max_bytes <= kMaxConvertedRowBytes) return row_count;
  return Status::Invalid("row ", table_row_count_, " far exceeds the limits of ", kMaxKeyBytes,
                         " bytes per key and ", kMaxRecordBytes, " bytes per record");
}

Result<int64_t> BatchEncoder::EncodeRows(const arrow::RecordBatch& rows, int64_t begin_row,
                                         PackedOperations& output) {
  ARROW_ASSIGN_OR_RAISE(const int64_t row_count, ChooseRowCount(rows, begin_row));
  ARROW_ASSIGN_OR_RAISE(const OperationRows operations,
                        ReadOperationRows(*table_, *rows.Slice(begin_row, row_count),
                                          table_row_count_, patch_encoder_));
  range_deletion_count_ +=
      std::ranges::count_if(operations.kinds, [](OpKind kind) { return IsRangeDeletion(kind); });
  if (range_deletion_count_ > kMaxRangeDeletionCount) {
    return Status::Invalid(
        "the batch has more than ", kMaxRangeDeletionCount,
        " rows with op 'delete_range' or 'expire'; submit it as several batches");
  }
  const size_t update_offset = output.updates.size();
  const size_t query_offset = output.queries.size();
  EntryWriter(operations, table_->GetAddedColumnCount(), table_prefix_, operation_count_,
              patch_encoder_)
      .WriteEntries(output);

  XXH3_64bits_update(update_hash_.get(), output.updates.data() + update_offset,
                     output.updates.size() - update_offset);
  HashQueries(std::string_view(output.queries).substr(query_offset), *query_hash_);
  operation_count_ += row_count;
  table_row_count_ += row_count;
  query_count_ +=
      std::ranges::count_if(operations.kinds, [](OpKind kind) { return IsQuery(kind); });
  return begin_row + row_count;
}

uint64_t BatchEncoder::ComputeDigest() const {
  const std::array<uint64_t, 3> parts = {XXH3_64bits_digest(update_hash_.get()),
                                         XXH3_64bits_digest(query_hash_.get()), operation_count_};
  return XXH3_64bits(parts.data(), sizeof parts);
}

}  // namespace buftree
