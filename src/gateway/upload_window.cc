#include "gateway/upload_window.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/data_scale.h"

namespace buftree {
namespace {

// A commit that is next in its session and takes longer than this has waited for admission.
constexpr Duration kCommitTimeout = std::chrono::milliseconds(150);
constexpr Duration kLimitDuration = std::chrono::seconds(2);
// The proposal may have failed, so its watch must end.
constexpr Duration kWatchTimeout = std::chrono::seconds(30);
// A pipeline of smaller batches fits in the caches.
constexpr size_t kMinBatchBytes = kMiB;
constexpr uint64_t kMinWindowSize = 4;
constexpr uint64_t kNodesPerBatch = 2;

}  // namespace

std::optional<uint64_t> UploadWindow::CountPredecessors(const BatchId& batch_id) const {
  const auto session = state_.sessions.find(batch_id.session);
  if (session == state_.sessions.end() || session->second.attempt() != batch_id.attempt ||
      session->second.next_counter() > batch_id.counter) {
    return std::nullopt;
  }
  return batch_id.counter - session->second.next_counter();
}

Task<> UploadWindow::WaitForTurn(BatchId batch_id) {
  const uint64_t window_size = std::max(kMinWindowSize, state_.nodes.size() / kNodesPerBatch);
  while (CountPredecessors(batch_id).value_or(0) >= window_size) {
    const auto limit = limit_end_times_.find(batch_id.session);
    if (limit == limit_end_times_.end() || limit->second <= runtime_.GetTime()) break;
    co_await changed_.Wait(limit->second - runtime_.GetTime());
  }
}

void UploadWindow::RecordProposal(BatchId batch_id, uint64_t packed_bytes) {
  std::erase_if(limit_end_times_,
                [this](const auto& entry) { return entry.second <= runtime_.GetTime(); });
  if (packed_bytes >= ScaleDataBytes(kMinBatchBytes))
    scope_.Spawn(WatchCommit(std::move(batch_id)));
}

Task<> UploadWindow::WatchCommit(BatchId batch_id) {
  const Time end_time = runtime_.GetTime() + kWatchTimeout;
  co_await changed_.WaitUntil([&] { return CountPredecessors(batch_id).value_or(0) == 0; },
                              kWatchTimeout);
  while (runtime_.GetTime() < end_time) {
    if (co_await changed_.WaitUntil([&] { return !CountPredecessors(batch_id); }, kCommitTimeout)) {
      break;
    }
    limit_end_times_[batch_id.session] = runtime_.GetTime() + kLimitDuration;
  }
}

}  // namespace buftree
