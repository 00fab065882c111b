#pragma once

#include <memory>
#include <string>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "client/client.h"
#include "sort/block_store.h"

namespace buftree {

// Leaves room for the other key columns of the table.
inline constexpr size_t kMaxClusterFenceKeyBytes = 960;

// Creates `table`, which the caller drops. Each run becomes one batch, and each block a record with
// its fence as the key, so an export returns the blocks in merge order.
Result<std::unique_ptr<BlockStore>> OpenClusterBlockStore(const Client& client,
                                                          const std::string& table,
                                                          std::shared_ptr<arrow::Schema> schema);

}  // namespace buftree
