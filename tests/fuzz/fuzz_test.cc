#include <algorithm>
#include <array>
#include <cstring>
#include <iterator>

#include <gtest/gtest.h>

#include "fuzz/fuzz_targets.h"
#include "sim_runtime/random.h"

namespace buftree {
namespace {

constexpr int kMutationCount = 10'000;

void MutateInput(SeededRandom& random, std::string& input) {
  static constexpr std::array<uint64_t, 6> kExtremes = {0,          1,         0x80,
                                                        0x7fffffff, INT64_MAX, UINT64_MAX};
  if (input.empty()) return;
  // Headers are at the start.
  const size_t offset = random.GenerateBelow(1 + random.GenerateBelow(input.size()));
  const size_t size = std::min(size_t{1} << random.GenerateBelow(4), input.size() - offset);
  const uint64_t choice = random.GenerateBelow(16);
  if (choice == 0) {
    input.resize(offset);
  } else if (choice == 1) {
    input.erase(offset, size);
  } else if (choice < 6) {
    std::memcpy(&input[offset], &kExtremes[random.GenerateBelow(kExtremes.size())], size);
  } else {
    input[offset] = static_cast<char>(input[offset] ^ (1 << random.GenerateBelow(8)));
  }
}

class FuzzTest : public testing::TestWithParam<size_t> {};

INSTANTIATE_TEST_SUITE_P(Parsers, FuzzTest, testing::Range(size_t{0}, GetFuzzTargets().size()),
                         [](const auto& entry) { return GetFuzzTargets()[entry.param].name; });

TEST_P(FuzzTest, MutatedInputsAreParsedOrRejected) {
  const FuzzTarget& target = GetFuzzTargets()[GetParam()];
  const std::vector<std::string> seeds = target.make_seeds();
  for (const std::string& seed : seeds) ASSERT_EQ(target.parse(seed), Status::OK());

  SeededRandom random(1);
  int accepted_count = 0;
  for (int iteration = 0; iteration < kMutationCount; ++iteration) {
    std::string input = seeds[random.GenerateBelow(seeds.size())];
    for (uint64_t count = random.GenerateBetween(1, 4); count > 0; --count) {
      MutateInput(random, input);
    }
    // An exact allocation lets ASan detect a read just beyond the input.
    const std::vector<char> exact(input.begin(), input.end());
    const Status status = target.parse({exact.data(), exact.size()});
    ASSERT_TRUE(status.ok() || status.IsInvalid() || IsCorruption(status) ||
                status.IsNotImplemented())
        << status;
    accepted_count += status.ok() && !std::ranges::contains(seeds, input) ? 1 : 0;
  }
  // Otherwise a checksum hides the parser from the mutations.
  EXPECT_GT(accepted_count, kMutationCount / 200);
  EXPECT_LT(accepted_count, kMutationCount);
}

// Reaches what random mutations rarely do, such as the length of the view in a null slot.
TEST(UploadFuzzTest, EachWordOfEachLayoutMayBeNegative) {
  constexpr int32_t kWord = -100'000;
  std::vector<std::string> seeds = MakeUploadSeeds();
  std::ranges::move(MakeUploadLayoutSeeds(), std::back_inserter(seeds));
  for (const std::string& seed : seeds) {
    for (size_t offset = 0; offset + sizeof kWord <= seed.size(); offset += sizeof kWord) {
      std::string input = seed;
      std::memcpy(&input[offset], &kWord, sizeof kWord);
      const Status status = ParseUpload(input);
      ASSERT_TRUE(status.ok() || status.IsInvalid()) << status;
    }
  }
}

}  // namespace
}  // namespace buftree
