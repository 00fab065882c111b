#include "round/fetch_latency.h"

#include <chrono>
#include <initializer_list>

#include <gtest/gtest.h>

namespace buftree {
namespace {

using namespace std::chrono_literals;

// Each round has a fetch with one of `latencies`, and then a fast one.
Duration ComputeHedgeTimeout(std::initializer_list<Duration> latencies) {
  FetchLatency fetch_latency;
  for (uint64_t round = 0; const Duration latency : latencies) {
    fetch_latency.RecordFetch(++round, latency);
    fetch_latency.RecordFetch(round, 1ms);
  }
  return fetch_latency.ExtendHedgeTimeout({.hedge = 400ms, .call = 3s}).hedge;
}

TEST(FetchLatencyTest, OneSlowRoundDoesNotExtendTheHedgeTimeout) {
  EXPECT_EQ(ComputeHedgeTimeout({}), 400ms);
  EXPECT_EQ(ComputeHedgeTimeout({10ms, 2s, 10ms}), 400ms);
  EXPECT_EQ(ComputeHedgeTimeout({2s, 10ms, 2s}), 400ms);
}

TEST(FetchLatencyTest, TwoSlowRoundsExtendItUpToTheCallTimeout) {
  EXPECT_EQ(ComputeHedgeTimeout({2s, 1s, 10ms}), 1s);
  EXPECT_EQ(ComputeHedgeTimeout({4s, 5s, 10ms}), 3s);
}

TEST(FetchLatencyTest, OneFastRoundRestoresIt) {
  EXPECT_EQ(ComputeHedgeTimeout({2s, 2s, 10ms, 10ms}), 400ms);
}

}  // namespace
}  // namespace buftree
