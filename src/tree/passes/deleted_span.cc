#include "tree/passes/deleted_span.h"

#include <algorithm>
#include <iterator>

#include "tree/version_resolver.h"

namespace buftree::tree {

void DeletedSpan::AddReader(Stamp stamp) {
  if (has_fixed_readers_) return;
  min_reader_ = std::min(min_reader_, stamp);
  max_reader_ = std::max(max_reader_, stamp);
}

void DeletedSpan::AddVersion(const Entry& version) {
  if (has_ended_ || version.key == current_key_) return;
  // A reader that is added later might see a version that is passed over here.
  has_fixed_readers_ = true;
  if (!VersionResolver::PrecedesReader(version.stamp, max_reader_)) return;
  if (VersionResolver::IsRecord(version)) {
    EndSpan();
    return;
  }
  current_key_ = version.key;
  if (steps_.empty() ||
      (version.stamp > steps_.back().max_stamp && ++increase_count_ >= increases_per_step_)) {
    if (step_bytes_ > max_bytes_) RemoveAlternateSteps();
    increase_count_ = 0;
    step_bytes_ += sizeof(Step) + version.key.size();
    steps_.emplace_back();
  }
  steps_.back().last_key = version.key;
  steps_.back().max_stamp = std::max(steps_.back().max_stamp, version.stamp);
}

void DeletedSpan::RemoveAlternateSteps() {
  std::vector<Step> steps;
  step_bytes_ = 0;
  for (size_t index = 1; index < steps_.size(); index += 2) {
    step_bytes_ += sizeof(Step) + steps_[index].last_key.size();
    steps.push_back(std::move(steps_[index]));
  }
  steps_ = std::move(steps);
  increases_per_step_ *= 2;
}

std::string DeletedSpan::SkipDeletedKeys(std::string key, Stamp stamp) const {
  if (key <= previous_key_ || stamp < min_reader_ || stamp > max_reader_) return key;
  const auto end = std::ranges::partition_point(steps_, [&](const Step& step) {
    return VersionResolver::PrecedesReader(step.max_stamp, stamp);
  });
  if (end == steps_.begin() || std::prev(end)->last_key < key) return key;
  return GetSuccessor(std::prev(end)->last_key);
}

}  // namespace buftree::tree
