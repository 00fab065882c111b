#include "gateway/sample_reservoir.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace buftree {

void SampleReservoir::AddSamples(std::vector<std::string> keys, uint64_t packed_bytes,
                                 size_t max_bytes) {
  for (std::string& key : keys) {
    const double weight = static_cast<double>(packed_bytes) / static_cast<double>(keys.size());
    total_weight_ += weight;
    AddSample({std::move(key), weight});
    if (key_bytes_ <= max_bytes) continue;
    // About halves the number of samples.
    min_weight_ = 1.5 * total_weight_ / static_cast<double>(samples_.size());
    key_bytes_ = 0;
    for (Sample& sample : std::exchange(samples_, {})) AddSample(std::move(sample));
  }
}

void SampleReservoir::AddSample(Sample sample) {
  if (samples_.empty() || samples_.back().weight >= min_weight_) {
    key_bytes_ += samples_.emplace_back(std::move(sample)).key.size();
    return;
  }
  Sample& last = samples_.back();
  last.weight += sample.weight;
  if (!std::bernoulli_distribution(sample.weight / last.weight)(random_)) return;
  key_bytes_ = key_bytes_ - last.key.size() + sample.key.size();
  last.key = std::move(sample.key);
}

std::vector<std::string> SampleReservoir::TakeSamples() {
  if (samples_.empty()) return {};
  // Long keys that are repeated must not enlarge the result.
  double mean_key_bytes = 0;
  for (const Sample& sample : samples_) {
    mean_key_bytes += sample.weight / total_weight_ * static_cast<double>(sample.key.size());
  }
  const double sample_count =
      std::clamp(std::round(static_cast<double>(key_bytes_) / mean_key_bytes), 1.0,
                 static_cast<double>(samples_.size()));
  const double step_weight = total_weight_ / sample_count;
  std::vector<std::string> keys;
  double credit = step_weight / 2;
  for (const Sample& sample : samples_) {
    credit += sample.weight;
    while (credit >= step_weight) {
      keys.push_back(sample.key);
      credit -= step_weight;
    }
  }
  *this = {};
  return keys;
}

}  // namespace buftree
