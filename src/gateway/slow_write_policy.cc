#include "gateway/slow_write_policy.h"

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "gateway/slow_writes.pb.h"

namespace buftree {
namespace {

// A client tries four gateways before it accepts a refusal, so the fourth must not refuse.
constexpr size_t kMaxRefusalCount = 3;
// A client's uploads rotate over the gateways, so those that it has tried are among these.
constexpr ptrdiff_t kNeighborCountPerSide = 8;
constexpr Duration kCallTimeout = std::chrono::seconds(1);
constexpr Duration kFastWriteLifetime = std::chrono::minutes(1);

Task<Reply<wire::GetWriteSpeed>> MakeResponse(bool is_slow, uint64_t fast_byte_count) {
  Message<wire::GetWriteSpeed::Response> response;
  response.body.set_is_slow(is_slow);
  response.body.set_fast_byte_count(fast_byte_count);
  co_return response;
}

Task<> FetchSpeed(Rpc& rpc, std::string address,
                  std::vector<wire::GetWriteSpeed::Response>& speeds) {
  const auto response = co_await rpc.Call(std::move(address), wire::GetWriteSpeed(), kCallTimeout);
  if (response.ok()) speeds.push_back(response->body);
}

}  // namespace

SlowWritePolicy::SlowWritePolicy(Rpc& rpc, const ControlState& state) : rpc_(rpc), state_(state) {
  rpc.Serve<wire::GetWriteSpeed>([this](const Message<wire::GetWriteSpeed>&) {
    return MakeResponse(slow_byte_count_ != 0, GetFastByteCount());
  });
}

uint64_t SlowWritePolicy::GetFastByteCount() const {
  return rpc_.runtime().GetTime() - fast_write_time_ < kFastWriteLifetime ? fast_byte_count_ : 0;
}

void SlowWritePolicy::RecordFastWrite(uint64_t byte_count) {
  if (2 * byte_count >= slow_byte_count_) slow_byte_count_ = 0;
  if (2 * byte_count < GetFastByteCount()) return;
  fast_byte_count_ = byte_count;
  fast_write_time_ = rpc_.runtime().GetTime();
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
  if (std::ssize(addresses) > 2 * kNeighborCountPerSide) {
    addresses.erase(addresses.begin() + kNeighborCountPerSide,
                    addresses.end() - kNeighborCountPerSide);
  }
  std::vector<wire::GetWriteSpeed::Response> speeds;
  std::vector<Task<>> calls;
  calls.reserve(addresses.size());
  for (const std::string& address : addresses) calls.push_back(FetchSpeed(rpc_, address, speeds));
  co_await AwaitAll(rpc_.runtime(), std::move(calls));

  size_t slow_count = 0;
  for (const wire::GetWriteSpeed::Response& speed : speeds) {
    if (!speed.is_slow() && 2 * speed.fast_byte_count() >= byte_count) co_return false;
    if (speed.is_slow()) ++slow_count;
  }
  co_return slow_count >= std::min(speeds.size(), kMaxRefusalCount);
}

}  // namespace buftree
