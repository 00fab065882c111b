#pragma once

#include "control/process.h"
#include "tree/buffer_tree.h"

namespace buftree {

struct NodeOptions {
  ProcessOptions process;
  // The node sets `tree.memory_bytes` to a share of `process.memory_bytes`.
  TreeOptions tree;
};

}  // namespace buftree
