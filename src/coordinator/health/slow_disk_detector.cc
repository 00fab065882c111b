#include "coordinator/health/slow_disk_detector.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "coordinator/health/slow_disks.pb.h"

namespace buftree {
namespace {

// A disk becomes slow below the first fraction of the median speed, and recovers above the second.
constexpr double kSlowRatio = 1.0 / 3;
constexpr double kRecoveredRatio = 0.6;
constexpr double kMinCapacity = 0.02;
// Each change of a capacity moves data, so one within this factor is ignored.
constexpr double kMinChangeFactor = 1.5;
// The busy time that makes a measurement usable, and that proves a disk slow.
constexpr double kMinBusySeconds = 0.2;
constexpr double kProofBusySeconds = 5;
// A disk that moves this many times the median's bytes may be the only one that reaches a throttle.
constexpr double kMaxThroughputFactor = 2;

using Direction = const wire::DiskSpeed& (wire::ProcessReport::*)() const;

double GetByteRate(const wire::DiskSpeed& speed) {
  return speed.byte_count() / speed.busy_seconds();
}
double GetRequestRate(const wire::DiskSpeed& speed) {
  return speed.request_count() / speed.busy_seconds();
}
double GetThroughput(const wire::DiskSpeed& speed) { return speed.bytes_per_second(); }

struct Decision {
  double ratio = 1;
  bool is_proven_slow = false;
};

void CompareDirection(std::vector<const wire::ProcessReport*> reports, Direction direction,
                      std::map<NodeId, Decision>& verdicts) {
  std::erase_if(reports, [&](const auto* report) {
    return (report->*direction)().busy_seconds() < kMinBusySeconds;
  });
  if (reports.size() < 2) return;
  const auto find_median = [&](double (*get_value)(const wire::DiskSpeed&)) {
    const auto project = [&](const auto* report) { return get_value((report->*direction)()); };
    const auto middle = reports.begin() + std::ssize(reports) / 2;
    std::ranges::nth_element(reports, middle, {}, project);
    return project(*middle);
  };
  const double byte_rate = find_median(GetByteRate);
  const double request_rate = find_median(GetRequestRate);
  const double throughput = find_median(GetThroughput);
  if (byte_rate <= 0 || request_rate <= 0) return;
  for (const wire::ProcessReport* report : reports) {
    const wire::DiskSpeed& speed = (report->*direction)();
    // A healthy disk with larger requests than the others moves more bytes, and one with smaller
    // requests completes more of them. Only a slow disk is behind in both.
    const double ratio =
        std::max(GetByteRate(speed) / byte_rate, GetRequestRate(speed) / request_rate);
    Decision& decision = verdicts[report->id()];
    decision.ratio = std::min(decision.ratio, ratio);
    decision.is_proven_slow |= ratio < kSlowRatio && speed.busy_seconds() >= kProofBusySeconds &&
                               GetThroughput(speed) <= kMaxThroughputFactor * throughput;
  }
}

}  // namespace

void SlowDiskDetector::Update(const std::vector<const wire::ProcessReport*>& reports) {
  std::map<NodeId, Decision> verdicts;
  CompareDirection(reports, &wire::ProcessReport::read_speed, verdicts);
  CompareDirection(reports, &wire::ProcessReport::write_speed, verdicts);
  for (const auto& [node, decision] : verdicts) {
    if (!decision.is_proven_slow && !capacities_.contains(node)) continue;
    const double capacity = std::max(decision.ratio, kMinCapacity);
    const double change = capacity / GetCapacity(node);
    if (capacity > kRecoveredRatio) {
      capacities_.erase(node);
      spdlog::info("the disk of node {} is no longer slow", node);
    } else if (std::max(change, 1 / change) > kMinChangeFactor) {
      capacities_[node] = capacity;
      spdlog::warn("the disk of node {} is slow: {:.0f}% of the median speed", node,
                   100 * capacity);
    }
  }
}

double SlowDiskDetector::GetCapacity(NodeId node) const {
  const auto entry = capacities_.find(node);
  return entry != capacities_.end() ? entry->second : 1;
}

std::string SlowDiskDetector::SerializeCapacities() const {
  wire::SlowDisks message;
  for (const auto& [node, capacity] : capacities_) {
    wire::SlowDisks::Disk& disk = *message.add_disks();
    disk.set_node(node);
    disk.set_capacity(capacity);
  }
  return message.SerializeAsString();
}

void SlowDiskDetector::LoadCapacities(std::string_view serialized) {
  wire::SlowDisks message;
  if (!message.ParseFromString(serialized)) return;
  capacities_.clear();
  for (const wire::SlowDisks::Disk& disk : message.disks()) {
    capacities_[disk.node()] = disk.capacity();
  }
}

}  // namespace buftree
