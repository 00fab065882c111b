#pragma once

#include <cstdint>
#include <optional>

#include "control/process.h"
#include "tree/buffer_tree.h"

namespace buftree {

struct NodeOptions {
  ProcessOptions process;
  // The node sets `tree.memory_bytes` to a share of `process.memory_bytes`.
  TreeOptions tree;
  // The device number of the data directory. Nodes that share a device share its space.
  std::optional<uint64_t> device_id;
  // Makes shards whose complete replicas are all down available again, from the outdated or damaged
  // copy that this node has set aside. Off because that discards those replicas, and the updates
  // that only they have. For one start, after they are lost for good; see journal/last-copy.md.
  bool salvages_set_aside_copies = false;
};

}  // namespace buftree
