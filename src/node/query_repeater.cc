#include "node/query_repeater.h"

#include <chrono>
#include <utility>

namespace buftree {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
// The passes that follow a loss often read the same pages, and should share one repetition.
constexpr Duration kSpillLossDelay = std::chrono::seconds(1);
// With the longest keys, these take half of the bytes that a command may have.
constexpr int kMaxRangesPerCommand = 128;

}  // namespace

QueryRepeater::QueryRepeater(Runtime& runtime, ControlClient& client, LocalReplica& local)
    : runtime_(runtime), client_(client), local_(local), scope_(runtime) {
  scope_.Spawn(RepeatSpilledQueries());
}

Task<> QueryRepeater::RepeatQueries(std::optional<uint64_t> stream_id) {
  ++loss_count_;
  wire::Command command;
  wire::ReportLostQueries& report = *command.mutable_report_lost_queries();
  report.set_node(local_.id());
  if (stream_id) report.set_stream_id(*stream_id);
  co_await ProposeUntilApplied(std::move(command));
}

Task<> QueryRepeater::RepeatRanges(RangeSet ranges, uint64_t first_round, uint64_t last_round) {
  for (auto range = ranges.begin(); range != ranges.end();) {
    wire::Command command;
    wire::ReportLostQueries& report = *command.mutable_report_lost_queries();
    report.set_node(local_.id());
    report.set_first_round(first_round);
    report.set_last_round(last_round);
    while (range != ranges.end() && report.ranges_size() < kMaxRangesPerCommand) {
      *report.add_ranges() = ToWire(*range++);
    }
    co_await ProposeUntilApplied(std::move(command));
  }
}

Task<> QueryRepeater::ProposeUntilApplied(wire::Command command) {
  for (;; co_await Sleep(runtime_, kRetryDelay)) {
    const auto outcome = co_await client_.Propose(command);
    if (outcome.ok() && !outcome->is_deferred() && outcome->error_code() == 0) co_return;
  }
}

Task<> QueryRepeater::RepeatSpilledQueries() {
  BufferTree& tree = local_.tree();
  for (uint64_t repeated_count = 0;;) {
    co_await local_.changed().WaitUntil([&] { return tree.GetQueryLossCount() != repeated_count; });
    co_await Sleep(runtime_, kSpillLossDelay);
    repeated_count = tree.GetQueryLossCount();
    co_await RepeatQueries(std::nullopt);
    tree.ReleaseLostQueries(repeated_count);
  }
}

}  // namespace buftree
