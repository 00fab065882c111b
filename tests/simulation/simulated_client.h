#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/control_state.h"
#include "pushdown/partial_combiner.h"
#include "simulation/history.h"
#include "simulation/simulated_cluster.h"

namespace buftree {

// A client that follows docs/protocol.md, through random gateways, and records what it sees.
class SimulatedClient {
 public:
  using Batch = std::vector<Operation>;
  static constexpr auto kTableName = "records";
  // The end_key of a range without an upper bound.
  static constexpr auto kTableEnd = "\xff";

  SimulatedClient(SimulatedCluster& cluster, History& history, std::string session,
                  std::string table_name = kTableName)
      : cluster_(cluster),
        history_(history),
        session_(std::move(session)),
        table_name_(std::move(table_name)) {}

  Task<> CreateTable();
  // Abandons the outstanding results. After an error, the table may be dropped at any later time.
  // REQUIRES: no batch or export of the table is in progress.
  Task<Status> DropTable();

  // Pipelines `batches`, and returns once each is acknowledged or certain never to be applied.
  // Returns the number of acknowledged ones, which come first.
  Task<size_t> SubmitBatches(std::vector<Batch> batches);

  // Continues in a new session, as is necessary after a recovery of the control log. Adds the
  // batches of a cancelled SubmitBatches that `state`, from before the recovery, has saved.
  void ReplaceSession(const ControlState& state);

  // Subscribes to each result that was outstanding at ReplaceSession, until it is refused, expired
  // or complete. Returns their number.
  Task<size_t> FetchDiscardedResults();

  // Applies to the batches that are submitted later.
  void set_result_deadline(std::optional<Duration> deadline) { result_deadline_ = deadline; }

  // Applies to the later calls of FetchResults.
  void set_selection(Selection selection) { selection_ = selection; }
  // The batches that were subscribed again to complete their aggregates.
  uint64_t repeated_batch_count() const { return repeated_batch_count_; }
  // The size of the entries that nodes have delivered for aggregates.
  uint64_t aggregate_input_bytes() const { return aggregate_input_bytes_; }

  // Keeps each later upload open for this long after its last segment is stored.
  void set_commit_delay(Duration delay) { commit_delay_ = delay; }

  // Makes one attempt to fetch and confirm the results that are outstanding, which follows
  // handovers. Pauses for `read_interval` after each read of the stream.
  Task<> FetchResults(Duration read_interval = {});
  // Gives up one of the outstanding results, which a stream may be reading.
  Task<> CancelResult();
  const std::string& table_name() const { return table_name_; }
  uint64_t last_sequence() const { return last_sequence_; }
  // Includes repeated rows.
  uint64_t received_row_count() const { return received_row_count_; }
  bool HasOutstandingResults() const { return !outstanding_sequences_.empty(); }

  // Exports the table as of `sequence`, by default the latest, changing gateways on every chunk.
  Task<Status> ExportTable(std::optional<uint64_t> sequence = std::nullopt);

 private:
  struct ResultRead;

  TableIdentity GetTableIdentity() const {
    return {table_name_, history_.drop_counts[table_name_]};
  }
  Task<> SubmitBatch(const Batch& batch, BatchId id, Result<uint64_t>& sequence);
  void RecordAcknowledgement(const Batch& batch, uint64_t sequence, uint64_t earlier_sequence);
  Task<Result<bool>> ReadResults(Gateway& gateway, Runtime& runtime,
                                 std::shared_ptr<ResultRead> read);
  Task<Result<ResultEvents>> ReadEvents(Gateway& gateway, uint64_t stream_id,
                                        PartialCombiner* combiner);
  Task<> ConfirmResults();

  SimulatedCluster& cluster_;
  History& history_;
  std::string session_;
  const std::string table_name_;
  // Nothing if the session must be opened again.
  std::optional<uint64_t> attempt_;
  std::optional<Duration> result_deadline_;
  Duration commit_delay_{};
  Selection selection_;
  uint64_t repeated_batch_count_ = 0;
  uint64_t aggregate_input_bytes_ = 0;
  uint64_t next_counter_ = 0;
  // Those of the last SubmitBatches, and the counter of the first.
  std::vector<Batch> submitted_batches_;
  uint64_t first_submitted_counter_ = 0;
  uint64_t last_sequence_ = 0;
  uint64_t received_row_count_ = 0;
  std::set<uint64_t> outstanding_sequences_;
  std::set<uint64_t> unconfirmed_sequences_;
  std::set<uint64_t> discarded_sequences_;
};

}  // namespace buftree
