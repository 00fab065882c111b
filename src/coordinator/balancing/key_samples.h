#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "base/runtime.h"
#include "control/calls.pb.h"
#include "control/commands.pb.h"
#include "coordinator/balancing/replica_chooser.h"

namespace buftree {

struct KeySample {
  std::string key;
  // The work that it stands for on one node, in packed bytes of updates.
  double weight = 0;
  bool is_query = false;
  // Equal for the samples of one batch.
  uint32_t batch_number = 0;
  // Increases with the time of arrival.
  double position = 0;
  Time time{};
};

// Returns the samples of a batch that is proposed, with table keys.
std::vector<KeySample> GetKeySamples(const wire::Propose& request);

// Returns the length of the common prefix of two keys, in bits.
uint32_t CountCommonBits(std::string_view left, std::string_view right);

double SumWeights(std::span<const KeySample> samples);

inline size_t GetMemoryBytes(const KeySample& sample) { return sizeof sample + sample.key.size(); }

// Replaces the samples that are lighter than `min_weight` by fewer of that weight, in place and in
// the same order.
void MergeLightSamples(std::vector<KeySample>& samples, double min_weight);

// Returns the number of stripes for an interval with `load_share` of all traffic.
uint32_t ChooseStripeCount(double load_share, size_t node_count);

// Returns the hashed_bits with which chunks are small enough to spread `sorted_samples` evenly.
uint32_t ChooseHashedBits(std::span<const KeySample> sorted_samples, size_t round_bytes_per_node,
                          bool expects_denser_keys = false);

// Returns the command that stripes `range`, or unstripes it if `stripe_count` is 0. Returns nothing
// if too few hosts can take data.
std::optional<wire::Command> MakeLayoutChange(const KeyRange& range, uint32_t stripe_count,
                                              uint32_t hashed_bits, double weight,
                                              ReplicaChooser& chooser);

}  // namespace buftree
