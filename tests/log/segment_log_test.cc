#include "log/segment_log.h"

#include <algorithm>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim_runtime/simulated_file_system.h"
#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr size_t kHeaderBytes = 40;

// The contents are a function of the id, whose index is their size.
SegmentId MakeId(uint64_t number, size_t size) { return {number, static_cast<uint32_t>(size)}; }
std::string MakeContents(SegmentId id) {
  return SeededRandom(id.upload_id).GenerateString(id.index);
}

// A process that holds a log, on a disk that outlives it.
class LogHarness {
 public:
  explicit LogHarness(uint64_t seed = 1) : simulator(seed), disk(seed) { Restart(); }
  ~LogHarness() { Kill(); }

  void Restart() {
    Kill();
    disk.CrashProcess();
    runtime.emplace(simulator, SimulatedRuntimeOptions{.on_crash = [](const Status&) {}});
    log = SegmentLog::Open(*runtime, disk).ValueOrDie();
    scope_.emplace(*runtime);
  }

  void RestartAfterPowerLoss() {
    disk.LosePower();
    Restart();
  }

  void StartAppend(SegmentId id, bool holds_queries = false) {
    scope_->Spawn(AppendAndRecord(id, holds_queries));
  }

  Status Append(SegmentId id, const std::string& contents, bool holds_queries = false) {
    return simulator.RunTask(*scope_, log->AppendSegment(id, holds_queries, MakeBytes(contents)));
  }
  Status Append(SegmentId id) { return Append(id, MakeContents(id)); }

  void Purge(std::vector<SegmentId> ids) {
    scope_->Spawn(log->PurgeSegments(std::move(ids)));
    simulator.RunFor(1s);
  }

  void StartRead(SegmentId id) { scope_->Spawn(ReadAndRecord(id)); }

  Status Verify(SegmentId id) { return simulator.RunTask(*scope_, ReadAndCompare(id)); }

  Simulator simulator;
  SimulatedFileSystem disk;
  std::optional<SimulatedRuntime> runtime;
  std::unique_ptr<SegmentLog> log;
  std::set<SegmentId> acknowledged_ids;
  size_t acknowledgement_count = 0;
  size_t verified_count = 0;

 private:
  void Kill() {
    if (runtime) runtime->Kill();
    scope_.reset();
    log.reset();
  }

  Task<> AppendAndRecord(SegmentId id, bool holds_queries) {
    const Status status =
        co_await log->AppendSegment(id, holds_queries, MakeBytes(MakeContents(id)));
    EXPECT_TRUE(status.ok() || IsDiskFull(status));
    if (!status.ok()) co_return;
    acknowledged_ids.insert(id);
    ++acknowledgement_count;
  }

  Task<Status> ReadAndCompare(SegmentId id) {
    BUFTREE_CO_ASSIGN(const Bytes contents, co_await log->ReadSegment(id, IoPriority::kForeground));
    EXPECT_TRUE(ViewBytes(contents) == MakeContents(id));
    co_return Status::OK();
  }

  Task<> ReadAndRecord(SegmentId id) {
    if ((co_await ReadAndCompare(id)).ok()) ++verified_count;
  }

  std::optional<TaskScope> scope_;
};

class SegmentLogTest : public testing::Test, public LogHarness {};

TEST_F(SegmentLogTest, StoresEverySizeAcrossPowerLoss) {
  std::vector<SegmentId> ids;
  for (const size_t size : {size_t{0}, size_t{1}, kIoAlignment - kHeaderBytes, kMiB - kHeaderBytes,
                            kMiB - kHeaderBytes - 3, kMiB, 9 * kMiB, 9 * kMiB, size_t{100}}) {
    ids.push_back(MakeId(ids.size(), size));
    ASSERT_TRUE(Append(ids.back()).ok());
    EXPECT_TRUE(Verify(ids.back()).ok());
  }
  RestartAfterPowerLoss();
  EXPECT_EQ(log->ListSegments(), ids);
  for (const SegmentId id : ids) EXPECT_TRUE(Verify(id).ok());
  EXPECT_TRUE(Verify(MakeId(99, 1)).IsKeyError());
  EXPECT_EQ(log->GetDiskBytes(), disk.GetUsedBytes());
}

TEST_F(SegmentLogTest, PurgeFreesPagesOfASharedFileAndKeepsItsOrigin) {
  const SegmentOrigin origin{.cluster_id = 1, .index = 7};
  log->SetOrigin({.cluster_id = 1});
  ASSERT_TRUE(Append(MakeId(1, kMiB)).ok());
  ASSERT_TRUE(Append(MakeId(2, 100)).ok());
  log->SetOrigin(origin);
  ASSERT_TRUE(Append(MakeId(3, kMiB)).ok());
  const uint64_t used_bytes = disk.GetUsedBytes();
  Purge({MakeId(1, kMiB), MakeId(3, kMiB)});
  EXPECT_EQ(disk.GetUsedBytes(), used_bytes - (2 * kMiB));
  Restart();
  EXPECT_THAT(log->ListSegments(), ElementsAre(MakeId(2, 100)));
  EXPECT_THAT(log->GetRecoveredOrigins(), ElementsAre(origin));
}

TEST_F(SegmentLogTest, PurgeDamagesNoSegmentThatRecoveryFinds) {
  SeededRandom random(1);
  std::vector<SegmentId> kept_ids;
  for (uint64_t number = 0; number < 600;) {
    std::vector<SegmentId> purged_ids;
    for (int index = 0; index < 60; ++index) {
      const SegmentId id =
          MakeId(++number, random.GenerateBelow(size_t{8} << random.GenerateBelow(14)));
      (random.GenerateBelow(3) == 0 ? kept_ids : purged_ids).push_back(id);
      StartAppend(id);
      // Ends the group.
      if (random.GenerateBelow(3) == 0) simulator.RunFor(1s);
    }
    simulator.RunFor(1s);
    Purge(purged_ids);
    if (number % 120 != 0) continue;
    Restart();
    EXPECT_TRUE(std::ranges::includes(log->ListSegments(), kept_ids));
    for (const SegmentId id : log->ListSegments()) EXPECT_EQ(Verify(id), Status::OK());
  }
}

TEST_F(SegmentLogTest, TinySegmentsShareWritesAndReads) {
  constexpr size_t kSegmentCount = 5000;
  for (size_t number = 0; number < kSegmentCount; ++number) StartAppend(MakeId(number, 100));
  EXPECT_EQ(log->GetQueuedBytes(), kSegmentCount * 100);
  EXPECT_FALSE(log->HasSegment(MakeId(0, 100)));
  simulator.RunFor(1s);
  EXPECT_EQ(acknowledgement_count, kSegmentCount);
  EXPECT_EQ(log->GetQueuedBytes(), 0);
  EXPECT_EQ(disk.GetCounters().write_count, 1);
  EXPECT_EQ(disk.GetSyncCount(), 1);

  for (size_t number = kSegmentCount; number > 0; --number) StartRead(MakeId(number - 1, 100));
  simulator.RunFor(1s);
  EXPECT_EQ(verified_count, kSegmentCount);
  EXPECT_LE(disk.GetCounters().read_count, 5);
}

TEST_F(SegmentLogTest, RepeatedAppendIsWrittenOnce) {
  const SegmentId id = MakeId(1, 3000);
  StartAppend(id);
  StartAppend(id);
  simulator.RunFor(1s);
  StartAppend(id);
  EXPECT_EQ(acknowledgement_count, 3);
  EXPECT_EQ(disk.GetCounters().written_bytes, kIoAlignment);
}

TEST_F(SegmentLogTest, RecoveryReadsLittleOfALogOfLargeSegments) {
  for (int number = 0; number < 12; ++number) ASSERT_TRUE(Append(MakeId(number, 3 * kMiB)).ok());
  Restart();
  EXPECT_EQ(log->ListSegments().size(), 12);
  EXPECT_LT(disk.GetCounters().read_bytes, disk.GetUsedBytes() / 5);
}

TEST_F(SegmentLogTest, RecoveryStopsReadingAheadAfterSmallSegments) {
  for (int number = 0; number < 80; ++number) {
    ASSERT_TRUE(Append(MakeId(number, (number % 20 < 5 ? 20 : 200) * kKiB)).ok());
  }
  Restart();
  EXPECT_EQ(log->ListSegments().size(), 80);
  EXPECT_LT(disk.GetCounters().read_bytes, disk.GetUsedBytes() / 2);
}

// A log with one full file, which holds `ids_`.
class FullLogFileTest : public SegmentLogTest {
 protected:
  static constexpr SegmentOrigin kOrigin = {.cluster_id = 1, .index = 7};
  static constexpr size_t kSegmentBytes = 64 * kKiB;

  void SetUp() override {
    log->SetOrigin(kOrigin);
    for (uint64_t number = 0; number < 16 * kMiB / kSegmentBytes; ++number) {
      StartAppend(ids_.emplace_back(MakeId(number, kSegmentBytes)));
    }
    simulator.RunFor(5s);
    ASSERT_EQ(disk.ListFiles()->size(), 1);
  }

  void ExpectRecoveredSegments() {
    EXPECT_EQ(log->ListSegments(), ids_);
    for (const SegmentId id : ids_) EXPECT_EQ(Verify(id), Status::OK());
    EXPECT_THAT(log->GetRecoveredOrigins(), ElementsAre(kOrigin));
  }

  std::vector<SegmentId> ids_;
};

TEST_F(FullLogFileTest, RecoveryReadsOnlyTheIndex) {
  Restart();
  EXPECT_LE(disk.GetCounters().read_bytes, 8 * kIoAlignment);
  ExpectRecoveredSegments();
}

TEST_F(FullLogFileTest, FileIsScannedIfAPageOfItsIndexIsLost) {
  // The index has three pages: with its header, with only entries, and with its trailer.
  for (const uint64_t distance : {2, 3, 1}) {
    const auto file = disk.OpenFile(disk.ListFiles()->front()).ValueOrDie();
    ASSERT_EQ(file->PunchHole(*file->GetSize() - (distance * kIoAlignment), kIoAlignment),
              Status::OK());
    Restart();
    ExpectRecoveredSegments();
  }
}

TEST_F(FullLogFileTest, PurgeRemovesTheIndexOfARecoveredFile) {
  Restart();
  Purge({ids_.begin(), ids_.begin() + 10});
  ids_.erase(ids_.begin(), ids_.begin() + 10);
  RestartAfterPowerLoss();
  for (const SegmentId id : log->ListSegments()) EXPECT_EQ(Verify(id), Status::OK());
  EXPECT_TRUE(std::ranges::includes(log->ListSegments(), ids_));
}

TEST(SegmentLogFaultTest, PurgeDuringTheWriteOfAnIndexDamagesNoRecoveredSegment) {
  const SegmentId purged_id = MakeId(1, 9 * kMiB);
  const SegmentId kept_id = MakeId(2, 8 * kMiB);
  for (int seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    LogHarness harness(seed);
    ASSERT_EQ(harness.Append(purged_id), Status::OK());
    ASSERT_EQ(harness.Append(kept_id), Status::OK());
    harness.disk.InterruptAfter(seed / 3);
    harness.Purge({purged_id});
    if (seed % 3 != 0) harness.disk.LosePower();
    harness.Restart();
    EXPECT_TRUE(harness.log->HasSegment(kept_id));
    for (const SegmentId id : harness.log->ListSegments()) {
      EXPECT_EQ(harness.Verify(id), Status::OK());
    }
  }
}

TEST_F(SegmentLogTest, SpaceReturnsIndependentlyForUpdatesAndQueries) {
  const SegmentId query_id = MakeId(100, 10);
  ASSERT_TRUE(Append(query_id, MakeContents(query_id), /*holds_queries=*/true).ok());
  const uint64_t query_bytes = disk.GetUsedBytes();
  for (int number = 0; number < 8; ++number) ASSERT_TRUE(Append(MakeId(number, 3 * kMiB)).ok());
  for (int number = 0; number < 8; ++number) log->RemoveSegment(MakeId(number, 3 * kMiB));
  simulator.RunFor(2s);
  EXPECT_EQ(disk.GetUsedBytes(), query_bytes);
  log->RemoveSegment(query_id);
  simulator.RunFor(2s);
  EXPECT_EQ(disk.GetUsedBytes(), 0);
  EXPECT_EQ(log->GetDiskBytes(), 0);
  RestartAfterPowerLoss();
  EXPECT_TRUE(log->ListSegments().empty());
}

TEST_F(SegmentLogTest, ReadSurvivesRemovalOfItsFile) {
  const SegmentId id = MakeId(1, kMiB);
  ASSERT_TRUE(Append(id).ok());
  Restart();
  StartRead(id);
  log->RemoveSegment(id);
  simulator.RunFor(1s);
  EXPECT_EQ(verified_count, 1);
  EXPECT_EQ(disk.GetUsedBytes(), 0);
}

TEST_F(SegmentLogTest, FullDiskFailsAppendsUntilSpaceReturns) {
  disk.SetCapacity(3 * kMiB);
  ASSERT_TRUE(Append(MakeId(1, 2 * kMiB)).ok());
  EXPECT_TRUE(IsDiskFull(Append(MakeId(2, 2 * kMiB))));
  EXPECT_TRUE(IsDiskFull(Append(MakeId(2, 2 * kMiB))));
  EXPECT_THAT(log->ListSegments(), ElementsAre(MakeId(1, 2 * kMiB)));
  log->RemoveSegment(MakeId(1, 2 * kMiB));
  simulator.RunFor(1s);
  EXPECT_TRUE(Append(MakeId(2, 2 * kMiB)).ok());
  EXPECT_EQ(disk.ListFiles()->size(), 1);
}

TEST_F(SegmentLogTest, FailedSyncEndsTheProcessWithoutAcknowledging) {
  disk.FailNextSync();
  StartAppend(MakeId(1, 100));
  simulator.RunFor(1s);
  EXPECT_FALSE(runtime->IsAlive());
  EXPECT_EQ(acknowledgement_count, 0);
}

TEST(SegmentLogCorruptionTest, FlippedBitLosesOnlyItsOwnSegment) {
  constexpr size_t kContentsBytes = 24;
  constexpr size_t kRecordBytes = kHeaderBytes + kContentsBytes;
  for (size_t group = 0; group < 3; ++group) {
    for (size_t byte = 0; byte < 2 * kRecordBytes; byte += 3) {
      LogHarness harness;
      for (int number = 0; number < 6; ++number) {
        harness.StartAppend(MakeId(number, kContentsBytes));
        if (number % 2 == 1) harness.simulator.RunFor(1s);
      }
      harness.disk.FlipBit(harness.disk.ListFiles()->front(), group * kIoAlignment + byte,
                           byte % 8);
      harness.Restart();
      for (size_t number = 0; number < 6; ++number) {
        const bool is_intact = number != 2 * group + byte / kRecordBytes;
        EXPECT_EQ(harness.Verify(MakeId(number, kContentsBytes)).ok(), is_intact);
        EXPECT_EQ(harness.log->HasSegment(MakeId(number, kContentsBytes)), is_intact);
      }
    }
  }
}

TEST_F(SegmentLogTest, RecordsInsideADamagedSegmentAreNotRecovered) {
  // The embedded record was written at the same offset of another file.
  LogHarness other(2);
  ASSERT_TRUE(other.Append(MakeId(1, 100)).ok() && other.Append(MakeId(2, 100)).ok());
  const AlignedBuffer pages(2 * kIoAlignment);
  const auto other_file = *other.disk.OpenFile(other.disk.ListFiles()->front());
  ASSERT_TRUE(other_file->Read(0, pages.span(), IoPriority::kLog).ok());

  ASSERT_TRUE(Append({3, 0}, {pages.data() + kHeaderBytes, pages.size() - kHeaderBytes}).ok());
  ASSERT_TRUE(Append(MakeId(4, 100)).ok());
  disk.FlipBit(disk.ListFiles()->front(), 0);
  Restart();
  EXPECT_THAT(log->ListSegments(), ElementsAre(MakeId(4, 100)));
}

TEST(SegmentLogCorruptionTest, RecoveryPrefersTheIntactCopy) {
  for (int seed = 0; seed < 10; ++seed) {
    LogHarness harness(seed);
    const SegmentId id = MakeId(1, 100);
    ASSERT_TRUE(harness.Append(id).ok() && harness.Append(MakeId(2, 100)).ok());
    harness.disk.FlipBit(harness.disk.ListFiles()->front(), kHeaderBytes);
    harness.Restart();
    ASSERT_TRUE(IsCorruption(harness.Verify(id)));
    ASSERT_TRUE(harness.Append(id).ok());
    harness.Restart();
    EXPECT_TRUE(harness.Verify(id).ok());
  }
}

TEST(SegmentLogCorruptionTest, UnreadablePageLosesOnlyItsOwnSegment) {
  for (const bool restarts : {false, true}) {
    for (uint64_t page_index = 0; page_index < 3; ++page_index) {
      LogHarness harness;
      for (int number = 0; number < 3; ++number) {
        ASSERT_TRUE(harness.Append(MakeId(number, 100)).ok());
      }
      harness.disk.FailReads(harness.disk.ListFiles()->front(),
                             {.offset = page_index * kIoAlignment, .size = kIoAlignment});
      if (restarts) harness.Restart();
      for (uint64_t number = 0; number < 3; ++number) {
        EXPECT_EQ(harness.Verify(MakeId(number, 100)).ok(), number != page_index);
        EXPECT_EQ(harness.log->HasSegment(MakeId(number, 100)), number != page_index);
      }
      EXPECT_EQ(harness.log->GetDamageCount(), 1);
    }
  }
}

TEST_F(SegmentLogTest, DamagedSegmentStaysReadableUntilItIsReplacedInAnotherFile) {
  const SegmentId id = MakeId(1, 100);
  ASSERT_TRUE(Append(id).ok());
  const std::string name = disk.ListFiles()->front();
  disk.FailReads(name, {.failure_count = 1});
  EXPECT_TRUE(IsCorruption(Verify(id)));
  simulator.RunFor(10s);
  EXPECT_THAT(log->ListDamagedSegments(), ElementsAre(id));
  EXPECT_TRUE(Verify(id).ok());

  ASSERT_TRUE(Append(id).ok());
  simulator.RunFor(1s);
  EXPECT_TRUE(log->HasSegment(id));
  EXPECT_THAT(*disk.ListFiles(), ElementsAre(testing::Ne(name)));
}

TEST_F(SegmentLogTest, UnreadableFileIsKeptUntilItIsReleased) {
  ASSERT_TRUE(Append(MakeId(1, 100)).ok());
  disk.FailReads(disk.ListFiles()->front());
  Restart();
  simulator.RunFor(10s);
  EXPECT_EQ(disk.ListFiles()->size(), 1);
  log->ReleaseUnreadableFiles();
  simulator.RunFor(1s);
  EXPECT_EQ(disk.ListFiles()->size(), 0);
}

TEST_F(SegmentLogTest, RefusesOtherContentsForAStoredId) {
  const SegmentId id = MakeId(1, 100);
  const std::string other_contents(100, 'x');
  StartAppend(id);
  EXPECT_TRUE(Append(id, other_contents).IsInvalid());
  simulator.RunFor(1s);
  EXPECT_TRUE(Append(id, other_contents).IsInvalid());
  Restart();
  EXPECT_TRUE(Append(id, other_contents).IsInvalid());
  EXPECT_TRUE(Append(id).ok());
  EXPECT_TRUE(Verify(id).ok());
}

TEST_F(SegmentLogTest, RecoversTheOriginOfTheLastAcknowledgedSegment) {
  for (const uint64_t index : {5, 6}) {
    log->SetOrigin({.cluster_id = 7, .index = index, .term = 8});
    ASSERT_TRUE(Append(MakeId(index, 100)).ok());
  }
  RestartAfterPowerLoss();
  EXPECT_THAT(log->GetRecoveredOrigins(),
              ElementsAre(SegmentOrigin{.cluster_id = 7, .index = 6, .term = 8}));
  EXPECT_THAT(log->ListSegments(), ElementsAre(MakeId(5, 100), MakeId(6, 100)));
}

TEST_F(SegmentLogTest, SegmentOfARemovedFileFailsVerification) {
  const SegmentId id = MakeId(1, 100);
  ASSERT_TRUE(Append(id).ok());
  ASSERT_TRUE(disk.RemoveFile(disk.ListFiles()->front()).ok());
  TaskScope scope(*runtime);
  EXPECT_FALSE(simulator.RunTask(scope, log->VerifySegment(id)).ok());
  EXPECT_THAT(log->ListDamagedSegments(), ElementsAre(id));
}

TEST_F(SegmentLogTest, RefusesAnUnknownFormatVersion) {
  ASSERT_TRUE(disk.CreateFile("log-v2-updates-0123456789abcdef").ok());
  EXPECT_TRUE(SegmentLog::Open(*runtime, disk).status().IsNotImplemented());
  EXPECT_EQ(disk.ListFiles()->size(), 1);
}

void RunRandomOperations(LogHarness& harness) {
  SeededRandom& random = harness.simulator.GetRandom();
  for (int step = 0; step < 30 && harness.runtime->IsAlive(); ++step) {
    const uint64_t number = random.GenerateBelow(60);
    const SegmentId id = MakeId(number, number % 20 == 0 ? 300 * kKiB : number * number * 5);
    if (random.GenerateBool(0.6)) {
      harness.StartAppend(id, number % 3 == 0);
    } else if (harness.acknowledged_ids.erase(id) == 1) {
      // Lets a repeated append of `id` report its result before the removal.
      harness.simulator.RunFor({});
      harness.acknowledged_ids.erase(id);
      harness.log->RemoveSegment(id);
    }
    harness.simulator.RunFor(random.GenerateBool(0.05) ? 2s : random.GenerateDuration({}, 2ms));
  }
}

TEST(SegmentLogFaultTest, AcknowledgedSegmentsSurviveCrashesAtAnyStep) {
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    LogHarness harness(seed);
    SeededRandom& random = harness.simulator.GetRandom();
    for (int life = 0; life < 6; ++life) {
      harness.disk.SetCapacity(random.GenerateBool(0.2) ? harness.disk.GetUsedBytes() + kMiB
                                                        : kGiB);
      harness.disk.InterruptAfter(random.GenerateBelow(30));
      if (random.GenerateBool(0.1)) harness.disk.FailNextSync();
      RunRandomOperations(harness);
      if (random.GenerateBool(0.5)) harness.disk.LosePower();
      harness.Restart();
      for (const SegmentId id : harness.acknowledged_ids) ASSERT_TRUE(harness.log->HasSegment(id));
      // Whatever recovery reports must be intact, and durable from now on.
      for (const SegmentId id : harness.log->ListSegments()) {
        ASSERT_TRUE(harness.Verify(id).ok());
        harness.acknowledged_ids.insert(id);
      }
    }
  }
}

}  // namespace
}  // namespace buftree
