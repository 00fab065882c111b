#include "gateway/upload_window.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "node/memory_plan.h"

namespace buftree {
namespace {

// A window expires this long after the last commit of its session at this gateway has ended, so an
// upload whose predecessors never arrive is not held forever.
constexpr Duration kWindowLifetime = std::chrono::seconds(2);
// One batch is uploaded while its predecessor waits for its commit.
constexpr uint64_t kMinWindowSize = 2;
// Waiting batches may take this fraction of the caches. Uploads and the backlog need the rest.
constexpr uint64_t kCacheDivisor = 4;

}  // namespace

uint64_t UploadWindow::CountPredecessors(const BatchId& batch_id) const {
  const auto session = state_.sessions.find(batch_id.session);
  if (session == state_.sessions.end() || session->second.attempt() != batch_id.attempt) return 0;
  return batch_id.counter - std::min(batch_id.counter, session->second.next_counter());
}

bool UploadWindow::IsInWindow(const BatchId& batch_id) const {
  const auto session = sessions_.find(batch_id.session);
  return session == sessions_.end() || session->second.expiry_time <= runtime_.GetTime() ||
         CountPredecessors(batch_id) < session->second.window_size.value_or(UINT64_MAX);
}

uint64_t UploadWindow::ComputeBudgetBytes() const {
  uint64_t cache_bytes = 0;
  for (const wire::NodeRecord& node : std::views::values(state_.nodes)) {
    if (node.state() != wire::NODE_STATE_UP) continue;
    cache_bytes += MemoryPlan(node.process().memory_bytes()).segment_cache_bytes;
  }
  return cache_bytes / kCacheDivisor / std::max<size_t>(state_.gateways.size(), 1);
}

Task<> UploadWindow::WaitForTurn(BatchId batch_id) {
  while (!IsInWindow(batch_id)) co_await changed_.Wait(kWindowLifetime);
}

void UploadWindow::BeginCommit(const BatchId& batch_id, uint64_t stored_bytes) {
  std::erase_if(sessions_, [now = runtime_.GetTime()](const auto& entry) {
    return entry.second.expiry_time <= now;
  });
  Session& session = sessions_[batch_id.session];
  // Only sessions above an equal share are limited, so small batches are not held behind a flood.
  const uint64_t budget_bytes = ComputeBudgetBytes();
  if (waiting_bytes_ > budget_bytes && session.waiting_bytes > budget_bytes / sessions_.size()) {
    session.window_size = std::clamp(CountPredecessors(batch_id), kMinWindowSize,
                                     session.window_size.value_or(UINT64_MAX));
  } else if (session.window_size) {
    ++*session.window_size;
  }
  ++session.commit_count;
  session.waiting_bytes += stored_bytes;
  session.expiry_time = Time::max();
  waiting_bytes_ += stored_bytes;
}

void UploadWindow::EndCommit(const BatchId& batch_id, uint64_t stored_bytes) {
  Session& session = sessions_.at(batch_id.session);
  session.waiting_bytes -= stored_bytes;
  waiting_bytes_ -= stored_bytes;
  if (--session.commit_count == 0) session.expiry_time = runtime_.GetTime() + kWindowLifetime;
}

}  // namespace buftree
