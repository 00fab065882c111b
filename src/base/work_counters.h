#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

namespace buftree {

// The steps whose number decides how a cluster scales. The simulator's cost model turns their
// counts into CPU time, and the scale tests set bounds on them.
enum class Work : uint8_t {
  kBuiltBytes,          // Packed bytes that a gateway has sorted and compressed into segments.
  kDecodedBytes,        // Packed bytes of the segments that a holder has decoded.
  kRelayedBytes,        // Packed bytes that a relay has fetched for its group.
  kAppliedUpdateBytes,  // Packed bytes that a node has received for its tree.
  kAppliedQueryBytes,
  kAppliedParts,     // The payloads in which those bytes arrived.
  kEncodedPayloads,  // Of slices and results, compressed or not.
  kSearchedRanges,   // Key ranges that were looked up in a decoded segment or slice.
  kAppliedCommands,  // Of control log entries.
  kEditedShards,
  kScannedShards,    // Shards that were visited without being edited.
  kScannedSegments,  // Segment or batch records that were visited in a search of the control state.
  kStatusBytes,      // Of the status documents that a coordinator has built.
  kAggregatedRows,   // Rows that have entered or left the window of an aggregator.
};

constexpr size_t kWorkKindCount = std::to_underlying(Work::kAggregatedRows) + 1;

// Indexed by Work.
using WorkCounts = std::array<uint64_t, kWorkKindCount>;

// The calling thread's counts.
inline constinit thread_local WorkCounts thread_work_counts{};

inline void CountWork(Work work, uint64_t count = 1) {
  thread_work_counts[std::to_underlying(work)] += count;
}

}  // namespace buftree
