#include "coordinator/balancing/traffic_monitor.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <utility>

#include <xxhash.h>

namespace buftree {
namespace {

// Traffic up to this multiple of the fair share is no excess, and from this multiple on is severe.
constexpr double kToleratedLevel = 1.1;
constexpr double kSevereLevel = 1.4;
// Only a hot range gives a node this multiple. It has ended once the node has had no batch for the
// timeout.
constexpr double kHotRangeLevel = 4;
constexpr Duration kIdleTimeout = std::chrono::seconds(2);
// In units of round_bytes_per_node: the excess at which a node is overloaded, the traffic per
// second that any node can take, and the traffic per node over which levels are averaged.
constexpr double kThresholdRounds = 4;
constexpr double kMinRoundsPerSecond = 0.25;
constexpr double kDecayRounds = 32;
// A striping is cold with less than this fraction of one node's traffic.
constexpr double kColdLoad = 0.25;

constexpr size_t kMinSampleBytes = 256 * kKiB;
constexpr size_t kSampleBytesPerNode = 4 * kKiB;
constexpr size_t kMaxSeenIds = 8192;
// A shard is counted in the batches of which it has this fraction, which bounds the work per batch.
constexpr double kMinCountedFraction = 1.0 / 16;

// A batch that is refused and submitted again has a new request id each time.
uint64_t HashBatchId(const wire::ClientRequest& request) {
  const wire::CommitBatch& commit = request.commit_batch();
  const std::string& session = commit.id().session();
  if (session.empty()) return request.id();
  const std::array<uint64_t, 2> numbers = {commit.id().counter(), commit.digest()};
  return XXH3_64bits_withSeed(numbers.data(), sizeof numbers,
                              XXH3_64bits(session.data(), session.size()));
}

}  // namespace

std::vector<NodeId> GetLoadedNodes(const wire::Shard& shard, const KeySample& sample) {
  std::vector<NodeId> nodes = GetLastingNodes(shard);
  if (sample.is_query) nodes.resize(std::min<size_t>(nodes.size(), 1));
  return nodes;
}

void TrafficMonitor::AddBatch(const wire::Propose& request, Time now) {
  const uint64_t id = HashBatchId(request.command().client_request());
  if (!seen_ids_.insert(id).second) return;
  seen_order_.push_back(id);
  if (seen_order_.size() > kMaxSeenIds) {
    seen_ids_.erase(seen_order_.front());
    seen_order_.pop_front();
  }

  if (nodes_.size() < state_.nodes.size()) {
    for (const auto& [node, record] : state_.nodes) nodes_[node];
    total_capacity_ = static_cast<double>(nodes_.size());
  }
  std::vector<KeySample> samples = GetKeySamples(request);
  const size_t max_bytes = kMinSampleBytes + kSampleBytesPerNode * state_.nodes.size();
  size_t byte_count = 0;
  for (const KeySample& sample : samples) byte_count += GetMemoryBytes(sample);
  // A large batch is retained as a whole, more sparsely.
  const size_t stride = 2 * byte_count / max_bytes + 1;

  const std::shared_ptr<const Layout> layout = state_.GetLayout();
  const Directory& directory = *state_.directory;
  std::map<NodeId, double> weights;
  std::map<size_t, ShardSamples> samples_by_shard;
  const double min_counted_weight = kMinCountedFraction * SumWeights(samples);
  double position = position_;
  for (size_t index = 0; index < samples.size(); ++index) {
    KeySample& sample = samples[index];
    sample.batch_number = batch_count_;
    sample.position = position;
    sample.time = now;
    const size_t shard_index = directory.FindShard(layout->GetStoredKey(sample.key));
    ShardSamples& shard_samples = samples_by_shard[shard_index];
    shard_samples.weight += sample.weight;
    shard_samples.count += index % stride == 0 ? 1 : 0;
    for (const NodeId node : GetLoadedNodes(directory.GetShard(shard_index), sample)) {
      weights[node] += sample.weight;
      position += sample.weight;
    }
    if (const wire::Striping* striping = layout->FindStriping(sample.key)) {
      striping_weights_[striping->id()] += position - sample.position;
    }
    if (index % stride != 0) continue;
    sample.weight *= static_cast<double>(stride);
    sample_bytes_ += GetMemoryBytes(samples_.emplace_back(std::move(sample)));
  }
  for (; sample_bytes_ > max_bytes; samples_.pop_front())
    sample_bytes_ -= GetMemoryBytes(samples_.front());

  for (const auto& [node, weight] : weights) AddWeight(node, weight, position, now);
  const double start_position = std::exchange(position_, position);
  ++batch_count_;
  for (const auto& [index, shard_samples] : samples_by_shard) {
    if (shard_samples.weight < min_counted_weight) continue;
    CountShard(index, shard_samples, start_position, now);
  }
  for (const auto& [node, weight] : weights) {
    has_severe_overload_ |= IsOverloaded(nodes_.at(node)) && IsSevere(node);
  }
  if (position_ - period_position_ >=
      static_cast<double>(options_.cooling_bytes_per_node) * total_capacity_) {
    EndCoolingPeriod();
  }
}

double TrafficMonitor::GetDrain(double tolerated_share, double total_weight,
                                Duration duration) const {
  const double idle_drain = kMinRoundsPerSecond *
                            static_cast<double>(options_.round_bytes_per_node) *
                            std::chrono::duration<double>(duration).count();
  return std::max(tolerated_share * total_weight, idle_drain);
}

void TrafficMonitor::AddWeight(NodeId id, double weight, double end_position, Time now) {
  Node& node = nodes_[id];
  const double tolerated_share = kToleratedLevel * GetFairShare(id);
  node.excess -= GetDrain(tolerated_share, position_ - node.position, now - node.time);
  if (node.excess <= 0) {
    node.excess = 0;
    node.threshold_factor = 1;
    node.onset_position = position_;
  }
  node.excess += weight - tolerated_share * (end_position - position_);
  node.recent_weight =
      node.recent_weight * std::exp((node.position - end_position) / GetDecayLength()) +
      weight * std::exp((position_ - end_position) / 2 / GetDecayLength());
  node.position = end_position;
  node.time = now;
}

void TrafficMonitor::CountShard(size_t index, ShardSamples samples, double start_position,
                                Time now) {
  const KeyRange range = state_.directory->GetRange(index);
  const std::vector<NodeId> nodes = GetLastingNodes(state_.directory->GetShard(index));
  double excess = 0;
  for (const NodeId node : nodes) excess = std::max(excess, nodes_[node].excess);
  if (excess == 0) {
    shard_counts_.RemoveRange(range);
    return;
  }
  const double fair_share = GetFairShare(nodes.front());
  const double hot_share = kHotLoad * fair_share;
  ShardCount& count = shard_counts_.GetOrInheritCount(range, start_position);
  count.excess -= GetDrain(hot_share, start_position - count.position, now - count.time);
  if (count.excess <= 0) {
    count = {.onset_position = start_position, .bounds_position = start_position};
  }
  count.excess += samples.weight - hot_share * (position_ - start_position);
  count.weight += samples.weight;
  count.own_weight += samples.weight;
  count.own_sample_count += samples.count;
  count.position = position_;
  count.time = now;

  const double min_weight = std::max(
      static_cast<double>(options_.cooling_bytes_per_node) / kHotRangeDivisor, GetMinExcess());
  const double fair_weight = fair_share * (position_ - count.onset_position);
  excess = std::max(excess, count.weight - kToleratedLevel * fair_weight);
  // Every part of a split shard inherits the count, but the traffic may go on in only one.
  const bool is_hot = count.own_sample_count >= kMinHotSamples &&
                      count.own_weight >= hot_share * (position_ - count.bounds_position);
  const bool is_severe = count.weight > kSevereLevel * fair_weight ||
                         std::ranges::any_of(nodes, [this](NodeId id) { return IsSevere(id); });
  if (count.weight < count.threshold_factor * min_weight || excess <= GetMinExcess() || !is_hot ||
      !is_severe) {
    return;
  }
  while (count.weight >= count.threshold_factor * min_weight) count.threshold_factor *= 2;
  shard_overloads_.push_back({nodes.front(), excess, count.onset_position, true});
  has_severe_overload_ = true;
}

void TrafficMonitor::SetCapacities(const NodeLoads& loads) {
  total_capacity_ = 0;
  for (const auto& [node, load] : loads) {
    nodes_[node].capacity = load.capacity;
    if (state_.IsActiveAndNotDown(node)) total_capacity_ += load.capacity;
  }
  total_capacity_ = std::max(total_capacity_, 1.0);
}

double TrafficMonitor::GetDecayLength() const {
  return kDecayRounds * static_cast<double>(options_.round_bytes_per_node) * total_capacity_;
}

double TrafficMonitor::GetFairShare(NodeId node) const {
  const auto entry = nodes_.find(node);
  return (entry == nodes_.end() ? 1 : entry->second.capacity) / total_capacity_;
}

double TrafficMonitor::GetLevel(NodeId node) const {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end() || position_ == 0) return 0;
  const double length = GetDecayLength();
  return entry->second.recent_weight * std::exp((entry->second.position - position_) / length) /
         (length * -std::expm1(-position_ / length) * GetFairShare(node));
}

void TrafficMonitor::AdjustLevel(NodeId id, double change) {
  const double level = std::max(GetLevel(id) + change, 0.0);
  const double length = GetDecayLength();
  Node& node = nodes_[id];
  node.recent_weight = level * length * -std::expm1(-position_ / length) * GetFairShare(id);
  node.position = position_;
  node.excess = 0;
}

double TrafficMonitor::GetMinExcess() const {
  return kThresholdRounds * static_cast<double>(options_.round_bytes_per_node);
}

bool TrafficMonitor::IsOverloaded(const Node& node) const {
  return node.excess > node.threshold_factor * GetMinExcess();
}

bool TrafficMonitor::ExceedsLevel(NodeId id, double level) const {
  const Node& node = nodes_.at(id);
  return node.excess >
         (level - kToleratedLevel) * GetFairShare(id) * (position_ - node.onset_position);
}

bool TrafficMonitor::IsSevere(NodeId id) const { return ExceedsLevel(id, kSevereLevel); }

std::set<NodeId> TrafficMonitor::FindNodesWithHotRanges(Time now) const {
  std::set<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (now - node.time < kIdleTimeout && ExceedsLevel(id, kHotRangeLevel)) ids.insert(id);
  }
  return ids;
}

std::vector<TrafficMonitor::Overload> TrafficMonitor::TakeOverloads(bool includes_non_severe) {
  has_severe_overload_ = false;
  shard_counts_.RemoveCounts([this](const ShardCount& count) {
    return count.excess <= kHotLoad * (position_ - count.position) / total_capacity_;
  });
  std::vector<Overload> overloads = std::exchange(shard_overloads_, {});
  for (auto& [id, node] : nodes_) {
    if (!IsOverloaded(node) || (!includes_non_severe && !IsSevere(id))) continue;
    overloads.push_back({id, node.excess, node.onset_position, IsSevere(id)});
    while (IsOverloaded(node)) node.threshold_factor *= 2;
  }
  return overloads;
}

double TrafficMonitor::GetStripingWeight(uint32_t id) const {
  const auto entry = striping_weights_.find(id);
  return entry == striping_weights_.end() ? 0 : entry->second;
}

void TrafficMonitor::EndCoolingPeriod() {
  const double max_weight = kColdLoad * (position_ - period_position_) / total_capacity_;
  cold_striping_ids_.clear();
  const std::shared_ptr<const Layout> layout = state_.GetLayout();
  for (const wire::Striping& striping : layout->stripings()) {
    if (striping.id() <= period_layout_id_ && GetStripingWeight(striping.id()) < max_weight) {
      cold_striping_ids_.insert(striping.id());
    }
  }
  striping_weights_.clear();
  period_position_ = position_;
  period_layout_id_ = state_.cluster.last_layout_id();
}

}  // namespace buftree
