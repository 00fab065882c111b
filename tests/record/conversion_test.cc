#include "record/conversion.h"

#include <arrow/compute/cast.h>

#include "record/arrow_helpers.h"

namespace buftree {
namespace {

using arrow::TimeUnit;

void ExpectConversion(const ArrayPointer& column, const char* type_name, const char* expected) {
  const TypePointer type = *ParseTypeName(type_name);
  const Result<ArrayPointer> converted = ConvertColumn(column, type, "c");
  ASSERT_TRUE(converted.ok()) << converted.status();
  EXPECT_TRUE((*converted)->Equals(ParseArray(type, expected))) << (*converted)->ToString();
}

void ExpectConversion(const TypePointer& from, const char* values, const char* type_name,
                      const char* expected) {
  ExpectConversion(ParseArray(from, values), type_name, expected);
}

// Each of `values` must fail by itself.
void ExpectLosses(const TypePointer& from, const char* values, const char* type_name) {
  const ArrayPointer column = ParseArray(from, values);
  for (int64_t row = 0; row < column->length(); ++row) {
    EXPECT_THAT(ConvertColumn(column->Slice(row, 1), *ParseTypeName(type_name), "c").status(),
                IsInvalidWith("row 0, column 'c': value "))
        << values << " at " << row;
  }
}

TEST(ConversionTest, NamesTheFirstInvalidRow) {
  const ArrayPointer column = ParseArray(arrow::int32(), "[1, null, 2, 300, 4, 500, 6]");
  EXPECT_EQ(ConvertColumn(column, arrow::uint8(), "age", 100).status().message(),
            "row 103, column 'age': value 300 of Arrow type int32 cannot be converted to uint8 "
            "without loss");
}

TEST(ConversionTest, ConvertsNumbers) {
  ExpectConversion(arrow::int64(), "[0, 255, null]", "uint8", "[0, 255, null]");
  ExpectConversion(arrow::float64(), "[-3, 1e15]", "int64", "[-3, 1000000000000000]");
  ExpectConversion(arrow::int64(), "[1152921504606846976]", "float32", "[1152921504606846976]");
  ExpectConversion(arrow::float64(), "[0.5, Inf]", "float32", "[0.5, Inf]");
  ExpectConversion(arrow::float16(), "[1.5]", "float32", "[1.5]");
  ExpectConversion(arrow::int8(), "[0, 1]", "bool", "[false, true]");
  ExpectConversion(arrow::int8(), "[-5]", "string", R"(["-5"])");
  ExpectLosses(arrow::int64(), "[-1]", "uint64");
  ExpectLosses(arrow::uint64(), "[9223372036854775808]", "int64");
  ExpectLosses(arrow::float64(), "[0.5, NaN, Inf, 9223372036854775808]", "int64");
  ExpectLosses(arrow::float64(), "[-1, 18446744073709551616]", "uint64");
  ExpectLosses(arrow::int64(), "[9007199254740993, 9223372036854775807]", "float64");
  ExpectLosses(arrow::uint64(), "[18446744073709551615]", "float64");
  ExpectLosses(arrow::float64(), "[0.1, 1e300]", "float32");
  ExpectLosses(arrow::int8(), "[2]", "bool");
  ExpectLosses(arrow::int64(), "[1]", "timestamp[s]");
}

TEST(ConversionTest, ConvertsDecimals) {
  ExpectConversion(arrow::decimal128(30, 4), R"(["-1.2300"])", "decimal(5,2)", R"(["-1.23"])");
  ExpectConversion(arrow::decimal256(50, 2), R"(["999.99"])", "decimal(5,2)", R"(["999.99"])");
  ExpectConversion(arrow::decimal32(5, 2), R"(["999.99"])", "decimal(40,2)", R"(["999.99"])");
  ExpectConversion(arrow::decimal128(12, 10), R"(["0.0000000100", "0.0000000000"])", "decimal(9,8)",
                   R"(["0.00000001", "0.00000000"])");
  ExpectConversion(arrow::int64(), "[12, null]", "decimal(5,2)", R"(["12.00", null])");
  ExpectConversion(arrow::float64(), "[0.1, 19.99]", "decimal(5,2)", R"(["0.10", "19.99"])");
  ExpectConversion(arrow::decimal128(5, 2), R"(["7.00"])", "int8", "[7]");
  ExpectConversion(arrow::decimal128(5, 2), R"(["0.10"])", "float64", "[0.1]");
  ExpectLosses(arrow::decimal128(30, 4), R"(["1.2340", "1000.0000"])", "decimal(5,2)");
  ExpectLosses(arrow::decimal256(60, 2),
               R"(["1000.00", "3402823669209384634633746074317682114.56"])", "decimal(5,2)");
  ExpectLosses(arrow::float64(), "[0.125, 0.30000000000000004, NaN, 1e300]", "decimal(5,2)");
  ExpectLosses(arrow::decimal128(5, 2), R"(["7.50", "300.00"])", "int8");
  ExpectLosses(arrow::decimal128(20, 0), R"(["9007199254740993"])", "float64");

  const ArrayPointer excess =
      *ParseArray(arrow::decimal128(9, 2), R"(["1000.00"])")->View(arrow::decimal128(5, 2));
  EXPECT_THAT(ConvertColumn(excess, excess->type(), "c").status(), IsInvalidWith("value 1000.00"));
}

TEST(ConversionTest, AFloatThatMayBeARoundedIntegerFitsNoExactType) {
  ExpectConversion(arrow::float32(), "[16777215, -16777215, 19.99, 1e-5, null]", "decimal(20,5)",
                   R"(["16777215.00000", "-16777215.00000", "19.99000", "0.00001", null])");
  ExpectConversion(arrow::float64(), "[9007199254740991]", "int64", "[9007199254740991]");
  ExpectConversion(arrow::float32(), "[4294967296]", "float64", "[4294967296]");
  ExpectConversion(arrow::utf8(),
                   R"(["9007199254740991.0", "9007199254740992", "9007199254740993.0"])", "int64",
                   "[9007199254740991, 9007199254740992, 9007199254740993]");
  for (const char* type : {"int64", "decimal(20,0)"}) {
    ExpectLosses(arrow::float32(), "[16777216, 4294967296, -123456792, Inf]", type);
    ExpectLosses(arrow::float64(), "[9007199254740992, -1152921504606846976]", type);
    ExpectLosses(arrow::utf8(), R"(["9007199254740992.0", "1.2345678901234568e+18", "-1.25E18"])",
                 type);
  }
}

TEST(ConversionTest, ADecimalBecomesOnlyAFloatWithItsDigits) {
  ExpectConversion(arrow::decimal128(38, 18), R"(["0.100000000000000000"])", "float32", "[0.1]");
  ExpectConversion(arrow::decimal128(11, 2), R"(["123456792.00", "12345.67", null])", "float32",
                   "[123456792, 12345.67, null]");
  ExpectConversion(arrow::decimal128(20, 17), R"(["0.30000000000000004"])", "float64",
                   "[0.30000000000000004]");
  ExpectConversion(arrow::decimal128(38, 18), R"(["1234567.123456789000000000"])", "float64",
                   "[1234567.123456789]");
  ExpectLosses(arrow::decimal128(11, 2), R"(["123456790.00", "1234567.90"])", "float32");
  ExpectLosses(arrow::decimal128(30, 0), R"(["100000000000000000000000"])", "float64");
}

TEST(ConversionTest, RejectsTheLowestIntegerAsADecimal) {
  for (const auto& type :
       {arrow::decimal32(9, 2), arrow::decimal64(18, 2), arrow::decimal128(18, 2),
        arrow::decimal128(38, 2), arrow::decimal256(76, 2)}) {
    const auto bytes =
        arrow::Buffer::FromString(std::string(type->byte_width() - 1, '\0') + '\x80');
    const auto column = arrow::MakeArray(arrow::ArrayData::Make(type, 1, {nullptr, bytes}));
    for (const auto& target : {arrow::decimal128(18, 2), arrow::decimal256(76, 2)}) {
      EXPECT_THAT(ConvertColumn(column, target, "amount").status(), IsInvalidWith("without loss"))
          << *type << " to " << *target;
    }
  }
}

TEST(ConversionTest, ConvertsTimes) {
  ExpectConversion(arrow::timestamp(TimeUnit::NANO, "Asia/Tokyo"), "[-2000]", "timestamp[us]",
                   "[-2]");
  ExpectConversion(arrow::timestamp(TimeUnit::SECOND), "[5]", "timestamp[ms]", "[5000]");
  ExpectConversion(arrow::timestamp(TimeUnit::SECOND), "[-86400]", "date32", "[-1]");
  ExpectConversion(arrow::date32(), "[1]", "timestamp[s]", "[86400]");
  ExpectConversion(arrow::date64(), "[86400000]", "date32", "[1]");
  ExpectLosses(arrow::timestamp(TimeUnit::NANO), "[1, -1]", "timestamp[us]");
  ExpectLosses(arrow::timestamp(TimeUnit::SECOND), "[9300000000]", "timestamp[ns]");
  ExpectLosses(arrow::timestamp(TimeUnit::SECOND, "UTC"), "[1, 371085174374400]", "date32");
  ExpectLosses(arrow::date32(), "[2000000]", "timestamp[ns]");
}

TEST(ConversionTest, ParsesText) {
  ExpectConversion(arrow::utf8(), R"(["+7", "18446744073709551615", "1.0e2", null])", "uint64",
                   "[7, 18446744073709551615, 100, null]");
  ExpectConversion(arrow::large_utf8(), R"(["-.5", "1.2300", "1e2", "0e99"])", "decimal(5,2)",
                   R"(["-0.50", "1.23", "100.00", "0.00"])");
  ExpectConversion(arrow::utf8(), R"(["0.1", "-inf"])", "float64", "[0.1, -Inf]");
  ExpectConversion(arrow::utf8_view(), R"(["TRUE", "0"])", "bool", "[true, false]");
  ExpectConversion(arrow::utf8(), R"(["1970-01-03"])", "date32", "[2]");
  ExpectConversion(arrow::utf8(),
                   R"(["1970-01-01", "1970-01-01 00:00:01.250000", "1970-01-01T01:00:00.5+01:00",
                       "1969-12-31T23:59:59.999Z"])",
                   "timestamp[ms]", "[0, 1250, 500, -1]");
  ExpectLosses(arrow::utf8(),
               R"(["", " 1", "0xFF", "128", "1.5", "1e", "+-1", ".", "1e999999999"])", "int8");
  ExpectLosses(arrow::utf8(), R"(["1.234", "1000", "1,5", "NaN", "1e-3"])", "decimal(5,2)");
  ExpectLosses(arrow::utf8(), R"(["1e39", "one"])", "float32");
  ExpectLosses(arrow::utf8(), R"(["2021-02-29", "2021-01-01 10:00:00", "01/02/2021"])", "date32");
  ExpectLosses(arrow::utf8(),
               R"(["9999-01-01", "2021-01-01 00:00:00.0000000001", "2021-01-01 00:00:00.1.2"])",
               "timestamp[ns]");
}

TEST(ConversionTest, ConvertsLayouts) {
  for (const TypePointer& type : {arrow::utf8(), arrow::large_utf8(), arrow::utf8_view(),
                                  arrow::binary_view(), arrow::fixed_size_binary(2)}) {
    const ArrayPointer values = ParseArray(type, R"(["xx", "ab", null, "cd"])")->Slice(1);
    const ArrayPointer encoded =
        *arrow::DictionaryArray::FromArrays(ParseArray(arrow::int8(), "[2, 0, null, 1]"), values);
    for (const char* type_name : {"string", "binary", "fixed_binary(2)"}) {
      ExpectConversion(values, type_name, R"(["ab", null, "cd"])");
      ExpectConversion(encoded, type_name, R"(["cd", "ab", null, null])");
    }
    EXPECT_THAT(ConvertColumn(encoded, arrow::fixed_size_binary(3), "c").status(),
                IsInvalidWith("value 'cd'"));
  }
  ExpectConversion(arrow::null(), "[null]", "date32", "[null]");
  ExpectConversion(arrow::float64(), "[null]", "string", "[null]");
}

TEST(ConversionTest, RejectsInvalidUtf8) {
  // The concatenation of the last two values is valid.
  arrow::BinaryBuilder builder;
  ASSERT_TRUE(builder.AppendValues({"é", "\xc3", "\xa9"}).ok());
  const ArrayPointer bytes = *builder.Finish();
  for (const TypePointer& type :
       {arrow::binary(), arrow::utf8(), arrow::large_utf8(), arrow::utf8_view()}) {
    const ArrayPointer column =
        *arrow::compute::Cast(*bytes, type, arrow::compute::CastOptions::Unsafe());
    EXPECT_THAT(ConvertColumn(column, arrow::utf8(), "c").status(),
                IsInvalidWith("row 1, column 'c': value '\\xc3' is not valid UTF-8"));
  }
}

}  // namespace
}  // namespace buftree
