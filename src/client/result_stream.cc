#include "client/result_stream.h"

#include <condition_variable>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include <arrow/type.h>

#include "base/bytes.h"
#include "client/gateway_pool.h"

namespace buftree {
namespace {

namespace flight = arrow::flight;
using Sequences = std::vector<uint64_t>;

constexpr size_t kMaxSequencesPerAction = 4096;

Sequences TakeSequences(std::set<uint64_t>& sequences) {
  Sequences taken;
  while (!sequences.empty() && taken.size() < kMaxSequencesPerAction) {
    taken.push_back(sequences.extract(sequences.begin()).value());
  }
  return taken;
}

Status ValidateResultRows(const arrow::RecordBatch& rows) {
  for (int index = 0; index < kResultFirstTableColumn; ++index) {
    if (index >= rows.num_columns() ||
        rows.schema()->field(index)->type()->id() != arrow::Type::UINT64) {
      return MakeCorruption("the gateway sent result rows with unexpected columns");
    }
  }
  return Status::OK();
}

// One thread reads the Flight stream, one subscribes and one confirms. Whatever accumulates during
// one action is sent with the next.
class FollowingResultStream final : public ResultStream {
 public:
  FollowingResultStream(Client client, nlohmann::json ticket, ResultHandlers handlers)
      : client_(std::move(client)), ticket_(std::move(ticket)), handlers_(std::move(handlers)) {}

  ~FollowingResultStream() override {
    const Lock lock(mutex_);
    is_closing_ = true;
    CancelCall();
  }

  Status Subscribe(uint64_t sequence) override {
    const Lock lock(mutex_);
    ARROW_RETURN_NOT_OK(error_);
    if (incomplete_sequences_.insert(sequence).second) unsubscribed_sequences_.insert(sequence);
    state_changed_.notify_all();
    return Status::OK();
  }

  void Confirm(uint64_t sequence) override {
    const Lock lock(mutex_);
    unconfirmed_sequences_.insert(sequence);
    state_changed_.notify_all();
  }

  Status WaitForResults() override {
    Lock lock(mutex_);
    state_changed_.wait(lock, [&] {
      return incomplete_sequences_.empty() && unconfirmed_sequences_.empty() && busy_count_ == 0;
    });
    return error_;
  }

 private:
  using Lock = std::unique_lock<std::mutex>;

  // A DoGet call that has received its stream id.
  struct Call {
    GatewayConnection* gateway = nullptr;
    flight::FlightStreamReader* reader = nullptr;
    std::string stream_id;
  };

  struct Handover {
    std::string token;
    Sequences sequences;
  };

  flight::Ticket MakeTicket() const {
    nlohmann::json ticket = ticket_;
    ticket["resumable"] = true;
    if (handover_) {
      ticket["resume_token"] = handover_->token;
      ticket["resume_sequences"] = handover_->sequences;
    }
    return flight::Ticket(SerializeJson(ticket));
  }

  bool ShouldStop() const { return is_closing_ || !error_.ok(); }

  // REQUIRES: mutex_ is held.
  void CancelCall() {
    if (call_.reader != nullptr) call_.reader->Cancel();
    call_ = {};
    state_changed_.notify_all();
  }

  void EndStream(const Status& error) {
    const Lock lock(mutex_);
    if (error_.ok()) error_ = error;
    CancelCall();
  }

  void RunReader() {
    RetryPolicy retry_policy = client_.gateways().MakeRetryPolicy();
    const auto should_stop = [&] {
      const Lock lock(mutex_);
      return ShouldStop();
    };
    while (!should_stop()) {
      const Status error = ReadFromOneGateway(retry_policy);
      if (!should_stop() && !retry_policy.WaitForRetry(error)) EndStream(MarkAsNotApplied(error));
    }
    Lock lock(mutex_);
    if (is_closing_) return;
    const Sequences sequences(incomplete_sequences_.begin(), incomplete_sequences_.end());
    const Status error = error_;
    lock.unlock();
    for (const uint64_t sequence : sequences) CompleteBatch(sequence, error);
  }

  // Returns the error that ends the call.
  Status ReadFromOneGateway(RetryPolicy& retry_policy) {
    GatewayPool& gateways = client_.gateways();
    auto& gateway = gateways.SelectGateway(GatewayPool::Rotation::kResults, retry_policy);
    ARROW_ASSIGN_OR_RAISE(const auto reader, gateway.TranslateError(gateway.flight_client().DoGet(
                                                 GetStreamCallOptions(), MakeTicket())));
    Status status;
    for (size_t message_count = 0; status.ok(); ++message_count) {
      status = ReadMessage(gateway, *reader);
      // The first message alone does not show that the gateway can deliver results.
      if (status.ok() && message_count > 0) retry_policy = gateways.MakeRetryPolicy();
    }
    reader->Cancel();
    const Lock lock(mutex_);
    call_ = {};
    return status;
  }

  Status ReadMessage(GatewayConnection& gateway, flight::FlightStreamReader& reader) {
    ARROW_ASSIGN_OR_RAISE(const auto message, gateway.TranslateError(reader.Next()));
    if (message.data == nullptr && message.app_metadata == nullptr) {
      return MakeUnknownOutcome("the gateway ended the result stream");
    }
    ARROW_ASSIGN_OR_RAISE(const auto metadata,
                          ParseReply(message.app_metadata ? ViewBytes(message.app_metadata) : ""));
    if (metadata.contains("stream")) {
      ARROW_ASSIGN_OR_RAISE(auto stream_id, GetReplyField<std::string>(metadata, "stream"));
      const Lock lock(mutex_);
      call_ = {&gateway, &reader, std::move(stream_id)};
      unsubscribed_sequences_ = incomplete_sequences_;
      if (const auto handover = std::exchange(handover_, {});
          handover && metadata.contains("resumed")) {
        for (const uint64_t sequence : handover->sequences) unsubscribed_sequences_.erase(sequence);
      }
      state_changed_.notify_all();
    }
    if (message.data != nullptr && message.data->num_rows() > 0) {
      ARROW_RETURN_NOT_OK(ValidateResultRows(*message.data));
      const Lock handler_lock(handler_mutex_);
      if (const Status status = handlers_.handle_rows(message.data); !status.ok()) {
        EndStream(status);
      }
    }
    // Rows that a handler has failed to take must not be reported as complete.
    if (const Lock lock(mutex_); ShouldStop()) return Status::Cancelled("the stream has ended");
    ARROW_RETURN_NOT_OK(CompleteBatches(metadata, "complete", Status::OK()));
    ARROW_RETURN_NOT_OK(CompleteBatches(
        metadata, "expired",
        Status::Invalid(
            "the results were confirmed elsewhere, cancelled, "
            "released by an operator, or have expired; or a salvage has lost their versions")));
    if (!metadata.contains("resume_token")) return Status::OK();
    Handover handover;
    ARROW_ASSIGN_OR_RAISE(handover.token, GetReplyField<std::string>(metadata, "resume_token"));
    ARROW_ASSIGN_OR_RAISE(handover.sequences,
                          GetReplyField<Sequences>(metadata, "resume_sequences"));
    handover_ = std::move(handover);
    return MakeRefusal("the gateway is stopping");
  }

  Status CompleteBatches(const nlohmann::json& metadata, const char* field, const Status& outcome) {
    if (!metadata.contains(field)) return Status::OK();
    ARROW_ASSIGN_OR_RAISE(const auto sequences, GetReplyField<Sequences>(metadata, field));
    for (const uint64_t sequence : sequences) CompleteBatch(sequence, outcome);
    return Status::OK();
  }

  void CompleteBatch(uint64_t sequence, const Status& outcome) {
    const Lock handler_lock(handler_mutex_);
    Lock lock(mutex_);
    if (is_closing_ || incomplete_sequences_.erase(sequence) == 0) return;
    unsubscribed_sequences_.erase(sequence);
    RunUnlocked(lock, [&] { return handlers_.handle_completion(sequence, outcome); });
  }

  // Ends the stream if `function` fails. WaitForResults waits for it.
  void RunUnlocked(Lock& lock, const std::function<Status()>& function) {
    ++busy_count_;
    lock.unlock();
    if (const Status status = function(); !status.ok()) EndStream(status);
    lock.lock();
    --busy_count_;
    state_changed_.notify_all();
  }

  void RunSubscriber() {
    RetryPolicy retry_policy = client_.gateways().MakeRetryPolicy();
    while (true) {
      Lock lock(mutex_);
      state_changed_.wait(lock, [&] {
        return ShouldStop() || (call_.reader != nullptr && !unsubscribed_sequences_.empty());
      });
      if (ShouldStop()) return;
      const Call call = call_;
      const Sequences sequences = TakeSequences(unsubscribed_sequences_);
      lock.unlock();

      const Status status = SendSubscription(call, sequences);
      if (status.ok()) {
        retry_policy = client_.gateways().MakeRetryPolicy();
      } else if (retry_policy.WaitForRetry(status)) {
        // The next call subscribes to every incomplete batch.
        lock.lock();
        if (call_.gateway == call.gateway && call_.stream_id == call.stream_id) CancelCall();
      } else {
        EndStream(MarkAsNotApplied(status));
      }
    }
  }

  // A subscription is all or nothing, so an invalid one is bisected to find the batches at fault.
  Status SendSubscription(const Call& call, std::span<const uint64_t> sequences) {
    const nlohmann::json body = {{"stream", call.stream_id},
                                 {"sequences", Sequences(sequences.begin(), sequences.end())}};
    Status status = call.gateway->CallAction("subscribe", body).status();
    if (!status.IsInvalid()) return status;
    if (sequences.size() > 1) {
      ARROW_RETURN_NOT_OK(SendSubscription(call, sequences.first(sequences.size() / 2)));
      return SendSubscription(call, sequences.subspan(sequences.size() / 2));
    }
    CompleteBatch(sequences.front(), status);
    return Status::OK();
  }

  void RunConfirmer() {
    Lock lock(mutex_);
    while (true) {
      state_changed_.wait(lock, [&] { return is_closing_ || !unconfirmed_sequences_.empty(); });
      if (is_closing_) return;
      const Sequences sequences = TakeSequences(unconfirmed_sequences_);
      RunUnlocked(lock, [&] { return MarkAsNotApplied(client_.ConfirmResults(sequences)); });
    }
  }

  const Client client_;
  const nlohmann::json ticket_;
  const ResultHandlers handlers_;
  // From a gateway that is stopping, until another one has answered. Used by the reader thread.
  std::optional<Handover> handover_;

  // Held during every call of handlers_, and taken before mutex_.
  std::mutex handler_mutex_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  Call call_;
  std::set<uint64_t> incomplete_sequences_;
  // The incomplete batches that call_ does not know yet.
  std::set<uint64_t> unsubscribed_sequences_;
  std::set<uint64_t> unconfirmed_sequences_;
  int busy_count_ = 0;
  Status error_;
  bool is_closing_ = false;

  // Last, so that they start after and are joined before everything else.
  std::jthread reader_thread_{[this] { RunReader(); }};
  std::jthread subscriber_thread_{[this] { RunSubscriber(); }};
  std::jthread confirmer_thread_{[this] { RunConfirmer(); }};
};

}  // namespace

std::unique_ptr<ResultStream> ResultStream::Open(const Client& client,
                                                 const TableDescription& table,
                                                 ResultHandlers handlers,
                                                 const nlohmann::json& selection) {
  nlohmann::json ticket = {
      {"type", "results"}, {"table", table.name}, {"table_id", table.id}, {"follow", true}};
  if (selection.is_object()) ticket.update(selection);
  // Every gateway then sends the columns of `table`, whatever is added later.
  ticket["schema_sequence"] =
      table.added_column_sequences.empty() ? 0 : table.added_column_sequences.back();
  return std::make_unique<FollowingResultStream>(client, std::move(ticket), std::move(handlers));
}

Result<std::unique_ptr<ResultStream>> ResultStream::Open(const Client& client,
                                                         const std::string& table,
                                                         ResultHandlers handlers) {
  ARROW_ASSIGN_OR_RAISE(const TableDescription description, client.DescribeTable(table));
  return Open(client, description, std::move(handlers), nullptr);
}

}  // namespace buftree
