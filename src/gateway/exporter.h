#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/task.h"
#include "gateway/cluster_link.h"
#include "gateway/gateway.h"
#include "net/rpc.h"

namespace buftree {

// Pins snapshots and reads them from replicas. See Gateway for the contracts.
class Exporter {
 public:
  Exporter(Rpc& rpc, ClusterLink& link) : rpc_(rpc), link_(link), state_(link.state()) {}

  // Fills in every field but `table`.
  Task<Result<ExportInfo>> BeginExport(std::string table_name, std::optional<uint64_t> sequence);
  Task<Result<wire::ExportRecord>> FindExport(uint64_t export_id);
  Task<Result<ExportChunk>> ReadExport(uint64_t export_id, KeyRange range);
  Task<Status> EndExport(uint64_t export_id);

 private:
  Rpc& rpc_;
  ClusterLink& link_;
  const ControlState& state_;
};

}  // namespace buftree
