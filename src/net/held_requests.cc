#include "net/held_requests.h"

#include <ranges>

namespace buftree {

std::optional<Caller> HeldRequests::AddRequest(uint64_t call_id, const std::string& peer,
                                               Duration timeout) {
  const auto [entry, is_new] = callers_.try_emplace(call_id);
  if (!is_new) return std::nullopt;
  entry->second.state_ =
      std::make_shared<Caller::State>(runtime_, peer, runtime_.GetTime() + timeout);
  return entry->second;
}

void HeldRequests::FinishRequest(uint64_t call_id, bool is_large) {
  const auto entry = callers_.find(call_id);
  if (entry == callers_.end()) return;
  if (!is_large || entry->second.HasLeft()) {
    callers_.erase(entry);
    return;
  }
  runtime_.Schedule(entry->second.state_->deadline - runtime_.GetTime(),
                    [this, call_id] { callers_.erase(call_id); });
}

bool HeldRequests::CancelRequest(uint64_t call_id) {
  const auto entry = callers_.extract(call_id);
  if (!entry.empty()) entry.mapped().state_->deadline = Time::min();
  return !entry.empty();
}

void HeldRequests::RecordDisconnect(const std::string& peer) {
  for (const Caller& caller : std::views::values(callers_)) {
    if (caller.state_->peer == peer) caller.state_->deadline = Time::min();
  }
}

}  // namespace buftree
