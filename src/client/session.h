#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "client/batch.h"
#include "client/client.h"

namespace buftree {

struct SessionOptions {
  // Submitting the same batches again under the same name returns their original acknowledgements.
  // By default the name is random, and the session is closed once every outcome is known.
  std::string name;
  // How many batches are uploaded or await their acknowledgement at once. Each has a thread.
  size_t max_pending_batch_count = 8;
  // Lets the cluster forget acknowledged batches, so that an endless session has bounded state.
  // They cannot be submitted again under this session's name.
  bool forgets_acknowledged_batches = false;
  // How soon after its commit each batch's results are expected; see
  // docs/internals/architecture.md.
  std::optional<Duration> result_deadline;
  // The results will be filtered, which makes a batch with a range deletion invalid.
  bool has_filters = false;
  // The columns that rows with op 'update' assign.
  std::vector<std::string> update_columns;
};

// Receives a batch's outcome. Invalid and a refusal mean that the batch is not applied and never
// will be. An unknown outcome means that it may be.
using AcknowledgementHandler = std::function<void(const Result<Acknowledgement>&)>;

// Pipelines batches over all gateways. They commit in the order of submission, each at most once,
// and after a batch that is not applied no later batch commits. Thread-safe.
class Session {
 public:
  static Result<std::unique_ptr<Session>> Open(const Client& client, SessionOptions options = {});

  // Calls Finish.
  virtual ~Session() = default;

  // Waits until fewer than max_pending_batch_count batches are pending, then starts the upload.
  // `handle_outcome` is called exactly once, on another thread, in the order of submission and one
  // call at a time; it must not call this session. If an earlier batch has failed, returns that
  // error instead and calls nothing.
  virtual Status SubmitBatch(std::string table, BatchSource source,
                             AcknowledgementHandler handle_outcome) = 0;

  // The same for updates of several `tables`. `source` is a result of MakeAtomicSource.
  virtual Status SubmitAtomicBatch(const std::vector<TableDescription>& tables, BatchSource source,
                                   AcknowledgementHandler handle_outcome) = 0;

  // Makes every batch invalid whose table has another TableDescription::id.
  // REQUIRES: no batch has been submitted.
  virtual void RequireTableId(std::string table_id) = 0;

  // Waits for every outcome, and returns the first error. No batch may be submitted afterwards.
  virtual Status Finish() = 0;

  // Returns whether the cluster has forgotten acknowledged batches, so that a repetition under this
  // name would apply them again. REQUIRES: Finish has returned.
  virtual bool IsForgotten() const = 0;

  virtual const std::string& name() const = 0;

  // The number of batches that were saved under this name before it was opened.
  virtual uint64_t repeated_batch_count() const = 0;
};

}  // namespace buftree
