#include "simulation/scale_keys.h"

#include <array>
#include <bit>
#include <utility>

#include "bench/permutation.h"

namespace buftree {
namespace {

constexpr uint32_t kBurstMerchant = bench::ZipfSequence::kRankCount;
constexpr uint32_t kHotMerchant = kBurstMerchant + 1;
constexpr uint64_t kLoadCount = 50'000'000;

std::string EncodeKey(const bench::Key& key) {
  const auto bytes = std::bit_cast<std::array<char, 3 * sizeof(uint64_t)>>(std::array{
      std::byteswap(key.merchant_id), std::byteswap(static_cast<uint64_t>(key.timestamp)),
      std::byteswap(key.transaction_id)});
  return {bytes.data(), bytes.size()};
}

}  // namespace

ScaleKeys::ScaleKeys(uint64_t seed, uint32_t client_count, bool shares_merchants) {
  uint32_t stream_count = 0;
  const auto make_stream = [&](uint32_t client_id, std::unique_ptr<bench::KeyLayout> layout) {
    return bench::MakeMixedStream({.seed = seed,
                                   .stream_id = stream_count++,
                                   .merchant_id_offset = shares_merchants ? 0 : client_id,
                                   .load_count = kLoadCount,
                                   .mix = bench::Mix::kSteady},
                                  std::move(layout));
  };
  for (uint32_t id = 0; id < client_count; ++id) {
    zipf_streams_.push_back(
        make_stream(id, bench::MakeZipfLayout(bench::ComputeHash(seed, id), kLoadCount)));
    hot_streams_.push_back(make_stream(id, bench::MakeAppendingLayout(kHotMerchant)));
  }
  burst_stream_ =
      make_stream(client_count, bench::MakeFixedIntervalLayout(seed, kBurstMerchant, kLoadCount));
}

std::string ScaleKeys::MakeZipfKey(uint32_t client_id, uint64_t record_index) const {
  return EncodeKey(zipf_streams_[client_id]->MakeKey(record_index));
}

std::string ScaleKeys::MakeHotKey(uint32_t client_id, uint64_t record_index) const {
  return EncodeKey(hot_streams_[client_id]->MakeKey(record_index));
}

std::string ScaleKeys::MakeRangeBurstKey(uint64_t record_index) const {
  return EncodeKey(burst_stream_->MakeKey(record_index));
}

}  // namespace buftree
