// The entries of every release have the effects that they had in that release.

#include <algorithm>
#include <format>
#include <string>
#include <vector>

#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/util/compression.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/check.h"
#include "control/transitions.h"

namespace buftree {
namespace {

// Returns the output of record_control_log.cc.
std::string ReadFixture(uint32_t version) {
  const auto codec = arrow::util::Codec::Create(arrow::Compression::ZSTD).ValueOrDie();
  const auto file = arrow::io::ReadableFile::Open(
      std::format("{}/control-log-{}.zst", FIXTURE_DIRECTORY, version));
  const auto stream = arrow::io::CompressedInputStream::Make(codec.get(), file.ValueOrDie());
  std::string contents;
  while (true) {
    const auto buffer = stream.ValueOrDie()->Read(kMiB).ValueOrDie();
    if (buffer->size() == 0) return contents;
    contents += std::string_view(*buffer);
  }
}

template <typename Message>
Message ReadMessage(google::protobuf::io::CodedInputStream& input) {
  Message message;
  BUFTREE_CHECK(google::protobuf::util::ParseDelimitedFromCodedStream(&message, &input, nullptr));
  return message;
}

// Returns the state without what only depends on how it is held in memory, or on an error's
// wording.
wire::ControlSnapshot NormalizeState(const ControlState& state, uint32_t version) {
  wire::ControlSnapshot snapshot;
  BUFTREE_CHECK(snapshot.ParseFromString(state.SerializeSnapshot()));
  // Records name these by a hash of their contents.
  snapshot.clear_range_sets();
  // It only tells gateways when to look at their subscriptions.
  snapshot.mutable_cluster()->clear_subscription_revision();
  for (wire::Outcome& outcome : *snapshot.mutable_outcomes()) outcome.clear_error_message();
  // Nothing reads a complete subscription of an ended stream, so it may be erased at any time.
  for (wire::BatchRecord& batch : *snapshot.mutable_batches()) {
    auto& subscriptions = *batch.mutable_subscriptions();
    const auto is_unread = [&](const wire::Subscription& subscription) {
      return subscription.is_complete() && state.IsFenced(subscription.stream_id());
    };
    subscriptions.erase(std::ranges::remove_if(subscriptions, is_unread).begin(),
                        subscriptions.end());
  }
  snapshot.clear_shards();
  snapshot.clear_directories();
  const auto add_directory = [&](const Directory& directory) {
    for (const auto& shard : directory.shards()) *snapshot.add_shards() = *shard;
  };
  for (const auto& round : state.rounds) add_directory(*round->directory);
  add_directory(*state.directory);
  for (auto& round : *snapshot.mutable_rounds()) {
    round.clear_directory_index();
    if (version < 3) round.mutable_plan()->clear_start_stamp();
  }
  if (version == 1) {
    for (wire::NodeRecord& node : *snapshot.mutable_nodes()) node.clear_holder_change_index();
  }
  return snapshot;
}

std::string DescribeDifferences(const google::protobuf::Message& expected,
                                const google::protobuf::Message& actual) {
  std::string description;
  if (expected.SerializeAsString() == actual.SerializeAsString()) return description;
  google::protobuf::util::MessageDifferencer differencer;
  differencer.ReportDifferencesToString(&description);
  differencer.Compare(expected, actual);
  return description;
}

class ReplayTest : public testing::TestWithParam<uint32_t> {};

TEST_P(ReplayTest, EntriesHaveTheirOriginalEffects) {
  const std::string fixture = ReadFixture(GetParam());
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(fixture.data()),
                                               static_cast<int>(fixture.size()));
  // One state replays the whole log, and the other starts from each of the release's snapshots.
  std::vector<ControlState> states;
  int log_count = 0;
  int snapshot_count = 0;
  while (!input.ExpectAtEnd()) {
    const auto entry = ReadMessage<wire::ControlEntry>(input);
    if (entry.commands().empty()) {
      const std::string snapshot = ReadMessage<wire::ControlSnapshot>(input).SerializeAsString();
      ControlState expected = ControlState::ParseSnapshot(snapshot).ValueOrDie();
      for (const ControlState& state : states) {
        ASSERT_EQ(DescribeDifferences(NormalizeState(expected, GetParam()),
                                      NormalizeState(state, GetParam())),
                  "")
            << "log " << log_count << ", after entry " << state.cluster.index();
      }
      states.back() = std::move(expected);
      ++snapshot_count;
      continue;
    }
    ASSERT_EQ(entry.format_version(), GetParam());
    if (entry.commands(0).start_term().cluster_id() != 0) {
      states = std::vector<ControlState>(2);
      ++log_count;
    }
    std::vector<wire::Outcome> expected_outcomes(entry.commands_size());
    for (wire::Outcome& outcome : expected_outcomes) {
      outcome = ReadMessage<wire::Outcome>(input);
      outcome.clear_error_message();
    }
    for (ControlState& state : states) {
      auto outcomes = ApplyEntry(state, entry.SerializeAsString()).ValueOrDie();
      for (size_t index = 0; index < outcomes.size(); ++index) {
        outcomes[index].clear_error_message();
        ASSERT_EQ(DescribeDifferences(expected_outcomes[index], outcomes[index]), "")
            << "log " << log_count << ", entry " << state.cluster.index() << ", command " << index
            << ": " << entry.DebugString();
      }
    }
  }
  EXPECT_GT(snapshot_count, 0);
}

INSTANTIATE_TEST_SUITE_P(ReleasedVersions, ReplayTest, testing::Values(1, 2, 3, 4, 5, 6, 7, 8, 9));

}  // namespace
}  // namespace buftree
