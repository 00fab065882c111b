#include "input/signed_int96.h"

#include <cstdint>
#include <cstring>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "input/page_transcoder.h"

namespace buftree {
namespace {

// Returns a copy of `page`, whose plain values start at `offset`.
Bytes ConvertValues(const parquet::Page& page, size_t offset) {
  constexpr uint64_t kMicrosecondsPerDay = 86'400'000'000;
  std::string bytes(reinterpret_cast<const char*>(page.data()), page.size());
  for (; offset + sizeof(parquet::Int96) <= bytes.size(); offset += sizeof(parquet::Int96)) {
    int64_t nanoseconds = 0;
    int32_t day = 0;
    std::memcpy(&nanoseconds, &bytes[offset], sizeof nanoseconds);
    std::memcpy(&day, &bytes[offset + sizeof(int64_t)], sizeof day);
    // Spark and Arrow both compute modulo 2^64.
    const uint64_t microseconds = static_cast<uint64_t>(day) * kMicrosecondsPerDay +
                                  static_cast<uint64_t>(nanoseconds / 1000);
    const uint64_t unsigned_nanoseconds = microseconds % kMicrosecondsPerDay * 1000;
    const auto unsigned_day = static_cast<uint32_t>(microseconds / kMicrosecondsPerDay);
    std::memcpy(&bytes[offset], &unsigned_nanoseconds, sizeof unsigned_nanoseconds);
    std::memcpy(&bytes[offset + sizeof(int64_t)], &unsigned_day, sizeof unsigned_day);
  }
  return MakeBytes(std::move(bytes));
}

std::shared_ptr<parquet::Page> TranscodePage(std::shared_ptr<parquet::Page> page,
                                             const parquet::ColumnDescriptor& column) {
  if (page->type() == parquet::PageType::DICTIONARY_PAGE) {
    const auto& dictionary = static_cast<const parquet::DictionaryPage&>(*page);
    return std::make_shared<parquet::DictionaryPage>(
        ConvertValues(dictionary, 0), dictionary.num_values(), dictionary.encoding());
  }
  if (page->type() == parquet::PageType::DATA_PAGE) {
    const auto& data = static_cast<const parquet::DataPageV1&>(*page);
    if (data.encoding() != parquet::Encoding::PLAIN) return page;
    return std::make_shared<parquet::DataPageV1>(
        ConvertValues(data, CountLevelBytes(data, column)), data.num_values(), data.encoding(),
        data.definition_level_encoding(), data.repetition_level_encoding(), data.size());
  }
  if (page->type() == parquet::PageType::DATA_PAGE_V2) {
    const auto& data = static_cast<const parquet::DataPageV2&>(*page);
    if (data.encoding() != parquet::Encoding::PLAIN) return page;
    // Arrow has rejected negative lengths.
    const size_t level_bytes = static_cast<size_t>(data.definition_levels_byte_length()) +
                               data.repetition_levels_byte_length();
    return std::make_shared<parquet::DataPageV2>(
        ConvertValues(data, level_bytes), data.num_values(), data.num_nulls(), data.num_rows(),
        data.encoding(), data.definition_levels_byte_length(), data.repetition_levels_byte_length(),
        data.size());
  }
  return page;
}

}  // namespace

std::unique_ptr<parquet::ParquetFileReader> TranscodeSignedInt96(
    std::unique_ptr<parquet::ParquetFileReader> file) {
  return TranscodePages(std::move(file), parquet::Type::INT96, TranscodePage);
}

}  // namespace buftree
