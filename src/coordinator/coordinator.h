#pragma once

#include <memory>

#include "base/runtime.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/sequencing/control_store.h"
#include "net/transport.h"

namespace buftree {

// A running coordinator. It is a standby until the active one falls silent.
class Coordinator {
 public:
  // Called on the event loop, or before it starts.
  static std::unique_ptr<Coordinator> Start(Runtime& runtime, Transport& transport,
                                            ControlStore& store, CoordinatorOptions options);

  virtual ~Coordinator() = default;
};

}  // namespace buftree
