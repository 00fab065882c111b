#include "coordinator/admission.h"

#include <algorithm>

#include "control/transitions.h"

namespace buftree {
namespace {

constexpr uint64_t kBacklogRounds = 8;

}  // namespace

void Admission::Update(const ControlState& state, uint64_t closed_round, uint64_t round_bytes) {
  const bool is_first_update = base_limit_bytes_ == 0;
  const uint64_t closed_bytes = std::max(closed_bytes_, state.GetPlannedBytes(closed_round));
  allowance_bytes_ -= std::min(allowance_bytes_, (closed_bytes - closed_bytes_) / 2);
  closed_bytes_ = closed_bytes;
  backlog_bytes_ = state.cluster.committed_bytes() - closed_bytes + CountNewQueryBytes(state);
  base_limit_bytes_ = kBacklogRounds * round_bytes;
  if (is_first_update) allowance_bytes_ = backlog_bytes_;
  allowance_bytes_ = std::min(allowance_bytes_, backlog_bytes_);
}

bool Admission::AdmitBatch(uint64_t update_bytes) {
  const bool is_large = update_bytes > base_limit_bytes_ / 2;
  if (backlog_bytes_ > (is_large ? base_limit_bytes_ : limit_bytes())) return false;
  backlog_bytes_ += update_bytes;
  if (is_large) allowance_bytes_ += update_bytes;
  return true;
}

}  // namespace buftree
