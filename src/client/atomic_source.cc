#include "client/atomic_source.h"

#include <deque>
#include <memory>
#include <utility>

#include <arrow/array.h>
#include <arrow/array/util.h>
#include <arrow/compute/cast.h>

#include "client/upload.h"

namespace buftree {
namespace {

// A gateway accepts no dictionary inside a list.
std::shared_ptr<arrow::DataType> GetListType(const arrow::Schema& schema) {
  arrow::FieldVector fields = schema.fields();
  for (auto& field : fields) {
    if (field->type()->id() != arrow::Type::DICTIONARY) continue;
    field = field->WithType(static_cast<const arrow::DictionaryType&>(*field->type()).value_type());
  }
  return arrow::list(arrow::struct_(fields));
}

Result<std::shared_ptr<arrow::RecordBatch>> CastRows(const arrow::RecordBatch& rows,
                                                     const arrow::FieldVector& fields) {
  arrow::ArrayVector columns = rows.columns();
  for (size_t index = 0; index < columns.size(); ++index) {
    if (columns[index]->type()->Equals(fields[index]->type())) continue;
    ARROW_ASSIGN_OR_RAISE(columns[index],
                          arrow::compute::Cast(*columns[index], fields[index]->type()));
  }
  return arrow::RecordBatch::Make(arrow::schema(fields), rows.num_rows(), std::move(columns));
}

// Returns an array with one list, which has all of `values`.
std::shared_ptr<arrow::Array> WrapInList(const std::shared_ptr<arrow::DataType>& list_type,
                                         const std::shared_ptr<arrow::Array>& values) {
  std::vector offsets = {0, static_cast<int32_t>(values->length())};
  return std::make_shared<arrow::ListArray>(list_type, /*length=*/1,
                                            arrow::Buffer::FromVector(std::move(offsets)), values);
}

// Each of its record batches has one message of one table.
class AtomicReader final : public arrow::RecordBatchReader {
 public:
  Status AddTable(const TableSource& table) {
    ARROW_ASSIGN_OR_RAISE(readers_.emplace_back(), table.source());
    const auto type = GetListType(*readers_.back()->schema());
    ARROW_ASSIGN_OR_RAISE(const auto no_rows, arrow::MakeEmptyArray(type->field(0)->type()));
    empty_lists_.push_back(WrapInList(type, no_rows));
    return schema_->AddField(schema_->num_fields(), arrow::field(table.table, type))
        .Value(&schema_);
  }

  std::shared_ptr<arrow::Schema> schema() const override { return schema_; }

  Status ReadNext(std::shared_ptr<arrow::RecordBatch>* output) override {
    *output = nullptr;
    while (messages_.empty()) {
      if (table_index_ == readers_.size()) return Status::OK();
      ARROW_RETURN_NOT_OK(ReadMessages());
    }
    ARROW_ASSIGN_OR_RAISE(const auto rows, messages_.front()->ToStructArray());
    messages_.pop_front();
    arrow::ArrayVector columns = empty_lists_;
    columns[table_index_] = WrapInList(columns[table_index_]->type(), rows);
    *output = arrow::RecordBatch::Make(schema_, /*num_rows=*/1, std::move(columns));
    return Status::OK();
  }

 private:
  Status ReadMessages() {
    ARROW_ASSIGN_OR_RAISE(auto rows, readers_[table_index_]->Next());
    if (rows == nullptr) {
      readers_[table_index_++] = nullptr;
      row_count_ = 0;
      return Status::OK();
    }
    const arrow::DataType& row_type = *empty_lists_[table_index_]->type()->field(0)->type();
    ARROW_ASSIGN_OR_RAISE(rows, CastRows(*rows, row_type.fields()));
    ARROW_ASSIGN_OR_RAISE(const auto messages, SplitIntoMessages(rows, row_count_));
    messages_.assign_range(messages);
    row_count_ += rows->num_rows();
    return Status::OK();
  }

  std::shared_ptr<arrow::Schema> schema_ = arrow::schema(arrow::FieldVector());
  // By table.
  std::vector<std::shared_ptr<arrow::RecordBatchReader>> readers_;
  arrow::ArrayVector empty_lists_;
  // Of the table that is being read.
  size_t table_index_ = 0;
  int64_t row_count_ = 0;
  std::deque<std::shared_ptr<arrow::RecordBatch>> messages_;
};

}  // namespace

BatchSource MakeAtomicSource(std::vector<TableSource> tables) {
  return [tables = std::move(tables)]() -> Result<std::shared_ptr<arrow::RecordBatchReader>> {
    auto reader = std::make_shared<AtomicReader>();
    for (const TableSource& table : tables) ARROW_RETURN_NOT_OK(reader->AddTable(table));
    return reader;
  };
}

}  // namespace buftree
