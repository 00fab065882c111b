#include "node/update_share_meter.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace buftree {
namespace {

constexpr std::chrono::duration<double> kTimeConstant = std::chrono::seconds(10);
constexpr double kMaxBytesPerSecond = 0x1p62;

}  // namespace

void UpdateShareMeter::AddSample(const Sample& sample) {
  const Sample previous = last_sample_.value_or(sample);
  // The updates of an unfinished round count once its bytes do.
  if (last_sample_ && sample.cluster_bytes == previous.cluster_bytes) return;
  last_sample_ = sample;
  // A recovery of the control log may lower the planned bytes.
  if (sample.cluster_bytes < previous.cluster_bytes) return;
  const double weight = std::exp((previous.time - sample.time) / kTimeConstant);
  cluster_bytes_ = (weight * cluster_bytes_) +
                   static_cast<double>(sample.cluster_bytes - previous.cluster_bytes);
  update_count_ =
      (weight * update_count_) + static_cast<double>(sample.update_count - previous.update_count);
}

uint64_t UpdateShareMeter::ComputeClusterRate(double update_rate) const {
  if (update_count_ < 1) return 0;
  return static_cast<uint64_t>(
      std::clamp(update_rate * cluster_bytes_ / update_count_, 1.0, kMaxBytesPerSecond));
}

}  // namespace buftree
