#include "input/csv_reader.h"

#include <algorithm>
#include <limits>
#include <mutex>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include <arrow/array/builder_binary.h>
#include <arrow/csv/chunker.h>
#include <arrow/csv/parser.h>

#include "input/column_names.h"
#include "input/csv_header.h"
#include "input/csv_syntax.h"
#include "input/text_buffer.h"

namespace buftree {
namespace {

// Precedes '0' for a NUL byte, and '1' for itself.
constexpr char kEscapeByte = '\x01';

// Arrow's chunker and parser miss a quote, delimiter or line end shortly after a NUL byte
// (apache/arrow#50481), so they are never given one.
std::string EscapeNulBytes(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    if (c == '\0' || c == kEscapeByte) escaped += kEscapeByte;
    escaped += c == '\0' || c == kEscapeByte ? static_cast<char>('0' + c) : c;
  }
  return escaped;
}

std::string UnescapeNulBytes(std::string_view escaped) {
  std::string text;
  for (size_t index = 0; index < escaped.size(); ++index) {
    const bool is_escape = escaped[index] == kEscapeByte && index + 1 < escaped.size();
    text += is_escape ? static_cast<char>(escaped[++index] - '0') : escaped[index];
  }
  return text;
}

constexpr std::string_view kAmbiguityExplanation =
    "; a delimiter at the end of only some lines is ambiguous if the last column can be empty";

// Finds rows whose values may be shifted, such as "1,Smith, John,": those with more fields than a
// row of the same file whose last value can be empty. Takes rows in any order. Thread-safe.
class ShiftDetector {
 public:
  // Returns the description of a row that conflicts with this one, or else records this one.
  std::optional<std::string> AddRow(int field_count, bool can_end_empty, const auto& describe_row) {
    const std::scoped_lock lock(mutex_);
    if (field_count > narrowest_empty_.field_count) return narrowest_empty_.description;
    if (can_end_empty && field_count < widest_.field_count) return widest_.description;
    if (field_count > widest_.field_count) widest_ = {field_count, describe_row()};
    if (can_end_empty && field_count < narrowest_empty_.field_count) {
      narrowest_empty_ = {field_count, describe_row()};
    }
    return std::nullopt;
  }

 private:
  struct Row {
    int field_count = 0;
    std::string description;
  };

  std::mutex mutex_;
  Row widest_;
  Row narrowest_empty_{.field_count = std::numeric_limits<int>::max()};
};

// Parses whole rows. Copies share only their ShiftDetector.
class RowParser {
 public:
  RowParser(HeaderCandidate header, const CsvOptions& options)
      : header_(std::move(header)),
        is_last_column_nullable_(header_.names.size() > header_.required_field_count ||
                                 options.is_nullable(header_.names)),
        keeps_empty_rows_(options.keeps_empty_rows &&
                          (header_.names.size() > 1 || !options.stated_types.empty())),
        stated_types_(options.stated_types),
        quotes_every_field_(header_.quoted_name_count == header_.names.size()),
        is_part_(options.has_part_name && quotes_every_field_),
        is_repeated_(options.is_repeated) {}

  // Returns at least one block.
  Result<std::vector<FileBlock>> ParseRows(std::string_view text, int64_t first_row_index) {
    row_count_ = first_row_index;
    has_escapes_ = text.contains('\0');
    const std::string escaped_text = has_escapes_ ? EscapeNulBytes(text) : "";
    if (has_escapes_) text = escaped_text;
    // A part of `sort` has no stray quotes.
    const auto error = !stated_types_.empty() || is_repeated_
                           ? std::nullopt
                           : FindQuotingError(text, header_.delimiter, header_.names.size(),
                                              header_.required_field_count);
    std::string_view valid_text = error ? text.substr(0, error->row_offset) : text;
    std::vector<FileBlock> blocks;
    while (blocks.empty() || !valid_text.empty()) {
      ARROW_ASSIGN_OR_RAISE(blocks.emplace_back(), TakeBlock(valid_text));
    }
    if (!error) return blocks;
    return Status::Invalid("row ", row_count_, " ", error->problem, ": ",
                           QuoteRow(text.substr(error->row_offset)));
  }

  // Checks what ShiftDetector cannot, which needs a row that is not shifted.
  Status CheckFirstRows(std::string_view text) const {
    if (is_repeated_ || !is_last_column_nullable_ || IsPadded() ||
        !MayShiftEveryRow(text, header_.delimiter, header_.names.size())) {
      return Status::OK();
    }
    return Status::Invalid(
        "the rows have more than the header's ", GetFieldCount(), " fields, as in ",
        QuoteLineStart(text),
        "; this is ambiguous, because a value may contain the delimiter while the last column is "
        "empty. Quote such values; only if there are none, make the header end with as many "
        "delimiters as the rows");
  }

  char delimiter() const { return header_.delimiter; }

 private:
  // A row whose field count differs from the header's.
  struct IrregularRow {
    std::string_view text;
    int field_count = 0;
    // The number of regular rows before it in its block.
    int64_t regular_row_count = 0;
  };

  Result<FileBlock> TakeBlock(std::string_view& text) {
    std::vector<IrregularRow> irregular_rows;
    auto options = MakeParseOptions(header_.delimiter);
    options.ignore_empty_lines = !keeps_empty_rows_ || GetFieldCount() > 1;
    options.invalid_row_handler = [&](const arrow::csv::InvalidRow& row) {
      irregular_rows.push_back(
          {row.text, row.actual_columns, row.number - std::ssize(irregular_rows)});
      return arrow::csv::InvalidRowResult::Skip;
    };
    arrow::csv::BlockParser parser(options, GetFieldCount(), /*first_row=*/0);
    uint32_t parsed_size = 0;
    ARROW_RETURN_NOT_OK(parser.Parse(text, &parsed_size));
    if (parsed_size == 0 && !text.empty()) {
      return Status::Invalid(
          "row ", row_count_,
          " has a quote that is not closed, or is longer than 8 MiB: ", QuoteRow(text));
    }
    const std::string_view parsed_text = text.substr(0, parsed_size);
    text.remove_prefix(parsed_size);
    const std::string blanks = std::string(" \t\r\x1a") + header_.delimiter;
    std::erase_if(irregular_rows, [&](const IrregularRow& row) {
      return row.text.find_first_not_of(blanks) == std::string_view::npos;
    });
    ARROW_ASSIGN_OR_RAISE(std::vector<bool> is_nonempty, FindNonemptyRows(parser));
    ARROW_RETURN_NOT_OK(CheckRegularRows(parser, is_nonempty));
    if (irregular_rows.empty()) return BuildBlock(parser, is_nonempty);

    ARROW_ASSIGN_OR_RAISE(const std::string regular_text,
                          AdjustTrailingDelimiters(is_nonempty, parsed_text, irregular_rows));
    arrow::csv::BlockParser second_parser(
        options, GetFieldCount(), /*first_row=*/0,
        parser.num_rows() + static_cast<int32_t>(irregular_rows.size()) + 1);
    ARROW_RETURN_NOT_OK(second_parser.Parse(regular_text, &parsed_size));
    ARROW_ASSIGN_OR_RAISE(is_nonempty, FindNonemptyRows(second_parser));
    return BuildBlock(second_parser, is_nonempty);
  }

  int GetFieldCount() const { return static_cast<int>(header_.names.size()); }

  bool IsPadded() const { return header_.padded_name_count + 1 == header_.names.size(); }

  std::string QuoteRow(std::string_view text) const {
    return has_escapes_ ? QuoteLineStart(UnescapeNulBytes(text)) : QuoteLineStart(text);
  }

  Status CheckRegularRows(const arrow::csv::BlockParser& parser,
                          const std::vector<bool>& is_nonempty) const {
    if (!std::ranges::contains(is_nonempty, true)) return Status::OK();
    bool can_end_empty = is_last_column_nullable_;
    size_t row = 0;
    const auto inspect_field = [&](const uint8_t*, uint32_t size, bool is_quoted) {
      can_end_empty |= is_nonempty[row++] && size == 0 && !is_quoted;
      return Status::OK();
    };
    ARROW_RETURN_NOT_OK(
        parser.VisitColumn(static_cast<int>(header_.required_field_count) - 1, inspect_field));
    const auto other_row =
        shift_detector_->AddRow(GetFieldCount(), can_end_empty, [] { return std::string(); });
    if (!other_row) return Status::OK();
    return Status::Invalid("a row does not have the header's ", GetFieldCount(),
                           " fields: ", *other_row, kAmbiguityExplanation);
  }

  // Returns `text` with the header's field count in each of `rows`. `is_nonempty` describes its
  // other rows.
  Result<std::string> AdjustTrailingDelimiters(const std::vector<bool>& is_nonempty,
                                               std::string_view text,
                                               const std::vector<IrregularRow>& rows) const {
    // One row of each kind suffices, which avoids a lock for each row.
    std::set<std::pair<int, bool>> added_kinds;
    std::string adjusted;
    const char* position = text.data();
    for (size_t index = 0; index < rows.size(); ++index) {
      const IrregularRow& row = rows[index];
      const int surplus = row.field_count - GetFieldCount();
      const auto trailing_count =
          static_cast<int>(row.text.size() - (row.text.find_last_not_of(header_.delimiter) + 1));
      const int optional_count = row.field_count - static_cast<int>(header_.required_field_count);
      const bool is_adjustable = optional_count >= 0 && surplus <= trailing_count;
      // Among rows that end with a delimiter, "1,2," may be one that lacks a field.
      const bool can_end_empty = is_last_column_nullable_ || trailing_count > optional_count;
      std::optional<std::string> other_row;
      if (is_adjustable && added_kinds.insert({row.field_count, can_end_empty}).second) {
        other_row = shift_detector_->AddRow(row.field_count, can_end_empty,
                                            [&] { return QuoteRow(row.text); });
      }
      if (!is_adjustable || other_row) {
        const auto regular_count =
            keeps_empty_rows_ ? row.regular_row_count
                              : std::count(is_nonempty.begin(),
                                           is_nonempty.begin() + row.regular_row_count, true);
        return Status::Invalid("row ", row_count_ + regular_count + static_cast<int64_t>(index),
                               " has ", row.field_count, " fields, but the header has ",
                               GetFieldCount(), ": ", QuoteRow(row.text),
                               other_row && !other_row->empty() ? ", unlike " + *other_row : "",
                               other_row ? kAmbiguityExplanation : "");
      }
      adjusted.append(position, row.text.data() - position);
      adjusted.append(row.text.substr(0, row.text.size() - std::max(surplus, 0)));
      adjusted.append(std::max(-surplus, 0), header_.delimiter);
      position = row.text.data() + row.text.size();
    }
    return adjusted.append(position, text.data() + text.size());
  }

  // Returns whether each row has a quoted field, or a value other than white space.
  static Result<std::vector<bool>> FindNonemptyRows(const arrow::csv::BlockParser& parser) {
    std::vector<bool> is_nonempty(parser.num_rows());
    int32_t nonempty_count = 0;
    for (int column = 0; column < parser.num_cols() && nonempty_count < parser.num_rows();
         ++column) {
      size_t row = 0;
      ARROW_RETURN_NOT_OK(
          parser.VisitColumn(column, [&](const uint8_t* data, uint32_t size, bool is_quoted) {
            const bool is_value = is_quoted || !TrimSpace(ViewField(data, size)).empty();
            if (is_value && !is_nonempty[row]) {
              is_nonempty[row] = true;
              ++nonempty_count;
            }
            ++row;
            return Status::OK();
          }));
    }
    return is_nonempty;
  }

  Result<FileColumn> BuildColumn(const arrow::csv::BlockParser& parser, int column,
                                 const std::vector<bool>& is_row) {
    const bool is_padded = column > 0 && IsPadded();
    auto stated_type = stated_types_.empty() ? nullptr : stated_types_[column];
    const bool holds_numbers = stated_type != nullptr && (arrow::is_numeric(stated_type->id()) ||
                                                          arrow::is_decimal(stated_type->id()));
    arrow::StringBuilder builder;
    ARROW_RETURN_NOT_OK(builder.Reserve(parser.num_rows()));
    size_t row = 0;
    Status padding_error;
    bool seeks_string = is_part_ && stated_types_.empty();
    const auto append_field = [&](const uint8_t* data, uint32_t size, bool is_quoted) {
      if (!is_row[row++]) return Status::OK();
      std::string_view text = ViewField(data, size);
      quotes_every_field_ &= is_quoted;
      if (seeks_string && is_quoted && !text.empty() && !text.contains(',')) {
        stated_type = arrow::utf8();
        seeks_string = false;
      }
      if (is_padded && !is_quoted && text.starts_with(' ')) {
        text.remove_prefix(1);
        if (text.starts_with('"') && padding_error.ok()) {
          padding_error = Status::Invalid(
              "row ", row_count_ + builder.length(), ", column '", header_.names[column],
              "': value ", QuoteRow(text),
              " has a space before its opening quote; remove the spaces after delimiters");
        }
      }
      if (text.empty() && (!is_quoted || holds_numbers)) return builder.AppendNull();
      return has_escapes_ ? builder.Append(UnescapeNulBytes(text)) : builder.Append(text);
    };
    ARROW_RETURN_NOT_OK(parser.VisitColumn(column, append_field));
    ARROW_RETURN_NOT_OK(padding_error);
    ARROW_ASSIGN_OR_RAISE(auto values, builder.Finish());
    return FileColumn{.name = header_.names[column],
                      .values = std::move(values),
                      .source = holds_numbers ? ColumnSource::kJsonNumber : ColumnSource::kText,
                      .stated_type = stated_type};
  }

  Result<FileBlock> BuildBlock(const arrow::csv::BlockParser& parser,
                               const std::vector<bool>& is_nonempty) {
    const auto is_row = keeps_empty_rows_ ? std::vector(is_nonempty.size(), true) : is_nonempty;
    FileBlock block{.row_count = std::ranges::count(is_row, true), .delimiter = header_.delimiter};
    for (int column = 0; column < parser.num_cols(); ++column) {
      ARROW_ASSIGN_OR_RAISE(block.columns.emplace_back(), BuildColumn(parser, column, is_row));
    }
    // `sort` spells a null without quotes.
    block.quotes_every_field = quotes_every_field_ && stated_types_.empty() && !is_part_;
    row_count_ += block.row_count;
    return block;
  }

  HeaderCandidate header_;
  bool is_last_column_nullable_;
  bool keeps_empty_rows_;
  arrow::DataTypeVector stated_types_;
  std::shared_ptr<ShiftDetector> shift_detector_ = std::make_shared<ShiftDetector>();
  int64_t row_count_ = 0;
  bool quotes_every_field_;
  // Whether `sort` has written the file. It quotes strings, and other values only if it must.
  bool is_part_;
  bool is_repeated_;
  // Whether the text that is being parsed is the result of EscapeNulBytes.
  bool has_escapes_ = false;
};

// Drives Arrow's chunker and parser directly. Its StreamingReader would accept a quote that is
// never closed, taking the rest of the file as one value.
class CsvReader final : public BlockReader {
 public:
  CsvReader(TextBuffer buffer, RowParser parser, bool is_piped)
      : buffer_(std::move(buffer)), parser_(std::move(parser)), is_piped_(is_piped) {}

  Result<FileChunk> ReadChunk() override {
    if (buffer_.is_at_end() && buffer_.text().empty() && has_read_chunk_) return nullptr;
    has_read_chunk_ = true;
    ARROW_ASSIGN_OR_RAISE(const size_t size, BufferWholeRows());
    if (is_piped_ && buffer_.EndsWithinLine()) {
      const std::string_view text = buffer_.text();
      return Status::Invalid(
          "the last line of the piped CSV has no line end, so its producer may have failed within "
          "it: ",
          QuoteLineStart(text.substr(text.find_last_of("\r\n", text.size() - 2) + 1)),
          "; if the input is complete, add a newline or pass it as a file");
    }
    const auto text = std::make_shared<const std::string>(buffer_.text().substr(0, size));
    buffer_.Consume(size);
    return [parser = parser_, text](int64_t first_row_index) {
      return RowParser(parser).ParseRows(*text, first_row_index);
    };
  }

 private:
  // Returns the size of the buffer's whole rows, or of a row that does not end.
  Result<size_t> BufferWholeRows() {
    if (buffer_.text().size() < kMiB) ARROW_RETURN_NOT_OK(buffer_.ReadMore());
    while (!buffer_.is_at_end() && buffer_.text().size() <= TextBuffer::kMaxRowBytes) {
      auto options = MakeParseOptions(parser_.delimiter());
      // Without quotes the chunker only looks for the last line end.
      options.newlines_in_values = buffer_.text().contains('"');
      std::string_view text = buffer_.text();
      // The \n of a divided \r\n would be an empty line.
      if (text.ends_with('\r')) text.remove_suffix(1);
      // The chunker returns offsets, so NUL bytes are replaced and not escaped.
      std::string text_without_nul(text.contains('\0') ? text : "");
      std::ranges::replace(text_without_nul, '\0', ' ');
      if (!text_without_nul.empty()) text = text_without_nul;
      Bytes whole_rows;
      Bytes remainder;
      ARROW_RETURN_NOT_OK(arrow::csv::MakeChunker(options)->Process(
          std::make_shared<arrow::Buffer>(text), &whole_rows, &remainder));
      if (whole_rows->size() > 0) return whole_rows->size();
      ARROW_RETURN_NOT_OK(buffer_.ReadMore());
    }
    return buffer_.text().size();
  }

  TextBuffer buffer_;
  RowParser parser_;
  const bool is_piped_;
  bool has_read_chunk_ = false;
};

}  // namespace

Result<std::unique_ptr<BlockReader>> OpenCsvReader(std::shared_ptr<arrow::io::InputStream> stream,
                                                   const CsvOptions& options) {
  TextBuffer buffer(std::move(stream));
  // The second read finds the end of a short file, whose header may lack a newline.
  ARROW_RETURN_NOT_OK(buffer.ReadMore());
  ARROW_RETURN_NOT_OK(buffer.ReadMore());
  ARROW_ASSIGN_OR_RAISE(HeaderCandidate header, FindHeader(buffer.text(), options.expected_names));
  buffer.Consume(header.end_offset);
  if (!options.stated_types.empty() && options.stated_types.size() != header.names.size()) {
    return Status::Invalid("the header has ", header.names.size(),
                           " columns, but the manifest has ", options.stated_types.size());
  }
  RowParser parser(std::move(header), options);
  ARROW_RETURN_NOT_OK(parser.CheckFirstRows(buffer.text()));
  return std::make_unique<CsvReader>(std::move(buffer), std::move(parser), options.is_piped);
}

}  // namespace buftree
