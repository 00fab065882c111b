// Measures the thread's CPU time per entry for what holders and relays of 1,000 nodes do with a
// segment: converting its keys, indexing it, and cutting it for 40 groups and their 25 members.

#include <algorithm>
#include <bit>
#include <cmath>
#include <ctime>
#include <format>
#include <iostream>
#include <limits>
#include <random>
#include <vector>

#include "round/sorted_entries.h"
#include "round/stored_entries.h"

namespace buftree {
namespace {

constexpr size_t kGroupCount = 40;
constexpr size_t kGroupSize = 25;
constexpr size_t kShardCount = 8300;
constexpr size_t kStripedMerchantCount = 119;
constexpr size_t kSegmentCount = 16;
constexpr size_t kEntriesPerSegment = 25'000;
constexpr uint32_t kTableId = 1;

template <typename Integer>
std::string EncodeInteger(Integer value) {
  value = std::byteswap(value);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Scatters the ranks over the key space.
uint64_t GetMerchant(uint64_t rank) { return rank * 7919 % 1'000'003; }
std::string GetMerchantKey(uint64_t merchant) {
  return EncodeInteger(kTableId) + EncodeInteger(merchant);
}

// The merchants have a Zipf distribution, as in the flood.
std::string GenerateSegment(std::mt19937_64& random) {
  std::vector<std::string> keys(kEntriesPerSegment);
  for (std::string& key : keys) {
    const double rank = std::pow(1e6, std::uniform_real_distribution()(random));
    key = GetMerchantKey(GetMerchant(static_cast<uint64_t>(rank))) +
          EncodeInteger<uint64_t>(random() >> 24) + EncodeInteger<uint64_t>(random());
  }
  std::ranges::sort(keys);
  const std::string value(104, 'v');
  std::string packed;
  for (const std::string& key : keys) AppendEntry({key, value, 1}, packed);
  return packed;
}

Layout MakeLayout() {
  Layout layout;
  for (uint32_t rank = 1; rank <= kStripedMerchantCount; ++rank) {
    wire::Striping striping;
    striping.set_id(rank);
    striping.set_stripe_count(std::max(8U, 260 / rank));
    striping.set_hashed_bits(8 * 18);
    striping.mutable_range()->set_lower(GetMerchantKey(GetMerchant(rank)));
    striping.mutable_range()->set_upper(GetMerchantKey(GetMerchant(rank) + 1));
    layout.SetStriping(striping);
  }
  return layout;
}

// Returns each node's ranges. A shard has its two replicas in one group.
std::vector<RangeSet> AssignShards(const std::string& sample, std::mt19937_64& random) {
  std::vector<std::string> keys;
  for (const Entry entry : EntryRange(sample)) keys.emplace_back(entry.key.substr(0, 12));
  std::vector<RangeSet> ranges(kGroupCount * kGroupSize);
  for (size_t shard = 0; shard + 1 < kShardCount; ++shard) {
    const KeyRange range{keys[shard * keys.size() / kShardCount],
                         keys[(shard + 1) * keys.size() / kShardCount]};
    const size_t first_node = random() % kGroupCount * kGroupSize;
    for (int replica = 0; replica < 2; ++replica) {
      ranges[first_node + random() % kGroupSize].Add(range);
    }
  }
  return ranges;
}

template <typename Function>
void PrintCost(std::string_view name, Function function) {
  const std::clock_t start = std::clock();
  function();
  const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  std::cout << std::format("{} {:.0f} ns  ", name,
                           seconds * 1e9 / (kSegmentCount * kEntriesPerSegment));
}

std::string CutSlice(const SortedEntries& entries, const RangeSet& ranges) {
  std::string slice;
  entries.AppendSlice(ranges, std::nullopt, std::numeric_limits<uint32_t>::max(), slice);
  return slice;
}

void MeasureSlices() {
  std::mt19937_64 random(1);
  const Layout layout = MakeLayout();
  std::vector<std::string> packed_segments(kSegmentCount);
  for (std::string& packed : packed_segments) packed = GenerateSegment(random);
  PrintCost("convert", [&] {
    for (std::string& packed : packed_segments) {
      packed = ConvertToStoredKeys(std::move(packed), layout);
    }
  });
  const std::vector<RangeSet> node_ranges = AssignShards(packed_segments.front(), random);
  std::vector<RangeSet> group_ranges(kGroupCount);
  for (size_t node = 0; node < node_ranges.size(); ++node) {
    group_ranges[node / kGroupSize].Add(node_ranges[node]);
  }

  // The readers of a load are answered one after another when it ends.
  std::vector<SortedEntries> segments;
  std::vector<std::vector<SortedEntries>> group_slices(kGroupCount);
  PrintCost("index", [&] {
    for (std::string& packed : packed_segments) segments.emplace_back(std::move(packed));
  });
  PrintCost("cut for groups", [&] {
    for (const SortedEntries& segment : segments) {
      for (const RangeSet& ranges : group_ranges) CutSlice(segment, ranges);
    }
  });
  for (size_t group = 0; group < kGroupCount; ++group) {
    for (const SortedEntries& segment : segments) {
      group_slices[group].emplace_back(CutSlice(segment, group_ranges[group]));
    }
  }
  PrintCost("cut for nodes", [&] {
    for (size_t group = 0; group < kGroupCount; ++group) {
      for (size_t member = 0; member < kGroupSize; ++member) {
        for (const SortedEntries& slice : group_slices[group]) {
          CutSlice(slice, node_ranges[group * kGroupSize + member]);
        }
      }
    }
  });
  std::cout << '\n';
}

}  // namespace
}  // namespace buftree

int main() { buftree::MeasureSlices(); }
