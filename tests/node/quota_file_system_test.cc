#include "node/quota_file_system.h"

#include <chrono>

#include "node/replica_fixture.h"

namespace buftree {
namespace {

using QuotaFileSystemTest = ReplicaFixture;

TEST_F(QuotaFileSystemTest, LackOfInodesMakesTheDiskFullButNoSmaller) {
  SimulatedFileSystem disk;
  disk.SetCapacity(kGiB);
  QuotaFileSystem file_system(disk);
  TaskScope probes(runtime_);
  probes.Spawn(file_system.RunProbes(runtime_, kMiB, [] { return uint64_t{kMiB}; }));
  disk.RefuseNewFiles();
  ASSERT_TRUE(IsDiskFull(file_system.CreateFile("log").status()));
  simulator_.RunFor(std::chrono::seconds(5));
  const DiskSpace space = file_system.GetDiskSpace().ValueOrDie();
  EXPECT_EQ(space.available_bytes, 0);
  EXPECT_EQ(space.capacity_bytes, kGiB);
}

}  // namespace
}  // namespace buftree
