#include "simulation/view_checker.h"

#include <string>

#include "control/view.h"

namespace buftree {
namespace {

// A difference lasts, so not every entry needs a comparison.
constexpr uint64_t kComparisonInterval = 16;

// Independent of which versions of the directory share memory.
std::string SerializeRecords(const ControlState& state) {
  ControlState view = MakeView(state, [](const wire::BatchRecord&) { return false; });
  view.rounds.clear();
  std::string serialized = view.SerializeSnapshot() + std::to_string(state.rounds.size());
  if (state.rounds.empty()) return serialized;
  view.directory = std::make_shared<Directory>(*state.rounds.back()->directory);
  return serialized + view.SerializeSnapshot() + state.rounds.back()->plan.SerializeAsString();
}

Status CompareViews(const ControlState& actual, const ControlState& expected, bool is_node) {
  if (SerializeRecords(actual) != SerializeRecords(expected)) {
    return Status::Invalid("a view has other records than the state");
  }
  const Directory& directory = *actual.directory;
  bool is_current =
      directory.GetUnreachableRanges() == expected.directory->GetUnreachableRanges() &&
      directory.GetBackfillStart() == expected.directory->GetBackfillStart();
  for (const ReplicaRole replica_role :
       {ReplicaRole::kReplica, ReplicaRole::kCompleteReplica, ReplicaRole::kQueryNode}) {
    is_current &=
        directory.GetRanges(replica_role, {0}) == expected.directory->FindRanges(replica_role, {0});
  }
  if (!is_current) return Status::Invalid("a view's directory has an outdated index");
  for (const auto& [sequence, batch] : expected.batches) {
    const wire::BatchRecord* record = actual.FindBatch(sequence);
    if (record == nullptr || record->SerializeAsString() != batch.SerializeAsString()) {
      return Status::Invalid("a view lacks the current record of sequence ", sequence);
    }
  }
  // A gateway keeps the batches of its earlier incarnations until they change.
  if (is_node && actual.sequences_by_upload != expected.sequences_by_upload) {
    return Status::Invalid("a node's view has ", actual.batches.size(), " batches instead of ",
                           expected.batches.size());
  }
  return Status::OK();
}

}  // namespace

ViewChecker::ViewChecker() : views_(2) {
  views_[0].follower.set_role(wire::ROLE_NODE);
  views_[1].follower.set_role(wire::ROLE_GATEWAY);
}

Status ViewChecker::CheckEntry(const ControlState& state, std::string_view log_entry) {
  // The followers restart after a recovery, and fetch their views again.
  if (state.cluster.recovery().count() != views_.front().state.cluster.recovery().count()) {
    encoder_ = ViewEncoder(state);
    for (View& view : views_) view.state = MakeView(state, view.follower);
    return Status::OK();
  }
  const std::string entry = encoder_.EncodeEntry(state, log_entry);
  for (View& view : views_) {
    ARROW_RETURN_NOT_OK(ApplyViewEntry(view.state, view.follower, entry));
    if (state.cluster.index() % kComparisonInterval != 0) continue;
    ARROW_RETURN_NOT_OK(CompareViews(view.state, MakeView(state, view.follower),
                                     view.follower.role() == wire::ROLE_NODE));
  }
  for (const auto& [name, session] : state.sessions) {
    if (session.use_time() != state.cluster.time()) continue;
    const auto position = views_.back().state.sessions.find(name);
    if (position == views_.back().state.sessions.end() ||
        position->second.attempt() != session.attempt() ||
        position->second.next_counter() != session.next_counter()) {
      return Status::Invalid("a gateway's view lacks the position of session ", name);
    }
  }
  return Status::OK();
}

}  // namespace buftree
