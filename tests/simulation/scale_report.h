#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace buftree {

// The counts of one phase of a scale run. Bytes and rates are those of the modelled cluster.
struct ScaleReport {
  // False if the phase ended with its timeout.
  bool is_finished = true;
  double seconds = 0;

  // Each record counts once, whatever the replication factor.
  double inserts_per_node_second = 0;
  uint64_t closed_round_count = 0;
  double longest_round_gap_seconds = 0;
  double acknowledgement_p99_seconds = 0;
  double acknowledgement_max_seconds = 0;
  double result_p99_seconds = 0;
  uint64_t completed_batch_count = 0;
  uint64_t failed_call_count = 0;
  uint64_t mismatch_count = 0;

  // Over the bytes that nodes have applied, with updates counted once.
  double relayed_ratio = 0;
  double decoded_ratio = 0;
  // The shards whose replicas are in several routing groups, each of which relays their updates.
  double cross_group_shard_fraction = 0;
  // The most update bytes that one node has applied, over the mean.
  double fullest_node_ratio = 0;
  // The same for query bytes.
  double most_queried_node_ratio = 0;

  double frames_per_node_second = 0;
  double parts_per_node_round = 0;
  // The requests that nodes have sent, by method.
  std::map<std::string, double> calls_per_node_round;
  // The other nodes that a node has called. The floor is its group and one node of each other one.
  double mean_peer_count = 0;
  uint64_t max_peer_count = 0;
  uint64_t peer_floor = 0;

  uint64_t takeover_count = 0;
  // Times that a node which was never killed was declared down.
  uint64_t false_down_count = 0;
  // At the end of the phase, and the entries that have changed that set.
  uint64_t starved_node_count = 0;
  uint64_t starvation_change_count = 0;
  uint64_t move_count = 0;
  uint64_t layout_change_count = 0;
  uint64_t entry_count = 0;
  uint64_t shard_count = 0;
  uint64_t batch_count = 0;
  // Per node or gateway, and control log entry.
  double scanned_shards_per_entry = 0;
  double scanned_segments_per_entry = 0;
  // Of the batches that were proposed.
  uint64_t new_segment_count = 0;

  // Of the machines that run nodes.
  double mean_utilization = 0;
  double max_utilization = 0;
  // Modelled CPU seconds per second, at speed 1.
  double node_core_count = 0;
  double busiest_coordinator_core_count = 0;
};

// Returns a few lines of `name=value` pairs.
std::string FormatScaleReport(const ScaleReport& report);

}  // namespace buftree
