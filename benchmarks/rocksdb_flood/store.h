#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include <rocksdb/db.h>
#include <rocksdb/snapshot.h>

#include "base/status.h"
#include "bench/workload.h"
#include "rocksdb_flood/operations.h"
#include "rocksdb_flood/options.h"

namespace buftree::rocksdb_flood {

// One copy of a key range: a column family, and the operations on it.
struct Replica {
  bench::Workload workload;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> column_family;

  [[nodiscard]] const bench::RecordStream& GetStream() const {
    return *workload.GetNextSteps().front().stream;
  }
};

// The RocksDB instance of one node. It holds a primary replica, which is queried, and a secondary
// replica of another range, which only takes updates. Thread-safe, with one writer.
class Store {
 public:
  // Creates the database, with the records of both replicas fully compacted.
  static Status Load(const Options& options);

  // Opens a database that was loaded with the same seed and record count.
  static Result<std::unique_ptr<Store>> Open(const Options& options);

  [[nodiscard]] rocksdb::DB& database() const { return *database_; }
  [[nodiscard]] const Replica& primary() const { return replicas_.front(); }

  // Applies the updates at `steps` to both replicas, and syncs the write-ahead log once.
  // REQUIRES: `primary_updates` is MakeSortedUpdates() of the primary replica and `steps`.
  Status WriteBatch(bench::Interval steps, std::span<const Update> primary_updates);

  // While `is_prioritized`, compactions leave the disk's read bandwidth to queries.
  void PrioritizeQueries(bool is_prioritized);

  // Returns the size of both replicas' live table files.
  [[nodiscard]] uint64_t CountTableBytes() const;

  // Returns how often a compaction has written the primary replica's last level.
  [[nodiscard]] uint64_t CountFullCompactions() const { return full_compaction_count_; }

 private:
  explicit Store(const Options& options) : options_(options) {}

  Status OpenDatabase(bool creates_database);
  Status LoadReplica(const Replica& replica);
  Status WriteUpdates(const Replica& replica, std::span<const Update> updates);
  [[nodiscard]] bool NeedsCompactionSpace(const Replica& replica) const;

  Options options_;
  std::atomic<uint64_t> full_compaction_count_ = 0;
  std::shared_ptr<rocksdb::RateLimiter> compaction_read_limiter_;
  std::unique_ptr<rocksdb::DB> database_;
  std::vector<Replica> replicas_;
};

}  // namespace buftree::rocksdb_flood
