#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/status.h"
#include "etcd/etcd_command.h"

namespace buftree {

// An operator's statement that replaces the supervisor's checks, for the first start of etcd.
enum class EtcdRecovery {
  kNone,
  // The directory is as this member left it, so it may vote without waiting for the others.
  kTrustDirectory,
  // The directories of all other members are lost. This member becomes the only voter.
  kSoleSurvivor,
};

// Keeps a coordinator's bundled etcd member running, from a thread of its own. The member is killed
// when the supervisor is destroyed or its process ends.
//
// Before each start of etcd, the directory may be intact, old, damaged or empty:
// - If the others commit a write and pass the audit (member_audit.h), they hold all that this
//   member can have lost. It starts on its own directory, unless that is known to be faulty. Then
//   it is rebuilt: its files are set aside, and it is removed, added as a learner and promoted.
// - Otherwise it waits until the supervisors of all members answer, and follows start_rule.h.
//
// A directory is known to be faulty if it is empty, if the member fails the audit, which runs after
// each start, after each received snapshot and periodically, or if etcd repeatedly crashes or
// stalls on it. If a snapshot has copied the damage, the third member takes the entries that it
// lacks from the write-ahead logs of the two, and becomes the only voter until they are rebuilt.
//
// A directory of another cluster, of a diverged copy of this one, or of another coordinator is
// never changed, and does not vote. While the others have no quorum, it counts as the one faulty
// directory. Once they have one, it is refused.
//
// After TLS is turned on, the members start with their http peer URLs, and then restart with https
// one at a time, in id order.
//
// No acknowledged write is lost if at most one directory at a time is faulty.
class MemberSupervisor {
 public:
  // Is called on the supervisor's thread, at most once. etcd is not started again.
  using RefusalHandler = std::function<void(Status cause)>;

  // Fails if the directory or the supervisor's port is in use. Does not wait for etcd.
  static Result<std::unique_ptr<MemberSupervisor>> Start(
      MemberOptions options, EtcdRecovery recovery = EtcdRecovery::kNone,
      RefusalHandler handle_refusal = [](const Status&) {});

  virtual ~MemberSupervisor() = default;

  // Returns nothing while etcd is not running. Thread-safe.
  virtual std::optional<int> GetEtcdPid() const = 0;

  // Returns whether etcd votes, has caught up and passed the audit since its start, and has
  // recently answered that it has a leader. Unless there is only one coordinator, the audit proves
  // that etcd has a second voter. Thread-safe.
  virtual bool IsVoter() const = 0;

  // Returns whether the directory is known to be faulty and is not yet rebuilt. Thread-safe.
  virtual bool NeedsRebuild() const = 0;

  // Returns how often this supervisor has found the directory damaged. Thread-safe.
  virtual int GetDamageCount() const = 0;

  // Returns whether etcd was the Raft leader when it was last asked, within 1 s. Thread-safe.
  virtual bool IsLeader() const = 0;
};

}  // namespace buftree
