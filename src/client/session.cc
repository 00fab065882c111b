#include "client/session.h"

#include <condition_variable>
#include <cstdint>
#include <format>
#include <mutex>
#include <random>
#include <utility>

#include <arrow/util/thread_pool.h>

#include "base/check.h"
#include "base/error_reason.h"
#include "client/gateway_pool.h"
#include "client/upload.h"

namespace buftree {
namespace {

// The reply to open_session.
struct Attempt {
  uint64_t number = 0;
  // Exactly the batches with lower counters were saved when the attempt started.
  uint64_t next_counter = 0;
};

Result<Attempt> StartAttempt(GatewayPool& gateways, const std::string& session_name) {
  ARROW_ASSIGN_OR_RAISE(const auto reply,
                        gateways.CallAction("open_session", {{"session", session_name}}));
  Attempt attempt;
  ARROW_ASSIGN_OR_RAISE(attempt.number, GetReplyField<uint64_t>(reply, "attempt"));
  ARROW_ASSIGN_OR_RAISE(attempt.next_counter, GetReplyField<uint64_t>(reply, "next_counter"));
  return attempt;
}

std::string MakeRandomName() {
  std::random_device device;
  return std::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

// Each pending batch has a thread that uploads it. The oldest pending batch is the "head". Only the
// head starts a new attempt or makes an error final, because the errors of the others may be mere
// consequences of its own.
class PipelinedSession final : public Session {
 public:
  PipelinedSession(Client client, SessionOptions options, bool has_random_name, Attempt attempt)
      : client_(std::move(client)),
        options_(std::move(options)),
        has_random_name_(has_random_name),
        repeated_batch_count_(attempt.next_counter),
        attempt_number_(attempt.number),
        saved_batch_count_(attempt.next_counter) {}

  ~PipelinedSession() override { ARROW_UNUSED(Finish()); }

  Status SubmitBatch(std::string table, BatchSource source,
                     AcknowledgementHandler handle_outcome) override {
    nlohmann::json table_fields = {{"table", std::move(table)}};
    if (!table_id_.empty()) table_fields["table_id"] = table_id_;
    return StartBatch(std::move(table_fields), std::move(source), std::move(handle_outcome));
  }

  Status SubmitAtomicBatch(const std::vector<TableDescription>& tables, BatchSource source,
                           AcknowledgementHandler handle_outcome) override {
    nlohmann::json table_fields;
    for (const TableDescription& table : tables) {
      table_fields["tables"].push_back(table.name);
      table_fields["table_ids"].push_back(table.id);
    }
    return StartBatch(std::move(table_fields), std::move(source), std::move(handle_outcome));
  }

  void RequireTableId(std::string table_id) override { table_id_ = std::move(table_id); }

  Status Finish() override {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [&] { return head_counter_ == next_counter_; });
    if (std::exchange(is_finished_, true)) return error_;
    // Their batches are before the head, so the threads no longer use mutex_.
    ARROW_RETURN_NOT_OK(threads_->Shutdown());
    if (has_random_name_ && !IsUnknownOutcome(error_)) {
      client_.gateways().CallCleanupAction("close_session", {{"session", options_.name}});
    }
    return error_;
  }

  bool IsForgotten() const override { return is_forgotten_; }
  const std::string& name() const override { return options_.name; }
  uint64_t repeated_batch_count() const override { return repeated_batch_count_; }

 private:
  struct Batch {
    uint64_t counter = 0;
    // The fields of the descriptor that name its table or tables.
    nlohmann::json table_fields;
    BatchSource source;
    RetryPolicy retry_policy;
    // Whether any upload so far may have saved it.
    bool may_be_saved = false;
  };

  using Lock = std::unique_lock<std::mutex>;

  Status StartBatch(nlohmann::json table_fields, BatchSource source,
                    AcknowledgementHandler handle_outcome) {
    std::unique_lock lock(mutex_);
    BUFTREE_CHECK(!is_finished_);
    state_changed_.wait(lock, [&] {
      return !error_.ok() || next_counter_ - head_counter_ < options_.max_pending_batch_count;
    });
    ARROW_RETURN_NOT_OK(error_);
    Batch batch{next_counter_++, std::move(table_fields), std::move(source),
                client_.gateways().MakeRetryPolicy()};
    return threads_->Spawn(
        [this, batch = std::move(batch), handler = std::move(handle_outcome)]() mutable {
          RunBatch(batch, handler);
        });
  }

  void RunBatch(Batch& batch, const AcknowledgementHandler& handle_outcome) {
    Lock lock(mutex_);
    const Result<Acknowledgement> outcome = SaveBatch(batch, lock);
    state_changed_.wait(lock, [&] { return head_counter_ == batch.counter; });
    if (error_.ok()) error_ = outcome.status();
    resume_attempt_number_ = attempt_number_;
    lock.unlock();
    batch.source = nullptr;
    handle_outcome(outcome);
    lock.lock();
    ++head_counter_;
    state_changed_.notify_all();
  }

  Result<Acknowledgement> SaveBatch(Batch& batch, Lock& lock) {
    // A repeated batch that differs from the saved one is invalid. New batches wait for the
    // repeated ones, or they could commit before that is known.
    state_changed_.wait(lock, [&] {
      return batch.counter < repeated_batch_count_ || head_counter_ >= repeated_batch_count_;
    });
    while (error_.ok()) {
      const uint64_t attempt_number = attempt_number_;
      const UploadOutcome outcome = Upload(batch, attempt_number, lock);
      if (outcome.acknowledgement.ok()) return outcome.acknowledgement;
      if (batch.counter < repeated_batch_count_ &&
          GetReason(outcome.acknowledgement.status()) == ErrorReason::kBatchForgotten) {
        return outcome.acknowledgement;
      }
      batch.may_be_saved |= outcome.may_be_saved;
      // Sending an invalid batch again would end the attempt under its predecessors.
      state_changed_.wait(lock, [&] {
        return head_counter_ == batch.counter ||
               (!outcome.IsPermanentError() && resume_attempt_number_ > attempt_number);
      });
      if (!error_.ok()) break;
      if (!outcome.IsPermanentError() && attempt_number != attempt_number_) continue;
      ARROW_RETURN_NOT_OK(PrepareRetry(batch, outcome, lock));
    }
    if (batch.counter < saved_batch_count_ || (batch.may_be_saved && IsUnknownOutcome(error_))) {
      return MakeUnknownOutcome("an earlier batch failed, and this one may be saved");
    }
    return MakeRefusal("not applied, because an earlier batch failed");
  }

  UploadOutcome Upload(const Batch& batch, uint64_t attempt_number, Lock& lock) {
    nlohmann::json command = {
        {"session", options_.name},
        {"attempt", attempt_number},
        {"counter", batch.counter},
        {"forget_below", options_.forgets_acknowledged_batches ? head_counter_ : 0}};
    command.update(batch.table_fields);
    if (options_.has_filters) command["has_filters"] = true;
    if (!options_.update_columns.empty()) command["update_columns"] = options_.update_columns;
    if (options_.result_deadline) {
      command["result_deadline_milliseconds"] =
          std::chrono::ceil<std::chrono::milliseconds>(*options_.result_deadline).count();
    }
    const auto is_obsolete = [&] {
      const Lock state_lock(mutex_);
      return attempt_number_ != attempt_number || !error_.ok();
    };
    lock.unlock();
    UploadOutcome outcome =
        UploadBatch(client_.gateways(), batch.retry_policy, command, batch.source, is_obsolete);
    lock.lock();
    return outcome;
  }

  // Starts a new attempt after the head has failed. That also happens if the error is final: it
  // ends the pending successors and settles whether the head is saved. Returns the final error.
  Status PrepareRetry(Batch& head, const UploadOutcome& outcome, Lock& lock) {
    const Status& error = outcome.acknowledgement.status();
    lock.unlock();
    const bool should_retry = !outcome.IsPermanentError() && head.retry_policy.WaitForRetry(error);
    const Result<Attempt> attempt = StartAttempt(client_.gateways(), options_.name);
    lock.lock();
    if (attempt.ok() && attempt->next_counter < head.counter) {
      is_forgotten_ = true;
      // The head would wait forever for its predecessors.
      return MakeUnknownOutcome(
          "session '", options_.name, "' no longer has its ", head.counter,
          " acknowledged batches: it was closed, or the control log was recovered");
    }
    if (attempt.ok()) {
      saved_batch_count_ = attempt->next_counter;
      head.may_be_saved &= head.counter < saved_batch_count_;
    }
    if (outcome.is_source_error && head.counter < saved_batch_count_) {
      return MakeUnknownOutcome(error.message(), "; the session has already saved its batch ",
                                head.counter);
    }
    // As in Session::Open, so that the outcome does not depend on when the cluster was lost.
    if (!has_random_name_ && IsUnknownOutcome(attempt.status()) && !outcome.IsPermanentError()) {
      return attempt.status();
    }
    if (!should_retry || !attempt.ok()) {
      return ClassifyFinalError(head, should_retry ? attempt.status() : error);
    }
    attempt_number_ = attempt->number;
    // If the head fails repeatedly, a successor may be what ends its attempts. The successors then
    // wait until the head is saved.
    if (head.retry_policy.failure_count() == 1) resume_attempt_number_ = attempt_number_;
    state_changed_.notify_all();
    return Status::OK();
  }

  Status ClassifyFinalError(const Batch& head, const Status& error) const {
    const bool may_be_applied =
        head.may_be_saved || (head.counter < saved_batch_count_ && !error.IsInvalid());
    return may_be_applied ? MakeUnknownOutcome(error.message()) : MarkAsNotApplied(error);
  }

  const Client client_;
  const SessionOptions options_;
  const bool has_random_name_;
  // The batches that were saved under this name before the session was opened.
  const uint64_t repeated_batch_count_;
  std::string table_id_;

  std::mutex mutex_;
  std::condition_variable state_changed_;
  uint64_t attempt_number_;
  // Batches that failed in an earlier attempt than this one are sent again.
  uint64_t resume_attempt_number_ = 0;
  // As of the start of the latest attempt.
  uint64_t saved_batch_count_;
  uint64_t head_counter_ = 0;
  uint64_t next_counter_ = 0;
  Status error_;
  bool is_finished_ = false;
  bool is_forgotten_ = false;
  // A new thread per batch would start with an empty allocator cache.
  const std::shared_ptr<arrow::internal::ThreadPool> threads_ =
      arrow::internal::ThreadPool::Make(static_cast<int>(options_.max_pending_batch_count))
          .ValueOrDie();
};

}  // namespace

Result<std::unique_ptr<Session>> Session::Open(const Client& client, SessionOptions options) {
  BUFTREE_CHECK(options.max_pending_batch_count > 0);
  const bool has_random_name = options.name.empty();
  if (has_random_name) options.name = MakeRandomName();
  const Result<Attempt> attempt = StartAttempt(client.gateways(), options.name);
  if (!attempt.ok()) {
    if (has_random_name || attempt.status().IsInvalid()) return MarkAsNotApplied(attempt.status());
    // An earlier use of the name may have saved any of the batches.
    return MakeUnknownOutcome("cannot open session '", options.name,
                              "': ", attempt.status().message());
  }
  return std::make_unique<PipelinedSession>(client, std::move(options), has_random_name, *attempt);
}

}  // namespace buftree
