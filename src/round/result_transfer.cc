#include "round/result_transfer.h"

#include <ranges>
#include <span>
#include <utility>

#include "base/data_scale.h"
#include "round/entry_transfer.h"

namespace buftree {
namespace {

// A call that has this many bytes or payloads waits for no more.
constexpr size_t kCallBytes = 256 * kKiB;
constexpr size_t kCallPayloadCount = 4096;

Task<> StoreOutcome(Task<DeliveryOutcome> delivery, int& outcome) { outcome = co_await delivery; }

}  // namespace

size_t StreamRows::CountBytes() const {
  size_t byte_count = 0;
  for (const Bytes& payload : payloads) byte_count += payload->size();
  return byte_count;
}

Task<DeliveryOutcome> ResultSender::SendRows(std::vector<std::string> route, StreamRows rows,
                                             Duration max_wait) {
  if (rows.is_urgent) max_wait = Duration::zero();
  const auto open_call = open_calls_.find(route);
  const bool is_new = open_call == open_calls_.end() || max_wait == Duration::zero();
  const auto call = is_new ? std::make_shared<Call>(rpc_.runtime()) : open_call->second;
  const int part_index = call->request.parts_size();
  wire::DeliverResults::Part* part = call->request.add_parts();
  part->set_stream_id(rows.stream_id);
  part->set_payload_count(rows.payloads.size());
  part->set_is_urgent(rows.is_urgent);
  call->byte_count += rows.CountBytes();
  call->payloads.append_range(std::views::as_rvalue(rows.payloads));
  const bool is_closed = max_wait == Duration::zero() ||
                         call->byte_count >= ScaleDataBytes(kCallBytes) ||
                         call->payloads.size() >= kCallPayloadCount;
  call->is_due |= is_closed;
  if (is_new) {
    if (!is_closed) open_calls_.emplace(route, call);
    scope_.Spawn(RunCall(std::move(route), call, max_wait));
  } else if (is_closed) {
    open_calls_.erase(open_call);
    call->changed.NotifyAll();
  }
  co_await call->changed.WaitUntil([&] { return !call->outcomes.empty(); });
  co_return call->outcomes[part_index];
}

void ResultSender::FlushRows() {
  for (const auto& call : std::views::values(open_calls_)) {
    call->is_due = true;
    call->changed.NotifyAll();
  }
}

Task<> ResultSender::RunCall(std::vector<std::string> route, std::shared_ptr<Call> call,
                             Duration max_wait) {
  co_await call->changed.WaitUntil([&] { return call->is_due; }, max_wait);
  if (const auto open = open_calls_.find(route);
      open != open_calls_.end() && open->second == call) {
    open_calls_.erase(open);
  }
  call->request.set_is_compressed(CompressesEntries(state_, rpc_.transport().GetAddress()));
  const Time start_time = rpc_.runtime().GetTime();
  const auto response =
      co_await rpc_.CallAny(std::move(route), call->request, timeouts_, std::move(call->payloads));
  call->outcomes.assign(call->request.parts_size(), wire::DeliverResults::OUTCOME_UNREACHABLE);
  if (response.ok() && response->body.outcomes_size() == call->request.parts_size()) {
    mean_latency_ += (rpc_.runtime().GetTime() - start_time - mean_latency_) / 32;
    for (int index = 0; index < response->body.outcomes_size(); ++index) {
      call->outcomes[index] = response->body.outcomes(index);
    }
  }
  call->changed.NotifyAll();
}

Task<Reply<wire::DeliverResults>> ServeDeliveries(
    Runtime& runtime, Message<wire::DeliverResults> request,
    std::function<Task<DeliveryOutcome>(StreamRows)> accept_rows) {
  Message<wire::DeliverResults::Response> response;
  auto& outcomes = *response.body.mutable_outcomes();
  outcomes.Resize(request.body.parts_size(), wire::DeliverResults::OUTCOME_UNREACHABLE);
  std::vector<Task<>> deliveries;
  std::span<Bytes> payloads = request.payloads;
  for (const auto& [part, outcome] : std::views::zip(request.body.parts(), outcomes)) {
    if (part.payload_count() > payloads.size()) {
      co_return MakeCorruption("DeliverResults lacks payloads of stream ", part.stream_id());
    }
    StreamRows rows{.stream_id = part.stream_id(), .is_urgent = part.is_urgent()};
    rows.payloads.append_range(std::views::as_rvalue(payloads.first(part.payload_count())));
    payloads = payloads.subspan(part.payload_count());
    deliveries.push_back(StoreOutcome(accept_rows(std::move(rows)), outcome));
  }
  co_await AwaitAll(runtime, std::move(deliveries));
  co_return response;
}

}  // namespace buftree
