#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "base/runtime.h"
#include "base/task.h"
#include "control/state.pb.h"
#include "gateway/cluster_link.h"

namespace buftree {

// Keeps the control state's list of this gateway's token owners equal to the last one that was set.
// Also has the revoked owners released that only stopped gateways list, since those never report.
class OwnerPublisher {
 public:
  OwnerPublisher(Runtime& runtime, ClusterLink& link);

  void SetOwners(const std::set<uint64_t>& owners, std::set<uint64_t> revoked_owners);

 private:
  bool IsPublished() const;
  std::vector<uint64_t> ListReleasableOwners() const;
  Task<> PublishChanges();

  Runtime& runtime_;
  ClusterLink& link_;
  wire::TokenOwners owners_;
  std::set<uint64_t> revoked_owners_;
  bool is_started_ = false;
  TaskScope scope_;
};

}  // namespace buftree
