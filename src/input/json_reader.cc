#include "input/json_reader.h"

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>

#include <arrow/api.h>
#include <arrow/compute/api_vector.h>
#include <arrow/compute/cast.h>
#include <arrow/json/parser.h>
#include <nlohmann/json.hpp>

#include "input/column_names.h"
#include "input/text_buffer.h"

namespace buftree {
namespace {

using arrow::json::Kind;

// Drives Arrow's parser directly, because its readers convert numbers to int64 or float64.
Result<std::shared_ptr<arrow::StructArray>> ParseObjects(std::string_view lines) {
  std::unique_ptr<arrow::json::BlockParser> parser;
  ARROW_RETURN_NOT_OK(
      arrow::json::BlockParser::Make(arrow::json::ParseOptions::Defaults(), &parser));
  ARROW_RETURN_NOT_OK(parser->ReserveScalarStorage(std::ssize(lines)));
  ARROW_RETURN_NOT_OK(parser->Parse(std::make_shared<arrow::Buffer>(lines)));
  std::shared_ptr<arrow::Array> objects;
  ARROW_RETURN_NOT_OK(parser->Finish(&objects));
  return std::static_pointer_cast<arrow::StructArray>(objects);
}

Result<FileColumn> MakeColumn(const arrow::Field& field, std::shared_ptr<arrow::Array> values) {
  ARROW_RETURN_NOT_OK(CheckNameEncoding(field.name()));
  const Kind::type kind = Kind::FromTag(field.metadata());
  if (kind == Kind::kArray || kind == Kind::kObject) return FileColumn{field.name(), values};
  if (values->type_id() == arrow::Type::DICTIONARY) {
    const auto& encoded = static_cast<const arrow::DictionaryArray&>(*values);
    ARROW_ASSIGN_OR_RAISE(values, arrow::compute::Take(*encoded.dictionary(), *encoded.indices()));
  } else {
    ARROW_ASSIGN_OR_RAISE(values, arrow::compute::Cast(*values, arrow::utf8()));
  }
  FileColumn column{field.name(), std::move(values), ColumnSource::kText};
  if (kind == Kind::kString) column.source = ColumnSource::kJsonString;
  if (kind == Kind::kNumber) column.source = ColumnSource::kJsonNumber;
  return column;
}

Result<FileBlock> MakeBlock(const arrow::StructArray& objects, std::string_view lines) {
  FileBlock block{.row_count = objects.length(), .json_lines = lines};
  for (int index = 0; index < objects.num_fields(); ++index) {
    ARROW_ASSIGN_OR_RAISE(block.columns.emplace_back(),
                          MakeColumn(*objects.type()->field(index), objects.field(index)));
  }
  return block;
}

// Parses and removes the first `block_bytes` of `lines`, or fewer if they fail together. That
// isolates a malformed line, and also lets a field change between number and string, which the
// parser rejects within a block.
Result<FileBlock> TakeBlock(std::string_view& lines, int64_t row_index, size_t& block_bytes) {
  const size_t first_line_size = lines.find('\n') + 1;
  if (first_line_size == 0) return Status::Invalid("row ", row_index, " is longer than 8 MiB");
  while (true) {
    const size_t size = lines.rfind('\n', std::max(block_bytes, first_line_size) - 1) + 1;
    const std::string_view block_lines = lines.substr(0, size);
    const auto objects = ParseObjects(block_lines);
    if (objects.ok()) {
      lines.remove_prefix(size);
      block_bytes = 2 * size;
      return MakeBlock(**objects, block_lines);
    }
    if (size == first_line_size) {
      const std::string& message = objects.status().message();
      return Status::Invalid("row ", row_index, " is not one JSON object on one line: ",
                             message.substr(0, message.rfind(" in row ")));
    }
    block_bytes = size / 2;
  }
}

Result<std::vector<FileBlock>> ParseLines(std::string_view lines, int64_t row_index) {
  std::vector<FileBlock> blocks;
  for (size_t block_bytes = lines.size(); !lines.empty(); row_index += blocks.back().row_count) {
    ARROW_ASSIGN_OR_RAISE(blocks.emplace_back(), TakeBlock(lines, row_index, block_bytes));
  }
  return blocks;
}

class JsonReader final : public BlockReader {
 public:
  explicit JsonReader(std::shared_ptr<arrow::io::InputStream> stream)
      : buffer_(std::move(stream)) {}

  Result<FileChunk> ReadChunk() override {
    while (!buffer_.text().contains('\n') && buffer_.text().size() <= TextBuffer::kMaxRowBytes) {
      if (buffer_.is_at_end()) return nullptr;
      ARROW_RETURN_NOT_OK(buffer_.ReadMore());
    }
    const std::string_view text = buffer_.text();
    const auto lines = std::make_shared<const std::string>(
        text.contains('\n') ? text.substr(0, text.rfind('\n') + 1) : text);
    buffer_.Consume(lines->size());
    return [lines](int64_t first_row_index) { return ParseLines(*lines, first_row_index); };
  }

  bool HasFixedColumns() const override { return false; }

 private:
  TextBuffer buffer_;
};

}  // namespace

std::unique_ptr<BlockReader> OpenJsonReader(std::shared_ptr<arrow::io::InputStream> stream) {
  return std::make_unique<JsonReader>(std::move(stream));
}

std::optional<int64_t> FindExplicitNull(const FileBlock& block, const FileColumn& column) {
  if (column.values->null_count() == 0) return std::nullopt;
  const std::string quoted_name = '"' + column.name + '"';
  int64_t row = 0;
  for (const auto characters : std::views::split(block.json_lines, '\n')) {
    const std::string_view line = TrimSpace(std::string_view(characters));
    if (line.empty() || row == block.row_count) continue;
    // Arrow's parser does not tell the two apart.
    if (column.values->IsNull(row) && line.contains(quoted_name)) {
      const auto object = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
      if (object.is_discarded() || object.contains(column.name)) return row;
    }
    ++row;
  }
  return std::nullopt;
}

}  // namespace buftree
