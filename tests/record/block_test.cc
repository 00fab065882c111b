#include "block/block.h"

#include <xxhash.h>

#include <cmath>
#include <cstring>
#include <format>
#include <limits>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "base/check.h"
#include "block/avx512_kernels.h"
#include "block/entry_sort.h"
#include "record/arrow_helpers.h"
#include "record/batch_encoder.h"
#include "record/payment_entries.h"
#include "sim_runtime/random.h"

namespace buftree {
namespace {

// Entries whose bytes are constant, repeating, narrow or random, depending on their column.
std::string MakeEntries(SeededRandom& random) {
  const auto draw = [&](uint64_t bound) { return random.Generate() % bound; };
  const auto mutate = [&](std::string& field, size_t size) {
    field.resize(size);
    const bool is_new_group = draw(8) == 0;
    for (size_t column = 0; column < size; ++column) {
      if (column % 4 == 1 || (column % 4 == 2 && is_new_group) || draw(200) == 0) {
        field[column] = static_cast<char>(column + draw(uint64_t{1} << (column % 9)));
      }
    }
  };
  const size_t key_size = draw(40);
  const size_t value_size = 8 + draw(draw(10) == 0 ? 2000 : 100);
  const size_t size_spread = 1 + (draw(2) * draw(30));
  std::string packed;
  std::string key;
  std::string value;
  for (size_t count = draw(2) == 0 ? draw(20) : draw(500); count > 0; --count) {
    mutate(key, key_size + draw(size_spread));
    mutate(value, value_size + draw(size_spread));
    const auto kind = static_cast<EntryKind>(draw(6));
    const bool has_value = kind != EntryKind::kDelete && kind != EntryKind::kLookup;
    AppendEntry({key, has_value ? value : "", draw(100000), kind}, packed);
  }
  return packed;
}

std::string EncodeBlock(std::string_view packed, BlockEncoder& encoder) {
  std::string block;
  encoder.EncodeBlock(ListEntries(packed), block);
  return block;
}

// Returns the size of the block.
size_t ExpectRoundTrip(std::string_view packed, BlockEncoder& encoder, BlockDecoder& decoder) {
  // Exact allocations let ASan detect any access beyond them.
  const std::vector<char> input(packed.begin(), packed.end());
  const std::vector<char> block(std::from_range,
                                EncodeBlock({input.data(), input.size()}, encoder));
  EXPECT_EQ(decoder.DecodeKeys({block.data(), block.size()}), Status::OK());
  for (const size_t byte_count : {1, 9, 30}) {
    EXPECT_EQ(decoder.DecodeValuePrefixes(byte_count), Status::OK());
    for (size_t index = 0; const Entry entry : EntryRange(packed)) {
      EXPECT_EQ(decoder.GetEntry(index++).value.substr(0, byte_count),
                entry.value.substr(0, byte_count));
    }
  }
  const Status status = decoder.DecodeValues();
  EXPECT_EQ(status, Status::OK());
  std::string decoded;
  if (status.ok()) decoder.AppendEntries(decoded);
  EXPECT_TRUE(decoded == packed);
  return block.size();
}

size_t ExpectRoundTrip(std::string_view packed) {
  BlockEncoder encoder;
  BlockDecoder decoder;
  return ExpectRoundTrip(packed, encoder, decoder);
}

// Returns the bits per entry of 1,000 inserts with the value `make_value(random)`.
template <typename MakeValue>
double MeasureValueBits(MakeValue make_value) {
  SeededRandom random(3);
  std::string packed;
  for (size_t row = 0; row < 1000; ++row) AppendEntry({"key", make_value(random), 0}, packed);
  return 8.0 * ExpectRoundTrip(packed) / 1000;
}

template <typename Number>
std::string EncodeNumber(Number number) {
  std::string bytes;
  AppendNumber(number, bytes);
  return bytes;
}

// Returns values with nulls that are all different, or that repeat with `choices`.
ArrayPointer GenerateTableColumn(const TypePointer& type, const arrow::Int64Array& choices,
                                 bool has_nulls, std::mt19937_64& random) {
  ArrayPointer column = GenerateColumn(type, choices.length(), has_nulls, random);
  if (random() % 3 == 0) return column;
  const auto builder = *arrow::MakeBuilder(type);
  const int64_t divisor = random() % 2 == 0 ? 1 : 1 + static_cast<int64_t>(random() % 20);
  for (const std::optional<int64_t> choice : choices) {
    BUFTREE_CHECK(builder->AppendArraySlice(*column->data(), choice.value_or(0) / divisor, 1).ok());
  }
  return *builder->Finish();
}

// Returns the sorted inserts and deletes of a table with random columns.
std::string GenerateTable(uint32_t table_id, std::mt19937_64& random) {
  std::vector<std::string> type_names = GetKeyTypeNames();
  type_names.insert(type_names.end(), 8, "string");
  const size_t key_type_count = type_names.size();
  type_names.insert(type_names.end(), {"float32", "float64"});
  const size_t row_count = 1 + (random() % (random() % 4 == 0 ? 20 : 300));
  std::vector<int64_t> choices(row_count);
  std::ranges::generate(choices, [&] { return random() % (1 + (random() % row_count)); });
  const arrow::Int64Array choice_array(std::ssize(choices), arrow::Buffer::Wrap(choices));
  const size_t key_count = 1 + (random() % 3);
  std::vector<std::string> key_names;
  arrow::FieldVector fields;
  arrow::ArrayVector columns;
  for (size_t index = 0, count = key_count + (random() % 12); index < count; ++index) {
    const bool is_key = index < key_count;
    const TypePointer type =
        *ParseTypeName(type_names[random() % (is_key ? key_type_count : type_names.size())]);
    fields.push_back(arrow::field(std::format("column{}", index), type));
    if (is_key) key_names.push_back(fields.back()->name());
    columns.push_back(
        GenerateTableColumn(type, choice_array, !is_key && random() % 2 == 0, random));
  }
  const auto rows = arrow::RecordBatch::Make(arrow::schema(fields), std::ssize(choices), columns);
  BatchEncoder encoder(
      table_id, std::make_shared<TableSchema>(*TableSchema::Infer(*rows->schema(), key_names)));
  PackedOperations operations;
  for (int64_t row = 0; row < rows->num_rows();) row = *encoder.EncodeRows(*rows, row, operations);
  std::string sorted;
  for (const uint32_t offset : SortEntryOffsets(operations.updates)) {
    const Entry entry = ReadEntry(&operations.updates[offset]);
    AppendEntry(random() % 10 == 0 ? Entry{entry.key, "", entry.stamp, EntryKind::kDelete} : entry,
                sorted);
  }
  return sorted;
}

// Appends the entries again, with the longer prefix of a striped key in place of the table id.
void AppendStripedCopies(std::string& packed) {
  const std::string original = packed;
  for (Entry entry : EntryRange(original)) {
    const std::string key = std::string("\x80\0\0\1\0\0\0\7\0\3", 10).append(entry.key.substr(4));
    entry.key = key;
    AppendEntry(entry, packed);
  }
}

std::string MakeTextEntries() {
  std::string packed;
  for (size_t index = 0; index < 300; ++index) {
    const std::string value = std::string(index % 23, '>') + "payment declined by the card issuer";
    AppendEntry({"key", value, 0}, packed);
  }
  return packed;
}

TEST(BlockTest, RoundTripsEveryKindAndShape) {
  SeededRandom random(1);
  BlockEncoder encoder;
  BlockDecoder decoder;
  for (int iteration = 0; iteration < 500; ++iteration) {
    const std::string packed = MakeEntries(random);
    const std::string block = EncodeBlock(packed, encoder);
    EXPECT_EQ(GetBlockSize(block + "next").ValueOrDie(), block.size());
    ASSERT_TRUE(decoder.Decode(block).ok());
    std::string decoded;
    decoder.AppendEntries(decoded);
    ASSERT_TRUE(decoded == packed);
  }
}

TEST(BlockTest, RoundTripsTablesOfEveryType) {
  std::mt19937_64 random(1);
  BlockEncoder encoder;
  BlockDecoder decoder;
  for (int iteration = 0; iteration < 300 && !HasFailure(); ++iteration) {
    std::string packed = GenerateTable(1, random);
    ExpectRoundTrip(packed);
    if (iteration % 3 == 1) packed += GenerateTable(2, random);
    if (iteration % 3 == 2) AppendStripedCopies(packed);
    ExpectRoundTrip(packed, encoder, decoder);
  }
}

TEST(BlockTest, HasTheSameBytesWithAndWithoutAvx512) {
  if (!avx512::IsSupported()) GTEST_SKIP() << "the other tests run without AVX-512";
  SeededRandom random(2);
  std::mt19937_64 table_random(2);
  for (size_t iteration = 0; iteration < 600 && !HasFailure(); ++iteration) {
    std::string alphabet_entries;
    for (size_t row = 0; row <= iteration; ++row) {
      std::string value(4, '\0');
      for (char& symbol : value)
        symbol = static_cast<char>(3 * (random.Generate() % (2 + (iteration % 63))));
      AppendEntry({"key", value, 0}, alphabet_entries);
    }
    for (const std::string& packed :
         {MakeEntries(random), GenerateTable(1, table_random), alphabet_entries}) {
      std::vector<std::string> blocks;
      for (const bool is_enabled : {false, true}) {
        avx512::is_enabled = is_enabled;
        ExpectRoundTrip(packed);
        BlockEncoder encoder;
        blocks.push_back(EncodeBlock(packed, encoder));
      }
      EXPECT_TRUE(blocks[0] == blocks[1]) << "iteration " << iteration;
    }
  }
}

TEST(BlockTest, RoundTripsTextAtEveryRowCountAndWithAnyByteChanged) {
  SeededRandom random(1);
  BlockEncoder encoder;
  BlockDecoder decoder;
  for (size_t row_count = 0; row_count < 300 && !HasFailure(); ++row_count) {
    for (std::string packed : {MakePayments(row_count), MakeNumberQueries(row_count)}) {
      ExpectRoundTrip(packed, encoder, decoder);
      if (row_count == 0) continue;
      // The structure that the encoder has found now holds for all entries but one.
      const Entry entry = ReadEntry(ListEntries(packed)[random.GenerateBelow(row_count)]);
      const size_t offset = entry.key.data() - packed.data();
      packed[offset + random.GenerateBelow(entry.key.size() + entry.value.size())] =
          static_cast<char>(random.Generate());
      ExpectRoundTrip(packed, encoder, decoder);
      ExpectRoundTrip(packed);
    }
  }
}

TEST(BlockTest, RoundTripsTheLargestEntries) {
  SeededRandom random(1);
  const std::string key = random.GenerateString(kMaxEncodedKeyBytes);
  for (const std::string& value :
       {random.GenerateString(kMaxInsertedValueBytes), std::string(kMaxInsertedValueBytes, '\0'),
        random.GenerateString(kMaxEncodedValueBytes), std::string(kMaxEncodedValueBytes, '\0')}) {
    std::string packed;
    for (size_t count = 0; count < kMaxBlockPackedBytes / value.size(); ++count) {
      AppendEntry({key, std::string_view(value).substr(count / 2), count}, packed);
      ExpectRoundTrip(packed);
      ExpectRoundTrip(MakePayments(100) + packed);
    }
  }
  std::string empty_entries;
  while (empty_entries.size() < kMaxBlockPackedBytes) AppendEntry({}, empty_entries);
  ExpectRoundTrip(empty_entries);
}

TEST(BlockTest, RoundTripsLongLengthsAndManyStrings) {
  SeededRandom random(1);
  for (const size_t string_count : {1, 2, 255, 256}) {
    for (const bool has_redundant_length : {false, true}) {
      std::string packed;
      for (size_t row = 0; row < 20; ++row) {
        std::string value;
        for (size_t column = 0; column < string_count; ++column) {
          const uint32_t length = column == 0 ? 245 + row : random.GenerateBelow(3);
          const bool is_long = length >= 255 || (has_redundant_length && row == 3);
          value +=
              is_long ? "\xff" + EncodeNumber(length) : std::string(1, static_cast<char>(length));
          value += GenerateText(random, "xyz", length);
        }
        AppendEntry({"key", value, row}, packed);
      }
      ExpectRoundTrip(packed);
    }
  }
}

TEST(BlockTest, RoundTripsExtremeNumbersAmongDecimalOnes) {
  using Limits = std::numeric_limits<double>;
  std::vector<uint64_t> extremes = {0, 1, INT64_MAX, uint64_t{1} << 63, UINT64_MAX};
  for (const double number : {Limits::quiet_NaN(), Limits::signaling_NaN(), Limits::infinity(),
                              Limits::max(), -1e11, 0.1 + 0.2}) {
    extremes.push_back(std::bit_cast<uint64_t>(number));
  }
  for (const uint64_t extreme : extremes) {
    std::string packed;
    for (int64_t row = 0; row < 100; ++row) {
      const auto encode = [&](auto number) {
        return row == 43 ? EncodeNumber(extreme) : EncodeNumber(number);
      };
      const int64_t number = (row - 50) * 1'234'567;
      AppendEntry({encode(std::byteswap((number * 1000) ^ INT64_MIN)),
                   encode(static_cast<double>(number) / 100) + encode(number * 1'000'000), 0},
                  packed);
    }
    ExpectRoundTrip(packed);
  }
}

TEST(BlockTest, PacksAlphabetsFromDigitsToBase64) {
  for (size_t size = 10; size <= 64; ++size) {
    std::string alphabet;
    for (size_t index = 0; index < size; ++index)
      alphabet.push_back(static_cast<char>(127 - (2 * index)));
    const double symbol_bits = size > 32 && size <= 40 ? 16.0 / 3 : std::ceil(std::log2(size));
    EXPECT_LT(
        MeasureValueBits([&](SeededRandom& random) { return GenerateText(random, alphabet, 20); }),
        (20 * symbol_bits) + 2)
        << size;
  }
}

TEST(BlockTest, StoresOnlyTheDigitsOfDecimalNumbers) {
  const auto draw = [](SeededRandom& random) {
    return static_cast<int64_t>(random.GenerateBelow(1 << 20)) - 1000;
  };
  EXPECT_LT(MeasureValueBits([&](auto& random) { return EncodeNumber(draw(random) / 1e4); }), 21);
  EXPECT_LT(MeasureValueBits([&](auto& random) { return EncodeNumber(draw(random) * 1'000'000); }),
            21);
}

TEST(BlockTest, StoresOnlyTheDifferencesOfSortedKeys) {
  std::string packed;
  for (uint64_t number = 0; number < 1000; ++number) {
    AppendEntry({"table" + EncodeNumber(std::byteswap(number * 7)), "", 0}, packed);
  }
  EXPECT_LT(ExpectRoundTrip(packed), 100);
}

TEST(BlockTest, StoresTheColumnsOfACustomerOnce) {
  // A payment has 22 random bytes, of which 1.5 are its stamp and 0.7 its customer.
  EXPECT_LT(ExpectRoundTrip(MakePayments(2000)), 2000 * 24);
}

TEST(BlockTest, DecodesValuesAfterOtherBlocks) {
  const std::string packed = MakePayments(200);
  BlockEncoder encoder;
  const std::string block = EncodeBlock(packed, encoder);
  BlockDecoder decoder;
  ASSERT_EQ(decoder.DecodeKeys(block), Status::OK());
  const Entry last_entry = decoder.GetEntry(199);
  ExpectRoundTrip(MakePayments(500));
  ASSERT_EQ(decoder.DecodeValues(), Status::OK());
  EXPECT_TRUE(last_entry == ReadEntry(ListEntries(packed).back()));
}

TEST(BlockTest, CompressesText) {
  const std::string packed = MakeTextEntries();
  BlockEncoder encoder;
  for (int index = 0; index < 10; ++index) {
    EXPECT_LT(EncodeBlock(packed, encoder).size(), packed.size() / 10);
  }
}

TEST(BlockTest, ChangesItsMethodWhenTheEntriesChange) {
  std::string numbers;
  for (uint64_t number = 0; number < 300; ++number) {
    AppendEntry({"key", EncodeRangeValue({"unchanging bytes", number}), 0}, numbers);
  }
  BlockEncoder encoder;
  for (int index = 0; index < 30; ++index) EncodeBlock(numbers, encoder);
  const std::string text = MakeTextEntries();
  EXPECT_LT(EncodeBlock(text, encoder).size(), text.size() / 10);
}

TEST(BlockTest, RejectsCorruptionAndSurvivesItBehindTheChecksum) {
  SeededRandom random(2);
  BlockDecoder decoder;
  for (int iteration = 0; iteration < 150; ++iteration) {
    BlockEncoder encoder;
    const std::string original = EncodeBlock(
        iteration % 3 == 0 ? MakePayments(iteration + 1) : MakeEntries(random), encoder);
    EXPECT_TRUE(IsCorruption(decoder.Decode(original.substr(0, original.size() - 1))));
    for (int attempt = 0; attempt < 100; ++attempt) {
      std::string block = original;
      const size_t bound = attempt % 2 == 0 ? block.size() : std::min<size_t>(block.size(), 100);
      block[random.Generate() % bound] ^= static_cast<char>(1 << (random.Generate() % 8));
      ASSERT_TRUE(IsCorruption(decoder.Decode(block)));
      const uint64_t checksum = XXH3_64bits(block.data(), block.size() - sizeof checksum);
      std::memcpy(&block[block.size() - sizeof checksum], &checksum, sizeof checksum);
      const Status status = decoder.Decode(block);
      ASSERT_TRUE(status.ok() || IsCorruption(status));
      if (!status.ok()) continue;
      std::string decoded;
      decoder.AppendEntries(decoded);
      EXPECT_EQ(decoded.size(), decoder.GetPackedBytes());
    }
  }
}

}  // namespace
}  // namespace buftree
