#include "tree/scheduling/sweep_meter.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace buftree::tree {

SweepMeter::PassRecord SweepMeter::BeginPass(std::string lower, Time now) {
  DivideTime(now);
  PassRecord record{
      .cycle = cycle_, .lower = std::move(lower), .number = finished_count_ + running_count_};
  if (running_count_++ == 0) busy_start_time_ = now;
  recent_passes_.push_back({record, now, update_count_});
  return record;
}

void SweepMeter::EndPass(PassRecord record, Time now) {
  DivideTime(now);
  --running_count_;
  ++finished_count_;
  pass_duration_ = now - std::exchange(busy_start_time_, now);
  pass_end_time_ = now;
  Pass& pass = recent_passes_[record.number - recent_passes_.front().record.number];
  pass.record = std::move(record);
  pass.is_running = false;
  for (; !recent_passes_.empty() && !recent_passes_.front().is_running;
       recent_passes_.pop_front()) {
    AddToCycle(std::move(recent_passes_.front()));
  }
}

void SweepMeter::DivideTime(Time now) {
  const Duration elapsed = now - std::exchange(divided_time_, now);
  for (Pass& pass : recent_passes_) {
    if (pass.is_running) pass.duration += elapsed / static_cast<int64_t>(running_count_);
  }
}

void SweepMeter::AddToCycle(Pass pass) {
  const auto count_pass = [this](const Pass& counted, int sign) {
    total_duration_ += sign * counted.duration;
    if (counted.record.dense_bytes != 0) dense_duration_ += sign * counted.duration;
    dense_bytes_ += sign * counted.record.dense_bytes;
  };
  const auto is_replaced = [&](const PassRecord& record) {
    return record.cycle + 1 < pass.record.cycle ||
           (record.cycle < pass.record.cycle && record.lower <= pass.record.lower);
  };
  for (; !cycle_passes_.empty() && is_replaced(cycle_passes_.front().record);
       cycle_passes_.pop_front()) {
    count_pass(cycle_passes_.front(), -1);
    is_first_cycle_ = false;
  }
  count_pass(pass, 1);
  cycle_passes_.push_back(std::move(pass));
}

void SweepMeter::Reset() {
  cycle_passes_.clear();
  total_duration_ = dense_duration_ = {};
  dense_bytes_ = 0;
  is_first_cycle_ = true;
}

SweepState SweepMeter::GetState(Time now) const {
  SweepState state{.cycle_duration = total_duration_,
                   .is_first_cycle = is_first_cycle_,
                   .dense_duration = dense_duration_,
                   .dense_bytes = dense_bytes_,
                   .pass_duration = pass_duration_,
                   .pass_end_time = pass_end_time_};
  if (!cycle_passes_.empty() && now > cycle_passes_.front().start_time) {
    const Pass& oldest = cycle_passes_.front();
    state.update_rate = static_cast<double>(update_count_ - oldest.start_update_count) /
                        std::chrono::duration<double>(now - oldest.start_time).count();
  }
  // A pass that takes longer than the whole cycle before it has stalled.
  if (running_count_ != 0) {
    state.cycle_duration = std::max(state.cycle_duration, now - recent_passes_.front().start_time);
  }
  return state;
}

RangeSet SweepMeter::CollectDenseRanges() const {
  RangeSet ranges;
  for (const Pass& pass : cycle_passes_) ranges.Add(pass.record.dense_ranges);
  return ranges;
}

}  // namespace buftree::tree
