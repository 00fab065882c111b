#pragma once

#include <string>
#include <vector>

#include "client/batch.h"

namespace buftree {

struct TableSource {
  std::string table;
  // Its columns have no dictionaries, except at the top level.
  BatchSource source;
};

// Returns the stream of an atomic batch, as docs/protocol.md describes it.
BatchSource MakeAtomicSource(std::vector<TableSource> tables);

}  // namespace buftree
