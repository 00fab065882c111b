#include "tree/scheduling/deletion_estimate.h"

#include <algorithm>
#include <utility>

#include "tree/passes/tombstone_matcher.h"

namespace buftree::tree {
namespace {

// The extent indexes take one byte of memory for about this many stored bytes.
constexpr double kStoredBytesPerMemoryByte = 1024;
// An estimate stops at the size of the leaves, but not below the size of a few extents.
constexpr double kMinSaturatedBytes = 16 * kMiB;
// A leaf-parent's estimate uses from this many to twice as many granules.
constexpr size_t kSampleCount = 256;
// The index has only prefixes of keys, which may lack the column that expires. If all do, this
// fraction is enough for an idle tree to merge.
constexpr double kAmbiguousFraction = 1.0 / 8;

double EstimateDeletedFraction(const Run& leaves, const KeyRange& range, TombstoneList tombstones) {
  size_t granule_count = 0;
  for (const ExtentPtr& leaf : leaves.Select(range)) granule_count += leaf->index().granules.size();
  const size_t stride = std::max<size_t>(granule_count / kSampleCount, 1);
  TombstoneMatcher matcher(std::move(tombstones));
  double deleted_count = 0;
  size_t sample_count = 0;
  size_t granule = stride / 2;
  for (const ExtentPtr& leaf : leaves.Select(range)) {
    const ExtentIndex& index = leaf->index();
    for (; granule < index.granules.size(); granule += stride, ++sample_count) {
      const std::string_view key = index.GetLowerKey(granule);
      if (!matcher.FindDeletion(key, index.granules[granule].first_stamp)) continue;
      deleted_count += matcher.IsAmbiguous(key) ? kAmbiguousFraction : 1;
    }
    granule -= index.granules.size();
  }
  return deleted_count / std::max<size_t>(sample_count, 1);
}

}  // namespace

double EstimateRangeDeletedBytes(const VersionStore& store, const TreeNode& node,
                                 Stamp purge_stamp) {
  const Run& leaves = GetRun(store.runs(), kLeafRunId);
  const double max_bytes = std::max<double>(node.leaves.bytes, kMinSaturatedBytes);
  TombstoneList tombstones;
  size_t memory_bytes = 0;
  for (const KeyRange& range : RangeSet(node.range).Subtract(store.damaged_ranges())) {
    leaves.tombstones().Visit(range, purge_stamp, [&](const RangeTombstone& tombstone) {
      tombstones.push_back(tombstone);
      memory_bytes += ComputeMemoryBytes(tombstone);
      // The merge is then due, so the time of an estimate does not grow with further ones.
      return kStoredBytesPerMemoryByte * memory_bytes < max_bytes;
    });
  }
  if (tombstones.empty()) return 0;
  return (kStoredBytesPerMemoryByte * memory_bytes) +
         (node.leaves.bytes * EstimateDeletedFraction(leaves, node.range, std::move(tombstones)));
}

}  // namespace buftree::tree
