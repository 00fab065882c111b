#include "round/stored_entries.h"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <map>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "block/entry.h"
#include "control/directory.h"
#include "record/segment.h"

namespace buftree {
namespace {

// Collects the entries that move to stripes. Those of one stripe arrive in entry order.
class StripeSorter {
 public:
  void AddEntry(const wire::Striping& striping, uint32_t stripe, Entry entry) {
    key_.clear();
    AppendStoredKey(striping, stripe, entry.key, key_);
    entry.key = key_;
    positions_.emplace_back(uint64_t{striping.id()} << 32 | stripe, packed_.size());
    AppendEntry(entry, packed_);
  }

  // Adds a range query from a stripe of `first` to a stripe of `last`.
  void AddRange(const wire::Striping& first, uint32_t first_stripe, const wire::Striping& last,
                uint32_t last_stripe, Entry query) {
    std::string upper;
    AppendStoredKey(last, last_stripe, GetUpperKey(query), upper);
    const std::string value = ReplaceUpperKey(query, upper);
    query.value = value;
    AddEntry(first, first_stripe, query);
  }

  void AppendSorted(std::string& output) {
    std::ranges::sort(positions_);
    output.reserve(output.size() + packed_.size());
    for (const auto& [stripe, offset] : positions_) {
      output.append(packed_, offset, GetPackedSize(ReadEntry(packed_.data() + offset)));
    }
  }

 private:
  std::string packed_;
  std::string key_;
  // Each entry's striping and stripe, and its offset in `packed_`.
  std::vector<std::pair<uint64_t, size_t>> positions_;
};

// Returns whether some of the query's keys are not striped. `stripings` start with the first one
// that ends after the query's lower bound.
bool AddRangeQuery(const Entry& query, std::span<const wire::Striping> stripings,
                   StripeSorter& sorter) {
  const std::string_view upper = GetUpperKey(query);
  stripings = {stripings.begin(), std::ranges::partition_point(stripings, [&](const auto& other) {
                 return other.range().lower() < upper;
               })};
  if (stripings.empty() || upper <= query.key) return true;
  const wire::Striping& first = *std::ranges::min_element(stripings, {}, &wire::Striping::id);
  const wire::Striping& last = *std::ranges::max_element(stripings, {}, &wire::Striping::id);
  const bool is_inside = first.range().lower() <= query.key && upper <= first.range().upper();
  if (const auto stripes = is_inside ? ChooseStripes(first, query.key, upper) : std::nullopt) {
    for (const uint32_t stripe : *stripes) sorter.AddRange(first, stripe, first, stripe, query);
  } else {
    sorter.AddRange(first, 0, last, last.stripe_count() - 1, query);
  }
  return !is_inside;
}

// Returns the stored keys that `layout` gives a table among `assigned_ranges`.
KeyMask BuildTableMask(uint32_t table_id, const Layout& layout, const RangeSet& assigned_ranges) {
  RangeSet keys;
  std::vector<KeyRange> areas = {GetTableRange(table_id)};
  // Without stripings, ResolveRangeQuery would return the stripes of a later layout, whose copies
  // have stamp 0 and must not be deleted.
  if (!layout.stripings().empty()) areas.push_back(GetStripeArea(table_id, 0, UINT32_MAX));
  for (const KeyRange& area : areas) {
    for (const KeyRange& piece : ResolveRangeQuery(area, layout, assigned_ranges)) keys.Add(piece);
  }
  return std::make_shared<const RangeSet>(std::move(keys));
}

bool TouchesStripes(const Entry& entry, const RangeSet& keys, const Layout& layout) {
  if (!HasKeyRange(entry.kind)) {
    return layout.FindStriping(entry.key) != nullptr &&
           keys.Contains(layout.GetStoredKey(entry.key));
  }
  const auto overlaps_keys = [&](const KeyRange& range) {
    return keys.Overlaps(range.lower, range.upper);
  };
  const std::vector<Layout::Interval> intervals =
      layout.SplitRange({std::string(entry.key), std::string(GetUpperKey(entry))});
  return std::ranges::any_of(intervals, [&](const Layout::Interval& interval) {
    const auto& [range, striping] = interval;
    if (striping == nullptr || !overlaps_keys(GetStripeArea(*striping))) return false;
    const auto stripes =
        intervals.size() == 1 ? ChooseStripes(*striping, range.lower, range.upper) : std::nullopt;
    return !stripes || std::ranges::any_of(*stripes, [&](uint32_t stripe) {
      return overlaps_keys(GetStoredRange(*striping, stripe, range));
    });
  });
}

}  // namespace

bool TouchesKeys(std::string_view packed, const RangeSet& keys, const Layout& layout) {
  if (keys.IsEmpty()) return false;
  if (TouchesRanges(packed, keys)) return true;
  for (const Entry entry : EntryRange(packed)) {
    if (TouchesStripes(entry, keys, layout)) return true;
  }
  return false;
}

std::string ConvertToStoredKeys(std::string packed, const Layout& layout) {
  if (packed.empty()) return packed;
  const std::string_view first_key = ReadEntry(packed.data()).key;
  std::span stripings(layout.FindNextStriping(first_key), layout.stripings().end());
  if (stripings.empty() || GetTableId(stripings[0].range().lower()) != GetTableId(first_key)) {
    return packed;
  }
  // The entries that stay are compacted in place.
  StripeSorter sorter;
  size_t kept_size = 0;
  for (size_t offset = 0; offset < packed.size();) {
    const Entry entry = ReadEntry(packed.data() + offset);
    const size_t size = GetPackedSize(entry);
    while (!stripings.empty() && stripings[0].range().upper() <= entry.key) {
      stripings = stripings.subspan(1);
    }
    bool is_kept = stripings.empty() || entry.key < stripings[0].range().lower();
    if (HasKeyRange(entry.kind)) {
      is_kept = AddRangeQuery(entry, stripings, sorter);
    } else if (!is_kept) {
      sorter.AddEntry(stripings[0], ChooseStripe(stripings[0], entry.key), entry);
    }
    if (is_kept && kept_size != offset) {
      std::memmove(packed.data() + kept_size, packed.data() + offset, size);
    }
    kept_size += is_kept ? size : 0;
    offset += size;
  }
  packed.resize(kept_size);
  sorter.AppendSorted(packed);
  return packed;
}

std::vector<KeyRange> ResolveRangeQuery(const KeyRange& stored_range, const Layout& layout,
                                        const RangeSet& assigned_ranges) {
  const RangeSet candidates = RangeSet(stored_range).Intersect(assigned_ranges);
  if (layout.stripings().empty()) return {candidates.begin(), candidates.end()};
  const bool is_striped = IsStripedKey(stored_range.lower);
  std::vector<KeyRange> pieces;
  for (const Layout::Interval& interval : layout.SplitRange(GetTableKeys(stored_range))) {
    if ((interval.striping != nullptr) != is_striped) continue;
    const RangeSet area(is_striped ? GetStripeArea(*interval.striping) : interval.range);
    for (const KeyRange& candidate : area.Intersect(candidates)) {
      if (!is_striped) {
        pieces.push_back(candidate);
        continue;
      }
      for (uint32_t stripe = GetStripeIndex(candidate.lower);
           stripe <= GetStripeIndex(candidate.upper); ++stripe) {
        KeyRange piece =
            GetStoredRange(*interval.striping, stripe, interval.range).Intersect(candidate);
        if (!piece.IsEmpty()) pieces.push_back(std::move(piece));
      }
    }
  }
  std::ranges::sort(pieces, {}, &KeyRange::lower);
  return pieces;
}

std::vector<RangeTombstone> ResolveRangeTombstones(std::string_view updates, const Layout& layout,
                                                   const RangeSet& assigned_ranges) {
  std::vector<RangeTombstone> tombstones;
  std::map<uint32_t, KeyMask> masks;
  for (const Entry entry : EntryRange(updates)) {
    if (entry.kind != EntryKind::kDeleteRange) continue;
    RangeTombstone tombstone = RangeTombstone::FromEntry(entry);
    std::vector<KeyRange> pieces = ResolveRangeQuery(tombstone.range, layout, assigned_ranges);
    if (pieces.empty()) continue;
    if (pieces.size() == 1) {
      tombstone.range = std::move(pieces.front());
      if (tombstone.bound && IsStripedKey(entry.key)) {
        tombstone.bound->skipped_widths.front() = kStripePrefixBytes;
      }
    } else {
      const uint32_t table_id = GetTableId(entry.key);
      KeyMask& mask = masks[table_id];
      if (mask == nullptr) mask = BuildTableMask(table_id, layout, assigned_ranges);
      tombstone.range = GetTableKeys(tombstone.range);
      tombstone.mask = mask;
    }
    tombstones.push_back(std::move(tombstone));
  }
  return tombstones;
}

void AppendWithTableKeys(std::string_view packed, std::string& output) {
  std::string key;
  for (Entry entry : EntryRange(packed)) {
    if (IsStripedKey(entry.key)) {
      key.clear();
      AppendTableKey(entry.key, key);
      entry.key = key;
    }
    AppendEntry(entry, output);
  }
}

std::string ConvertToTableKeys(std::string packed) {
  for (const Entry entry : EntryRange(packed)) {
    if (!IsStripedKey(entry.key)) continue;
    std::string output;
    output.reserve(packed.size());
    AppendWithTableKeys(packed, output);
    return output;
  }
  return packed;
}

}  // namespace buftree
