#include "coordinator/health/slow_cpu_detector.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

constexpr double kMaxIntervalWeight = 0.05;
// Merges and sweeps take CPU time in phases that are longer for a larger tree, as are the moves
// that a decision causes. Averages therefore span applied bytes of at least this fraction of the
// stored ones.
constexpr double kAveragedTurnover = 0.5;
constexpr double kMinCoveredFraction = 1.0 / 3;
constexpr double kMinLaggingFraction = 0.7;
// A node becomes slow below the first fraction of the median speed, and recovers above the second.
constexpr double kSlowRatio = 0.8;
constexpr double kRecoveredRatio = 0.95;
// Part of a node's CPU time does not follow its share, so a smaller one gains little.
constexpr double kMinCapacity = 0.4;
// Each change of a capacity moves data, so one within this factor is ignored.
constexpr double kMinChangeFactor = 1.15;
// From the first value on, the node's own disk may be why it lags. From the second on, the median
// disk limits the cluster, which is then fastest with equal shares.
constexpr double kBusyDiskUtilization = 0.7;
constexpr double kSaturatedDiskUtilization = 0.9;

double GetDiskUtilization(const wire::ProcessReport& report) {
  const auto get_utilization = [](const wire::DiskSpeed& speed) {
    return speed.bytes_per_second() * speed.busy_seconds() / std::max(speed.byte_count(), 1.0F);
  };
  return std::max(get_utilization(report.read_speed()), get_utilization(report.write_speed()));
}

double FindMedian(std::vector<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

void SlowCpuDetector::Node::AddReport(const wire::ProcessReport& report, uint64_t due_round) {
  const wire::NodeUsage& usage = report.usage();
  const wire::NodeUsage last = std::exchange(last_usage, usage);
  // A backfill takes CPU time and applies nothing.
  if (std::exchange(incarnation, report.incarnation()) != report.incarnation() ||
      usage.applied_bytes() <= last.applied_bytes() ||
      usage.cpu_microseconds() <= last.cpu_microseconds() ||
      usage.backfilled_bytes() != last.backfilled_bytes()) {
    return;
  }
  const double weight = std::min(
      kMaxIntervalWeight, static_cast<double>(usage.applied_bytes() - last.applied_bytes()) /
                              (kAveragedTurnover * static_cast<double>(usage.stored_bytes() + 1)));
  const auto add = [weight](double& sum, uint64_t value) {
    sum = (1 - weight) * sum + static_cast<double>(value);
  };
  covered_fraction += weight * (1 - covered_fraction);
  add(interval_count, 1);
  add(lagging_count, report.applied_round() < due_round ? 1 : 0);
  add(applied_bytes, usage.applied_bytes() - last.applied_bytes());
  add(cpu_microseconds, usage.cpu_microseconds() - last.cpu_microseconds());
}

bool SlowCpuDetector::Node::IsMeasured() const { return covered_fraction >= kMinCoveredFraction; }

void SlowCpuDetector::Update(const std::vector<const wire::ProcessReport*>& reports,
                             uint64_t due_round) {
  std::vector<double> speeds;
  std::vector<double> disk_utilizations;
  for (const wire::ProcessReport* report : reports) {
    Node& node = nodes_[report->id()];
    node.AddReport(*report, due_round);
    if (node.IsMeasured()) speeds.push_back(node.GetSpeed());
    disk_utilizations.push_back(GetDiskUtilization(*report));
  }
  if (2 * speeds.size() <= reports.size()) return;
  const double median_speed = FindMedian(std::move(speeds));
  const bool are_disks_saturated =
      FindMedian(std::move(disk_utilizations)) >= kSaturatedDiskUtilization;

  for (const wire::ProcessReport* report : reports) {
    Node& node = nodes_.at(report->id());
    if (!node.IsMeasured()) continue;
    const double ratio = std::max(node.GetSpeed() / median_speed, kMinCapacity);
    const bool is_limiting = node.lagging_count >= kMinLaggingFraction * node.interval_count &&
                             GetDiskUtilization(*report) < kBusyDiskUtilization;
    if (ratio > kRecoveredRatio || are_disks_saturated) {
      if (std::exchange(node.capacity, 1) < 1) {
        spdlog::info("the CPU of node {} no longer limits the cluster", report->id());
      }
    } else if (ratio > kMinChangeFactor * node.capacity ||
               (is_limiting && ratio < kSlowRatio && kMinChangeFactor * ratio < node.capacity)) {
      node.capacity = ratio;
      spdlog::warn("the CPU of node {} is slow: {:.0f}% of the median speed", report->id(),
                   100 * ratio);
    }
  }
}

double SlowCpuDetector::GetCapacity(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() ? entry->second.capacity : 1;
}

}  // namespace buftree
