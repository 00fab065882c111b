#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <string>

#include <arrow/util/thread_pool.h>

#include "base/status.h"
#include "client/client.h"
#include "client/result_stream.h"
#include "output/file_committer.h"
#include "output/result_sorter.h"
#include "output/staging_directory.h"
#include "record/schema.h"

namespace buftree {

// Fetches results of one table into DIRECTORY/<sequence>.parquet. Each file is complete or absent,
// and its batch is confirmed only once it is durable. Thread-safe.
class ResultDirectory {
 public:
  struct Options {
    std::filesystem::path directory;
    // Whether a result that the cluster no longer has counts as fetched if this table's file of it
    // exists, as it does when a session is repeated.
    bool accepts_existing_files = false;
    ColumnNames columns;
    // The ticket's fields "filters", "descending" and "aggregates", if any.
    nlohmann::json pushdown = nlohmann::json::object();
  };

  // Creates the directory if necessary.
  static Result<std::unique_ptr<ResultDirectory>> Open(const Client& client,
                                                       const TableDescription& table,
                                                       Options options);

  ~ResultDirectory();

  // Does not block. Errors are reported by WaitForResults.
  void FetchResult(uint64_t sequence);

  // Waits for every requested result and returns the first error, which is Invalid if the cluster
  // no longer has a result.
  Status WaitForResults();

  std::filesystem::path GetPath(uint64_t sequence) const;
  uint64_t file_count() const { return file_count_; }

 private:
  ResultDirectory() = default;

  Status HandleCompletion(uint64_t sequence, const Status& outcome);
  // Without the columns that were added after `sequence`.
  std::shared_ptr<arrow::Schema> GetFileSchema(uint64_t sequence) const;
  bool HasResultFile(uint64_t sequence) const;
  Status WriteResultFile(uint64_t sequence);
  // Returns the first error of any writer once at most `max_count` are left.
  Status WaitForWriters(size_t max_count);
  void ConfirmResult(uint64_t sequence);

  Options options_;
  TableDescription table_;
  // Identifies `options_.pushdown`; empty if there is none.
  std::string pushdown_text_;
  std::unique_ptr<StagingDirectory> staging_directory_;
  std::shared_ptr<arrow::Schema> file_schema_;
  size_t max_writer_count_ = 0;
  std::atomic<uint64_t> file_count_ = 0;
  // Used by the stream's handlers.
  std::unique_ptr<ResultSorter> sorter_;
  Status first_batch_error_;
  // Keeps committer_ from confirming through a stream that is being destroyed.
  std::mutex confirmation_mutex_;
  bool is_closing_ = false;
  FileCommitter committer_;
  std::mutex writer_mutex_;
  Status first_writer_error_;
  std::deque<std::future<Status>> writers_;
  std::shared_ptr<arrow::internal::ThreadPool> writer_threads_;
  // Last, so that no handler outlives the other members.
  std::unique_ptr<ResultStream> stream_;
};

}  // namespace buftree
