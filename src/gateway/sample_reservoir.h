#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

namespace buftree {

// Combines the key samples of a batch's segments into a sample of bounded size, in which each key
// range has the same share as in the batch's packed bytes.
class SampleReservoir {
 public:
  // Each of `keys` represents an equal part of `packed_bytes`. At most about `max_bytes` of keys
  // are kept.
  void AddSamples(std::vector<std::string> keys, uint64_t packed_bytes, size_t max_bytes);

  // Returns keys that represent equal parts of the batch, in the order of their arrival. A key may
  // be repeated.
  std::vector<std::string> TakeSamples();

 private:
  struct Sample {
    std::string key;
    // The packed bytes that it represents.
    double weight = 0;
  };

  void AddSample(Sample sample);

  std::vector<Sample> samples_;
  // Consecutive samples are merged until they have this weight.
  double min_weight_ = 0;
  double total_weight_ = 0;
  size_t key_bytes_ = 0;
  // Segments are sorted, so a fixed stride would select the same part of the keys from each.
  std::minstd_rand random_;
};

}  // namespace buftree
