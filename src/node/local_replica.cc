#include "node/local_replica.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

constexpr uint32_t kCheckpointFormatVersion = 1;
// The disk reserve is a tenth of the capacity, or this many memory budgets if that is less.
constexpr uint64_t kReservedMemoryBudgets = 4;

}  // namespace

LocalReplica::LocalReplica(Runtime& runtime, FileSystem& file_system, ControlReplica& control,
                           const NodeOptions& options)
    : runtime_(runtime),
      file_system_(file_system),
      control_(control),
      id_(options.process.id),
      memory_bytes_(options.process.memory_bytes),
      memory_(memory_bytes_),
      changed_(runtime),
      scope_(runtime) {}

Result<std::unique_ptr<LocalReplica>> LocalReplica::Open(Runtime& runtime, FileSystem& file_system,
                                                         ControlReplica& control,
                                                         const NodeOptions& options) {
  std::unique_ptr<LocalReplica> self(new LocalReplica(runtime, file_system, control, options));
  TreeOptions tree_options = options.tree;
  tree_options.memory_bytes = self->memory_.tree_bytes;
  ARROW_ASSIGN_OR_RAISE(self->tree_,
                        BufferTree::Open(runtime, file_system, tree_options,
                                         [replica = self.get()] { replica->HandleChange(); }));
  ARROW_RETURN_NOT_OK(self->ReadDurableState());
  self->applied_ = self->durable_;
  self->scope_.Spawn(self->WatchControlState());
  return self;
}

Status LocalReplica::ReadDurableState() {
  if (tree_->GetDurableState().empty()) return Status::OK();
  if (!durable_.ParseFromString(tree_->GetDurableState())) {
    return MakeCorruption("malformed node checkpoint");
  }
  if (durable_.format_version() != kCheckpointFormatVersion) {
    return Status::NotImplemented("the node checkpoint has format version ",
                                  durable_.format_version(), "; this build reads version ",
                                  kCheckpointFormatVersion);
  }
  if (durable_.node() != id_) {
    return Status::Invalid("the data directory belongs to node ", durable_.node(), ", not ", id_);
  }
  return Status::OK();
}

bool LocalReplica::HasCheckpoint() const {
  return incarnation() != 0 &&
         (!registration_.was_reset() || durable_.version().incarnation() == incarnation());
}

uint64_t LocalReplica::GetDurableRound() const {
  // Without its checkpoint, a restarted node is reset again and needs no earlier round.
  return HasCheckpoint() ? durable_.round() : registered_round();
}

uint64_t LocalReplica::GetAnsweredRound() const {
  const auto unanswered_round = tree_->GetOldestUnansweredRound();
  return unanswered_round ? std::min(applied_.round(), *unanswered_round - 1) : applied_.round();
}

const RangeSet& LocalReplica::GetCompleteRanges() const {
  return state().directory->GetRanges(Directory::Duty::kCompleteReplica, {id_});
}

bool LocalReplica::IsDiskSpaceLow() const {
  const Result<DiskSpace> space = file_system_.GetDiskSpace();
  return space.ok() && space->available_bytes < std::min(space->capacity_bytes / 10,
                                                         kReservedMemoryBudgets * memory_bytes_);
}

void LocalReplica::AcceptRegistration(const wire::NodeRecord& record) {
  registration_ = record;
  applied_.set_format_version(kCheckpointFormatVersion);
  applied_.set_cluster_id(state().cluster.cluster_id());
  applied_.set_node(id_);
  applied_.mutable_version()->set_incarnation(record.incarnation());
  applied_.mutable_version()->set_counter(0);
  tree_->DiscardQueries();
  if (record.was_reset()) {
    ++reset_count_;
    tree_->DropRange({});
    applied_.set_round(record.registered_round());
    applied_.set_end_stamp(record.registered_stamp());
    StartCheckpoint();
  }
  spdlog::info("registered as incarnation {} at round {}{}", record.incarnation(), applied_.round(),
               record.was_reset() ? ", with an empty tree" : "");
  changed_.NotifyAll();
}

void LocalReplica::FinishRound(const wire::RoundPlan& plan) {
  applied_.set_round(plan.number());
  applied_.set_end_stamp(plan.end_stamp());
  SaveAppliedState();
  changed_.NotifyAll();
}

wire::CheckpointVersion LocalReplica::StartCheckpoint() {
  applied_.mutable_version()->set_counter(applied_.version().counter() + 1);
  SaveAppliedState();
  tree_->RequestCheckpoint();
  return applied_.version();
}

bool LocalReplica::IsDurable(const wire::CheckpointVersion& version) const {
  return durable_.version().incarnation() == version.incarnation() &&
         durable_.version().counter() >= version.counter();
}

void LocalReplica::SaveAppliedState() {
  *applied_.mutable_position() = state().GetPosition();
  tree_->SetCheckpointState(applied_.SerializeAsString());
}

void LocalReplica::HandleChange() {
  if (const Status status = ReadDurableState(); !status.ok()) runtime_.Crash(status);
  changed_.NotifyAll();
}

Task<> LocalReplica::WatchControlState() {
  while (true) {
    co_await control_.changed().Wait();
    // Recovery replays the rounds after the durable one, which must not fall below the horizon.
    if (HasCheckpoint()) {
      tree_->AdvanceHorizon(std::min(state().cluster.horizon(), durable_.end_stamp()));
    }
    changed_.NotifyAll();
  }
}

}  // namespace buftree
