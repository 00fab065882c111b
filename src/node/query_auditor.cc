#include "node/query_auditor.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

uint64_t GetDeliveredRound(const wire::ProcessReport& report) {
  uint64_t round = report.answered_round();
  for (const wire::StreamFloor& floor : report.stream_floors()) {
    round = std::min(round, floor.round());
  }
  for (const wire::BlockedQueries& queries : report.blocked_queries()) {
    round = std::min(round, queries.watermark_round());
  }
  return round;
}

}  // namespace

QueryAuditor::QueryAuditor(Runtime& runtime, LocalReplica& local, QueryRepeater& repeater)
    : local_(local),
      state_(local.state()),
      repeater_(repeater),
      loss_added_(runtime),
      scope_(runtime) {
  scope_.Spawn(RepeatLostQueries());
}

void QueryAuditor::RecordRound(const Round& round) {
  const uint64_t number = round.plan.number();
  // The registration has had the queries of earlier rounds repeated.
  if (number <= local_.registered_round() || round.range_pool.sets().empty()) return;
  if (const RangeSet& ranges = round.directory->GetUnreachableRanges(); !ranges.IsEmpty()) {
    for (const auto& queried_ranges : std::views::values(round.range_pool.sets())) {
      RecordSkip(number, queried_ranges->Intersect(ranges));
    }
  }
  auto ranges = round.directory->GetSharedRanges(ReplicaRole::kQueryNode, {local_.id()});
  if (assignments_.empty() || assignments_.back().ranges != ranges) {
    RemoveAssignedRanges(*ranges);
    assignments_.push_back({.ranges = std::move(ranges)});
  }
  assignments_.back().last_round = number;
  if (round.directory != verified_directory_) verified_directory_ = nullptr;
}

void QueryAuditor::RecordSkip(uint64_t round, const RangeSet& ranges) {
  AddLoss(ranges, round, round);
}

void QueryAuditor::RecordDrop(const RangeSet& ranges) {
  for (const Assignment& assignment : assignments_) {
    AddLoss(assignment.ranges->Intersect(ranges), delivered_round_ + 1, assignment.last_round);
  }
  RemoveAssignedRanges(ranges);
}

void QueryAuditor::RemoveAssignedRanges(const RangeSet& ranges) {
  if (ranges.IsEmpty()) return;
  for (Assignment& assignment : assignments_) {
    assignment.ranges = std::make_shared<const RangeSet>(assignment.ranges->Subtract(ranges));
  }
  std::erase_if(assignments_, [](const Assignment& entry) { return entry.ranges->IsEmpty(); });
}

void QueryAuditor::AddLoss(const RangeSet& ranges, uint64_t first_round, uint64_t last_round) {
  if (last_round <= local_.registered_round()) return;
  const Directory& directory = *state_.directory;
  for (const KeyRange& range : ranges) {
    for (const size_t index : directory.FindShards(range)) {
      // No open result reads the keys of a dropped table or of a replaced layout.
      if (directory.GetShard(index).replicas().empty()) continue;
      Loss& loss = loss_ ? *loss_ : loss_.emplace(Loss());
      loss.ranges.Add(directory.GetRange(index).Intersect(range));
      loss.first_round = std::min(loss.first_round, first_round);
      loss.last_round = std::max(loss.last_round, last_round);
    }
  }
  if (loss_) loss_added_.NotifyAll();
}

void QueryAuditor::VerifyProgress(wire::ProcessReport& report) {
  // The node neither takes nor resumes the queries of keys without a complete copy.
  if (std::exchange(verified_directory_, state_.directory) != state_.directory) {
    RecordDrop(RangeSet(KeyRange{}).Subtract(local_.GetCompleteRanges()));
  }
  if (loss_ || is_repeating_) {
    report.set_answered_round(std::min(report.answered_round(), delivered_round_));
    report.clear_answered_items();
    return;
  }
  delivered_round_ = GetDeliveredRound(report);
  std::erase_if(assignments_,
                [this](const Assignment& entry) { return entry.last_round <= delivered_round_; });
}

Task<> QueryAuditor::RepeatLostQueries() {
  while (true) {
    co_await loss_added_.WaitUntil([this] { return loss_.has_value(); });
    Loss loss = std::exchange(loss_, {}).value();
    spdlog::info("some queries of rounds {} to {} are unanswered; asking for their repetition",
                 loss.first_round, loss.last_round);
    is_repeating_ = true;
    co_await repeater_.RepeatRanges(std::move(loss.ranges), loss.first_round, loss.last_round);
    is_repeating_ = false;
    local_.changed().NotifyAll();
  }
}

}  // namespace buftree
