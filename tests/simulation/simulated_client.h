#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/history.h"
#include "simulation/simulated_cluster.h"

namespace buftree {

// A client that follows docs/protocol.md, through random gateways, and records what it sees.
class SimulatedClient {
 public:
  using Batch = std::vector<Operation>;
  static constexpr auto kTableName = "records";

  SimulatedClient(SimulatedCluster& cluster, History& history, std::string session)
      : cluster_(cluster), history_(history), session_(std::move(session)) {}

  Task<> CreateTable();
  // REQUIRES: the history has no result and no export.
  Task<Status> DropTable();

  // Pipelines `batches`, and returns once each is acknowledged or certain never to be applied.
  // Returns the number of acknowledged ones, which come first.
  Task<size_t> SubmitBatches(std::vector<Batch> batches);

  // Makes one attempt to fetch and confirm the results that are outstanding.
  Task<> FetchResults();
  bool HasOutstandingResults() const { return !outstanding_sequences_.empty(); }

  // Exports the table as of `sequence`, by default the latest, changing gateways on every chunk.
  Task<Status> ExportTable(std::optional<uint64_t> sequence = std::nullopt);

 private:
  Task<> SubmitBatch(const Batch& batch, BatchId id, Result<uint64_t>& sequence);
  void RecordAcknowledgement(const Batch& batch, uint64_t sequence, uint64_t earlier_sequence);
  Task<Result<bool>> ReadResults(Gateway& gateway, std::vector<uint64_t> sequences);

  SimulatedCluster& cluster_;
  History& history_;
  const std::string session_;
  // Nothing if the session must be opened again.
  std::optional<uint64_t> attempt_;
  uint64_t next_counter_ = 0;
  uint64_t last_sequence_ = 0;
  std::set<uint64_t> outstanding_sequences_;
  std::set<uint64_t> unconfirmed_sequences_;
};

}  // namespace buftree
