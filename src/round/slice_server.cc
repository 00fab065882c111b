#include "round/slice_server.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/data_scale.h"
#include "control/batch_tables.h"
#include "round/entry_transfer.h"
#include "round/relay_choice.h"
#include "round/slice_fetcher.h"

namespace buftree {
namespace {

// A response that would be smaller waits this long for the items that are being loaded.
constexpr size_t kMinResponseBytes = 128 * kKiB;
constexpr Duration kCoalescingTimeout = std::chrono::milliseconds(100);
// A node whose control log stands still for this long sends its callers to another source.
constexpr Duration kControlStallTimeout = std::chrono::milliseconds(1500);
constexpr Duration kDiskCheckInterval = std::chrono::milliseconds(500);

bool IsReady(const SliceSource& source) { return source.FindEntries() != nullptr; }
bool IsLoading(const SliceSource& source) { return !IsReady(source) && !source.load->status; }

std::optional<Entry> FindResumeEntry(const wire::FetchSlices& request, uint32_t item_index) {
  for (const wire::FetchSlices::ItemPosition& item : request.resume_positions()) {
    if (item.item_index() != item_index) continue;
    return Entry{.key = item.position().key(), .stamp = item.position().stamp()};
  }
  return std::nullopt;
}

// Returns whether `store` has the slice of any member of `group`, or is loading it.
bool HasMemberSlice(const SliceStore& store, uint64_t round, uint32_t item_index,
                    Destination group) {
  return std::ranges::any_of(std::views::iota(0U, group.node_count), [&](uint32_t index) {
    return store.FindSource(round, item_index, {group.node + index}).has_value();
  });
}

}  // namespace

SliceServer::SliceServer(Rpc& rpc, ControlReplica& replica, SegmentReader read_segment,
                         const SliceServerOptions& options)
    : runtime_(rpc.runtime()),
      replica_(replica),
      state_(replica.state()),
      options_(options),
      holder_store_(runtime_, state_),
      relay_store_(runtime_, state_),
      loader_(rpc, state_, std::move(read_segment), options.credit_bytes) {
  relay_store_.queue().set_capacity_bytes(options.relay_bytes);
  rpc.Serve<wire::FetchSlices>(
      [this](Message<wire::FetchSlices> message) { return ServeFetch(std::move(message)); });
}

Task<Reply<wire::FetchSlices>> SliceServer::ServeFetch(Message<wire::FetchSlices> message) {
  const wire::FetchSlices& request = message.body;
  if (state_.cluster.planned_round() < request.round()) {
    BUFTREE_CO_ASSIGN(const bool is_planned, co_await WaitForRound(request.round()));
    if (!is_planned || message.caller.HasLeft()) {
      co_return Message<wire::FetchSlices::Response>{.payloads = {MakeBytes("")}};
    }
  }
  const bool is_routed = state_.cluster.group_size() != 0;
  holder_store_.queue().set_capacity_bytes(options_.holder_bytes +
                                           (is_routed ? 0 : options_.relay_bytes));
  // A node outside the group is being asked as a holder, because the group's relays have failed.
  const bool is_relayed = request.has_first_relay() && is_routed &&
                          state_.GetGroup(request.destination()).Contains(options_.node);
  Fetch fetch{.request = request,
              .round = state_.FindRound(request.round()),
              .destination = request.is_for_group()
                                 ? GetGroupDestination(state_, request.destination())
                                 : Destination{request.destination()},
              .is_relayed = is_relayed,
              .store = is_relayed ? relay_store_ : holder_store_,
              .waiter = {message.caller, std::make_shared<Notifier>(runtime_)}};
  if (fetch.round == nullptr) {
    co_return Status::IOError("round ", request.round(), " is not retained");
  }
  fetch.store.cache().RecordRequest(fetch.destination, request.round());
  if (is_relayed) newest_relayed_round_ = std::max(newest_relayed_round_, request.round());
  BUFTREE_CO_RETURN_NOT_OK(FindSources(fetch));
  BUFTREE_CO_RETURN_NOT_OK(co_await WaitForSources(fetch));
  if (message.caller.HasLeft()) co_return Status::IOError("the caller has left");
  Message<wire::FetchSlices::Response> response = BuildResponse(fetch);
  fetch.store.queue().AdmitLoads();
  if (is_relayed) PrefetchNextRound(*fetch.round);
  co_return response;
}

void SliceServer::PrefetchNextRound(const Round& round) {
  const uint64_t number = round.plan.number();
  const std::shared_ptr<const Round> next_round = state_.FindRound(number + 1);
  const SliceCache& cache = relay_store_.cache();
  // A prefetch must not displace the slices of members that lag.
  if (next_round == nullptr || number != newest_relayed_round_ || relay_store_.HasLoads() ||
      cache.byte_count() - cache.unscheduled_bytes() > relay_store_.queue().capacity_bytes() / 2) {
    return;
  }
  ++newest_relayed_round_;
  // A request for the next round makes a holder release the group's slices of this one.
  if (!std::ranges::all_of(ListRelayedItems(round), [&](uint32_t item_index) {
        return relay_store_.HasScheduledItem(number, item_index);
      })) {
    return;
  }
  wire::FetchSlices request;
  request.set_first_relay(options_.node);
  for (const uint32_t item_index : ListRelayedItems(*next_round)) {
    request.add_item_indexes(item_index);
  }
  Fetch fetch{.request = request,
              .round = next_round,
              .destination = {options_.node},
              .is_relayed = true,
              .store = relay_store_,
              .waiter = {Caller(), std::make_shared<Notifier>(runtime_)}};
  // The members' requests repeat a load that has failed.
  std::ignore = FindSources(fetch);
}

std::vector<uint32_t> SliceServer::ListRelayedItems(const Round& round) const {
  const std::vector<NodeId> members = ListRelays(state_, options_.node, round.plan.starved_nodes());
  if (members.empty()) return {};
  SliceRanges ranges(round, GetGroupDestination(state_, options_.node));
  std::vector<uint32_t> item_indexes;
  for (int index = 0; index < round.plan.items_size(); ++index) {
    const wire::RoundItem& item = round.plan.items(index);
    const wire::SegmentRecord* segment = FindLiveSegment(state_, item);
    if (segment != nullptr &&
        members[FindRelayIndex(state_, members, segment->holders(0))] == options_.node &&
        !ranges.GetRanges(item).IsEmpty()) {
      item_indexes.push_back(index);
    }
  }
  return item_indexes;
}

Task<Result<bool>> SliceServer::WaitForRound(uint64_t number) {
  const Time end_time = runtime_.GetTime() + kFetchPollInterval;
  while (state_.cluster.planned_round() < number && runtime_.GetTime() < end_time) {
    const uint64_t index = state_.cluster.index();
    if (!co_await replica_.changed().WaitUntil([&] { return state_.cluster.index() != index; },
                                               kControlStallTimeout)) {
      co_return Status::IOError("node ", options_.node, " has not received round ", number);
    }
  }
  co_return state_.cluster.planned_round() >= number;
}

bool SliceServer::IsFirstChoice(const Fetch& fetch, NodeId first_holder) const {
  if (fetch.is_relayed) return fetch.request.first_relay() == options_.node;
  return first_holder == options_.node &&
         fetch.request.is_for_group() == (state_.cluster.group_size() != 0);
}

Status SliceServer::FindSources(Fetch& fetch) {
  const Round& round = *fetch.round;
  const uint64_t number = round.plan.number();
  SliceStore& store = fetch.store;
  const Destination shared_scope =
      fetch.is_relayed ? GetGroupDestination(state_, options_.node) : SliceCache::kAllNodes;
  std::optional<bool> is_current;
  // A relay asks each holder once, for as many items as its credit takes.
  struct OpenLoad {
    std::shared_ptr<Load> load;
    size_t byte_count = 0;
  };
  std::map<std::pair<NodeId, bool>, OpenLoad> open_loads;
  std::vector<std::shared_ptr<Load>> new_loads;
  size_t loading_bytes = 0;

  const auto item_indexes = fetch.request.item_indexes() | std::views::take(kMaxItemsPerFetch);
  for (const uint32_t item_index : item_indexes) {
    if (item_index >= static_cast<uint32_t>(round.plan.items_size())) {
      return Status::Invalid("round ", number, " has no item ", item_index);
    }
  }
  for (const uint32_t item_index : item_indexes) {
    if (loading_bytes > store.queue().capacity_bytes() / 2) break;
    const wire::RoundItem& item = round.plan.items(static_cast<int>(item_index));
    const wire::SegmentRecord* segment = FindLiveSegment(state_, item);
    // A drop erases the layouts of its table's segments. The caller skips an obsolete item once its
    // control state shows that; until then it would take an empty slice for the whole of it.
    if (segment == nullptr || state_.FindTable(GetSegmentTableId(*state_.FindBatch(item.sequence()),
                                                                 *segment)) == nullptr) {
      if (!fetch.sources.empty()) continue;
      return Status::IOError("item ", item_index, " of round ", number, " is obsolete");
    }
    std::optional<SliceSource> source = store.FindSource(number, item_index, fetch.destination);
    if (!source) {
      // The caller has chosen this holder for the first item.
      if (!fetch.is_relayed && !fetch.sources.empty() &&
          !std::ranges::contains(segment->holders(), options_.node)) {
        continue;
      }
      // A holder that has restarted does not know who has had its slices of the earlier rounds.
      if (!is_current) {
        const wire::NodeRecord* node = state_.FindNode(options_.node);
        is_current = (fetch.is_relayed || node == nullptr || number > node->registered_round()) &&
                     store.IsCurrent(round, shared_scope);
      }
      const NodeId holder = ListHolders(state_, round, *segment).front();
      // From the second member on, a substitute relay loads for the whole group. A load per member
      // would multiply the calls to the holders by the group's size.
      const bool is_scheduled =
          *is_current && !store.HasScheduledItem(number, item_index) &&
          (IsFirstChoice(fetch, holder) ||
           (fetch.is_relayed && HasMemberSlice(store, number, item_index, shared_scope)));
      const Destination scope =
          is_scheduled || !fetch.is_relayed ? shared_scope : fetch.destination;
      OpenLoad& open = open_loads[{holder, is_scheduled}];
      if (open.load == nullptr || !fetch.is_relayed || open.byte_count >= loader_.credit_bytes()) {
        open = {new_loads.emplace_back(store.CreateLoad(number, scope, is_scheduled))};
      }
      open.byte_count += EstimateSliceBytes(state_, *segment, scope);
      source = store.AddItem(open.load, item_index);
    }
    source->estimated_bytes = EstimateSliceBytes(state_, *segment, fetch.destination);
    if (source->load != nullptr) {
      source->load->waiters[fetch.destination] = fetch.waiter;
      loading_bytes += fetch.is_relayed ? EstimateSliceBytes(state_, *segment, source->load->scope)
                                        : segment->packed_bytes();
    }
    fetch.sources.push_back(*std::move(source));
  }
  for (std::shared_ptr<Load>& load : new_loads) {
    if (fetch.is_relayed) {
      loader_.StartSliceLoad(store, fetch.round, std::move(load));
    } else {
      loader_.StartSegmentLoad(store, fetch.round, std::move(load));
    }
  }
  return fetch.sources.empty() ? Status::Invalid("FetchSlices names no item") : Status::OK();
}

Task<Status> SliceServer::WaitForSources(const Fetch& fetch) {
  const std::vector<SliceSource>& sources = fetch.sources;
  Notifier& changed = *fetch.waiter.changed;
  const Time end_time = runtime_.GetTime() + kFetchPollInterval;
  std::shared_ptr<SliceCache::WaitingRequest> waiting_request;
  // A relay divides its group's items among several calls, which do not wait for each other.
  if (fetch.destination.node_count == 1 && std::ranges::none_of(sources, IsReady)) {
    waiting_request = std::make_shared<SliceCache::WaitingRequest>(fetch.request.round());
    waiting_request->item_indexes.assign_range(fetch.request.item_indexes());
    fetch.store.cache().AddWaitingRequest(fetch.destination, waiting_request);
  }
  while (std::ranges::none_of(sources, IsReady)) {
    // Errors of later items are reported once they are the first.
    if (const std::optional<Status>& status = sources.front().load->status) co_return *status;
    if (!fetch.is_relayed && loader_.IsDiskStalled()) {
      co_return Status::IOError("the disk of node ", options_.node, " is stalled");
    }
    const Duration timeout = end_time - runtime_.GetTime();
    if (timeout <= Duration::zero() || fetch.waiter.caller.HasLeft()) co_return Status::OK();
    co_await changed.Wait(fetch.is_relayed ? timeout : std::min(timeout, kDiskCheckInterval));
  }
  waiting_request.reset();

  const auto is_complete = [&] {
    size_t ready_bytes = 0;
    bool is_loading = false;
    for (const SliceSource& source : sources) {
      if (IsReady(source)) ready_bytes += source.estimated_bytes;
      // A queued load may be waiting for the memory that this response frees.
      is_loading |= IsLoading(source) && !source.load->is_queued;
    }
    return !is_loading || ready_bytes >= std::min<size_t>(ScaleDataBytes(kMinResponseBytes),
                                                          fetch.request.credit_bytes());
  };
  if (is_complete()) co_return Status::OK();
  // One timer, however often the loads notify.
  const auto is_due = std::make_shared<bool>(false);
  runtime_.Schedule(kCoalescingTimeout, [is_due, notifier = fetch.waiter.changed] {
    *is_due = true;
    notifier->NotifyAll();
  });
  co_await changed.WaitUntil([&] { return *is_due || is_complete(); });
  co_return Status::OK();
}

Message<wire::FetchSlices::Response> SliceServer::BuildResponse(const Fetch& fetch) {
  const size_t credit_bytes = std::min<size_t>(fetch.request.credit_bytes(), kMaxFrameBytes / 2);
  SliceRanges ranges(*fetch.round, fetch.destination);
  Message<wire::FetchSlices::Response> response;
  std::string packed;
  for (const SliceSource& source : fetch.sources) {
    const SortedEntries* entries = source.FindEntries();
    if (entries == nullptr) continue;
    const size_t offset = packed.size();
    const std::optional<Entry> resume_entry = entries->AppendSlice(
        ranges.GetRanges(fetch.round->plan.items(static_cast<int>(source.item_index))),
        FindResumeEntry(fetch.request, source.item_index), credit_bytes - offset, packed);
    // Only the first entry of a response may exceed the credit.
    if (offset > 0 && packed.size() > credit_bytes) {
      packed.resize(offset);
      break;
    }
    response.body.add_item_indexes(source.item_index);
    response.body.add_part_bytes(packed.size() - offset);
    fetch.store.cache().RecordRead(fetch.request.round(), source.item_index, fetch.destination,
                                   !resume_entry);
    if (resume_entry) {
      response.body.mutable_resume_position()->set_key(resume_entry->key);
      response.body.mutable_resume_position()->set_stamp(resume_entry->stamp);
    }
    if (resume_entry || packed.size() >= credit_bytes) break;
  }
  response.payloads.push_back(EncodePayload(std::move(packed), fetch.request.is_compressed()));
  return response;
}

}  // namespace buftree
