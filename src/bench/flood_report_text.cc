#include <format>
#include <string>
#include <string_view>

#include "bench/flood_report.h"
#include "console/command.h"

namespace buftree::bench {
namespace {

std::string DescribeSustainability(const Report& report) {
  if (report["is_sustained"]) return "yes";
  std::string text = "no";
  for (const auto& [name, trend] : report["trends"].items()) {
    if (!trend["is_rising"]) continue;
    text += std::format("; {} rose from {:.1f} to {:.1f}", name, trend["first_third"].get<double>(),
                        trend["last_third"].get<double>());
  }
  return text;
}

std::string DescribePeakMemory(const Report& report) {
  std::string text;
  for (const auto& [role, bytes] : report["peak_memory_bytes_by_role"].items()) {
    text += std::format("{}{} {}", text.empty() ? "" : ", ", role, FormatByteSize(bytes));
  }
  return text;
}

std::string DescribeSmallBatches(const Report& batches) {
  const auto get = [&](const char* name) { return batches[name].get<double>(); };
  return std::format("{:.0f}, with result delay p50 {:.2f} s, p99 {:.2f} s, at most {:.2f} s",
                     get("count"), get("result_delay_p50_seconds"), get("result_delay_p99_seconds"),
                     get("result_delay_max_seconds"));
}

std::string DescribeBurst(const Report& burst) {
  const auto format_size = [&](const char* time) {
    return FormatByteSize(burst[time]["tree_disk_bytes"]);
  };
  return std::format(
      "{} inserts acknowledged in {:.1f} s and applied in {:.1f} s; trees of {} before, {} with "
      "them{}",
      burst["record_count"].dump(), burst["inserts"]["acknowledged_seconds"].get<double>(),
      burst["inserts"]["applied_seconds"].get<double>(), format_size("before"),
      format_size("inserts"),
      burst["deletes"].is_null() ? "" : ", " + format_size("after") + " after their deletion");
}

std::string DescribeHostLoss(const Report& loss) {
  return std::format(
      "{} after {:.0f} s; until then {:.0f} operations/s acknowledged, {:.0f} completed, and up to "
      "{} of log",
      loss["is_repaired"] ? "repaired" : "not repaired", loss["repair_seconds"].get<double>(),
      loss["acknowledged_ops_per_second"].get<double>(),
      loss["completed_ops_per_second"].get<double>(), FormatByteSize(loss["peak_log_disk_bytes"]));
}

std::string DescribeOverload(const Report& overload) {
  const auto get = [&](const char* name) { return overload.at(name).get<double>(); };
  return std::format(
      "{:.0f} operations/s offered, results {:.1f} s after their acknowledgement; a bound later, "
      "acknowledgements in {:.2f} s and results in {:.1f} s (p99)",
      get("offered_ops_per_second"), get("result_after_ack_p99_seconds"),
      get("recovered_ack_p99_seconds"), get("recovered_result_delay_p99_seconds"));
}

}  // namespace

std::string FormatReport(const Report& report) {
  std::string text;
  const auto get = [&](const char* name) { return report.at(name).get<double>(); };
  const auto add_line = [&](std::string_view label, const std::string& value) {
    text += std::format("{:<17}{}\n", label, value);
  };
  if (get("load_seconds") > 0) {
    add_line("Load",
             std::format("{:.0f} records on {} nodes in {:.1f} s, {:.0f} records/s{}",
                         get("record_count"), get("node_count"),
                         get("load_seconds") + get("drain_seconds"), get("load_records_per_second"),
                         report["is_load_drained"] ? "" : " (not drained)"));
  }
  add_line("Flood", std::format("{:.0f} operations/s per node, {:.0f} in all, {:.0f} offered",
                                get("ops_per_second_per_node"), get("ops_per_second"),
                                get("offered_ops_per_second")));
  add_line("Measured",
           std::format("{:.0f} s, after {:.0f} s of rate search and {:.0f} s of warm-up",
                       get("measured_seconds"), get("search_seconds"), get("warmup_seconds")));
  add_line("Acknowledgement",
           std::format("p50 {:.3f} s, p99 {:.3f} s, bound {} s", get("ack_p50_seconds"),
                       get("ack_p99_seconds"), kAcknowledgementBoundSeconds));
  add_line("Result delay",
           std::format("p50 {:.2f} s, p99 {:.2f} s, bound {} s", get("result_delay_p50_seconds"),
                       get("result_delay_p99_seconds"), get("result_delay_bound_seconds")));
  add_line("Rounds", std::format("p50 at most {} s, all at most {} s", get("round_p50_seconds"),
                                 get("round_max_seconds")));
  add_line("Within bounds", report["is_within_bounds"] ? "yes" : "no");
  if (report.contains("is_sustained")) add_line("Sustained", DescribeSustainability(report));
  add_line(
      "Per operation",
      std::format("{:.0f} bytes read, {:.0f} written, {:.0f} sent", get("bytes_read_per_operation"),
                  get("bytes_written_per_operation"), get("bytes_sent_per_operation")));
  add_line("Writes", std::format("{:.2f} bytes per logical byte and copy",
                                 get("bytes_written_per_logical_byte_per_copy")));
  add_line("CPU", std::format("{:.0f} operations per server CPU-second",
                              get("operations_per_cpu_second")));
  add_line("Peak memory", DescribePeakMemory(report));
  if (report.contains("pauses"))
    add_line("Pauses", std::format("{} of 2 s", report["pauses"].size()));
  if (report.contains("host_loss")) add_line("Host loss", DescribeHostLoss(report["host_loss"]));
  if (report.contains("overload")) add_line("Overload", DescribeOverload(report["overload"]));
  if (report.contains("small_batches")) {
    add_line("Small batches", DescribeSmallBatches(report["small_batches"]));
  }
  if (report.contains("burst")) add_line("Burst", DescribeBurst(report["burst"]));
  if (report.contains("exported_row_count")) {
    add_line("Export", std::format("{:.0f} rows in {:.1f} s, each checked",
                                   get("exported_row_count"), get("export_seconds")));
  }
  add_line("Checked",
           std::format("{:.0f} result rows of {:.0f} operations, seed {}: {:.0f} mismatches",
                       get("checked_row_count"), get("checked_operation_count"),
                       report["seed"].dump(), get("mismatch_count")));
  return text;
}

}  // namespace buftree::bench
