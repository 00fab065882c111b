#pragma once

#include <cstdint>
#include <set>

#include "base/runtime.h"
#include "base/task.h"
#include "control/state.pb.h"
#include "gateway/cluster_link.h"

namespace buftree {

// Keeps the control state's list of this gateway's token owners equal to the last one that was set.
class OwnerPublisher {
 public:
  OwnerPublisher(Runtime& runtime, ClusterLink& link);

  void SetOwners(const std::set<uint64_t>& owners);

 private:
  bool IsPublished() const;
  Task<> PublishChanges();

  Runtime& runtime_;
  ClusterLink& link_;
  wire::TokenOwners owners_;
  bool is_started_ = false;
  TaskScope scope_;
};

}  // namespace buftree
