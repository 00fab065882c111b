#include "coordinator/status/status_builder.h"

#include <algorithm>
#include <chrono>

namespace buftree {
namespace {

constexpr Duration kIntervalPerNode = std::chrono::microseconds(800);
// A coordinator that is short of CPU time waits this many times as long as the last build took.
constexpr int kIdleFactor = 9;
constexpr Duration kMaxInterval = std::chrono::seconds(2);

}  // namespace

Task<Bytes> StatusBuilder::GetNextDocument(size_t node_count) {
  if (is_build_scheduled_) {
    co_await built_.WaitUntil([this, count = build_count_] { return build_count_ != count; });
    co_return document_;
  }
  is_build_scheduled_ = true;
  if (const Duration delay = next_build_time_ - runtime_.GetTime(); delay > Duration::zero()) {
    co_await Sleep(runtime_, delay);
  }
  const Time start_time = runtime_.GetTime();
  document_ = MakeBytes(build_document_());
  const Time end_time = runtime_.GetTime();
  const Duration interval = std::max(kIntervalPerNode * static_cast<int64_t>(node_count),
                                     kIdleFactor * (end_time - start_time));
  next_build_time_ = end_time + std::min(interval, kMaxInterval);
  is_build_scheduled_ = false;
  ++build_count_;
  built_.NotifyAll();
  co_return document_;
}

}  // namespace buftree
