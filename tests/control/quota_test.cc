#include <chrono>
#include <format>
#include <set>
#include <string>

#include <gmock/gmock.h>

#include "base/work_counters.h"
#include "control_log_fixture.h"

namespace buftree {
namespace {

using std::chrono::days;
using std::chrono::hours;
using std::chrono::minutes;
using testing::HasSubstr;

constexpr uint64_t kWriter = 2;
constexpr uint64_t kOtherWriter = 4;
constexpr uint64_t kReader = 3;

class QuotaTest : public ControlLogTest {
 protected:
  void SetTokens(const std::set<uint64_t>& owners, uint32_t gateway = 0,
                 const std::set<uint64_t>& revoked_owners = {}) {
    wire::ClientRequest request;
    request.mutable_set_token_owners()->set_gateway(gateway);
    request.mutable_set_token_owners()->mutable_revoked_owners()->Assign(revoked_owners.begin(),
                                                                         revoked_owners.end());
    request.mutable_set_token_owners()->mutable_owners()->Assign(owners.begin(), owners.end());
    ApplyRequest(request);
  }

  void ExpireGatewayById(uint32_t gateway) {
    wire::ExpireGateway command;
    command.set_gateway(gateway);
    command.set_incarnation(state_.gateways.at(gateway).incarnation());
    buftree::ExpireGateway(state_, command);
  }

  wire::Outcome OpenSession(uint64_t owner, const std::string& name) {
    wire::ClientRequest request;
    request.set_open_session(name);
    request.set_owner(owner);
    return ApplyRequest(request);
  }

  void CloseSession(const std::string& name) {
    wire::ClientRequest request;
    request.set_close_session(name);
    ApplyRequest(request);
  }

  // Opens the session and submits its batch `counter`.
  wire::Outcome SubmitInSession(uint64_t owner, const std::string& name, uint64_t counter = 0) {
    wire::Outcome outcome = OpenSession(owner, name);
    if (outcome.error_code() != 0) return outcome;
    wire::BatchId id;
    id.set_session(name);
    id.set_attempt(outcome.attempt());
    id.set_counter(counter);
    return SubmitBatch(owner, id);
  }

  Status Subscribe(uint64_t owner, uint64_t stream_id, uint64_t sequence) {
    wire::ClientRequest request;
    request.mutable_subscribe()->set_stream_id(stream_id);
    request.mutable_subscribe()->set_table_id(state_.tables.at(kTable).id());
    request.mutable_subscribe()->set_owner(owner);
    request.mutable_subscribe()->add_sequences(sequence);
    return GetStatus(ApplyRequest(request));
  }

  void ConfirmResult(uint64_t sequence) {
    wire::ClientRequest request;
    request.mutable_confirm_results()->add_sequences(sequence);
    ApplyRequest(request);
  }

  // Calls `request` with increasing indexes, and returns the message of its first refusal.
  template <typename Request>
  std::string RepeatUntilRefused(Request request) {
    for (int index = 0; index < 50'000; ++index) {
      const Status status = request(index);
      if (!status.ok()) return IsRefusal(status) ? status.message() : "not a refusal";
    }
    return "never refused";
  }

  std::string FillSessionQuota(uint64_t owner, const std::string& prefix) {
    return RepeatUntilRefused([&](int index) {
      return GetStatus(SubmitInSession(owner, std::format("{}-{}", prefix, index)));
    });
  }
};

TEST_F(QuotaTest, OpeningSessionsEvictsNoSavedBatch) {
  // Owner 0 stands for all clients of a cluster without tokens.
  for (const auto& [writer, reader] : {std::pair<uint64_t, uint64_t>{0, 0}, {kWriter, kReader}}) {
    if (writer != 0) SetTokens({writer, reader});
    const std::string name = std::format("job-{}", writer);
    const uint64_t sequence = SubmitInSession(writer, name).sequence();
    AdvanceTime(hours(2));
    for (int index = 0; index < 51'000; ++index) {
      ASSERT_EQ(OpenSession(reader, std::format("{}-{}", name, index)).error_code(), 0);
    }
    EXPECT_EQ(SubmitInSession(writer, name).sequence(), sequence);
    EXPECT_LE(state_.usage.GetUsage(reader).empty_sessions.byte_count,
              GetQuotas(state_, reader).empty_session_bytes);
    EXPECT_TRUE(state_.expired_session_hashes.empty());
    EXPECT_EQ(GetStatus(SubmitInSession(reader, name + "-0")), Status::OK());
  }
}

TEST_F(QuotaTest, AFullSessionQuotaAffectsOnlyItsOwner) {
  SetTokens({kWriter, kOtherWriter, kReader});
  const uint64_t sequence = SubmitInSession(kWriter, "job").sequence();
  ASSERT_EQ(OpenSession(kWriter, "empty").error_code(), 0);
  AdvanceTime(hours(2));
  EXPECT_THAT(FillSessionQuota(kReader, "reader"), HasSubstr("session quota of 393216 bytes"));
  EXPECT_THAT(FillSessionQuota(kOtherWriter, "other"), HasSubstr("session quota of 589824 bytes"));
  ReloadSnapshot();
  EXPECT_TRUE(IsRefusal(GetStatus(SubmitInSession(kReader, "reader-new"))));
  EXPECT_TRUE(state_.sessions.contains("empty"));
  EXPECT_EQ(SubmitInSession(kWriter, "job").sequence(), sequence);
  EXPECT_EQ(GetStatus(SubmitInSession(kWriter, "next-job")), Status::OK());

  AdvanceTime(hours(1));
  EXPECT_EQ(GetStatus(SubmitInSession(kReader, "reader-new")), Status::OK());
  EXPECT_TRUE(IsUnknownOutcome(GetStatus(SubmitInSession(kReader, "reader-0"))));
}

TEST_F(QuotaTest, ThousandsOfNamedSessionsADayAreNeverAppliedTwice) {
  constexpr int kHourCount = 10 * 24;
  constexpr int kSessionsPerHour = 100;
  for (int index = 0; index < kHourCount * kSessionsPerHour; ++index) {
    if (index % kSessionsPerHour == 0) AdvanceTime(hours(1));
    ASSERT_EQ(SubmitInSession(0, std::format("job-{}", index)).sequence(), index + 1);
  }
  EXPECT_LE(EstimateClientRecordBytes(state_), kStateLimitBytes / 4);
  ReloadSnapshot();
  for (int index = 0; index < kHourCount * kSessionsPerHour; ++index) {
    const wire::Outcome outcome = SubmitInSession(0, std::format("job-{}", index));
    ASSERT_TRUE(IsUnknownOutcome(GetStatus(outcome)) || outcome.sequence() == index + 1U);
  }
  EXPECT_EQ(state_.cluster.last_sequence(), kHourCount * kSessionsPerHour);
}

TEST_F(QuotaTest, AnExpiredNameIsUnknownUntilItsOwnerReleasesIt) {
  SetTokens({kWriter, kReader});
  SubmitInSession(kWriter, "closed");
  SubmitInSession(kWriter, "forgotten");
  OpenSession(kWriter, "empty");
  AdvanceTime(days(8));
  ReloadSnapshot();
  EXPECT_EQ(GetStatus(OpenSession(kWriter, "empty")), Status::OK());
  EXPECT_TRUE(IsUnknownOutcome(GetStatus(OpenSession(kWriter, "closed"))));
  CloseSession("closed");
  EXPECT_EQ(GetStatus(OpenSession(kWriter, "closed")), Status::OK());

  wire::ClientRequest request;
  request.set_forget_expired_sessions(kReader);
  ApplyRequest(request);
  EXPECT_TRUE(IsUnknownOutcome(GetStatus(OpenSession(kWriter, "forgotten"))));
  request.set_forget_expired_sessions(kWriter);
  ApplyRequest(request);
  EXPECT_EQ(GetStatus(OpenSession(kWriter, "forgotten")), Status::OK());
}

TEST_F(QuotaTest, ALongSessionForgetsItsOldestBatchesAtTheQuota) {
  SetTokens({1, 3, 5, 7, 9, 11, 13, 15});
  constexpr uint64_t kBatchCount = 2000;
  for (uint64_t counter = 0; counter < kBatchCount; ++counter) {
    ASSERT_EQ(SubmitInSession(kReader, "job", counter).sequence(), counter + 1);
  }
  EXPECT_LE(state_.usage.CountSessionBytes(), GetQuotas(state_, kReader).session_bytes);
  EXPECT_TRUE(IsUnknownOutcome(GetStatus(SubmitInSession(kReader, "job", 0))));
  EXPECT_EQ(SubmitInSession(kReader, "job", kBatchCount - 1024).sequence(), kBatchCount - 1023);
}

TEST_F(QuotaTest, ATokenContinuesASessionThatIsLargerThanItsQuota) {
  constexpr uint64_t kBatchCount = 6000;
  for (uint64_t counter = 0; counter < kBatchCount; ++counter) {
    ASSERT_EQ(SubmitInSession(0, "job", counter).sequence(), counter + 1);
  }
  std::set<uint64_t> owners;
  for (uint64_t index = 1; index <= 25; ++index) owners.insert(2 * index);
  SetTokens(owners);
  const uint64_t quota_bytes = GetQuotas(state_, kWriter).session_bytes;
  ASSERT_GT(state_.usage.CountSessionBytes(), quota_bytes);
  ASSERT_EQ(GetStatus(SubmitInSession(kWriter, "job", kBatchCount)), Status::OK());
  EXPECT_LE(state_.usage.CountSessionBytes(), quota_bytes);
  EXPECT_TRUE(IsUnknownOutcome(GetStatus(SubmitInSession(kWriter, "job", 0))));
  EXPECT_EQ(SubmitInSession(kWriter, "job", kBatchCount - 1023).sequence(), kBatchCount - 1022);
}

TEST_F(QuotaTest, UnconfirmedResultsHaveAQuota) {
  SetTokens({kWriter, kReader});
  const auto submit_lookup = [&](uint64_t owner) {
    return GetStatus(SubmitBatch(owner, {}, true));
  };
  EXPECT_THAT(RepeatUntilRefused([&](int) { return submit_lookup(kReader); }),
              HasSubstr("bytes for batches with unconfirmed results"));
  ReloadSnapshot();
  EXPECT_TRUE(IsRefusal(submit_lookup(kReader)));
  EXPECT_EQ(submit_lookup(kWriter), Status::OK());
  ConfirmResult(1);
  EXPECT_EQ(submit_lookup(kReader), Status::OK());
}

TEST_F(QuotaTest, SubscriptionsCountAgainstTheSubscriber) {
  SetTokens({kWriter, kReader});
  constexpr int kBatchCount = 100;
  for (int index = 0; index < kBatchCount; ++index) SubmitBatch(kWriter, {}, true);
  const uint64_t stream_id = next_request_id_;
  EXPECT_THAT(RepeatUntilRefused([&](int index) {
                return Subscribe(kReader, stream_id + index / kBatchCount, index % kBatchCount + 1);
              }),
              HasSubstr("subscriptions, but the quota is 1638"));
  EXPECT_EQ(Subscribe(kReader, stream_id, 1), Status::OK());
  EXPECT_EQ(Subscribe(kWriter, next_request_id_, 1), Status::OK());
  for (int index = 0; index < kBatchCount; ++index) ConfirmResult(index + 1);
  EXPECT_EQ(state_.usage.GetUsage(kReader).subscription_count, 0);
  EXPECT_EQ(state_.usage.GetUsage(kWriter).open_batch_bytes, 0);
}

TEST_F(QuotaTest, APushdownIsStoredOncePerStream) {
  constexpr int kBatchCount = 1000;
  wire::ClientRequest request;
  wire::Subscribe& command = *request.mutable_subscribe();
  command.set_table_id(state_.tables.at(kTable).id());
  command.set_pushdown(std::string(16 * kKiB, 'x'));
  for (int index = 0; index < kBatchCount; ++index) {
    command.add_sequences(SubmitBatch(0, {}, true).sequence());
  }
  const uint64_t stream_id = next_request_id_;
  command.set_stream_id(stream_id);
  ASSERT_EQ(GetStatus(ApplyRequest(request)), Status::OK());
  EXPECT_LT(state_.SerializeSnapshot().size(), 256 * kKiB);
  ReloadSnapshot();
  EXPECT_EQ(state_.GetPushdown(*state_.FindSubscription(kBatchCount, stream_id)),
            command.pushdown());

  command.mutable_sequences()->Truncate(1);
  EXPECT_THAT(RepeatUntilRefused([&](int) {
                command.set_stream_id(next_request_id_);
                return GetStatus(ApplyRequest(request));
              }),
              HasSubstr("bytes, but the quota is 1048576"));
  // This fences the streams.
  state_.gateways.at(0).set_next_request_id(next_request_id_);
  AdvanceTime({});
  EXPECT_TRUE(state_.pushdowns.empty());
}

TEST_F(QuotaTest, ARepeatedSequenceNumberIsSubscribedOnce) {
  wire::ClientRequest request;
  wire::Subscribe& command = *request.mutable_subscribe();
  command.set_table_id(state_.tables.at(kTable).id());
  command.set_stream_id(next_request_id_);
  command.mutable_sequences()->Resize(1000, SubmitBatch(0, {}, true).sequence());
  const uint64_t& work_count = thread_work_counts[std::to_underlying(Work::kScannedSegments)];
  const uint64_t previous_count = work_count;
  ASSERT_EQ(GetStatus(ApplyRequest(request)), Status::OK());
  EXPECT_EQ(work_count - previous_count, 1);
}

TEST_F(QuotaTest, ExportsHaveACountAndALifetime) {
  SetTokens({kWriter, kReader});
  EXPECT_THAT(RepeatUntilRefused([&](int) { return GetStatus(BeginExport(kReader)); }),
              HasSubstr("quota of 1024 open exports"));
  EXPECT_EQ(GetStatus(BeginExport(kWriter)), Status::OK());
  AdvanceTime(days(1) - minutes(1));
  EXPECT_EQ(state_.exports.size(), 1025);
  wire::ClientRequest renewal;
  renewal.set_renew_export(state_.exports.begin()->first);
  ApplyRequest(renewal);
  AdvanceTime(minutes(1));
  EXPECT_EQ(state_.exports.size(), 1);
  AdvanceTime(days(13));
  EXPECT_TRUE(state_.exports.empty());
}

TEST_F(QuotaTest, TheLeastRecentlyUsedEvictableExportGivesWay) {
  SetTokens({kWriter, kReader});
  const auto begin_evictable_export = [&](uint64_t owner) {
    wire::ClientRequest request;
    request.mutable_begin_export()->set_table_name(kTable);
    request.mutable_begin_export()->set_owner(owner);
    request.mutable_begin_export()->set_is_evictable(true);
    const uint64_t id = next_request_id_;
    EXPECT_EQ(GetStatus(ApplyRequest(request)), Status::OK());
    return id;
  };
  const uint64_t other_id = begin_evictable_export(kWriter);
  const uint64_t used_id = begin_evictable_export(kReader);
  const uint64_t unused_id = begin_evictable_export(kReader);
  for (int count = 2; count < 1024; ++count) BeginExport(kReader);
  AdvanceTime(minutes(2));
  wire::ClientRequest renewal;
  renewal.set_renew_export(used_id);
  ApplyRequest(renewal);
  EXPECT_EQ(GetStatus(BeginExport(kReader)), Status::OK());
  EXPECT_FALSE(state_.exports.contains(unused_id));
  EXPECT_TRUE(state_.exports.contains(used_id));
  EXPECT_EQ(GetStatus(BeginExport(kReader)), Status::OK());
  EXPECT_TRUE(IsRefusal(GetStatus(BeginExport(kReader))));
  EXPECT_TRUE(state_.exports.contains(other_id));
}

TEST_F(QuotaTest, ATokenIsReleasedOnceNoLiveGatewayAcceptsIt) {
  for (const uint32_t gateway : {0, 1}) SetTokens({kWriter, kReader}, gateway);
  for (const uint64_t owner : {kWriter, kReader}) {
    SubmitInSession(owner, std::to_string(owner));
    SubmitBatch(owner, {}, true);
    BeginExport(owner);
  }
  SetTokens({kWriter}, 0);
  EXPECT_EQ(state_.exports.size(), 2);
  ReloadSnapshot();
  SetTokens({kWriter}, 1);
  EXPECT_EQ(state_.exports.size(), 1);
  EXPECT_EQ(state_.open_sequences, std::set<uint64_t>{2});
  EXPECT_EQ(state_.sessions.size(), 1);

  state_.gateways.at(1).set_is_up(false);
  SetTokens({kOtherWriter}, 0);
  EXPECT_TRUE(state_.exports.empty());
  EXPECT_TRUE(state_.open_sequences.empty());
  EXPECT_EQ(state_.token_counts.read_write_count, 1);
  EXPECT_EQ(SubmitInSession(kOtherWriter, std::to_string(kWriter)).sequence(), 1);
}

TEST_F(QuotaTest, ARevokedTokenIsReleasedWhenItsLastGatewayExpires) {
  SetTokens({kWriter, kReader}, 0);
  // No gateway has removed kOtherWriter, which may be new.
  SetTokens({kWriter, kReader, kOtherWriter}, 1);
  for (const uint64_t owner : {kReader, kOtherWriter}) BeginExport(owner);
  for (int count = 0; count < 2; ++count) SetTokens({kWriter}, 0);
  ReloadSnapshot();
  EXPECT_EQ(state_.exports.size(), 2);
  ExpireGatewayById(1);
  ASSERT_EQ(state_.exports.size(), 1);
  EXPECT_EQ(state_.exports.begin()->second.owner(), kOtherWriter);
}

TEST_F(QuotaTest, ARevokedTokenIsReleasedWhenItsGatewaysAreReplacedUnderNewIds) {
  // Gateway 0 sends the requests of these tests, so it must be the one that stays up.
  SetTokens({kWriter, kReader}, 1);
  BeginExport(kReader);
  ExpireGatewayById(1);
  // This list may be older than the token.
  SetTokens({kWriter}, 0);
  EXPECT_EQ(state_.exports.size(), 1);
  SetTokens({kWriter}, 0, /*revoked_owners=*/{kReader});
  EXPECT_EQ(state_.exports.size(), 0);
}

TEST_F(QuotaTest, ARevocationInAnOlderListIsIgnoredWhileAGatewayAcceptsTheToken) {
  SetTokens({kWriter, kReader}, 0);
  BeginExport(kReader);
  SetTokens({kWriter}, 1, /*revoked_owners=*/{kReader});
  for (const uint32_t gateway : {1, 0}) ExpireGatewayById(gateway);
  EXPECT_EQ(state_.exports.size(), 1);
}

TEST_F(QuotaTest, ATokenThatIsListedAgainOutlastsAllGateways) {
  for (const uint32_t gateway : {0, 1, 2}) SetTokens({kWriter, kReader}, gateway);
  BeginExport(kReader);
  for (const uint32_t gateway : {0, 2}) SetTokens({kWriter}, gateway);
  SetTokens({kWriter, kReader}, 0);
  for (const uint32_t gateway : {0, 1}) ExpireGatewayById(gateway);
  EXPECT_EQ(state_.exports.size(), 1);
}

TEST_F(QuotaTest, EntriesOfVersion3RecordNoRevocation) {
  entry_version_ = 3;
  for (const uint32_t gateway : {0, 1}) SetTokens({kWriter, kReader}, gateway);
  BeginExport(kReader);
  SetTokens({kWriter}, 0);
  ExpireGatewayById(1);
  EXPECT_EQ(state_.exports.size(), 1);
}

TEST_F(QuotaTest, EntriesOfVersion2KeepTheSharedSessionLimit) {
  entry_version_ = 2;
  SubmitInSession(0, "job");
  AdvanceTime(minutes(1));
  for (int index = 0; index < 50'000; ++index) OpenSession(0, std::to_string(index));
  EXPECT_EQ(state_.sessions.size(), 50'000);
  CloseSession("job");
  EXPECT_TRUE(IsUnknownOutcome(GetStatus(OpenSession(0, "job"))));
  AdvanceTime(days(8));
  wire::ControlSnapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(state_.SerializeSnapshot()));
  EXPECT_EQ(snapshot.expired_session_hashes_size(), 50'001);
}

}  // namespace
}  // namespace buftree
