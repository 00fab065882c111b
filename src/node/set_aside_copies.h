#pragma once

#include "base/task.h"
#include "control/control_client.h"
#include "node/local_replica.h"

namespace buftree {

// Ends the life of the outdated and damaged copies that the node has set aside. Each is released
// once its replacement is complete, or salvaged on the operator's request if the source of the
// replacement is lost. See journal/last-copy.md.
class SetAsideCopies {
 public:
  SetAsideCopies(Runtime& runtime, ControlClient& client, LocalReplica& local, bool salvages);

 private:
  Task<> ReleaseReplacedCopies();
  Task<> SalvageCopies(bool is_requested);
  // Returns the backfills that have an old copy, which may be empty, and whose sources are all
  // down.
  Salvages FindSalvages() const;
  Task<> FinishSalvage(wire::Salvage salvage);

  Runtime& runtime_;
  ControlClient& client_;
  LocalReplica& local_;
  const ControlState& state_;
  TaskScope scope_;
};

}  // namespace buftree
