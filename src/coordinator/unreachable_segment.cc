#include "coordinator/unreachable_segment.h"

#include <algorithm>
#include <ranges>

#include <fmt/ranges.h>

namespace buftree {
namespace {

bool IsUnreachable(const ControlState& state, const wire::BatchRecord& batch,
                   const wire::SegmentRecord& segment) {
  // Nodes skip the segments of a dropped table.
  return !segment.holds_queries() && !segment.holders().empty() &&
         std::ranges::all_of(segment.holders(), [&](NodeId node) { return state.IsDown(node); }) &&
         state.FindTable(batch.table_id()) != nullptr;
}

UnreachableSegment DescribeSegment(const ControlState& state, const wire::BatchRecord& batch,
                                   const wire::SegmentRecord& segment) {
  UnreachableSegment description;
  description.holder.set_node(segment.holders(0));
  if (const wire::NodeRecord* node = state.FindNode(segment.holders(0))) {
    description.holder.set_incarnation(node->incarnation());
  }
  description.refusal = MakeRefusal(fmt::format(
      "no query can be answered while earlier updates of table '{}' are unreachable; start one of "
      "the nodes that hold them: {}",
      state.FindTable(batch.table_id())->name(), fmt::join(segment.holders(), ", ")));
  return description;
}

}  // namespace

std::optional<UnreachableSegment> FindUnreachableSegment(const ControlState& state,
                                                         uint64_t closed_round) {
  for (const auto& round : std::views::reverse(state.rounds)) {
    if (round->plan.number() <= closed_round) break;
    for (const wire::RoundItem& item : round->plan.items()) {
      const wire::BatchRecord* batch = state.FindBatch(item.sequence());
      if (batch == nullptr) continue;
      const wire::SegmentRecord& segment = batch->segments(static_cast<int>(item.segment_index()));
      if (IsUnreachable(state, *batch, segment)) return DescribeSegment(state, *batch, segment);
    }
  }
  const std::ranges::subrange unplanned_batches(
      state.batches.upper_bound(state.cluster.planned_sequence()), state.batches.end());
  for (const wire::BatchRecord& batch : std::views::values(unplanned_batches)) {
    for (const wire::SegmentRecord& segment : batch.segments()) {
      if (segment.round() == 0 && IsUnreachable(state, batch, segment)) {
        return DescribeSegment(state, batch, segment);
      }
    }
  }
  return std::nullopt;
}

}  // namespace buftree
