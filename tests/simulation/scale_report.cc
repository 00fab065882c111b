#include "simulation/scale_report.h"

#include <format>

namespace buftree {

std::string FormatScaleReport(const ScaleReport& report) {
  std::string text = std::format(
      "  progress  seconds={:.1f}{} inserts/node/s={:.0f} rounds={} longest_round_gap={:.2f}\n",
      report.seconds, report.is_finished ? "" : " TIMED_OUT", report.inserts_per_node_second,
      report.closed_round_count, report.longest_round_gap_seconds);
  text += std::format(
      "  clients   ack_p99={:.2f} ack_max={:.2f} result_p99={:.1f} completed={} failed_calls={} "
      "mismatches={}\n",
      report.acknowledgement_p99_seconds, report.acknowledgement_max_seconds,
      report.result_p99_seconds, report.completed_batch_count, report.failed_call_count,
      report.mismatch_count);
  text += std::format(
      "  exchange  relayed/applied={:.2f} cross_group_shards={:.2f} decoded/applied={:.2f} "
      "parts/node/round={:.1f} "
      "frames/node/s={:.0f} peers={:.1f} max_peers={} peer_floor={}\n",
      report.relayed_ratio, report.cross_group_shard_fraction, report.decoded_ratio,
      report.parts_per_node_round, report.frames_per_node_second, report.mean_peer_count,
      report.max_peer_count, report.peer_floor);
  text += "  calls/node/round";
  for (const auto& [method, count] : report.calls_per_node_round) {
    text += std::format(" {}={:.1f}", method, count);
  }
  text += std::format(
      "\n  control   takeovers={} false_down={} starved={} starvation_changes={} moves={} "
      "layout_changes={} entries={} shards={} "
      "batches={} new_segments={} "
      "scanned_shards/entry={:.1f} scanned_segments/entry={:.1f}\n",
      report.takeover_count, report.false_down_count, report.starved_node_count,
      report.starvation_change_count, report.move_count, report.layout_change_count,
      report.entry_count, report.shard_count, report.batch_count, report.new_segment_count,
      report.scanned_shards_per_entry, report.scanned_segments_per_entry);
  text += std::format(
      "  load      fullest/mean={:.2f} most_queried/mean={:.2f} utilization={:.2f} "
      "max_utilization={:.2f} cores/node={:.3f} coordinator_cores={:.3f}\n",
      report.fullest_node_ratio, report.most_queried_node_ratio, report.mean_utilization,
      report.max_utilization, report.node_core_count, report.busiest_coordinator_core_count);
  return text;
}

}  // namespace buftree
