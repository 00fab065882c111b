#pragma once

#include <cstdint>

#include "base/status.h"
#include "etcd/hedged_client.h"
#include "etcd/start_rule.h"

// The copy of the ClusterIdentity that is in etcd. The members' directories take theirs from it.

namespace buftree {

// Returns an identity with id 0 if etcd has none yet.
Result<ClusterIdentity> ReadClusterIdentity(HedgedClient& etcd);

// Stores `id` unless etcd has an identity, and returns the stored one.
Result<ClusterIdentity> CreateClusterIdentity(HedgedClient& etcd, uint64_t id);

// REQUIRES: etcd has an identity with the same id.
Status UpdateClusterIdentity(HedgedClient& etcd, ClusterIdentity identity);

}  // namespace buftree
