#include <cmath>
#include <utility>
#include <vector>

#include "bench/flood_report.h"

namespace buftree::bench {

Report MakeTimings(const FloodRun& run) {
  // Rounds to milliseconds. BatchTiming::kNever is written as null.
  const auto convert_time = [&](double time) {
    return std::round(1000 * (time + run.unix_time_offset)) / 1000;
  };
  const auto convert_window = [&](TimeWindow window) {
    return Report::array({convert_time(window.begin), convert_time(window.end)});
  };
  const auto convert_windows = [&](const std::vector<TimeWindow>& windows) {
    Report rows = Report::array();
    for (const TimeWindow window : windows) {
      if (window.end > 0) rows.push_back(convert_window(window));
    }
    return rows;
  };
  Report timings = {{"process_index", run.options.share.index},
                    {"batch_size", run.options.batch_size},
                    {"phases", Report::object()},
                    {"steps", Report::array()},
                    {"load_batches", convert_windows(run.own_timings.load_batches)},
                    {"flood_batches", Report::array()},
                    {"export_endpoints", convert_windows(run.own_timings.export_endpoints)}};
  for (const auto& [name, window] : {std::pair{"load", run.load},
                                     {"drain", run.drain},
                                     {"measure", run.measurement},
                                     {"export", run.table_export}}) {
    if (window.end > 0) timings["phases"][name] = convert_window(window);
  }
  const auto add_step = [&](const RateStep& step) {
    timings["steps"].push_back({{"rate", step.rate}, {"window", convert_window(step.window)}});
  };
  for (const RateStep& step : run.steps) add_step(step);
  if (run.measurement.end > 0) {
    add_step({{run.warmup.begin, run.measurement.end}, run.offered_rate});
  }
  for (const BatchTiming& batch : run.own_timings.flood_batches) {
    timings["flood_batches"].push_back({convert_time(batch.scheduled_time),
                                        convert_time(batch.acknowledged_time),
                                        convert_time(batch.completed_time)});
  }
  return timings;
}

}  // namespace buftree::bench
