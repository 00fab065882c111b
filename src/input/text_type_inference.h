#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "input/block_reader.h"
#include "input/input_options.h"
#include "input/text_spelling.h"

namespace buftree {

// Finds a table type that holds every value of a text column exactly, with room for the values of
// later files. docs/cli.md has the rules.
class TextTypeInference {
 public:
  explicit TextTypeInference(const InputOptions& options)
      : date_order_(options.date_order), number_rewriter_(options.decimal_separator) {}

  // Returns the argument for AddNumberSurplus. REQUIRES: column.source is not kTyped.
  int64_t AddValues(const FileColumn& column, int64_t first_row_index,
                    const NumberRewriter::EvidenceFinder& find_evidence);

  // Adds the count of numbers and dates less that of other values, for blocks of a string column.
  // Separate from AddValues, because a state that changes in every block prevents parallel parsing.
  void AddNumberSurplus(int64_t surplus) { number_surplus_ += surplus; }

  // Returns Invalid if the column holds numbers or dates of which one is ambiguous, or if it
  // is a key with dates or times that would be ordered as text.
  Result<std::shared_ptr<arrow::DataType>> GetType(bool is_key) const;

  // Returns the type of a column that other files state as `stated_type`: that type, widened as far
  // as the text needs. Returns Invalid if converting the text could change it without an error.
  Result<std::shared_ptr<arrow::DataType>> WidenStatedType(
      const std::shared_ptr<arrow::DataType>& stated_type) const;

  // Continues with the column of another file, which may have another decimal separator.
  void StartFile(const InputOptions& options) {
    number_rewriter_.ResetSeparator(options.decimal_separator);
  }

  // Makes mixture_error count every value instead of a sample.
  void MarkAsKey() { is_key_ = true; }

  // Makes the column a string column.
  void KeepAsText() {
    is_kept_as_text_ = true;
    may_be_bool_ = may_be_number_ = may_be_date_ = may_be_time_of_day_ = false;
  }

  // Invalid, naming a value, if the column is a string column although most of it looks like
  // numbers or dates.
  const Status& mixture_error() const {
    return number_surplus_ > 0 ? GetPossibleMixtureError() : mixture_error_;
  }

  // The mixture_error if enough numbers or dates follow.
  const Status& GetPossibleMixtureError() const {
    return mixture_error_.ok() ? later_numbers_error_ : mixture_error_;
  }

  // Whether there is a mixture_error that no later text can remove.
  bool IsMixtureCertain() const { return !mixture_error_.ok(); }

  bool has_rows() const { return has_rows_; }

  bool operator==(const TextTypeInference&) const = default;

 private:
  bool IsPlainText() const {
    return !may_be_bool_ && !may_be_number_ && !may_be_date_ && !may_be_time_of_day_;
  }
  // Checks the value that makes `column` a string column. `follows_numbers` tells whether the
  // earlier blocks had numbers, dates or times, and `follows_only_digits` whether all their values
  // could be codes. Returns the block's surplus of numbers and dates.
  int64_t CheckForMixture(const FileColumn& column, int64_t row, int64_t first_row_index,
                          bool follows_numbers, bool follows_only_digits);
  // Checks a block that follows the one which made `column` a string column, and returns its
  // surplus of numbers and dates.
  int64_t CheckForLaterNumbers(const FileColumn& column, int64_t first_row_index);
  Spelling AddNumber(std::string_view text, const RewrittenText& rewritten, bool is_json_number);
  Spelling AddDateTime(std::string_view text, std::string& scratch);
  std::shared_ptr<arrow::DataType> GetNumberType(bool is_key) const;
  // Whether the numbers fit neither a decimal nor a float.
  bool ExceedsNumberTypes() const;
  Result<std::shared_ptr<arrow::DataType>> WidenNumberType(
      const std::shared_ptr<arrow::DataType>& stated_type) const;

  DateOrder date_order_;
  NumberRewriter number_rewriter_;

  bool is_key_ = false;
  bool is_kept_as_text_ = false;
  bool has_rows_ = false;
  bool has_value_ = false;
  bool has_null_word_ = false;
  bool may_be_bool_ = true;
  bool may_be_number_ = true;
  bool may_be_date_ = true;
  // Such a column holds strings, but their order is time order.
  bool may_be_time_of_day_ = true;
  Status ambiguity_error_;
  Status mixture_error_;
  bool is_mixture_of_times_ = false;
  // Whether the block that made this a string column was mostly text, or had codes such as 007.
  bool starts_with_text_ = false;
  bool starts_with_codes_ = false;
  int64_t number_surplus_ = 0;
  // Names a value of the first later block that is mostly numbers or dates.
  Status later_numbers_error_;
  // Becomes mixture_error_ if a JSON number follows.
  Status json_string_error_;

  // An exponent, NaN or infinity.
  bool has_float_syntax_ = false;
  bool has_exponent_ = false;
  bool has_negative_number_ = false;
  // A number with a point or comma.
  bool has_separator_ = false;
  // Digits that AddNumber took for a code.
  bool has_code_ = false;
  bool fits_int64_ = true;
  bool fits_uint64_ = true;
  bool fits_float64_ = true;
  // Whether the nearest float64 of a number has another integer part.
  bool has_rounded_integer_ = false;
  size_t min_integer_digits_ = SIZE_MAX;
  size_t max_integer_digits_ = 0;
  size_t max_fraction_digits_ = 0;

  bool has_time_ = false;
  size_t max_second_fraction_digits_ = 0;
};

}  // namespace buftree
