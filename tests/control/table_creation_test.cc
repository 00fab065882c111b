#include <gmock/gmock.h>

#include "control_log_fixture.h"

namespace buftree {
namespace {

using TableCreationTest = ControlLogTest;

TEST_F(TableCreationTest, SequencesOfADroppedTableCannotBeExported) {
  const uint64_t first_sequence = SubmitBatch(0).sequence();
  const uint64_t last_sequence = SubmitBatch(0).sequence();
  ASSERT_EQ(DropTable(kTable), Status::OK());
  ReloadSnapshot();
  ASSERT_EQ(CreateTable(kTable), Status::OK());
  for (const uint64_t sequence : {first_sequence, last_sequence}) {
    const Status status = GetStatus(BeginExport(0, sequence));
    EXPECT_TRUE(status.IsInvalid());
    EXPECT_THAT(status.message(), testing::HasSubstr("created again, after sequence"));
  }
  EXPECT_EQ(GetStatus(BeginExport(0)), Status::OK());
  EXPECT_EQ(GetStatus(BeginExport(0, SubmitBatch(0).sequence())), Status::OK());
}

TEST_F(TableCreationTest, AnEmptyTableCanBeExportedAtItsCreation) {
  EXPECT_EQ(GetStatus(BeginExport(0, 0)), Status::OK());
}

TEST_F(TableCreationTest, EntriesOfVersion2KeepTheirEffect) {
  entry_version_ = 2;
  const uint64_t sequence = SubmitBatch(0).sequence();
  ASSERT_EQ(DropTable(kTable), Status::OK());
  ASSERT_EQ(CreateTable(kTable, std::string(2 * kMiB, ' ')), Status::OK());
  const wire::Outcome outcome = BeginExport(0, sequence);
  ASSERT_EQ(GetStatus(outcome), Status::OK());
  EXPECT_EQ(state_.exports.at(outcome.request_id()).expiry_time(), 0);
  EXPECT_FALSE(state_.cluster.has_last_drop_sequence());
}

class UpgradedTableTest : public ControlLogTest {
 protected:
  UpgradedTableTest() { entry_version_ = 2; }

  void Upgrade() {
    entry_version_ = kControlFormatVersion;
    wire::Command command;
    command.mutable_start_term()->set_term(state_.GetPosition().term() + 1);
    ApplyCommand(command);
    command.mutable_complete_fence();
    ApplyCommand(command);
    ReloadSnapshot();
  }

  uint64_t SubmitUpdates() {
    wire::ClientRequest request;
    wire::CommitBatch& commit = *request.mutable_commit_batch();
    commit.set_table_id(state_.tables.at(kTable).id());
    commit.set_operation_count(1);
    commit.add_segments()->set_packed_bytes(100);
    return ApplyRequest(request).sequence();
  }

  bool CanExport(std::optional<uint64_t> sequence) {
    const Status status = GetStatus(BeginExport(0, sequence));
    EXPECT_TRUE(status.ok() || status.message().contains("created again")) << status;
    return status.ok();
  }
};

TEST_F(UpgradedTableTest, ATableCreatedAgainStartsAtItsFirstUpdate) {
  const uint64_t dropped_sequence = SubmitUpdates();
  ASSERT_EQ(DropTable(kTable), Status::OK());
  ASSERT_EQ(CreateTable(kTable), Status::OK());
  const uint64_t first_sequence = SubmitUpdates();
  const uint64_t last_sequence = SubmitUpdates();
  Upgrade();
  EXPECT_FALSE(CanExport(dropped_sequence));
  EXPECT_TRUE(CanExport(first_sequence));
  EXPECT_TRUE(CanExport(last_sequence));
}

TEST_F(UpgradedTableTest, AnEmptyTableCreatedAgainStartsAfterTheUpgrade) {
  const uint64_t dropped_sequence = SubmitUpdates();
  ASSERT_EQ(DropTable(kTable), Status::OK());
  ASSERT_EQ(CreateTable(kTable), Status::OK());
  Upgrade();
  EXPECT_FALSE(CanExport(dropped_sequence));
  EXPECT_TRUE(CanExport(std::nullopt));
  const uint64_t sequence = SubmitBatch(0).sequence();
  SubmitUpdates();
  // A later term must not estimate the first sequence again.
  Upgrade();
  EXPECT_TRUE(CanExport(sequence));
}

TEST_F(UpgradedTableTest, ATableMayBeDroppedBeforeAndCreatedAfterTheUpgrade) {
  const uint64_t dropped_sequence = SubmitUpdates();
  ASSERT_EQ(DropTable(kTable), Status::OK());
  Upgrade();
  ASSERT_EQ(CreateTable(kTable), Status::OK());
  EXPECT_FALSE(CanExport(dropped_sequence));
}

TEST_F(UpgradedTableTest, ATableOlderThanAllDroppedOnesKeepsItsHistory) {
  ASSERT_EQ(CreateTable("later"), Status::OK());
  ASSERT_EQ(DropTable("later"), Status::OK());
  SubmitUpdates();
  Upgrade();
  EXPECT_TRUE(CanExport(0));
}

TEST_F(TableCreationTest, SchemasHaveAQuota) {
  const std::string schema(400 * kKiB, ' ');
  ASSERT_EQ(CreateTable("first", schema), Status::OK());
  ASSERT_EQ(CreateTable("second", schema), Status::OK());
  EXPECT_THAT(CreateTable("third", schema).message(), testing::HasSubstr("schema quota"));
  ASSERT_EQ(DropTable("first"), Status::OK());
  EXPECT_EQ(CreateTable("third", schema), Status::OK());
}

}  // namespace
}  // namespace buftree
