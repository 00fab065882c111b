#include "gateway/result_router.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

#include "base/error_reason.h"
#include "control/transitions.h"
#include "round/entry_transfer.h"

namespace buftree {
namespace {

constexpr size_t kMemoryDivisor = 16;
constexpr size_t kMaxStreamBytes = 2 * kMiB;
// Short, because the other streams of a call wait with it.
constexpr Duration kQueueTimeout = std::chrono::milliseconds(250);
// Without a control entry for this long, a gateway with streams checks that it is not cut off.
constexpr Duration kLinkCheckInterval = std::chrono::seconds(3);
constexpr Duration kNodeCheckInterval = std::chrono::seconds(1);
// Covers the takeover from a coordinator that stops together with this gateway.
constexpr Duration kHandoverTimeout = std::chrono::seconds(4);

Status MakeCutOffError() {
  return AttachReason(ErrorReason::kGatewayCutOff,
                      MakeRefusal(kCutOffFromNodesMessage, "none can deliver results to it"));
}

bool HasBatchEvents(const ResultEvents& events) {
  return !events.subscribed.empty() || !events.completed_sequences.empty() ||
         !events.expired_sequences.empty();
}

// Returns a reference to `bytes` that any thread may release.
Bytes CountUntilReleased(const Bytes& bytes, const std::shared_ptr<std::atomic<size_t>>& counter) {
  *counter += bytes->size();
  return {bytes.get(), [bytes, counter](const arrow::Buffer*) { *counter -= bytes->size(); }};
}

}  // namespace

ResultRouter::ResultRouter(Rpc& rpc, ClusterLink& link)
    : link_(link),
      capacity_bytes_(link.options().process.memory_bytes / kMemoryDivisor),
      changed_(rpc.runtime()),
      scope_(rpc.runtime()) {
  rpc.Serve<wire::DeliverResults>([this, &rpc](Message<wire::DeliverResults> request) {
    last_delivery_time_ = rpc.runtime().GetTime();
    const auto accept_rows = [this, is_compressed = request.body.is_compressed()](StreamRows rows) {
      return AcceptRows(std::move(rows), is_compressed);
    };
    return ServeDeliveries(rpc.runtime(), std::move(request), accept_rows);
  });
  scope_.Spawn(WatchControlState());
  scope_.Spawn(EndStreamsWhileCutOff(rpc.runtime()));
  scope_.Spawn(EndStreamsWithoutNodes(rpc.runtime()));
}

bool ResultRouter::IsPartitioned() const {
  return std::max(last_delivery_time_, link_.prober().last_success_time()) < cut_off_time_ &&
         link_.prober().CountDisconnectedNodes() > 0;
}

Task<Result<uint64_t>> ResultRouter::OpenStream(uint32_t table_id, uint64_t owner) {
  if (IsPartitioned()) co_return MakeCutOffError();
  BUFTREE_CO_ASSIGN(const uint64_t stream_id, co_await link_.AllocateId());
  AddStream(stream_id, {.table_id = table_id, .owner = owner, .lease_id = stream_id});
  co_return stream_id;
}

ResultRouter::Stream& ResultRouter::AddStream(uint64_t stream_id, Stream stream) {
  ++stream_counts_[stream.owner];
  return *(streams_[stream_id] = std::make_shared<Stream>(std::move(stream)));
}

Task<Result<ResumableStream>> ResultRouter::OpenResumableStream(
    uint32_t table_id, uint64_t owner, std::optional<StreamHandover> handover) {
  if (is_stopping_) co_return MakeRefusal("the gateway is stopping");
  if (IsPartitioned()) co_return MakeCutOffError();
  BUFTREE_CO_ASSIGN(const uint64_t lease_id, co_await link_.AllocateId());
  Result<std::optional<uint64_t>> resumed_id = std::nullopt;
  if (handover) {
    wire::AttachStream command;
    command.set_previous_lease_id(handover->token);
    command.set_lease_id(lease_id);
    command.set_table_id(table_id);
    command.set_owner(owner);
    resumed_id = co_await AttachStream(std::move(command));
  }
  if (!resumed_id.ok()) {
    link_.ReleaseId(lease_id);
    co_return resumed_id.status();
  }
  const ResumableStream result{resumed_id->value_or(lease_id), resumed_id->has_value()};
  Stream& stream =
      AddStream(result.id,
                {.table_id = table_id, .owner = owner, .lease_id = lease_id, .is_resumable = true});
  if (!handover || !result.is_resumed) co_return result;
  // CollectCompletions reports those without a subscription as expired.
  stream.open_sequences.insert_range(handover->sequences);
  for (const uint64_t sequence : stream.open_sequences) {
    if (link_.state().FindSubscription(sequence, result.id) == nullptr) continue;
    const wire::BatchRecord& batch = *link_.state().FindBatch(sequence);
    stream.events.subscribed.push_back({sequence, batch.first_stamp(), batch.operation_count()});
  }
  co_return result;
}

Task<Result<std::optional<uint64_t>>> ResultRouter::AttachStream(wire::AttachStream command) {
  wire::ClientRequest request;
  *request.mutable_attach_stream() = command;
  const Status status = (co_await link_.Execute(std::move(request))).status();
  if (status.IsInvalid()) co_return std::nullopt;
  if (!status.ok()) co_return status;
  const auto& streams = link_.state().cluster.moved_streams();
  const auto stream = std::ranges::find(streams, command.lease_id(), &wire::MovedStream::lease_id);
  co_return stream != streams.end() ? std::optional(stream->stream_id()) : std::nullopt;
}

Task<> ResultRouter::HandOverStreams() {
  is_stopping_ = true;
  std::vector<std::shared_ptr<Stream>> streams;
  for (const auto& [stream_id, stream] : streams_) {
    if (!stream->is_resumable || stream->open_sequences.empty()) continue;
    stream->attachment = Attachment::kDetaching;
    scope_.Spawn(DetachStream(stream_id, streams.emplace_back(stream)));
  }
  changed_.NotifyAll();
  co_await changed_.WaitUntil([&] { return std::ranges::all_of(streams, &Stream::is_closed); },
                              kHandoverTimeout);
}

Task<> ResultRouter::DetachStream(uint64_t stream_id, std::shared_ptr<Stream> stream) {
  wire::ClientRequest request;
  wire::MovedStream& command = *request.mutable_detach_stream();
  command.set_stream_id(stream_id);
  command.set_lease_id(stream->lease_id);
  command.set_table_id(stream->table_id);
  command.set_owner(stream->owner);
  stream->link_error = (co_await link_.Execute(std::move(request))).status();
  stream->attachment = Attachment::kDetached;
  changed_.NotifyAll();
}

Result<std::shared_ptr<ResultRouter::Stream>> ResultRouter::FindStream(uint64_t stream_id) const {
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end() || link_.state().IsFenced(stream_id)) {
    return MakeRefusal("result stream ", stream_id, " is not open on this gateway");
  }
  return stream->second;
}

void ResultRouter::SetPushdown(uint64_t stream_id, std::string pushdown) {
  streams_.at(stream_id)->pushdown = std::move(pushdown);
}

Task<Status> ResultRouter::Subscribe(uint64_t stream_id, std::vector<uint64_t> sequences,
                                     std::optional<wire::OperationInterval> operations) {
  if (!sequences.empty() && std::ranges::max(sequences) > link_.state().cluster.last_sequence()) {
    BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
  }
  BUFTREE_CO_ASSIGN(const ControlState open, co_await link_.FetchOpenBatches(sequences));
  BUFTREE_CO_ASSIGN(const auto stream, FindStream(stream_id));
  // The handover omits these batches, so the client subscribes to them again. A refusal could make
  // it end the stream before it has read the handover.
  if (stream->attachment != Attachment::kAttached) co_return Status::OK();
  if (stream->events.subscribed.size() * sizeof(BatchStamps) > GetStreamShare(*stream)) {
    co_return MakeRefusal(
        "result stream ", stream_id, " has ", stream->events.subscribed.size(),
        " subscriptions that its client has not read, which uses up its quota of ",
        GetStreamShare(*stream), " bytes");
  }
  wire::ClientRequest request;
  wire::Subscribe& command = *request.mutable_subscribe();
  command.set_stream_id(stream_id);
  command.set_table_id(stream->table_id);
  command.set_owner(stream->owner);
  command.set_pushdown(stream->pushdown);
  command.mutable_sequences()->Assign(sequences.begin(), sequences.end());
  if (operations) *command.mutable_operations() = *operations;
  BUFTREE_CO_RETURN_NOT_OK(CheckSubscribe(open, command));
  std::vector<uint64_t> earlier_sequences;
  // Rows may arrive before the outcome does.
  for (const uint64_t sequence : sequences) {
    const wire::BatchRecord& batch = *open.FindBatch(sequence);
    stream->events.subscribed.push_back({sequence, batch.first_stamp(), batch.operation_count()});
    // The client may have subscribed again, and the reader would take that completion for this one.
    if (operations) std::erase(stream->events.completed_sequences, sequence);
    if (stream->open_sequences.erase(sequence) == 1) earlier_sequences.push_back(sequence);
  }
  stream->pending_sequences.insert_range(sequences);
  const Status status = (co_await link_.Execute(std::move(request))).status();
  for (const uint64_t sequence : sequences) {
    stream->pending_sequences.erase(stream->pending_sequences.find(sequence));
  }
  stream->open_sequences.insert_range(status.ok() ? sequences : earlier_sequences);
  stream->checked_revision.reset();
  changed_.NotifyAll();
  co_return status;
}

void ResultRouter::CollectCompletions(uint64_t stream_id, Stream& stream) {
  const ControlState& state = link_.state();
  // The batches of a detached stream leave the view.
  if (stream.attachment != Attachment::kAttached) return;
  const uint64_t revision = state.cluster.subscription_revision();
  if (std::exchange(stream.checked_revision, revision) == revision) return;
  std::erase_if(stream.open_sequences, [&](uint64_t sequence) {
    if (stream.pending_sequences.contains(sequence)) return false;
    const wire::Subscription* subscription = state.FindSubscription(sequence, stream_id);
    if (subscription == nullptr) {
      stream.events.expired_sequences.push_back(sequence);
    } else if (subscription->is_complete()) {
      stream.events.completed_sequences.push_back(sequence);
    }
    return subscription == nullptr || subscription->is_complete();
  });
}

size_t ResultRouter::GetOwnerShare() const {
  return capacity_bytes_ / std::max<size_t>(stream_counts_.size(), 1);
}

size_t ResultRouter::GetStreamShare(const Stream& stream) const {
  return stream.is_closed ? 0 : GetOwnerShare() / stream_counts_.at(stream.owner);
}

size_t ResultRouter::GetStreamCapacity(const Stream& stream) const {
  return std::min(kMaxStreamBytes, GetStreamShare(stream));
}

bool ResultRouter::IsHalfFull(const Stream& stream) const {
  return stream.queued_bytes > GetStreamCapacity(stream) / 2;
}

const ResultRouter::ByteCounter& ResultRouter::GetOversizedBytes(const Stream& stream) {
  ByteCounter& counter = oversized_bytes_[{stream.owner, stream.has_reader}];
  if (counter == nullptr) counter = std::make_shared<std::atomic<size_t>>(0);
  return counter;
}

Task<Result<ResultEvents>> ResultRouter::ReadResults(uint64_t stream_id, Duration timeout) {
  BUFTREE_CO_ASSIGN(const auto stream, FindStream(stream_id));
  stream->has_reader = true;
  if (waiting_bytes_[stream->owner] > 0) changed_.NotifyAll();
  co_await changed_.WaitUntil(
      [&] {
        CollectCompletions(stream_id, *stream);
        return HasBatchEvents(stream->events) || IsHalfFull(*stream) || stream->is_closed ||
               stream->attachment == Attachment::kDetached;
      },
      timeout);
  stream->has_reader = false;
  BUFTREE_CO_RETURN_NOT_OK(stream->link_error);
  // Nodes drop the rows of a fenced stream.
  BUFTREE_CO_RETURN_NOT_OK(FindStream(stream_id).status());
  if (stream->attachment == Attachment::kDetached) {
    stream->events.handover = {stream->lease_id, {std::from_range, stream->open_sequences}};
  }
  stream->queued_bytes = stream->urgent_bytes = 0;
  changed_.NotifyAll();
  co_return std::exchange(stream->events, {});
}

void ResultRouter::CloseStream(uint64_t stream_id) {
  if (const auto entry = streams_.extract(stream_id)) {
    Stream& stream = *entry.mapped();
    stream.is_closed = true;
    if (--stream_counts_.at(stream.owner) == 0) stream_counts_.erase(stream.owner);
    link_.ReleaseId(stream.lease_id);
  }
  changed_.NotifyAll();
}

Task<DeliveryOutcome> ResultRouter::AcceptRows(StreamRows rows, bool is_compressed) {
  const auto entry = streams_.find(rows.stream_id);
  if (entry == streams_.end()) {
    // The rows of a closed stream are dropped, unless another gateway may continue it.
    co_return link_.HasIssued(rows.stream_id) && !is_stopping_
        ? wire::DeliverResults::OUTCOME_ACCEPTED
        : wire::DeliverResults::OUTCOME_UNREACHABLE;
  }
  const std::shared_ptr<Stream> stream = entry->second;
  const size_t byte_count = rows.CountBytes();
  // Each stream has its own share, so a slow one does not hold up the others. Urgent rows have a
  // further one, for which the stream's other rows do not compete.
  size_t& urgent_bytes = stream->urgent_bytes;
  size_t packed_bytes = 0;
  for (const Bytes& payload : rows.payloads) packed_bytes += GetPackedBytes(payload, is_compressed);
  // A node repeats its refused rows once an empty probe is accepted, whatever their size.
  const bool is_oversized = rows.payloads.empty() || packed_bytes > GetStreamShare(*stream);
  const auto has_capacity = [&] {
    if (stream->is_closed) return true;
    if (is_oversized && *GetOversizedBytes(*stream) >= GetOwnerShare()) return false;
    return stream->queued_bytes <= GetStreamCapacity(*stream) ||
           (rows.is_urgent && urgent_bytes <= GetStreamCapacity(*stream) / 4);
  };
  if (!has_capacity()) {
    // The reply waits for every stream of the call, so an empty probe of a paused one must not
    // wait.
    size_t& waiting_bytes = waiting_bytes_[stream->owner];
    const bool may_wait = byte_count > 0 && waiting_bytes < GetOwnerShare();
    const Duration timeout = may_wait ? kQueueTimeout : Duration::zero();
    waiting_bytes += byte_count;
    const bool is_admitted = co_await changed_.WaitUntil(has_capacity, timeout);
    waiting_bytes -= byte_count;
    if (!is_admitted) co_return wire::DeliverResults::OUTCOME_FULL;
  }
  if (stream->attachment != Attachment::kAttached) co_return wire::DeliverResults::OUTCOME_FULL;
  for (Bytes& payload : rows.payloads) {
    Result<Bytes> packed = DecodePayload(std::move(payload), is_compressed);
    if (!packed.ok()) {
      // The node would send the same payload again.
      stream->link_error = packed.status();
      co_return wire::DeliverResults::OUTCOME_UNREACHABLE;
    }
    stream->queued_bytes += (*packed)->size();
    if (rows.is_urgent) urgent_bytes += (*packed)->size();
    if (is_oversized) packed = CountUntilReleased(*packed, GetOversizedBytes(*stream));
    stream->events.rows.push_back(*std::move(packed));
  }
  if (IsHalfFull(*stream)) changed_.NotifyAll();
  co_return wire::DeliverResults::OUTCOME_ACCEPTED;
}

Task<> ResultRouter::EndStreamsWhileCutOff(Runtime& runtime) {
  while (true) {
    const uint64_t index = link_.state().cluster.index();
    co_await Sleep(runtime, kLinkCheckInterval);
    if (streams_.empty() || link_.state().cluster.index() != index) continue;
    const Status status = co_await link_.Refresh();
    if (status.ok() || link_.state().cluster.index() != index) continue;
    for (const auto& [id, stream] : streams_) stream->link_error = status;
  }
}

Task<> ResultRouter::EndStreamsWithoutNodes(Runtime& runtime) {
  NodeProber& prober = link_.prober();
  const auto is_waiting = [](const auto& stream) { return !stream->open_sequences.empty(); };
  Time idle_time = runtime.GetTime();
  Time probe_time = idle_time;
  for (size_t node_index = link_.options().process.id;;) {
    co_await Sleep(runtime, kNodeCheckInterval);
    const Time now = runtime.GetTime();
    // While streams are refused, only a probe can show that a node has returned.
    if (!IsPartitioned() && std::ranges::none_of(std::views::values(streams_), is_waiting)) {
      idle_time = now;
      continue;
    }
    const Time contact_time = std::max(idle_time, last_delivery_time_);
    if (std::max(contact_time, prober.last_success_time()) + kNodeCheckInterval > now) continue;
    // Rows take a detour around one broken link, so other nodes are probed too after a failure.
    if (prober.last_success_time() < std::exchange(probe_time, now)) ++node_index;
    auto nodes = std::views::keys(link_.state().nodes) | std::ranges::to<std::vector>();
    std::erase_if(nodes, [&](NodeId node) { return link_.state().IsDown(node); });
    if (!nodes.empty()) prober.StartProbing(nodes[node_index % nodes.size()], now);
    if (!prober.AreAllProbesFailingSince(contact_time)) continue;
    for (const auto& stream : std::views::values(streams_) | std::views::filter(is_waiting)) {
      stream->link_error = MakeCutOffError();
    }
    cut_off_time_ = now;
  }
}

Task<> ResultRouter::WatchControlState() {
  while (true) {
    co_await link_.changed().Wait();
    changed_.NotifyAll();
  }
}

}  // namespace buftree
