#include "control/control_state.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "base/data_scale.h"
#include "base/error_reason.h"
#include "control/copies.h"
#include "control/fragments.h"

namespace buftree {
namespace {

constexpr uint64_t kSmallTableBytesPerNode = kMiB;

template <typename Map>
const typename Map::mapped_type* FindOrNull(const Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

void SetMembership(std::set<uint64_t>& set, uint64_t element, bool is_member) {
  if (is_member) {
    set.insert(element);
  } else {
    set.erase(element);
  }
}

}  // namespace

Status CheckControlFormatVersion(uint32_t version) {
  if (version >= 1 && version <= kControlFormatVersion) return Status::OK();
  return Status::NotImplemented("the control log has format version ", version,
                                "; this build reads versions 1 to ", kControlFormatVersion);
}

ControlState::ControlState() : directory(std::make_shared<Directory>()) {
  cluster.set_next_stamp(1);
  cluster.set_planned_stamp(1);
  history.emplace_back().set_end_stamp(1);
}

wire::LogPosition ControlState::GetPosition() const {
  wire::LogPosition position;
  if (!cluster.term_starts().empty()) position = *cluster.term_starts().rbegin();
  position.set_index(cluster.index());
  position.set_recovery_count(cluster.recovery().count());
  return position;
}

bool ControlState::ContainsPosition(const wire::LogPosition& position) const {
  if (position.index() > cluster.index()) return false;
  const auto& starts = cluster.term_starts();
  const auto next =
      std::ranges::upper_bound(starts, position.index(), {}, &wire::LogPosition::index);
  return next == starts.begin() || std::prev(next)->term() == position.term();
}

const wire::NodeRecord* ControlState::FindNode(NodeId node) const {
  return FindOrNull(nodes, node);
}

const wire::TableRecord* ControlState::FindTable(uint32_t table_id) const {
  const std::string* name = FindOrNull(table_names_by_id, table_id);
  return name == nullptr ? nullptr : &tables.at(*name);
}

const wire::BatchRecord* ControlState::FindBatch(uint64_t sequence) const {
  return FindOrNull(batches, sequence);
}

const wire::Subscription* ControlState::FindSubscription(uint64_t sequence,
                                                         uint64_t stream_id) const {
  const wire::BatchRecord* batch = FindBatch(sequence);
  if (batch == nullptr) return nullptr;
  const auto subscription =
      std::ranges::find(batch->subscriptions(), stream_id, &wire::Subscription::stream_id);
  return subscription == batch->subscriptions().end() ? nullptr : &*subscription;
}

const wire::MovedStream* ControlState::FindMovedStream(uint64_t stream_id) const {
  const auto& streams = cluster.moved_streams();
  const auto stream =
      std::ranges::lower_bound(streams, stream_id, {}, &wire::MovedStream::stream_id);
  return stream != streams.end() && stream->stream_id() == stream_id ? &*stream : nullptr;
}

const wire::GatewayRecord* ControlState::FindGateway(uint64_t request_id) const {
  if (const wire::MovedStream* stream = FindMovedStream(request_id)) {
    if (stream->has_expiry_time()) return nullptr;
    request_id = stream->lease_id();
  }
  const uint32_t* id = FindOrNull(gateway_ids_by_incarnation, request_id >> kRequestCounterBits);
  if (id == nullptr) return nullptr;
  const wire::GatewayRecord& gateway = gateways.at(*id);
  return gateway.is_up() ? &gateway : nullptr;
}

std::shared_ptr<const Round> ControlState::FindRound(uint64_t number) const {
  if (number <= cluster.durable_round() || number > cluster.planned_round()) return nullptr;
  return rounds[number - cluster.durable_round() - 1];
}

bool ControlState::IsUp(NodeId node) const {
  const wire::NodeRecord* record = FindNode(node);
  return record != nullptr && record->state() == wire::NODE_STATE_UP;
}

bool ControlState::IsDown(NodeId node) const {
  const wire::NodeRecord* record = FindNode(node);
  return record == nullptr || record->state() == wire::NODE_STATE_DOWN;
}

bool ControlState::IsActiveAndNotDown(NodeId node) const {
  return !IsDown(node) && nodes.at(node).mode() == wire::NODE_MODE_ACTIVE;
}

uint32_t ControlState::CountMissingCopies(const wire::Shard& shard) const {
  return buftree::CountMissingCopies(*this, shard, [this](NodeId node) { return !IsDown(node); });
}

bool ControlState::SharesHost(NodeId node, std::span<const NodeId> others) const {
  const std::string& host = nodes.at(node).process().host();
  return std::ranges::any_of(
      others, [&](NodeId other) { return nodes.at(other).process().host() == host; });
}

std::vector<NodeId> ControlState::ChooseNodes(std::vector<NodeId> chosen, uint64_t seed) const {
  if (nodes.empty()) return chosen;
  auto candidate = std::next(nodes.begin(), static_cast<ptrdiff_t>(seed % nodes.size()));
  for (size_t step = 0; step < nodes.size() && chosen.size() < cluster.replication_factor();
       ++step) {
    const NodeId node = candidate->first;
    if (CanTakeData(node) && !SharesHost(node, chosen)) chosen.push_back(node);
    if (++candidate == nodes.end()) candidate = nodes.begin();
  }
  return chosen;
}

std::vector<std::string> ControlState::GetAddresses(std::span<const NodeId> node_ids) const {
  std::vector<std::string> addresses;
  addresses.reserve(node_ids.size());
  for (const NodeId node : node_ids) {
    const wire::NodeRecord* record = FindNode(node);
    if (record != nullptr && record->state() != wire::NODE_STATE_DOWN) {
      addresses.push_back(record->process().address());
    }
  }
  return addresses;
}

bool ControlState::IsStarved(NodeId node) const {
  return std::ranges::binary_search(cluster.starved_nodes(), node);
}

NodeSpan ControlState::GetGroup(NodeId node) const {
  const uint32_t size = std::max(cluster.group_size(), 1U);
  const NodeId first = node / size * size;
  // The last group ends at the highest id, and must not wrap around to id 0.
  return {first, std::min(size - 1, std::numeric_limits<NodeId>::max() - first) + 1};
}

std::vector<NodeId> ControlState::GetGroupMembers(NodeId node) const {
  const NodeSpan group = GetGroup(node);
  std::vector<NodeId> members;
  members.reserve(group.count);
  for (auto member = nodes.lower_bound(group.first);
       member != nodes.end() && group.Contains(member->first); ++member) {
    if (member->second.state() != wire::NODE_STATE_DOWN) members.push_back(member->first);
  }
  return members;
}

std::string_view ControlState::GetPushdown(const wire::Subscription& subscription) const {
  const auto entry = pushdowns.find(subscription.stream_id());
  return entry != pushdowns.end() ? entry->second.pushdown() : subscription.pushdown();
}

bool ControlState::IsFenced(uint64_t request_id) const {
  const wire::GatewayRecord* gateway = FindGateway(request_id);
  if (const wire::MovedStream* stream = FindMovedStream(request_id)) {
    if (stream->has_expiry_time()) return false;
    request_id = stream->lease_id();
  }
  if (gateway == nullptr) return request_id >> kRequestCounterBits <= cluster.last_incarnation();
  return HasReleased(*gateway, request_id);
}

bool ControlState::IsSegmentLive(const wire::BatchRecord& batch,
                                 const wire::SegmentRecord& segment) const {
  if (segment.holds_queries()) return batch.has_open_results();
  return segment.round() == 0 || segment.round() > cluster.durable_round();
}

bool ControlState::IsBatchLive(const wire::BatchRecord& batch) const {
  const auto is_live = [&](const auto& segment) { return IsSegmentLive(batch, segment); };
  const bool is_planned =
      batch.sequence() > kCopySequenceBase || batch.sequence() <= cluster.planned_sequence();
  // The last segment is the last to become durable.
  return !is_planned || batch.has_open_results() ||
         std::ranges::any_of(std::views::reverse(batch.segments()), is_live);
}

bool ControlState::LacksHolders(const wire::BatchRecord& batch,
                                const wire::SegmentRecord& segment) const {
  const auto is_lasting = [this](NodeId holder) { return IsActiveAndNotDown(holder); };
  return IsSegmentLive(batch, segment) &&
         buftree::CountMissingCopies(*this, segment, is_lasting) > 0;
}

bool ControlState::CanReadQueries(const wire::BatchRecord& batch) const {
  return std::ranges::none_of(batch.segments(), [&](const wire::SegmentRecord& segment) {
    return segment.holds_queries() && !CanReadSegment(*this, segment);
  });
}

uint64_t ControlState::GetPlannedBytes(uint64_t number) const {
  const auto round = FindRound(std::min(number, cluster.planned_round()));
  return round ? round->plan.planned_bytes() : cluster.durable_bytes();
}

bool ControlState::IsSmall(const wire::TableRecord& table) const {
  return table.committed_bytes() < ScaleDataBytes(kSmallTableBytesPerNode) * nodes.size();
}

void ControlState::UpdateBatchIndexes(uint64_t sequence) {
  const wire::BatchRecord* batch = FindBatch(sequence);
  if (batch == nullptr) return;
  const auto& subscriptions = batch->subscriptions();
  if (open_sequences.contains(sequence) != batch->has_open_results()) {
    SetMembership(open_sequences, sequence, batch->has_open_results());
    std::set<uint64_t>& table_sequences = open_sequences_by_table[batch->table_id()];
    SetMembership(table_sequences, sequence, batch->has_open_results());
    if (table_sequences.empty()) open_sequences_by_table.erase(batch->table_id());
  }
  SetMembership(subscribed_sequences, sequence,
                !std::ranges::all_of(subscriptions, &wire::Subscription::is_complete));
  SetMembership(unrouted_sequences, sequence, std::ranges::any_of(subscriptions, NeedsPass));
  for (const wire::Subscription& subscription : subscriptions) {
    if (subscription.is_complete()) continue;
    auto& awaited = awaited_rounds[subscription.stream_id()];
    awaited.erase({kUnroutedRound, sequence});
    awaited.emplace(NeedsPass(subscription) ? kUnroutedRound : subscription.last_round(), sequence);
  }

  if (IsBatchLive(*batch)) {
    sequences_by_upload[batch->upload_id()] = sequence;
  } else {
    sequences_by_upload.erase(batch->upload_id());
    batches.erase(sequence);
  }
}

bool HasReleased(const wire::GatewayRecord& gateway, uint64_t request_id) {
  return request_id < gateway.next_request_id() &&
         !std::ranges::binary_search(gateway.active_request_ids(), request_id);
}

bool HasBlockedQueries(const google::protobuf::RepeatedPtrField<wire::BlockedQueries>& blocked,
                       const wire::BatchRecord& batch, uint64_t stream_id) {
  return std::ranges::any_of(blocked, [&](const wire::BlockedQueries& queries) {
    return queries.stream_id() == stream_id && queries.last_stamp() >= batch.first_stamp() &&
           queries.first_stamp() < batch.first_stamp() + batch.operation_count();
  });
}

uint64_t CountUpdateBytes(const google::protobuf::RepeatedPtrField<wire::SegmentRecord>& segments) {
  uint64_t byte_count = 0;
  for (const wire::SegmentRecord& segment : segments) {
    if (!segment.holds_queries()) byte_count += segment.packed_bytes();
  }
  return byte_count;
}

Status GetStatus(const wire::Outcome& outcome) {
  if (outcome.error_code() == 0) return Status::OK();
  return AttachReason(
      static_cast<ErrorReason>(outcome.error_reason()),
      {static_cast<arrow::StatusCode>(outcome.error_code()), outcome.error_message()});
}

wire::Outcome MakeOutcome(const Status& status) {
  wire::Outcome outcome;
  outcome.set_error_code(static_cast<uint32_t>(status.code()));
  outcome.set_error_message(status.message());
  outcome.set_error_reason(static_cast<uint32_t>(GetReason(status)));
  return outcome;
}

}  // namespace buftree
