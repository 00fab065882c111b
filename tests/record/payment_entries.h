#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <format>
#include <string>
#include <string_view>
#include <vector>

#include "block/entry.h"
#include "sim_runtime/random.h"

// Entries of a table with text, which use every part of the block format. The files in fixtures/
// hold them, so they must not change.

namespace buftree {

template <typename Number>
void AppendNumber(Number number, std::string& output) {
  output.append(reinterpret_cast<const char*>(&number), sizeof number);
}

inline std::string GenerateText(SeededRandom& random, std::string_view alphabet, size_t size) {
  std::string text(size, '\0');
  for (char& symbol : text) symbol = alphabet[random.GenerateBelow(alphabet.size())];
  return text;
}

// A merchant's name, a timestamp in microseconds at a whole second, and a hexadecimal id.
inline std::string MakePaymentKey(size_t row, SeededRandom& random) {
  std::string key = std::format("{}merchant {}", GetTableRange(1).lower, (row / 90) * (row / 90));
  key.push_back('\0');
  const uint64_t seconds = 1'600'000'000 + (row * 1000) + random.GenerateBelow(1000);
  AppendNumber(std::byteswap((seconds * 1'000'000) | (uint64_t{1} << 63)), key);
  return key.append(GenerateText(random, "0123456789abcdef", 16)).append(1, '\0');
}

// The card number, latitude, name and city are those of one of 50 customers.
inline std::string MakePaymentValue(SeededRandom& random) {
  constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyz";
  const uint64_t customer_index = random.GenerateBelow(50);
  SeededRandom customer(customer_index);
  std::string value(1, '\0');
  AppendNumber(customer.Generate(), value);
  AppendNumber(static_cast<double>(customer.GenerateBelow(900'000)) / 1e4, value);
  AppendNumber((random.GenerateBelow(60'000) * 1'000'000'000) - (customer_index % 3), value);
  value += GenerateText(random, "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ", 6);
  value.push_back(random.GenerateBelow(40) == 0 ? 'D' : 'A');
  for (const std::string& text :
       {GenerateText(customer, kLetters, 8 + (customer_index % 9)) + " and family",
        std::format("city number {}", customer_index % 12),
        GenerateText(random, "0123456789", 4)}) {
    value.append(1, static_cast<char>(text.size())).append(text);
  }
  return value;
}

// Returns inserts and a few deletes in stamp order. The payments of a merchant are consecutive.
inline std::string MakePayments(size_t row_count) {
  SeededRandom random(1);
  std::string packed;
  for (size_t row = 0; row < row_count; ++row) {
    const std::string key = MakePaymentKey(row, random);
    AppendEntry(row % 17 == 16 ? Entry{key, "", row, EntryKind::kDelete}
                               : Entry{key, MakePaymentValue(random), row, EntryKind::kInsert},
                packed);
  }
  return packed;
}

// Returns lookups with ascending numbers as keys, and a few ranges with shorter keys.
inline std::string MakeNumberQueries(size_t row_count) {
  SeededRandom random(2);
  std::string packed;
  for (size_t row = 0; row < row_count; ++row) {
    std::string key = GetTableRange(2).lower;
    AppendNumber(std::byteswap((row * 70'000) + random.GenerateBelow(70'000)), key);
    AppendEntry(row % 30 == 29
                    ? Entry{key, EncodeRangeValue({key + "\xff", row}), row, EntryKind::kRange}
                    : Entry{key + random.GenerateString(4), "", row, EntryKind::kLookup},
                packed);
  }
  return packed;
}

inline std::vector<const char*> ListEntries(std::string_view packed) {
  std::vector<const char*> entries;
  for (const Entry entry : EntryRange(packed))
    entries.push_back(entry.key.data() - sizeof(EntryHeader));
  return entries;
}

}  // namespace buftree
