#include "bench/benchmark.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <fstream>
#include <random>
#include <vector>

#include "bench/flood_runner.h"
#include "client/client.h"
#include "cluster/temporary_cluster.h"

namespace buftree::bench {
namespace {

// Long enough to continue across restarts of any process.
constexpr Duration kRetryTimeout = std::chrono::minutes(2);
constexpr size_t kMinResultStreamCount = 4;
constexpr size_t kMaxResultStreamCount = 64;

}  // namespace

Result<Report> RunBenchmark(BenchmarkOptions options) {
  std::ofstream timeline;
  if (!options.timeline_path.empty()) {
    timeline.open(options.timeline_path);
    if (!timeline) return Status::Invalid("cannot create ", options.timeline_path.string());
  }
  std::ofstream timings;
  if (!options.timings_path.empty()) {
    timings.open(options.timings_path);
    if (!timings) return Status::Invalid("cannot create ", options.timings_path.string());
  }

  CleanupGuard guard;
  ARROW_ASSIGN_OR_RAISE(const std::filesystem::path directory,
                        CreateTemporaryDirectory(options.parent_directory, guard));
  ARROW_ASSIGN_OR_RAISE(
      const std::vector<std::string> addresses,
      options.cluster.empty()
          ? StartTemporaryCluster(options.local_cluster, directory / "cluster", guard)
          : ResolveGatewayAddresses(options.cluster));
  ARROW_ASSIGN_OR_RAISE(const auto credentials,
                        options.cluster.empty()
                            ? ResolveCredentials(directory / "cluster", {})
                            : ResolveCredentials(options.cluster, options.credentials_directory));

  FloodOptions& flood = options.flood;
  flood.keeps_table = !flood.table.empty();
  flood.result_stream_count =
      std::clamp<size_t>(2 * addresses.size() / flood.share.count,
                         flood.share.count > 1 ? 2 : kMinResultStreamCount, kMaxResultStreamCount);
  flood.export_directory = directory / "export";
  // With the default timeouts, so that an unreachable cluster is reported soon.
  ARROW_ASSIGN_OR_RAISE(const Client table_client,
                        Client::Connect(addresses, {.credentials = credentials}));
  if (flood.share.index == 0) ARROW_RETURN_NOT_OK(table_client.GetStatus());
  const auto create_table = [&](std::string& table) {
    table = std::format("flood_{:08x}", std::random_device()());
    return guard.Acquire([&] { return table_client.CreateTable(table, MakeTableSchemaJson()); },
                         [table_client, table, is_temporary = options.cluster.empty()] {
                           return is_temporary ? Status::OK() : table_client.DropTable(table);
                         });
  };
  if (!flood.keeps_table) ARROW_RETURN_NOT_OK(create_table(flood.table));
  flood.burst.table = flood.small_batches.table = flood.table;
  if (flood.small_batches.mode == SmallBatchMode::kOther && flood.share.index == 0) {
    ARROW_RETURN_NOT_OK(create_table(flood.small_batches.table));
  }
  if (flood.burst.mode == BurstMode::kEmpty && flood.share.index == 0) {
    ARROW_RETURN_NOT_OK(create_table(flood.burst.table));
  }

  ARROW_ASSIGN_OR_RAISE(const Client client,
                        Client::Connect(addresses, {.refusal_timeout = kRetryTimeout,
                                                    .retry_timeout = kRetryTimeout,
                                                    .credentials = credentials}));
  const auto group = std::make_shared<ProcessGroup>(client, flood.table, flood.share);
  ARROW_RETURN_NOT_OK(
      guard.Acquire([] { return Status::OK(); }, [group] { return group->Close(); }));
  FloodRun run;
  Status status = RunFlood(client, *group, flood, run);
  if (status.ok()) group->MarkFinished();
  if (timeline.is_open()) {
    WriteTimeline(run, timeline);
    timeline.close();
    if (!timeline) status &= Status::IOError("cannot write ", options.timeline_path.string());
  }
  if (timings.is_open()) {
    timings << MakeTimings(run).dump() << '\n';
    timings.close();
    if (!timings) status &= Status::IOError("cannot write ", options.timings_path.string());
  }
  if (!status.ok() && run.tally.CountMismatches() > 0) {
    return Status::IOError(status.message(), "; before that, ", run.tally.examples.front());
  }
  ARROW_RETURN_NOT_OK(status);
  if (group->IsLeader()) return MakeReport(run);
  return Report{{"mismatch_count", run.tally.CountMismatches()},
                {"mismatch_examples", run.tally.examples}};
}

Status CheckNoMismatch(const Report& report) {
  if (report["mismatch_count"] == 0) return Status::OK();
  std::string message =
      std::format("{} rows differ from a sequential run:", report["mismatch_count"].dump());
  for (const Report& example : report["mismatch_examples"]) {
    message += "\n  " + example.get<std::string>();
  }
  return Status::ExecutionError(message);
}

}  // namespace buftree::bench
