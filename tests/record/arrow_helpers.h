#pragma once

#include <memory>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include <arrow/api.h>
#include <arrow/json/from_string.h>
#include <gmock/gmock.h>

#include "record/schema.h"

namespace buftree {

using ArrayPointer = std::shared_ptr<arrow::Array>;
using TypePointer = std::shared_ptr<arrow::DataType>;

MATCHER_P(IsInvalidWith, text, "") {
  *result_listener << arg.ToString();
  return arg.IsInvalid() && arg.message().contains(text);
}

inline ArrayPointer ParseArray(const TypePointer& type, std::string_view json) {
  return arrow::json::ArrayFromJSONString(type, json).ValueOrDie();
}

inline std::vector<std::string> GetKeyTypeNames() {
  return {"int8",
          "int16",
          "int32",
          "int64",
          "uint8",
          "uint16",
          "uint32",
          "uint64",
          "bool",
          "date32",
          "timestamp[s]",
          "timestamp[ms]",
          "timestamp[us]",
          "timestamp[ns]",
          "decimal(18,2)",
          "decimal(19,0)",
          "decimal(38,10)",
          "decimal(76,5)",
          "string",
          "binary",
          "fixed_binary(1)",
          "fixed_binary(3)",
          "fixed_binary(8)",
          "fixed_binary(16)"};
}

// Favors the bytes at which signs, terminators and escapes go wrong.
inline std::string GenerateBytes(size_t size, std::mt19937_64& random) {
  constexpr std::string_view kEdgeBytes("\x00\x01\x02\x7f\x80\xfe\xff", 7);
  std::string bytes(size, '\0');
  for (char& byte : bytes) {
    byte = random() % 8 == 0 ? static_cast<char>(random()) : kEdgeBytes[random() % 7];
  }
  return bytes;
}

inline std::shared_ptr<arrow::Scalar> GenerateScalar(const TypePointer& type,
                                                     std::mt19937_64& random) {
  if (type->id() == arrow::Type::BOOL) return arrow::MakeScalar(random() % 2 == 0);
  if (arrow::is_binary_like(type->id())) {
    std::string bytes =
        GenerateBytes(random() % 50 == 0 ? 250 + random() % 10 : random() % 4, random);
    if (type->id() == arrow::Type::STRING) {
      for (char& byte : bytes) byte &= 0x7f;
      if (random() % 4 == 0) bytes += "é";
    }
    return *arrow::MakeScalar(type, MakeBytes(bytes));
  }
  if (arrow::is_decimal(type->id())) {
    std::string digits = random() % 2 == 0 ? "-" : "";
    const int precision = static_cast<const arrow::DecimalType&>(*type).precision();
    for (size_t count = 1 + random() % precision; count > 0; --count)
      digits += "0199"[random() % 4];
    if (type->id() == arrow::Type::DECIMAL128)
      return *arrow::MakeScalar(type, arrow::Decimal128(digits));
    return *arrow::MakeScalar(type, arrow::Decimal256(digits));
  }
  const std::string bytes = GenerateBytes(type->byte_width(), random);
  const Bytes aligned = *MakeBytes(bytes)->CopySlice(0, std::ssize(bytes));
  if (type->Equals(arrow::timestamp(arrow::TimeUnit::SECOND, "UTC"))) {
    // An insert's seconds must fit int64 as milliseconds.
    return *arrow::MakeScalar(type, *aligned->data_as<int64_t>() / 1000);
  }
  return *arrow::MakeArray(arrow::ArrayData::Make(type, 1, {nullptr, aligned}))->GetScalar(0);
}

// Returns random values of a table type, in an array with a non-zero offset.
inline ArrayPointer GenerateColumn(const TypePointer& type, int64_t row_count, bool has_nulls,
                                   std::mt19937_64& random) {
  constexpr int64_t kOffset = 3;
  const auto builder = *arrow::MakeBuilder(type);
  while (builder->length() < kOffset + row_count) {
    const Status status = has_nulls && random() % 4 == 0
                              ? builder->AppendNull()
                              : builder->AppendScalar(*GenerateScalar(type, random));
    if (!status.ok()) status.Abort();
  }
  return (*builder->Finish())->Slice(kOffset);
}

}  // namespace buftree
