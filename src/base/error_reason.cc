#include "base/error_reason.h"

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <utility>

namespace buftree {
namespace {

// Indexed by ErrorReason.
constexpr auto kReasonCodes =
    std::to_array<std::string_view>({"", "unauthenticated", "read_only_token", "gateway_cut_off",
                                     "no_results", "invalid_repetition", "disk_reserve_used",
                                     "round_blocked", "batch_already_saved", "batch_forgotten"});

struct ReasonDetail final : arrow::StatusDetail {
  explicit ReasonDetail(ErrorReason value) : reason(value) {}
  const char* type_id() const override { return "buftree::ReasonDetail"; }
  std::string ToString() const override { return std::string(FormatReason(reason)); }

  ErrorReason reason;
};

}  // namespace

Status AttachReason(ErrorReason reason, const Status& error) {
  return error.WithDetail(reason == ErrorReason::kNone ? nullptr
                                                       : std::make_shared<ReasonDetail>(reason));
}

ErrorReason GetReason(const Status& status) {
  const auto* detail = dynamic_cast<const ReasonDetail*>(status.detail().get());
  return detail != nullptr ? detail->reason : ErrorReason::kNone;
}

std::string_view FormatReason(ErrorReason reason) {
  const size_t index = std::to_underlying(reason);
  return index < kReasonCodes.size() ? kReasonCodes[index] : "";
}

ErrorReason ParseReason(std::string_view code) {
  const auto* const match = std::ranges::find(kReasonCodes, code);
  return match != kReasonCodes.end() ? static_cast<ErrorReason>(match - kReasonCodes.begin())
                                     : ErrorReason::kNone;
}

}  // namespace buftree
