#include "io/atomic_file.h"

#include <gtest/gtest.h>

#include "sim_runtime/simulated_file_system.h"

namespace buftree {
namespace {

TEST(AtomicFileTest, DistinguishesAbsentFromEmpty) {
  SimulatedFileSystem disk;
  EXPECT_EQ(*ReadAtomicFile(disk, "state"), std::nullopt);
  ASSERT_TRUE(WriteAtomicFile(disk, "state", "").ok());
  EXPECT_EQ(*ReadAtomicFile(disk, "state"), "");
}

TEST(AtomicFileTest, PowerLossAtAnyStepLeavesOldOrNewContents) {
  const std::string old_contents(5000, 'o');
  const std::string new_contents(20'000, 'n');
  for (int seed = 0; seed < 300; ++seed) {
    SimulatedFileSystem disk(seed);
    ASSERT_TRUE(WriteAtomicFile(disk, "state", old_contents).ok());
    disk.InterruptAfter(seed % 6);
    const bool is_replaced = WriteAtomicFile(disk, "state", new_contents).ok();
    disk.LosePower();
    const auto contents = ReadAtomicFile(disk, "state").ValueOrDie();
    EXPECT_TRUE(contents == new_contents || (!is_replaced && contents == old_contents)) << seed;
  }
}

TEST(AtomicFileTest, FullDiskKeepsTheOldContents) {
  SimulatedFileSystem disk;
  ASSERT_TRUE(WriteAtomicFile(disk, "state", "old").ok());
  disk.SetCapacity(disk.GetUsedBytes());
  EXPECT_TRUE(IsDiskFull(WriteAtomicFile(disk, "state", "new")));
  EXPECT_EQ(*ReadAtomicFile(disk, "state"), "old");
}

TEST(AtomicFileTest, DetectsEveryFlippedBit) {
  constexpr int kStoredBitCount = 8 * (24 + 8);
  SimulatedFileSystem disk;
  for (int bit = 0; bit < kStoredBitCount; ++bit) {
    ASSERT_TRUE(WriteAtomicFile(disk, "state", "contents").ok());
    disk.FlipBit("state", bit / 8, bit % 8);
    EXPECT_TRUE(IsCorruption(ReadAtomicFile(disk, "state").status())) << bit;
  }
}

}  // namespace
}  // namespace buftree
