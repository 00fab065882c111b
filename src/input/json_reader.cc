#include "input/json_reader.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

#include <arrow/api.h>
#include <arrow/compute/api_vector.h>
#include <arrow/compute/cast.h>
#include <arrow/json/parser.h>
#include <nlohmann/json.hpp>

#include "input/column_names.h"
#include "input/json_members.h"
#include "input/text_buffer.h"

namespace buftree {
namespace {

// Drives Arrow's parser directly, because its readers convert numbers to int64 or float64.
Result<std::shared_ptr<arrow::StructArray>> ParseObjects(std::string_view text) {
  const std::string lines = TagJsonMembers(text);
  std::unique_ptr<arrow::json::BlockParser> parser;
  ARROW_RETURN_NOT_OK(
      arrow::json::BlockParser::Make(arrow::json::ParseOptions::Defaults(), &parser));
  ARROW_RETURN_NOT_OK(parser->ReserveScalarStorage(std::ssize(lines)));
  ARROW_RETURN_NOT_OK(parser->Parse(std::make_shared<arrow::Buffer>(lines)));
  std::shared_ptr<arrow::Array> objects;
  ARROW_RETURN_NOT_OK(parser->Finish(&objects));
  return std::static_pointer_cast<arrow::StructArray>(objects);
}

Result<FileColumn> MakeColumn(const std::string& name, JsonKind kind,
                              std::shared_ptr<arrow::Array> values) {
  if (kind == JsonKind::kNested) {
    ARROW_ASSIGN_OR_RAISE(const auto placeholders,
                          arrow::MakeArrayFromScalar(arrow::StringScalar("..."), values->length()));
    const auto data = placeholders->data()->Copy();
    data->buffers.front() = values->null_bitmap();
    data->null_count = values->null_count();
    return FileColumn{name, arrow::MakeArray(data), ColumnSource::kJsonNested};
  }
  if (values->type_id() == arrow::Type::DICTIONARY) {
    const auto& encoded = static_cast<const arrow::DictionaryArray&>(*values);
    ARROW_ASSIGN_OR_RAISE(values, arrow::compute::Take(*encoded.dictionary(), *encoded.indices()));
  } else {
    ARROW_ASSIGN_OR_RAISE(values, arrow::compute::Cast(*values, arrow::utf8()));
  }
  FileColumn column{name, std::move(values), ColumnSource::kText};
  if (kind == JsonKind::kString) column.source = ColumnSource::kJsonString;
  if (kind == JsonKind::kNumber) column.source = ColumnSource::kJsonNumber;
  return column;
}

// The values of one member name, by kind.
using MemberValues = std::map<JsonKind, std::shared_ptr<arrow::Array>>;

Result<FileColumn> MergeKinds(const std::string& name, MemberValues kinds,
                              int64_t first_row_index) {
  ARROW_RETURN_NOT_OK(CheckNameEncoding(name));
  const int64_t row_count = kinds.begin()->second->length();
  for (int64_t row = 0; kinds.size() > 1 && row < row_count; ++row) {
    const auto has_value = [&](const auto& kind) { return kind.second->IsValid(row); };
    if (std::ranges::count_if(kinds, has_value) <= 1) continue;
    return Status::Invalid("row ", first_row_index + row, " has the field '", name, "' twice");
  }
  kinds.erase(JsonKind::kNull);
  if (kinds.empty()) kinds[JsonKind::kNull] = std::make_shared<arrow::NullArray>(row_count);
  std::vector<FileColumn> columns;
  for (const auto& [kind, values] : kinds) {
    ARROW_ASSIGN_OR_RAISE(columns.emplace_back(), MakeColumn(name, kind, values));
  }
  FileColumn column = columns.front();
  column.other_kinds.assign(columns.begin() + 1, columns.end());
  return column;
}

Result<FileBlock> MakeBlock(const arrow::StructArray& objects, std::string_view lines,
                            int64_t first_row_index) {
  std::vector<std::string> names;
  std::map<std::string, MemberValues> members;
  for (int index = 0; index < objects.num_fields(); ++index) {
    const std::string& tagged_name = objects.type()->field(index)->name();
    const auto [member, is_new] =
        members.try_emplace(tagged_name.substr(0, tagged_name.size() - 1));
    if (is_new) names.push_back(member->first);
    member->second[static_cast<JsonKind>(tagged_name.back())] = objects.field(index);
  }
  FileBlock block{.row_count = objects.length(), .json_lines = lines};
  for (const std::string& name : names) {
    ARROW_ASSIGN_OR_RAISE(block.columns.emplace_back(),
                          MergeKinds(name, members[name], first_row_index));
  }
  return block;
}

// Parses and removes the first `block_bytes` of `lines`, or fewer if they fail together. That
// isolates a malformed line.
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
      return MakeBlock(**objects, block_lines, row_index);
    }
    if (size == first_line_size) {
      std::string message = objects.status().message();
      // That message has the name's tag.
      if (const size_t end = message.find(") was specified twice"); end != std::string::npos) {
        message.erase(end - 1, 1);
      }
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

Status CheckIsNotNested(const FileColumn& column, int64_t first_row_index) {
  if (column.source != ColumnSource::kJsonNested) return Status::OK();
  int64_t row = 0;
  while (column.values->IsNull(row)) ++row;
  return Status::Invalid("row ", first_row_index + row, ", column '", column.name,
                         "': JSON arrays and objects are not supported as values; pass "
                         "--ignore-column NAME, or convert the file to Parquet");
}

std::optional<int64_t> FindExplicitNull(const FileBlock& block, const FileColumn& column) {
  if (column.values->null_count() == 0 || !column.other_kinds.empty()) return std::nullopt;
  const std::string quoted_name = '"' + column.name + '"';
  // Objects need not be on lines of their own, so they are delimited by their braces.
  const std::string_view text = block.json_lines;
  int64_t row = 0;
  int depth = 0;
  bool is_in_string = false;
  for (size_t begin = 0, index = 0; index < text.size() && row < block.row_count; ++index) {
    if (text[index] == '"') is_in_string = !is_in_string;
    if (is_in_string) {
      if (text[index] == '\\') ++index;
      continue;
    }
    if (text[index] == '{' && depth++ == 0) begin = index;
    if (text[index] != '}' || --depth > 0) continue;
    const std::string_view object_text = text.substr(begin, index + 1 - begin);
    // Arrow's parser does not tell the two apart.
    if (column.values->IsNull(row) && object_text.contains(quoted_name)) {
      const auto object = nlohmann::json::parse(object_text, nullptr, /*allow_exceptions=*/false);
      if (object.is_discarded() || object.contains(column.name)) return row;
    }
    ++row;
  }
  return std::nullopt;
}

}  // namespace buftree
