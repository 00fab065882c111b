#include "gateway/segment_writer.h"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/data_scale.h"
#include "base/error_reason.h"
#include "control/disk_reserve.h"
#include "control/holder_set.h"
#include "control/transitions.h"
#include "log/erasure_code.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinHedgeTimeout = milliseconds(250);
constexpr Duration kMaxHedgeTimeout = milliseconds(1000);
constexpr CallTimeouts kStoreTimeouts = {.hedge = kMaxHedgeTimeout, .call = milliseconds(5000)};
constexpr Duration kRetryDelay = milliseconds(25);
constexpr Duration kReserveRetryDelay = milliseconds(500);
// An abandoned copy occupies memory until its call ends, so a stalled node gets no more than this.
constexpr uint64_t kMaxStalledBytes = 256 * kKiB;
// A segment whose fragments need more replacements is written as whole copies.
constexpr size_t kMaxFragmentRetryCount = 2;
// The later segments of a batch are written as copies. Their records take at most 28 bytes of the
// commit, and those of fragments up to 64, so that kMaxBatchSegments fit in one control command.
constexpr uint32_t kMaxFragmentedSegmentCount = 3072;
// A node whose copies are slow repeatedly is avoided for up to 2 to the power of this, in seconds.
constexpr int kMaxSlowness = 6;
// A gateway prefers at least this many consecutive nodes, which bounds its connections in a large
// cluster.
constexpr size_t kPreferredNodeCount = 32;

bool IsReserveUsed(const Status& status) {
  return GetReason(status) == ErrorReason::kDiskReserveUsed;
}

}  // namespace

Task<Result<SegmentWriter::StoredSegment>> SegmentWriter::WriteSegment(wire::StoreSegment request,
                                                                       Bytes contents) {
  StoredSegment segment{.holders = co_await WriteFragments(request, contents)};
  if (segment.holders.empty()) {
    BUFTREE_CO_ASSIGN(segment.holders,
                      co_await WriteCopies(std::move(request), std::move(contents)));
  } else {
    segment.data_fragment_count =
        segment.holders.size() + 1 - link_.state().cluster.replication_factor();
  }
  co_return segment;
}

Task<SegmentWriter::Holders> SegmentWriter::WriteFragments(wire::StoreSegment request,
                                                           Bytes contents) {
  const wire::ClusterRecord& cluster = link_.state().cluster;
  const uint32_t copy_count = cluster.replication_factor();
  const auto max_data_count = std::min<size_t>(
      cluster.max_data_fragment_count(),
      contents->size() / std::max<size_t>(ScaleDataBytes(cluster.min_fragment_bytes()), 1));
  // A node reserves space for tombstones by the size of its whole segments of deletes. If most
  // writes are slow, most fragments would be abandoned.
  if (copy_count < 2 || max_data_count < 2 || !(request.has_inserts() || request.holds_queries()) ||
      mean_latency_ > kMaxHedgeTimeout / 2 || request.index() >= kMaxFragmentedSegmentCount) {
    co_return Holders();
  }
  const auto write =
      std::make_shared<Write>(std::move(request), std::move(contents), Notifier(rpc_.runtime()));
  write->extra_holder_count = max_data_count - 1;
  std::vector<NodeId> nodes;
  while (nodes.size() < std::min(copy_count + write->extra_holder_count, kMaxFragmentCount)) {
    const std::optional<NodeId> node = ChooseFragmentHolder(*write, nodes);
    if (!node) break;
    nodes.push_back(*node);
  }
  if (nodes.size() <= copy_count) co_return Holders();
  write->extra_holder_count = nodes.size() - copy_count;
  write->request.set_data_fragment_count(write->extra_holder_count + 1);
  for (uint32_t index = 0; index < nodes.size(); ++index) StartFragment(write, index, nodes[index]);
  do {
    co_await write->changed.Wait(kRetryDelay);
    Holders holders = GetFragmentHolders(*write);
    if (holders.size() != nodes.size()) continue;
    slow_write_policy_.RecordFastWrite(write->contents->size());
    co_return holders;
  } while (StartFragments(write));
  co_return Holders();
}

bool SegmentWriter::StartFragments(const std::shared_ptr<Write>& write) {
  const uint32_t fragment_count =
      link_.state().cluster.replication_factor() + write->extra_holder_count;
  for (uint32_t index = 0; index < fragment_count; ++index) {
    bool has_copy = false;
    std::vector<NodeId> other_holders;
    for (const auto& copy : write->copies) {
      if (copy->fragment_index != index) {
        other_holders.push_back(copy->node);
      } else if (copy->result ? IsSynced(*copy) : !CheckIsSlow(*copy)) {
        has_copy = true;
      }
    }
    if (has_copy) continue;
    const std::optional<NodeId> node = ChooseFragmentHolder(*write, other_holders);
    if (!node || write->copies.size() == fragment_count + kMaxFragmentRetryCount) return false;
    StartFragment(write, index, *node);
  }
  return true;
}

void SegmentWriter::StartFragment(const std::shared_ptr<Write>& write, uint32_t index,
                                  NodeId node) {
  const auto copy = std::make_shared<Copy>(node, rpc_.runtime().GetTime());
  copy->fragment_index = index;
  write->copies.push_back(copy);
  scope_.Spawn(RunCopy(write, copy, /*is_first_holder=*/index == 0));
}

SegmentWriter::Holders SegmentWriter::GetFragmentHolders(const Write& write) const {
  Holders holders;
  const auto is_next = [&](const auto& copy) {
    return copy->fragment_index == holders.size() && IsSynced(*copy);
  };
  while (true) {
    const auto copy = std::ranges::find_if(write.copies, is_next);
    if (copy == write.copies.end()) return holders;
    holders.push_back(*(*copy)->result.value());
  }
}

std::optional<NodeId> SegmentWriter::ChooseFragmentHolder(const Write& write,
                                                          const std::vector<NodeId>& holders) {
  const std::optional<NodeId> node = ChooseHolder(write, holders);
  return node && !IsAvoided(*node, loads_[*node]) ? node : std::nullopt;
}

bool SegmentWriter::IsSynced(const Copy& copy) const {
  return copy.result && copy.result->ok() && link_.state().IsActiveAndNotDown(copy.node);
}

bool SegmentWriter::CheckIsSlow(Copy& copy) {
  if (copy.result || rpc_.runtime().GetTime() - copy.start_time <= GetHedgeTimeout()) return false;
  if (!std::exchange(copy.is_probed, true)) link_.prober().StartProbing(copy.node, copy.start_time);
  return true;
}

bool SegmentWriter::IsAvoided(NodeId node, const NodeLoad& load) const {
  const wire::NodeRecord& record = link_.state().nodes.at(node);
  // A joining node may have a closed port.
  return record.state() != wire::NODE_STATE_UP || link_.state().IsStarved(node) ||
         rpc_.IsSuspected<wire::StoreSegment>(record.process().address()) ||
         rpc_.runtime().GetTime() < load.avoidance_end_time;
}

Task<Result<SegmentWriter::Holders>> SegmentWriter::WriteCopies(wire::StoreSegment request,
                                                                Bytes contents) {
  Runtime& runtime = rpc_.runtime();
  const auto write =
      std::make_shared<Write>(std::move(request), std::move(contents), Notifier(runtime));
  const auto byte_count = static_cast<uint64_t>(write->contents->size());
  Time start_time = runtime.GetTime();
  bool is_slow = false;
  Status last_error = Status::IOError("too few hosts have a node that is up and not draining");
  const auto get_timeout = [&] {
    return IsReserveUsed(last_error) && !write->request.holds_queries()
               ? kDeleteSpaceTimeout
               : ClusterLink::kUnavailableTimeout;
  };
  const uint32_t copy_count = link_.state().cluster.replication_factor();
  while (true) {
    if (IsPartitioned()) {
      co_return AttachReason(ErrorReason::kGatewayCutOff,
                             MakeRefusal(kCutOffFromNodesMessage, "cannot save the batch on ",
                                         copy_count, " hosts, because too few answer it"));
    }
    std::erase_if(write->copies, [&](const auto& copy) {
      const bool has_failed = copy->result && !copy->result->ok();
      if (has_failed) {
        last_error = copy->result->status();
        write->failed_nodes.insert(copy->node);
      }
      // The commit would be refused.
      return has_failed || (copy->result && !link_.state().IsActiveAndNotDown(copy->node));
    });
    StartCopies(write);
    if (runtime.GetTime() - start_time >= get_timeout()) {
      if (!IsWaitingForSlowNode(*write)) break;
      is_slow = true;
      if (!co_await slow_write_policy_.ShouldContinueWrite(byte_count)) {
        // The reason keeps the client's other uploads, and this one's retries, off this gateway.
        co_return AttachReason(
            ErrorReason::kGatewayCutOff,
            MakeRefusal("cannot save the batch on ", copy_count,
                        " hosts: this gateway's writes are slower than another one's"));
      }
      start_time = runtime.GetTime();
    }
    co_await write->changed.Wait(kRetryDelay);
    Holders holders = GetSyncedHolders(*write);
    if (holders.size() != copy_count) continue;
    if (!is_slow) slow_write_policy_.RecordFastWrite(byte_count);
    co_return holders;
  }
  co_return MakeRefusal("cannot save the batch on ", copy_count, " hosts: ", last_error.message());
}

bool SegmentWriter::IsPartitioned() const {
  if (link_.prober().CountDisconnectedNodes() == 0) return false;
  const ControlState& state = link_.state();
  std::vector<NodeId> holders;
  bool has_unreachable_node = false;
  for (const NodeId node : std::views::keys(state.nodes)) {
    if (!state.IsActiveAndNotDown(node) || state.SharesHost(node, holders)) continue;
    if (link_.prober().IsUnreachable(node)) {
      has_unreachable_node = true;
      continue;
    }
    holders.push_back(node);
    if (holders.size() == state.cluster.replication_factor()) return false;
  }
  return has_unreachable_node;
}

bool SegmentWriter::IsWaitingForSlowNode(const Write& write) const {
  const std::vector<NodeId> holders(
      std::from_range,
      GetSyncedHolders(write) | std::views::transform(&wire::StoreSegment::Response::node));
  return std::ranges::any_of(loads_, [&](const auto& entry) {
    const auto& [node, load] = entry;
    // An earlier write's failure says nothing about a node that is receiving this one.
    const bool has_own_copy = std::ranges::contains(write.copies, node, &Copy::node);
    return load.pending_bytes > 0 && (has_own_copy || !load.has_last_copy_failed) &&
           !write.failed_nodes.contains(node) && link_.state().IsActiveAndNotDown(node) &&
           !link_.state().SharesHost(node, holders);
  });
}

void SegmentWriter::StartCopies(const std::shared_ptr<Write>& write) {
  const Time now = rpc_.runtime().GetTime();
  std::vector<NodeId> holders;
  for (const auto& copy : write->copies) {
    if (CheckIsSlow(*copy)) continue;
    if (!link_.state().SharesHost(copy->node, holders)) holders.push_back(copy->node);
  }
  while (holders.size() < link_.state().cluster.replication_factor()) {
    const std::optional<NodeId> node = ChooseHolder(*write, holders);
    if (!node) return;
    write->copies.push_back(std::make_shared<Copy>(*node, now, AllowsMemoryCopy(*write, holders)));
    scope_.Spawn(RunCopy(write, write->copies.back(), holders.empty()));
    holders.push_back(*node);
  }
}

bool SegmentWriter::AllowsMemoryCopy(const Write& write, const std::vector<NodeId>& holders) const {
  const ControlState& state = link_.state();
  if (!write.request.holds_queries() || write.retry_times.empty() || holders.empty() ||
      holders.size() + 1 < state.cluster.replication_factor() ||
      std::ranges::any_of(write.copies, &Copy::may_stay_in_memory)) {
    return false;
  }
  return std::ranges::all_of(std::views::keys(state.nodes), [&](NodeId node) {
    return write.retry_times.contains(node) || !state.IsActiveAndNotDown(node) ||
           !IsAdmittedHolder(state.nodes.at(node)) || state.SharesHost(node, holders);
  });
}

std::optional<NodeId> SegmentWriter::ChooseHolder(const Write& write,
                                                  const std::vector<NodeId>& holders) {
  const ControlState& state = link_.state();
  UpdateMembership();
  const size_t node_count = state.nodes.size();
  const Time now = rpc_.runtime().GetTime();
  const uint32_t group_size = state.cluster.group_size();
  const uint32_t copy_count = state.cluster.replication_factor() + write.extra_holder_count;
  const size_t preferred_count =
      std::max<size_t>(kPreferredNodeCount, size_t{group_size} * copy_count);
  // A large batch moves on once each preferred node has one of its segments. A holder with many in
  // one round could not cache them, and would read each again for every group.
  const size_t first_position =
      gateway_rank_ * node_count / state.gateways.size() +
      size_t{write.request.index()} * copy_count / preferred_count * preferred_count;
  // Holders with the same position in their groups serve the same relays, so a relay that turns to
  // the second holder needs no new connection.
  const auto is_misaligned = [&](NodeId node) {
    return group_size != 0 && !holders.empty() && node % group_size != holders.front() % group_size;
  };

  std::optional<NodeId> best_node;
  std::tuple<bool, bool, bool, uint64_t, uint64_t> best_cost;
  for (size_t offset = 0; offset < node_count; ++offset) {
    // The other nodes matter only if no preferred one is responsive.
    if (offset == preferred_count && best_node && !std::get<0>(best_cost)) break;
    const NodeId node = node_ids_[(first_position + offset) % node_count];
    const wire::NodeRecord& record = state.nodes.at(node);
    const NodeLoad& load = loads_[node];
    const std::tuple cost(IsAvoided(node, load), offset >= preferred_count, is_misaligned(node),
                          load.pending_bytes, load.written_bytes);
    if ((best_node && cost >= best_cost) || !state.IsActiveAndNotDown(node) ||
        !IsAdmittedHolder(record) || !CanTakeCopy(load) ||
        (write.retry_times.contains(node) && now < write.retry_times.at(node)) ||
        state.SharesHost(node, holders) || std::ranges::contains(write.copies, node, &Copy::node)) {
      continue;
    }
    best_node = node;
    best_cost = cost;
  }
  return best_node;
}

void SegmentWriter::UpdateMembership() {
  const ControlState& state = link_.state();
  const std::pair position(state.GetPosition().term(), state.cluster.index());
  if (std::exchange(membership_position_, position) == position) return;
  node_ids_.assign_range(std::views::keys(state.nodes));
  gateway_rank_ =
      std::distance(state.gateways.begin(), state.gateways.lower_bound(link_.options().process.id));
}

bool SegmentWriter::CanTakeCopy(const NodeLoad& load) const {
  const Time now = rpc_.runtime().GetTime();
  return now >= load.retry_time && (load.pending_bytes <= ScaleDataBytes(kMaxStalledBytes) ||
                                    now - load.progress_time <= GetHedgeTimeout());
}

SegmentWriter::Holders SegmentWriter::GetSyncedHolders(const Write& write) const {
  Holders holders;
  std::vector<NodeId> nodes;
  for (const auto& copy : write.copies) {
    if (IsSynced(*copy) && !link_.state().SharesHost(copy->node, nodes) &&
        nodes.size() < link_.state().cluster.replication_factor()) {
      nodes.push_back(copy->node);
      holders.push_back(**copy->result);
    }
  }
  return holders;
}

Duration SegmentWriter::GetHedgeTimeout() const {
  return std::clamp(3 * mean_latency_, kMinHedgeTimeout, kMaxHedgeTimeout);
}

void SegmentWriter::RecordLatency(NodeLoad& load, Time start_time) {
  const Time now = rpc_.runtime().GetTime();
  // One pause delays several copies, which count once.
  if (start_time >= load.avoidance_end_time) {
    const bool is_slow = now - start_time > std::max(kMinHedgeTimeout, 3 * mean_latency_);
    load.slowness = std::clamp(load.slowness + (is_slow ? 1 : -1), 0, kMaxSlowness);
    if (is_slow) {
      load.avoidance_end_time =
          now + std::chrono::seconds(load.slowness > 1 ? 1 << load.slowness : 0);
    }
  }
  mean_latency_ += (std::min(now - start_time, GetHedgeTimeout()) - mean_latency_) / 16;
}

Task<> SegmentWriter::RunCopy(std::shared_ptr<Write> write, std::shared_ptr<Copy> copy,
                              bool is_first_holder) {
  wire::StoreSegment request = write->request;
  request.set_may_stay_in_memory(copy->may_stay_in_memory);
  request.set_is_first_holder(is_first_holder);
  request.set_term(link_.state().GetPosition().term());
  request.set_fragment_index(copy->fragment_index);
  Bytes payload = write->contents;
  if (request.data_fragment_count() != 0 && !is_first_holder) {
    payload = EncodeFragment(payload, request.data_fragment_count(), copy->fragment_index);
  }
  const auto byte_count = static_cast<uint64_t>(payload->size());
  NodeLoad& load = loads_[copy->node];
  if (load.pending_bytes == 0) load.progress_time = copy->start_time;
  load.pending_bytes += byte_count;
  // A node that was away does not get every segment until it has caught up with the others.
  const uint64_t max_deficit_bytes = ScaleDataBytes(kMaxSegmentPackedBytes);
  load.written_bytes =
      byte_count + std::max(load.written_bytes,
                            max_written_bytes_ - std::min(max_written_bytes_, max_deficit_bytes));
  max_written_bytes_ = std::max(max_written_bytes_, load.written_bytes);
  std::vector<Bytes> payloads = {std::move(payload)};
  const auto response = co_await rpc_.CallAny(link_.state().GetAddresses({&copy->node, 1}), request,
                                              kStoreTimeouts, std::move(payloads));
  load.pending_bytes -= byte_count;

  const Time now = rpc_.runtime().GetTime();
  load.has_last_copy_failed = !response.ok() || response->body.node() != copy->node;
  if (!load.has_last_copy_failed) {
    copy->result = response->body;
    load.progress_time = now;
    RecordLatency(load, copy->start_time);
  } else {
    copy->result = response.ok() ? Status::IOError("node ", copy->node, " has changed its address")
                                 : response.status();
    if (response.status().IsIOError()) link_.prober().StartProbing(copy->node, copy->start_time);
    if (IsReserveUsed(response.status()) || IsDiskFull(response.status())) {
      // The second attempt for queries differs from the first: it may allow a copy in memory.
      const bool is_due = request.holds_queries() && !write->retry_times.contains(copy->node);
      write->retry_times[copy->node] = is_due ? now : now + kReserveRetryDelay;
    } else {
      load.retry_time = now + kRetryDelay;
    }
  }
  write->changed.NotifyAll();
}

}  // namespace buftree
