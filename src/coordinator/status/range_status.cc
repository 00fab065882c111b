#include "coordinator/status/range_status.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <map>
#include <ranges>
#include <set>
#include <string_view>
#include <tuple>
#include <vector>

#include "control/table_ranges.h"

namespace buftree {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kBusiestRangeCount = 8;
// Bounds the time of one document. A range with 1% of the traffic has about 40 of these samples.
constexpr size_t kMaxSampleCount = 4096;
constexpr Duration kMaxSampleAge = std::chrono::seconds(30);

// The sampled traffic of one striping, or of one table's part of a shard.
struct RangeTraffic {
  const wire::TableRecord* table = nullptr;
  const wire::Striping* striping = nullptr;
  size_t shard_index = 0;
  double weight = 0;
  double query_weight = 0;
};

std::set<NodeId> FindNodes(const Directory& directory, const KeyRange& stored_range) {
  std::set<NodeId> nodes;
  for (const size_t index : directory.FindShards(stored_range)) {
    for (const wire::Replica& replica : directory.GetShard(index).replicas()) {
      nodes.insert(replica.node());
    }
  }
  return nodes;
}

Json DescribeHotRanges(const ControlState& state, const TrafficMonitor& traffic) {
  std::map<uint32_t, Json> ranges;
  const auto add_range = [&](const wire::Striping& striping, std::string_view state_name) {
    ranges[striping.id()] = {
        {"id", striping.id()},
        {"table", state.FindTable(GetTableId(striping.range().lower()))->name()},
        {"stripe_count", std::max(striping.stripe_count(), 1U)},
        {"state", state_name},
        {"nodes", FindNodes(*state.directory, GetStripeArea(striping))},
        {"traffic_bytes", std::llround(traffic.GetStripingWeight(striping.id()))}};
  };
  const std::shared_ptr<const Layout> layout = state.GetLayout();
  for (const wire::Striping& striping : layout->stripings()) add_range(striping, "striped");
  for (const wire::LayoutChange& change : state.layout_changes) {
    if (state.IsReady(change)) continue;
    add_range(change.striping(), change.striping().stripe_count() <= 1 ? "merging" : "migrating");
  }
  return ranges | std::views::values | std::ranges::to<Json::array_t>();
}

Json DescribeBusiestRanges(const ControlState& state, const TrafficMonitor& traffic, Time now) {
  const std::shared_ptr<const Layout> layout = state.GetLayout();
  const Directory& directory = *state.directory;
  // By the ids of the table and the striping, and the shard's index.
  std::map<std::tuple<uint32_t, uint32_t, size_t>, RangeTraffic> traffic_by_range;
  double total_weight = 0;
  for (const KeySample& sample :
       traffic.samples() | std::views::reverse | std::views::take(kMaxSampleCount)) {
    if (now - sample.time > kMaxSampleAge) break;
    const wire::TableRecord* table = state.FindTable(GetTableId(sample.key));
    if (table == nullptr) continue;
    const wire::Striping* striping = layout->FindStriping(sample.key);
    const size_t index = striping != nullptr ? 0 : directory.FindShard(sample.key);
    const std::tuple key(table->id(), striping != nullptr ? striping->id() : 0, index);
    RangeTraffic& range = traffic_by_range.try_emplace(key, table, striping, index).first->second;
    range.weight += sample.weight;
    range.query_weight += sample.is_query ? sample.weight : 0;
    total_weight += sample.weight;
  }
  std::vector ranges(std::from_range, std::views::values(traffic_by_range));
  std::ranges::stable_sort(ranges, std::greater(), &RangeTraffic::weight);
  const auto get_percent = [](double part, double whole) {
    return std::round(1000 * part / whole) / 10;
  };
  Json descriptions = Json::array();
  for (const RangeTraffic& range : ranges | std::views::take(kBusiestRangeCount)) {
    const bool is_striped = range.striping != nullptr;
    descriptions.push_back(
        {{"table", range.table->name()},
         {"hot_range_id", is_striped ? Json(range.striping->id()) : Json()},
         {"traffic_percent", get_percent(range.weight, total_weight)},
         {"query_percent", get_percent(range.query_weight, range.weight)},
         {"nodes", FindNodes(directory, is_striped ? GetStripeArea(*range.striping)
                                                   : directory.GetRange(range.shard_index))}});
  }
  return descriptions;
}

}  // namespace

void AddRangeStatus(const ControlState& state, const TrafficMonitor& traffic, Time now,
                    Json& document) {
  document["hot_ranges"] = DescribeHotRanges(state, traffic);
  document["busiest_ranges"] = DescribeBusiestRanges(state, traffic, now);
}

}  // namespace buftree
