// Each test applies the first copy of a request after the requests that followed its repetition.

#include <string>

#include "control/control_log_fixture.h"

namespace buftree {
namespace {

class RevisionFenceTest : public ControlLogTest {
 protected:
  wire::ClientRequest MakeRequest() const {
    wire::ClientRequest request;
    request.set_revision(state_.cluster.index());
    return request;
  }

  wire::ClientRequest MakeCreation(const std::string& name, const std::string& schema) const {
    wire::ClientRequest request = MakeRequest();
    request.mutable_create_table()->set_name(name);
    request.mutable_create_table()->set_schema(schema);
    return request;
  }

  wire::ClientRequest MakeModeChange(wire::NodeMode mode) const {
    wire::ClientRequest request = MakeRequest();
    request.mutable_set_node_mode()->set_node(1);
    request.mutable_set_node_mode()->set_mode(mode);
    return request;
  }

  Status Apply(const wire::ClientRequest& request) { return GetStatus(ApplyRequest(request)); }
};

TEST_F(RevisionFenceTest, LateDropKeepsTheSuccessor) {
  wire::ClientRequest drop = MakeRequest();
  drop.set_drop_table(kTable);
  ASSERT_EQ(Apply(drop), Status::OK());
  ASSERT_FALSE(state_.tables.contains(kTable));
  ASSERT_EQ(CreateTable(kTable), Status::OK());
  ReloadSnapshot();
  EXPECT_TRUE(Apply(drop).IsInvalid());
  EXPECT_TRUE(state_.tables.contains(kTable));
}

TEST_F(RevisionFenceTest, LateCreationDoesNotReviveADroppedTable) {
  const wire::ClientRequest creation = MakeCreation("staging", "first");
  const wire::ClientRequest other_schema = MakeCreation("staging", "second");
  const wire::ClientRequest other_name = MakeCreation("scores", "first");
  ASSERT_EQ(Apply(creation), Status::OK());
  ASSERT_EQ(DropTable("staging"), Status::OK());
  ReloadSnapshot();
  EXPECT_EQ(Apply(creation), Status::OK());
  EXPECT_TRUE(Apply(other_schema).IsInvalid());
  EXPECT_FALSE(state_.tables.contains("staging"));

  EXPECT_EQ(Apply(other_name), Status::OK());
  EXPECT_EQ(Apply(MakeCreation("staging", "second")), Status::OK());
  EXPECT_EQ(state_.tables.size(), 3);
}

TEST_F(RevisionFenceTest, CreationIsInvalidOnceItsDropMayBeForgotten) {
  const wire::ClientRequest creation = MakeCreation(kTable, "{}");
  ASSERT_EQ(DropTable(kTable), Status::OK());
  for (int count = 0; count < 1100; ++count) {
    ASSERT_EQ(Apply(MakeCreation("temporary", "{}")), Status::OK());
    ASSERT_EQ(DropTable("temporary"), Status::OK());
  }
  EXPECT_TRUE(Apply(creation).IsInvalid());
  EXPECT_TRUE(state_.tables.empty());
}

TEST_F(RevisionFenceTest, LateModeChangeDoesNotUndoALaterOne) {
  state_.nodes[1].set_state(wire::NODE_STATE_UP);
  const wire::ClientRequest drain = MakeModeChange(wire::NODE_MODE_DRAINING);
  // This one has no effect of its own.
  const wire::ClientRequest cancellation = MakeModeChange(wire::NODE_MODE_ACTIVE);
  ASSERT_EQ(Apply(cancellation), Status::OK());
  EXPECT_TRUE(Apply(drain).IsInvalid());
  EXPECT_EQ(state_.nodes[1].mode(), wire::NODE_MODE_ACTIVE);

  const wire::ClientRequest second_drain = MakeModeChange(wire::NODE_MODE_DRAINING);
  ASSERT_EQ(Apply(second_drain), Status::OK());
  EXPECT_EQ(Apply(second_drain), Status::OK());
  EXPECT_TRUE(Apply(cancellation).IsInvalid());
  EXPECT_EQ(state_.nodes[1].mode(), wire::NODE_MODE_DRAINING);
}

TEST_F(RevisionFenceTest, RefusedModeChangeCanBeRepeated) {
  state_.nodes[1].set_state(wire::NODE_STATE_UP);
  const wire::ClientRequest removal = MakeModeChange(wire::NODE_MODE_REMOVED);
  ASSERT_TRUE(IsRefusal(Apply(removal)));
  state_.nodes[1].set_state(wire::NODE_STATE_DOWN);
  EXPECT_EQ(Apply(removal), Status::OK());
}

TEST_F(RevisionFenceTest, LateCloseKeepsAReopenedSession) {
  wire::ClientRequest open;
  open.set_open_session("job");
  ASSERT_EQ(Apply(open), Status::OK());
  wire::ClientRequest close = MakeRequest();
  close.set_close_session("job");
  ASSERT_EQ(Apply(close), Status::OK());
  ASSERT_FALSE(state_.sessions.contains("job"));
  ASSERT_EQ(Apply(open), Status::OK());
  EXPECT_EQ(Apply(close), Status::OK());
  EXPECT_TRUE(state_.sessions.contains("job"));
}

TEST_F(RevisionFenceTest, LateReleaseKeepsLaterResultsAndExports) {
  SubmitBatch(0, {}, /*has_queries=*/true);
  BeginExport(0);
  wire::ClientRequest release = MakeRequest();
  release.mutable_release_pins()->set_table_name(kTable);
  ASSERT_EQ(ApplyRequest(release).released_count(), 2);
  SubmitBatch(0, {}, /*has_queries=*/true);
  BeginExport(0);
  EXPECT_EQ(ApplyRequest(release).released_count(), 0);
  EXPECT_EQ(state_.open_sequences.size(), 1);
  EXPECT_EQ(state_.exports.size(), 1);
}

TEST_F(RevisionFenceTest, FutureRevisionIsInvalid) {
  wire::ClientRequest drop;
  drop.set_revision(state_.cluster.index() + 1);
  drop.set_drop_table(kTable);
  EXPECT_TRUE(Apply(drop).IsInvalid());
  EXPECT_TRUE(state_.tables.contains(kTable));
}

}  // namespace
}  // namespace buftree
