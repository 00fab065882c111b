#include "round/entry_transfer.h"

#include <string>

#include <gtest/gtest.h>

#include "block/entry.h"
#include "round/entry_differences.h"
#include "sim_runtime/random.h"

namespace buftree {
namespace {

// Inserts with `size_count` value sizes and deletes. Each value differs from the last in two bytes.
std::string MakeEntries(SeededRandom& random, size_t entry_count, size_t value_size,
                        size_t size_count) {
  std::string value = random.GenerateString(value_size + size_count);
  std::string packed;
  for (size_t index = 0; index < entry_count; ++index) {
    const std::string key = "key" + std::to_string(100'000 + index);
    if (random.GenerateBool(0.3)) {
      AppendEntry({key, "", index, EntryKind::kDelete}, packed);
      continue;
    }
    for (int count = 0; count < 2; ++count) ++value[random.GenerateBelow(value.size())];
    AppendEntry(
        {key, std::string_view(value).substr(0, value_size + random.GenerateBelow(size_count)),
         index, EntryKind::kInsert},
        packed);
  }
  return packed;
}

TEST(EntryTransferTest, OnlyALoopbackClusterWithoutRoutingSendsResultsUncompressed) {
  ControlState state;
  for (const char* address : {"127.0.0.1:7100", "localhost:7100", "[::1]:7100"}) {
    EXPECT_FALSE(CompressesEntries(state, address)) << address;
  }
  EXPECT_TRUE(CompressesEntries(state, "db1:7100"));
  state.cluster.set_group_size(4);
  EXPECT_TRUE(CompressesEntries(state, "127.0.0.1:7100"));
}

TEST(EntryTransferTest, MachinesDifferByHostAndNotByPort) {
  EXPECT_TRUE(IsSameMachine("[fd00::1]:7100", "[fd00::1]:7101"));
  EXPECT_FALSE(IsSameMachine("[fd00::1]:7100", "[fd00::2]:7100"));
}

TEST(EntryTransferTest, EntriesOfEverySizeSurviveCompression) {
  SeededRandom random(1);
  for (size_t value_size = 0; value_size < 200; ++value_size) {
    for (const size_t size_count : {1, 2, 50}) {
      const std::string packed =
          MakeEntries(random, random.GenerateBelow(60), value_size, size_count);
      const Bytes payload = EncodePayload(packed, true);
      EXPECT_EQ(GetPackedBytes(payload, true), packed.size());
      ASSERT_EQ(ViewBytes(DecodePayload(payload, true).ValueOrDie()), packed);
    }
  }
}

TEST(EntryTransferTest, EqualAndVaryingSizesAreBothCompressed) {
  SeededRandom random(1);
  for (const size_t size_count : {1, 50}) {
    const std::string packed = MakeEntries(random, 1000, 120, size_count);
    EXPECT_EQ(HasRepeatedSizes(packed), size_count == 1);
    EXPECT_LT(EncodePayload(packed, true)->size(), packed.size() / 2);
  }
}

TEST(EntryTransferTest, DifferencesOfEntriesWithNewSizesFitTheirBound) {
  std::string packed;
  for (size_t index = 0; index < 3000; ++index) {
    AppendEntry({std::string(index % 3, 'k'), "", index, EntryKind::kDelete}, packed);
  }
  std::string encoded(2 * packed.size(), '\0');
  EXPECT_LE(EncodeDifferences(packed, encoded.data()) + kDifferencePaddingBytes,
            GetMaxDifferenceBytes(packed.size()));
}

TEST(EntryTransferTest, TruncatedPayloadIsCorrupt) {
  SeededRandom random(1);
  const std::string payload = EncodePayload(MakeEntries(random, 20, 70, 1), true)->ToString();
  for (size_t size = 1; size < payload.size(); ++size) {
    EXPECT_TRUE(IsCorruption(DecodePayload(MakeBytes(payload.substr(0, size)), true).status()));
  }
}

TEST(EntryTransferTest, AlteredPayloadIsCorruptOrHasItsClaimedSize) {
  SeededRandom random(1);
  const std::string payload = EncodePayload(MakeEntries(random, 20, 70, 1), true)->ToString();
  for (int count = 0; count < 20'000; ++count) {
    std::string altered = payload;
    altered[random.GenerateBelow(altered.size())] = static_cast<char>(random.Generate());
    const Bytes bytes = MakeBytes(std::move(altered));
    const Result<Bytes> packed = DecodePayload(bytes, true);
    ASSERT_TRUE(packed.ok() ? (*packed)->size() == static_cast<int64_t>(GetPackedBytes(bytes, true))
                            : IsCorruption(packed.status()));
  }
}

}  // namespace
}  // namespace buftree
