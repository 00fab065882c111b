#include "coordinator/sequencing/unreachable_segment.h"
#include "control/batch_tables.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include <fmt/ranges.h>

#include "control/fragments.h"

namespace buftree {
namespace {

enum class Availability : uint8_t { kUnavailable, kUnknown, kAvailable };

Availability GetCopyAvailability(const ControlState& state, const ProcessMonitor& monitor,
                                 NodeId holder, SegmentId id) {
  if (state.IsDown(holder)) return Availability::kUnavailable;
  const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_NODE, holder);
  if (report == nullptr) return Availability::kUnknown;
  const wire::MissingSegments& missing = report->missing_segments();
  if (missing.holder_change_index() < state.nodes.at(holder).holder_change_index()) {
    return Availability::kUnknown;
  }
  for (const wire::MissingSegments::Id& reported_id : missing.ids()) {
    const SegmentId missing_id{reported_id.upload_id(), reported_id.index()};
    if (missing_id == id) return Availability::kUnavailable;
    if (missing_id > id) return Availability::kAvailable;
  }
  return missing.is_truncated() ? Availability::kUnknown : Availability::kAvailable;
}

Availability GetSegmentAvailability(const ControlState& state, const ProcessMonitor& monitor,
                                    const wire::BatchRecord& batch, int segment_index) {
  const wire::SegmentRecord& segment = batch.segments(segment_index);
  const auto get_availability = [&](int index) {
    return GetCopyAvailability(state, monitor, segment.holders(index),
                               GetStoredId(segment, GetSegmentId(batch, segment_index), index));
  };
  const auto can_read = [&](Availability minimum) {
    return CanReadSegment(segment, [&](int index) { return get_availability(index) >= minimum; });
  };
  // A takeover alone, after which no node has reported, delays no batch.
  const auto may_be_intact = [&](int index) {
    return state.IsUp(segment.holders(index)) &&
           get_availability(index) != Availability::kUnavailable;
  };
  if (std::ranges::all_of(std::views::iota(0, segment.holders_size()), may_be_intact) ||
      can_read(Availability::kAvailable)) {
    return Availability::kAvailable;
  }
  return can_read(Availability::kUnknown) ? Availability::kUnknown : Availability::kUnavailable;
}

// Returns the batches and indexes of the query segments that a holder lacks, and for which a node
// that is up may wait. Their rounds may be closed, because only one replica fetches queries.
std::vector<std::pair<const wire::BatchRecord*, int>> ListMissingQuerySegments(
    const ControlState& state, const ProcessMonitor& monitor) {
  std::vector<std::pair<const wire::BatchRecord*, int>> segments;
  for (const NodeId node : std::views::keys(state.nodes)) {
    const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_NODE, node);
    if (report == nullptr) continue;
    for (const wire::MissingSegments::Id& id : report->missing_segments().ids()) {
      const auto sequence = state.sequences_by_upload.find(id.upload_id());
      if (sequence == state.sequences_by_upload.end()) continue;
      const wire::BatchRecord* batch = state.FindBatch(sequence->second);
      const auto index = static_cast<int>(GetWholeSegmentId({id.upload_id(), id.index()}).index);
      if (index >= batch->segments_size()) continue;
      // Nodes skip the queries of which too many holders are down.
      if (batch->segments(index).holds_queries() && state.CanReadQueries(*batch)) {
        segments.emplace_back(batch, index);
      }
    }
  }
  if (segments.empty()) return segments;
  const uint64_t slowest_round = monitor.GetAdmissionLimits().slowest_round;
  const auto is_awaited = [&](const wire::Subscription& subscription) {
    return !subscription.is_complete() && subscription.last_round() > slowest_round;
  };
  std::erase_if(segments, [&](const auto& segment) {
    return std::ranges::none_of(segment.first->subscriptions(), is_awaited);
  });
  return segments;
}

UnreachableSegment DescribeSegment(const wire::TableRecord& table,
                                   const wire::SegmentRecord& segment) {
  UnreachableSegment description;
  description.holder.set_node(segment.holders(0));
  description.refusal = MakeRefusal(fmt::format(
      "no query can be answered while earlier {} of table '{}' are unreachable; start one of the "
      "nodes that hold them, with its own data directory: {}",
      segment.holds_queries() ? "queries" : "updates", table.name(),
      fmt::join(segment.holders(), ", ")));
  return description;
}

}  // namespace

std::optional<UnreachableSegment> FindUnreachableSegment(const ControlState& state,
                                                         const ProcessMonitor& monitor,
                                                         uint64_t closed_round) {
  std::optional<UnreachableSegment> result;
  // Returns whether `result` is final.
  const auto check_segment = [&](const wire::BatchRecord& batch, int segment_index) {
    const Availability availability = GetSegmentAvailability(state, monitor, batch, segment_index);
    if (availability == Availability::kAvailable) return false;
    const wire::TableRecord* table =
        state.FindTable(GetSegmentTableId(batch, batch.segments(segment_index)));
    // Nodes skip the segments of a dropped table.
    if (table == nullptr) return false;
    result = DescribeSegment(*table, batch.segments(segment_index));
    result->awaits_report = availability == Availability::kUnknown;
    return !result->awaits_report;
  };
  for (const auto& round : std::views::reverse(state.rounds)) {
    if (round->plan.number() <= closed_round) break;
    for (const wire::RoundItem& item : round->plan.items()) {
      const wire::BatchRecord* batch = state.FindBatch(item.sequence());
      if (batch == nullptr) continue;
      const auto index = static_cast<int>(item.segment_index());
      if (!batch->segments(index).holds_queries() && check_segment(*batch, index)) return result;
    }
  }
  const std::ranges::subrange unplanned_batches(
      state.batches.upper_bound(state.cluster.planned_sequence()), state.batches.end());
  for (const wire::BatchRecord& batch : std::views::values(unplanned_batches)) {
    for (int index = 0; index < batch.segments_size(); ++index) {
      const wire::SegmentRecord& segment = batch.segments(index);
      if (segment.holds_queries() || segment.round() != 0) continue;
      if (check_segment(batch, index)) return result;
    }
  }
  for (const auto& [batch, index] : ListMissingQuerySegments(state, monitor)) {
    if (check_segment(*batch, index)) return result;
  }
  return result;
}

}  // namespace buftree
