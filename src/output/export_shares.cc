#include "output/export_shares.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>
#include <utility>

// Each range counts one byte more, so that those without an estimate are divided by their number.

namespace buftree {

std::vector<size_t> AssignShares(std::span<const uint64_t> byte_counts, size_t share_count) {
  std::vector<size_t> indexes(std::from_range, std::views::iota(size_t{0}, byte_counts.size()));
  std::ranges::stable_sort(indexes, std::greater(),
                           [&](size_t index) { return byte_counts[index]; });
  std::set<std::pair<uint64_t, size_t>> shares_by_bytes;
  for (size_t share = 0; share < std::min(share_count, indexes.size()); ++share) {
    shares_by_bytes.emplace(0, share);
  }
  std::vector<size_t> shares(indexes.size());
  for (const size_t index : indexes) {
    const auto [share_bytes, share] = shares_by_bytes.extract(shares_by_bytes.begin()).value();
    shares[index] = share;
    shares_by_bytes.emplace(share_bytes + byte_counts[index] + 1, share);
  }
  return shares;
}

std::vector<size_t> AssignConsecutiveShares(std::span<const uint64_t> byte_counts,
                                            size_t share_count) {
  const uint64_t total_bytes = std::ranges::fold_left(byte_counts, byte_counts.size(), std::plus());
  std::vector<size_t> shares;
  for (uint64_t offset = 0; const uint64_t byte_count : byte_counts) {
    shares.push_back((offset + byte_count / 2) * share_count / total_bytes);
    offset += byte_count + 1;
  }
  return shares;
}

}  // namespace buftree
