#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include <arrow/record_batch.h>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "client/client.h"
#include "record/column_selection.h"

namespace buftree {

// The columns of raw result rows. The first three are uint64, and `limit` is nullable.
constexpr int kResultSequenceColumn = 0;
constexpr int kResultOpIndexColumn = 1;
constexpr int kResultLimitColumn = 2;
constexpr int kResultFirstTableColumn = 3;

// Called on the stream's threads, one call at a time. They may call Subscribe and Confirm. An error
// from either ends the stream. Blocking in them is backpressure.
struct ResultHandlers {
  // Receives at least one raw row, in aligned buffers that may be retained. Rows of different
  // batches are mixed, come in any order, may repeat, may exceed their limit, and may belong to a
  // batch that is already complete. ResultSorter turns them into final results.
  std::function<Status(const std::shared_ptr<arrow::RecordBatch>& rows)> handle_rows;
  // Called once per subscribed batch: with OK after all its rows, with Invalid if the cluster no
  // longer has its queries, or with the error that ended the stream.
  std::function<Status(uint64_t sequence, const Status& outcome)> handle_completion;
};

// Delivers the results of any number of batches of one table over one Flight stream, and moves to
// another gateway if that breaks. Successive streams of a client use different gateways, so open
// several to spread the load over gateways and threads. Thread-safe.
class ResultStream {
 public:
  // `selection` has the ticket's optional fields "columns", "filters", "descending" and
  // "aggregates". The stream never moves to a later table of the same name.
  static std::unique_ptr<ResultStream> Open(const Client& client, const TableDescription& table,
                                            ResultHandlers handlers,
                                            const nlohmann::json& selection);
  // For all columns of the table that has this name now.
  static Result<std::unique_ptr<ResultStream>> Open(const Client& client, const std::string& table,
                                                    ResultHandlers handlers);

  // Abandons incomplete batches without calling their handler, and unsent confirmations.
  virtual ~ResultStream() = default;

  // Requests the results of a batch with queries. Does not block; calls are coalesced. Returns the
  // error that has ended the stream, if any, and then calls no handler.
  virtual Status Subscribe(uint64_t sequence) = 0;

  // Lets the cluster discard the batch's queries. Does not block; calls are coalesced.
  virtual void Confirm(uint64_t sequence) = 0;

  // Waits until every subscribed batch is complete and every confirmation is sent. Returns the
  // error that ended the stream, if any. The stream remains usable.
  virtual Status WaitForResults() = 0;
};

}  // namespace buftree
