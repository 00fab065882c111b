#include "gateway/slow_write_policy.h"

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <ranges>
#include <string>
#include <vector>

#include "gateway/slow_writes.pb.h"

namespace buftree {
namespace {

// A client tries four gateways before it accepts a refusal.
constexpr size_t kMaxAlternativeCount = 3;
constexpr Duration kCallTimeout = std::chrono::seconds(1);

Task<Reply<wire::GetWriteSpeed>> MakeResponse(bool is_slow) {
  Message<wire::GetWriteSpeed::Response> response;
  response.body.set_is_slow(is_slow);
  co_return response;
}

}  // namespace

SlowWritePolicy::SlowWritePolicy(Rpc& rpc, const ControlState& state) : rpc_(rpc), state_(state) {
  rpc.Serve<wire::GetWriteSpeed>(
      [this](const Message<wire::GetWriteSpeed>&) { return MakeResponse(slow_byte_count_ != 0); });
}

void SlowWritePolicy::RecordFastWrite(uint64_t byte_count) {
  if (2 * byte_count >= slow_byte_count_) slow_byte_count_ = 0;
}

Task<bool> SlowWritePolicy::ShouldContinueWrite(uint64_t byte_count) {
  slow_byte_count_ = byte_count;
  std::vector<std::string> addresses;
  for (const wire::GatewayRecord& gateway : std::views::values(state_.gateways)) {
    if (gateway.is_up()) addresses.push_back(gateway.process().address());
  }
  const std::string& own_address = rpc_.transport().GetAddress();
  std::ranges::rotate(addresses, std::ranges::find(addresses, own_address));
  std::erase(addresses, own_address);
  addresses.resize(std::min(addresses.size(), kMaxAlternativeCount));
  for (const std::string& address : addresses) {
    const auto response = co_await rpc_.Call(address, wire::GetWriteSpeed(), kCallTimeout);
    if (response.ok() && !response->body.is_slow()) co_return false;
  }
  co_return true;
}

}  // namespace buftree
