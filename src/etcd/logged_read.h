#pragma once

#include <string>

#include "base/status.h"
#include "etcd/etcd.pb.h"

// A linearizable read that passes through the Raft log. A plain read that meets an election can be
// dropped by the new leader, and then blocks all reads on its member for 5.6 s. Before etcd
// 3.4.42 it can also be stale. See journal/etcd.md.

namespace buftree::etcd {

inline TransactionRequest MakeLoggedRead(const std::string& key, const std::string& end_key = "") {
  TransactionRequest request;
  KeyRange& range = *request.add_on_success()->mutable_read();
  range.set_key(key);
  range.set_end_key(end_key);
  // The key never exists, so this makes the transaction a write without changing the database.
  request.add_on_success()->mutable_erase()->set_key(key + "/absent");
  return request;
}

inline Result<RangeResponse> GetLoggedReadResult(const TransactionResponse& response) {
  if (response.responses().empty()) return MakeCorruption("etcd omits a transaction's read");
  return response.responses(0).read();
}

}  // namespace buftree::etcd
