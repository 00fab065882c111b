#include "tree/storage/extent_cache.h"

#include <algorithm>
#include <cstdint>
#include <map>
#include <ranges>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "block/entry.h"

namespace buftree::tree {
namespace {

// A table is small if it takes at most this fraction of the cache.
constexpr size_t kSmallTableDivisor = 8;

// Best first. Slices are recent, and take more requests per byte than leaves.
enum class Rank : uint8_t { kSmallTable, kSweptSlice, kSweptLeaf, kRead, kUnread };

std::string_view GetTablePrefix(std::string_view key) { return key.substr(0, sizeof(uint32_t)); }

class ExtentRanker {
 public:
  ExtentRanker(const RunMap& runs, const RangeSet& swept_ranges, size_t budget_bytes)
      : swept_ranges_(swept_ranges), max_small_table_bytes_(budget_bytes / kSmallTableDivisor) {
    for (const Run& run : runs | std::views::values) {
      for (const ExtentPtr& extent : run.extents()) {
        table_bytes_[GetTablePrefix(extent->range().lower)] += extent->summary().bytes;
      }
    }
  }

  Rank GetRank(const Extent& extent, bool is_leaf) const {
    const KeyRange& range = extent.range();
    const auto table = table_bytes_.find(GetTablePrefix(range.lower));
    // A whole table may lie inside an extent that spans tables.
    if (table != table_bytes_.end() &&
        (table->second <= max_small_table_bytes_ || table->first != GetTablePrefix(range.upper))) {
      return Rank::kSmallTable;
    }
    if (swept_ranges_.Overlaps(range.lower, range.upper)) {
      return is_leaf ? Rank::kSweptLeaf : Rank::kSweptSlice;
    }
    return extent.was_read() ? Rank::kRead : Rank::kUnread;
  }

 private:
  const RangeSet& swept_ranges_;
  const uint64_t max_small_table_bytes_;
  std::map<std::string_view, uint64_t> table_bytes_;
};

// A copy, or an extent that could be loaded.
struct Candidate {
  Rank rank;
  size_t size;
  size_t copy_index = 0;
  ExtentPtr missed_extent;
};

}  // namespace

void ExtentCache::PinExtent(const ExtentPtr& extent, AlignedBuffer bytes) {
  const std::scoped_lock lock(mutex_);
  if (bytes_ + bytes.size() > budget_bytes_) return;
  bytes_ += bytes.size();
  const uint64_t offset = extent->offset() - (extent->offset() % kIoAlignment);
  copies_.push_back({std::make_shared<const CachedBytes>(std::move(bytes), offset), extent});
  extent->SetCachedBytes(copies_.back().bytes);
}

ExtentList ExtentCache::UpdateCopies(const RunMap& runs, const RangeSet& swept_ranges,
                                     size_t budget_bytes, size_t free_bytes, bool is_idle) {
  const ExtentRanker ranker(runs, swept_ranges, budget_bytes);
  const std::scoped_lock lock(mutex_);
  std::unordered_map<const CachedBytes*, Rank> ranks;
  std::vector<Candidate> misses;
  for (const auto& [id, run] : runs) {
    for (const ExtentPtr& extent : run.extents()) {
      const std::shared_ptr<const CachedBytes> bytes = extent->GetCachedBytes();
      if (bytes == nullptr && !extent->was_read()) continue;
      const Rank rank = ranker.GetRank(*extent, id == kLeafRunId);
      if (bytes != nullptr) {
        // The parts of a clipped extent share a copy.
        Rank& best_rank = ranks.try_emplace(bytes.get(), rank).first->second;
        best_rank = std::min(best_rank, rank);
      } else if (is_idle || rank == Rank::kSmallTable) {
        misses.push_back({rank, extent->GetPageBytes(), 0, extent});
      }
    }
  }

  std::vector<Candidate> candidates;
  for (size_t index = 0; index < copies_.size(); ++index) {
    Copy& copy = copies_[index];
    const size_t size = copy.bytes->buffer.size();
    if (const auto rank = ranks.find(copy.bytes.get()); rank != ranks.end()) {
      copy.uninstalled_extent.reset();
      candidates.push_back({rank->second, size, index});
    } else if (const ExtentPtr extent = copy.uninstalled_extent.lock()) {
      candidates.push_back({ranker.GetRank(*extent, /*is_leaf=*/true), size, index});
    }
  }
  // Within a rank, older copies precede newer ones, and those precede the misses.
  candidates.append_range(misses | std::views::as_rvalue);
  std::ranges::stable_sort(candidates, {}, &Candidate::rank);

  std::vector<Copy> kept_copies;
  ExtentList missed_extents;
  budget_bytes_ = budget_bytes;
  bytes_ = 0;
  for (size_t planned_bytes = free_bytes; Candidate& candidate : candidates) {
    planned_bytes += candidate.size;
    if (planned_bytes > budget_bytes) break;
    if (candidate.missed_extent != nullptr) {
      missed_extents.push_back(std::move(candidate.missed_extent));
    } else {
      bytes_ += candidate.size;
      kept_copies.push_back(std::move(copies_[candidate.copy_index]));
    }
  }
  copies_ = std::move(kept_copies);
  return missed_extents;
}

size_t ExtentCache::GetBytes() const {
  const std::scoped_lock lock(mutex_);
  return bytes_;
}

}  // namespace buftree::tree
