#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/task.h"
#include "control/calls.pb.h"
#include "net/rpc.h"

namespace buftree {

// A source that has nothing to send yet answers without parts after this long. So only one that is
// silent or broken is substituted, however long the wait.
constexpr Duration kFetchPollInterval = std::chrono::seconds(4);
constexpr CallTimeouts kHolderTimeouts = {std::chrono::milliseconds(250), std::chrono::seconds(3),
                                          std::chrono::seconds(12)};
constexpr CallTimeouts kRelayTimeouts = {std::chrono::milliseconds(400), kHolderTimeouts.call,
                                         kHolderTimeouts.stall};
constexpr size_t kMaxItemsPerFetch = 256;

struct SlicePart {
  uint32_t item_index = 0;
  Bytes packed;
  // The item's slice ends with this part, which may be empty.
  bool is_last = false;
};

// Pulls one destination's slices of some round items. The receiver sets the pace and the size of
// each transfer, which is the credit. The position in a slice is an entry, so after any failure the
// fetch continues at any other source without a gap or a duplicate.
class SliceFetcher {
 public:
  SliceFetcher(Rpc& rpc, std::vector<uint32_t> item_indexes)
      : rpc_(rpc), item_indexes_(std::move(item_indexes)) {}

  // The unfinished items, in their original order.
  const std::vector<uint32_t>& item_indexes() const { return item_indexes_; }
  void SkipItems(const std::function<bool(uint32_t item_index)>& is_skipped) {
    std::erase_if(item_indexes_, is_skipped);
  }

  // Asks for the first `item_count` items, and returns parts of any of them, or none. `request` has
  // every field but the items and their positions.
  Task<Result<std::vector<SlicePart>>> FetchParts(wire::FetchSlices request, size_t item_count,
                                                  std::vector<std::string> sources,
                                                  CallTimeouts timeouts);

 private:
  Rpc& rpc_;
  std::vector<uint32_t> item_indexes_;
  // By item index: the last entry that has been received.
  std::map<uint32_t, wire::EntryPosition> resume_positions_;
};

}  // namespace buftree
