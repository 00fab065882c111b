#pragma once

#include <memory>

#include "base/runtime.h"
#include "base/status.h"
#include "io/file_system.h"
#include "net/transport.h"
#include "node/node_options.h"

namespace buftree {

// A running node: log holder, relay and replica.
class Node {
 public:
  // Recovers the data directory, which blocks, and joins the cluster in the background. Called on
  // the event loop, or before it starts.
  static Result<std::unique_ptr<Node>> Start(Runtime& runtime, Transport& transport,
                                             FileSystem& file_system, NodeOptions options);

  virtual ~Node() = default;
};

}  // namespace buftree
