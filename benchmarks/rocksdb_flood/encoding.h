#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include <rocksdb/slice.h>
#include <rocksdb/status.h>

#include "base/check.h"
#include "base/status.h"
#include "bench/record.h"

namespace buftree::rocksdb_flood {

inline Status ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return Status::OK();
  return status.IsInvalidArgument() ? Status::Invalid("RocksDB: ", status.ToString())
                                    : Status::IOError("RocksDB: ", status.ToString());
}

// Big-endian key columns, whose byte order is the key order. REQUIRES: timestamps are positive.
class EncodedKey {
 public:
  EncodedKey() = default;
  explicit EncodedKey(const bench::Key& key)
      : words_{std::byteswap(key.merchant_id), std::byteswap(static_cast<uint64_t>(key.timestamp)),
               std::byteswap(key.transaction_id)} {}

  [[nodiscard]] rocksdb::Slice GetSlice() const {
    return {reinterpret_cast<const char*>(words_.data()), sizeof(words_)};
  }

 private:
  std::array<uint64_t, 3> words_{};
};

inline rocksdb::Slice EncodeValue(const bench::Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

inline bench::Record DecodeRecord(rocksdb::Slice key, rocksdb::Slice value) {
  BUFTREE_CHECK(key.size() == sizeof(bench::Key) && value.size() == sizeof(bench::Value));
  std::array<uint64_t, 3> words{};
  std::memcpy(words.data(), key.data(), key.size());
  bench::Record record{.key = {std::byteswap(words[0]),
                               static_cast<int64_t>(std::byteswap(words[1])),
                               std::byteswap(words[2])}};
  std::memcpy(&record.value, value.data(), value.size());
  return record;
}

}  // namespace buftree::rocksdb_flood
