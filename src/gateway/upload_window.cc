#include "gateway/upload_window.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "node/memory_plan.h"

namespace buftree {
namespace {

// An upload is held no longer than this without any commit of its session at this gateway, because
// its predecessors may never arrive.
constexpr Duration kIdleTimeout = std::chrono::seconds(2);
// A window outlasts a failed attempt, after which the client sends all pending batches again.
constexpr Duration kWindowLifetime = std::chrono::minutes(1);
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

bool UploadWindow::MustWait(const BatchId& batch_id, Time arrival_time) const {
  const auto entry = sessions_.find(batch_id.session);
  if (entry == sessions_.end()) return false;
  const Session& session = entry->second;
  return CountPredecessors(batch_id) >= session.window_size.value_or(UINT64_MAX) &&
         (session.commit_count != 0 ||
          runtime_.GetTime() < std::max(arrival_time, session.commit_end_time) + kIdleTimeout);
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
  const Time arrival_time = runtime_.GetTime();
  std::erase_if(sessions_, [&](const auto& entry) {
    return entry.second.commit_count == 0 &&
           arrival_time - entry.second.commit_end_time >= kWindowLifetime;
  });
  while (MustWait(batch_id, arrival_time)) co_await changed_.Wait(kIdleTimeout);
}

void UploadWindow::BeginCommit(const BatchId& batch_id, uint64_t stored_bytes) {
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
  waiting_bytes_ += stored_bytes;
}

void UploadWindow::EndCommit(const BatchId& batch_id, uint64_t stored_bytes) {
  Session& session = sessions_.at(batch_id.session);
  session.waiting_bytes -= stored_bytes;
  waiting_bytes_ -= stored_bytes;
  session.commit_end_time = runtime_.GetTime();
  if (--session.commit_count == 0 && !session.window_size) sessions_.erase(batch_id.session);
}

}  // namespace buftree
