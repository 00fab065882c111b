#include "client/session.h"

#include <condition_variable>
#include <mutex>
#include <numeric>
#include <random>

#include <arrow/api.h>
#include <arrow/flight/api.h>
#include <arrow/ipc/writer.h>
#include <arrow/util/ubsan.h>

#include "base/bytes.h"
#include "base/check.h"
#include "base/status_matchers.h"
#include "client/upload.h"
#include "console/command.h"

namespace buftree {
namespace {

namespace flight = arrow::flight;
using nlohmann::json;
using testing::ElementsAre;

enum class Fault { kNone, kRefuse, kFailBeforeCommit, kFailAfterCommit, kBecomeUnreachable };

// Implements the session rules of docs/protocol.md for one session. A batch is one int64 value, and
// a negative one is invalid.
class FakeGateway final : public flight::FlightServerBase {
 public:
  FakeGateway() {
    BUFTREE_CHECK(
        Init(flight::FlightServerOptions(*flight::Location::ForGrpcTcp("127.0.0.1", 0))).ok());
  }
  ~FakeGateway() override {
    BUFTREE_CHECK(Shutdown().ok());
    // Shutdown waits for the handlers inside gRPC, which ThreadSanitizer does not instrument. The
    // lock orders their accesses before the destruction of the members.
    const std::scoped_lock lock(mutex_);
  }

  Status DoAction(const flight::ServerCallContext&, const flight::Action& action,
                  std::unique_ptr<flight::ResultStream>* results) override {
    const std::scoped_lock lock(mutex_);
    if (is_unreachable_) return Status::IOError("connection refused");
    if (action.type == "open_session") EndAttempt();
    const json reply = {{"attempt", attempt_}, {"next_counter", saved_values_.size()}};
    *results = std::make_unique<flight::SimpleResultStream>(
        std::vector{flight::Result(MakeBytes(reply.dump()))});
    return Status::OK();
  }

  Status DoPut(const flight::ServerCallContext&,
               std::unique_ptr<flight::FlightMessageReader> reader,
               std::unique_ptr<flight::FlightMetadataWriter> writer) override {
    const json command = json::parse(reader->descriptor().cmd);
    ARROW_ASSIGN_OR_RAISE(const auto rows, reader->Next());
    ARROW_ASSIGN_OR_RAISE(const auto marker, reader->Next());
    if (marker.app_metadata == nullptr) return Status::IOError("refused: no commit marker");
    // Received buffers can be misaligned.
    const auto value = arrow::util::SafeLoad(rows.data->column_data(0)->GetValues<int64_t>(1));
    ARROW_RETURN_NOT_OK(CommitBatch(command["attempt"], command["counter"], value));
    const json reply = {
        {"sequence", command["counter"]}, {"operations", 1}, {"has_queries", false}};
    return writer->WriteMetadata(*MakeBytes(reply.dump()));
  }

  void SetFaults(std::function<Fault(int64_t value)> choose_fault) {
    const std::scoped_lock lock(mutex_);
    choose_fault_ = std::move(choose_fault);
  }

  // For a fault's callback, which runs under the lock.
  void ForgetSession() { saved_values_.clear(); }

  std::vector<int64_t> GetSavedValues() {
    const std::scoped_lock lock(mutex_);
    return saved_values_;
  }

 private:
  void EndAttempt() {
    ++attempt_;
    state_changed_.notify_all();
  }

  Status CommitBatch(uint64_t attempt, uint64_t counter, int64_t value) {
    std::unique_lock lock(mutex_);
    const Fault fault = choose_fault_(value);
    if (value < 0 || fault == Fault::kRefuse) {
      if (attempt == attempt_) EndAttempt();
      return Status::IOError(value < 0 ? "invalid: negative value" : "refused: injected");
    }
    if (fault == Fault::kBecomeUnreachable) {
      is_unreachable_ = true;
      return Status::IOError("refused: the gateway is stopping");
    }
    if (fault == Fault::kFailBeforeCommit) return Status::IOError("connection reset");
    state_changed_.wait(lock,
                        [&] { return attempt != attempt_ || counter <= saved_values_.size(); });
    if (counter >= saved_values_.size()) {
      if (attempt != attempt_) return Status::IOError("refused: the attempt has ended");
      saved_values_.push_back(value);
      state_changed_.notify_all();
    }
    if (saved_values_[counter] != value) return Status::IOError("invalid: different operations");
    return fault == Fault::kFailAfterCommit ? Status::IOError("connection reset") : Status::OK();
  }

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::function<Fault(int64_t)> choose_fault_ = [](int64_t) { return Fault::kNone; };
  bool is_unreachable_ = false;
  uint64_t attempt_ = 0;
  std::vector<int64_t> saved_values_;
};

std::shared_ptr<arrow::RecordBatch> MakeRows(const std::shared_ptr<arrow::Array>& column) {
  return arrow::RecordBatch::Make(arrow::schema({{"v", column->type()}}), column->length(),
                                  {column});
}

class SessionTest : public testing::Test {
 protected:
  static constexpr int64_t kUnreadable = 999;

  // Returns the exit code of each batch up to the first one that fails.
  std::vector<int> SubmitValues(const std::vector<int64_t>& values,
                                Duration timeout = std::chrono::minutes(5)) {
    const std::string address = "127.0.0.1:" + std::to_string(gateway_.port());
    const Client client = Client::Connect({address}, {timeout, timeout}).ValueOrDie();
    const auto session = Session::Open(client, {.name = "job"}).ValueOrDie();
    std::vector<int> exit_codes;
    const auto record_outcome = [&](const Result<Acknowledgement>& outcome) {
      if (!exit_codes.empty() && exit_codes.back() != 0) return;
      EXPECT_TRUE(!outcome.ok() || outcome->sequence == exit_codes.size());
      exit_codes.push_back(GetExitCode(outcome.status()));
    };
    for (const int64_t value : values) {
      BatchSource source =
          MakeBatchSource({MakeRows(*arrow::MakeArrayFromScalar(arrow::Int64Scalar(value), 1))});
      if (value == kUnreadable) source = [] { return Status::Invalid("unreadable"); };
      if (!session->SubmitBatch("t", source, record_outcome).ok()) break;
    }
    const int exit_code = GetExitCode(session->Finish());
    EXPECT_EQ(exit_code, exit_codes.back());
    return exit_codes;
  }

  void FailAlways(int64_t failing_value, Fault fault) {
    gateway_.SetFaults(
        [=](int64_t value) { return value == failing_value ? fault : Fault::kNone; });
  }

  FakeGateway gateway_;
};

TEST_F(SessionTest, SavesEachBatchOnceAndInOrderDespiteFaults) {
  gateway_.SetFaults([random = std::mt19937(1)](int64_t) mutable {
    return random() % 5 == 0 ? static_cast<Fault>(1 + random() % 3) : Fault::kNone;
  });
  std::vector<int64_t> values(200);
  std::ranges::iota(values, 0);
  EXPECT_EQ(SubmitValues(values), std::vector<int>(values.size(), 0));
  EXPECT_EQ(gateway_.GetSavedValues(), values);
}

TEST_F(SessionTest, AnInvalidBatchStopsItsSuccessorsButNotItsPredecessors) {
  EXPECT_THAT(SubmitValues({1, 2, 3, -4, 5, 6}), ElementsAre(0, 0, 0, 2));
  EXPECT_THAT(SubmitValues({1, 2, 3, 4, kUnreadable, 6}), ElementsAre(0, 0, 0, 0, 2));
  EXPECT_THAT(gateway_.GetSavedValues(), ElementsAre(1, 2, 3, 4));
}

TEST_F(SessionTest, RepeatingASessionAppliesNothingTwice) {
  EXPECT_THAT(SubmitValues({1, 2}), ElementsAre(0, 0));
  EXPECT_THAT(SubmitValues({1, 2, 3}), ElementsAre(0, 0, 0));
  EXPECT_THAT(SubmitValues({1, 2, 7, 4}), ElementsAre(0, 0, 2));
  EXPECT_THAT(SubmitValues({1, kUnreadable, 3, 4}), ElementsAre(0, 4));
  EXPECT_THAT(gateway_.GetSavedValues(), ElementsAre(1, 2, 3));
}

TEST_F(SessionTest, AGatewayThatIsCutOffIsAvoided) {
  const std::string address = "127.0.0.1:" + std::to_string(gateway_.port());
  const auto pool = GatewayPool::Make({address, address}, {}).ValueOrDie();
  const auto select_gateway = [&] {
    return &pool->SelectGateway(GatewayPool::Rotation::kUploads, pool->MakeRetryPolicy());
  };
  GatewayConnection* gateway = select_gateway();
  EXPECT_TRUE(IsRefusal(gateway->TranslateError(Status::IOError("refused: the disks are full"))));
  EXPECT_FALSE(gateway->HasFailedRecently());
  const Status error =
      gateway->TranslateError(Status::IOError("refused: any text. Detail: gateway_cut_off"));
  EXPECT_TRUE(IsRefusal(error));
  EXPECT_EQ(error.message(), "any text");
  for (int count = 0; count < 2; ++count) EXPECT_NE(select_gateway(), gateway);
}

TEST_F(SessionTest, AForgottenSessionIsAnUnknownOutcome) {
  EXPECT_THAT(SubmitValues({1}), ElementsAre(0));
  gateway_.SetFaults([this, has_failed = false](int64_t value) mutable {
    if (value != 2 || std::exchange(has_failed, true)) return Fault::kNone;
    gateway_.ForgetSession();
    return Fault::kRefuse;
  });
  EXPECT_THAT(SubmitValues({1, 2}), ElementsAre(0, 4));
}

TEST_F(SessionTest, ExitCode3MeansNotApplied) {
  for (const Fault fault : {Fault::kRefuse, Fault::kFailBeforeCommit}) {
    FailAlways(1, fault);
    EXPECT_THAT(SubmitValues({1, 2}, Duration::zero()), ElementsAre(3));
    EXPECT_TRUE(gateway_.GetSavedValues().empty());
  }
}

TEST_F(SessionTest, ANamedSessionReportsAnUnreachableClusterAsUnknownWithNoBatchInFlight) {
  FailAlways(2, Fault::kBecomeUnreachable);
  EXPECT_THAT(SubmitValues({1, 2}, Duration::zero()), ElementsAre(0, 4));
}

TEST_F(SessionTest, ASavedBatchWithoutAnAcknowledgementIsUnknownEvenIfLaterRefused) {
  gateway_.SetFaults([count = 0](int64_t) mutable {
    return count++ == 0 ? Fault::kFailAfterCommit : Fault::kRefuse;
  });
  EXPECT_THAT(SubmitValues({1}, Duration::zero()), ElementsAre(4));
  EXPECT_THAT(SubmitValues({1}, Duration::zero()), ElementsAre(4));
  EXPECT_THAT(gateway_.GetSavedValues(), ElementsAre(1));
}

TEST(SplitIntoMessagesTest, SplitsByBytes) {
  arrow::BinaryBuilder builder;
  for (int row = 0; row < 5000; ++row) {
    ASSERT_THAT(builder.Append(std::string(row >= 100 && row < 110 ? kMiB : 10, 'x')), IsOk());
  }
  const auto rows = MakeRows(builder.Finish().ValueOrDie());
  const auto messages = SplitIntoMessages(rows, 0).ValueOrDie();
  for (const auto& message : messages) {
    int64_t byte_count = 0;
    ASSERT_THAT(arrow::ipc::GetRecordBatchSize(*message, &byte_count), IsOk());
    EXPECT_LT(byte_count, 2 * kMiB);
  }
  EXPECT_TRUE(arrow::ConcatenateRecordBatches(messages).ValueOrDie()->Equals(*rows));

  ASSERT_THAT(builder.Append(std::string(5 * kMiB, 'x')), IsOk());
  EXPECT_THAT(SplitIntoMessages(MakeRows(builder.Finish().ValueOrDie()), 7),
              IsInvalidWith("row 7"));
}

}  // namespace
}  // namespace buftree
