#include "rocksdb_flood/store.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <future>
#include <ranges>
#include <thread>

#include <rocksdb/convenience.h>
#include <rocksdb/listener.h>
#include <rocksdb/rate_limiter.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/write_buffer_manager.h>

#include "rocksdb_flood/encoding.h"

namespace buftree::rocksdb_flood {
namespace {

constexpr int64_t kUnlimitedBytesPerSecond = 4 * kGiB;
constexpr int64_t kYieldingBytesPerSecond = kMiB;
constexpr size_t kRecordsPerLoadedFile = 1'000'000;
// A batch is written in parts, so that its copy takes little of the memory.
constexpr size_t kUpdatesPerWrite = 8192;

class FullCompactionCounter : public rocksdb::EventListener {
 public:
  explicit FullCompactionCounter(std::atomic<uint64_t>& count) : count_(count) {}

  void OnCompactionCompleted(rocksdb::DB* database,
                             const rocksdb::CompactionJobInfo& job) override {
    if (job.cf_name == rocksdb::kDefaultColumnFamilyName &&
        job.output_level == database->NumberLevels() - 1) {
      ++count_;
    }
  }

 private:
  std::atomic<uint64_t>& count_;
};

Result<rocksdb::ColumnFamilyOptions> MakeColumnFamilyOptions(
    const Options& options, const std::vector<std::string>& replica_options) {
  rocksdb::ColumnFamilyOptions result;
  // The write buffer manager decides when to flush.
  result.write_buffer_size = options.memtable_bytes;
  for (const auto* texts : {&options.column_family_options, &replica_options}) {
    for (const std::string& text : *texts) {
      ARROW_RETURN_NOT_OK(
          ConvertStatus(rocksdb::GetColumnFamilyOptionsFromString({}, result, text, &result)));
    }
  }
  return result;
}

}  // namespace

Status Store::OpenDatabase(bool creates_database) {
  rocksdb::DBOptions database_options;
  for (const std::string& text : options_.database_options) {
    ARROW_RETURN_NOT_OK(ConvertStatus(
        rocksdb::GetDBOptionsFromString({}, database_options, text, &database_options)));
  }
  database_options.create_if_missing = creates_database;
  database_options.create_missing_column_families = creates_database;
  database_options.error_if_exists = creates_database;
  database_options.write_buffer_manager = std::make_shared<rocksdb::WriteBufferManager>(
      options_.memtable_bytes, /*cache=*/nullptr, /*allow_stall=*/true);
  // The burst size keeps the limiter from splitting a read into several requests.
  compaction_read_limiter_.reset(rocksdb::NewGenericRateLimiter(
      kUnlimitedBytesPerSecond, /*refill_period_us=*/20'000, /*fairness=*/10,
      rocksdb::RateLimiter::Mode::kReadsOnly, /*auto_tuned=*/false,
      /*single_burst_bytes=*/16 * kMiB));
  database_options.rate_limiter = compaction_read_limiter_;
  database_options.listeners = {std::make_shared<FullCompactionCounter>(full_compaction_count_)};

  ARROW_ASSIGN_OR_RAISE(const auto primary,
                        MakeColumnFamilyOptions(options_, options_.primary_options));
  ARROW_ASSIGN_OR_RAISE(const auto secondary,
                        MakeColumnFamilyOptions(options_, options_.secondary_options));
  std::vector<bench::Workload> workloads;
  for (const uint64_t seed : {options_.seed, ~options_.seed}) {
    ARROW_ASSIGN_OR_RAISE(
        bench::Workload workload,
        bench::Workload::Create(
            {.seed = seed, .mix = options_.mix, .record_count = options_.record_count}));
    workloads.push_back(std::move(workload));
  }
  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  ARROW_RETURN_NOT_OK(ConvertStatus(
      rocksdb::DB::Open(database_options, options_.directory,
                        {{rocksdb::kDefaultColumnFamilyName, primary}, {"secondary", secondary}},
                        &handles, &database_)));
  for (auto [workload, handle] : std::views::zip(workloads, handles)) {
    replicas_.emplace_back(std::move(workload),
                           std::unique_ptr<rocksdb::ColumnFamilyHandle>(handle));
  }
  return Status::OK();
}

Result<std::unique_ptr<Store>> Store::Open(const Options& options) {
  std::unique_ptr<Store> store(new Store(options));
  ARROW_RETURN_NOT_OK(store->OpenDatabase(/*creates_database=*/false));
  return store;
}

Status Store::Load(const Options& options) {
  Store store(options);
  ARROW_RETURN_NOT_OK(store.OpenDatabase(/*creates_database=*/true));
  auto secondary_status = std::async([&] { return store.LoadReplica(store.replicas_.back()); });
  const Status primary_status = store.LoadReplica(store.primary());
  return primary_status & secondary_status.get();
}

Status Store::LoadReplica(const Replica& replica) {
  std::vector<bench::Key> keys(options_.record_count);
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = replica.GetStream().MakeKey(index);
  }
  std::ranges::sort(keys);

  rocksdb::ColumnFamilyHandle* column_family = replica.column_family.get();
  const rocksdb::Options file_options = database_->GetOptions(column_family);
  std::vector<std::string> paths;
  for (const auto& file_keys : keys | std::views::chunk(kRecordsPerLoadedFile)) {
    paths.push_back(options_.directory /
                    std::format("load-{}-{}", column_family->GetName(), paths.size()));
    rocksdb::SstFileWriter writer({}, file_options, column_family);
    ARROW_RETURN_NOT_OK(ConvertStatus(writer.Open(paths.back())));
    for (const bench::Key& key : file_keys) {
      const bench::Record record =
          bench::RecordStream::MakeRecord(key, bench::RecordStream::kFirstVersion);
      ARROW_RETURN_NOT_OK(
          ConvertStatus(writer.Put(EncodedKey(key).GetSlice(), EncodeValue(record.value))));
    }
    ARROW_RETURN_NOT_OK(ConvertStatus(writer.Finish()));
  }
  return ConvertStatus(database_->IngestExternalFile(column_family, paths, {.move_files = true}));
}

bool Store::NeedsCompactionSpace(const Replica& replica) const {
  rocksdb::ColumnFamilyMetaData metadata;
  database_->GetColumnFamilyMetaData(replica.column_family.get(), &metadata);
  const rocksdb::LevelMetaData& last_level = metadata.levels.back();
  return metadata.size > options_.max_space_amplification * last_level.size &&
         std::ranges::any_of(last_level.files, &rocksdb::SstFileMetaData::being_compacted);
}

Status Store::WriteUpdates(const Replica& replica, std::span<const Update> updates) {
  while (NeedsCompactionSpace(replica)) std::this_thread::sleep_for(std::chrono::milliseconds(50));
  const bench::RecordStream& stream = replica.GetStream();
  rocksdb::WriteOptions write_options;
  write_options.memtable_insert_hint_per_batch = true;
  rocksdb::WriteBatch batch;
  for (const auto& part : updates | std::views::chunk(kUpdatesPerWrite)) {
    batch.Clear();
    for (const Update& update : part) {
      const EncodedKey key(update.key);
      ARROW_RETURN_NOT_OK(
          ConvertStatus(IsDelete(stream, update.step)
                            ? batch.Delete(replica.column_family.get(), key.GetSlice())
                            : batch.Put(replica.column_family.get(), key.GetSlice(),
                                        EncodeValue(stream.MakeWrittenRecord(update.step).value))));
    }
    ARROW_RETURN_NOT_OK(ConvertStatus(database_->Write(write_options, &batch)));
  }
  return Status::OK();
}

Status Store::WriteBatch(bench::Interval steps, std::span<const Update> primary_updates) {
  const Replica& secondary = replicas_.back();
  auto secondary_status = std::async(
      [&] { return WriteUpdates(secondary, MakeSortedUpdates(secondary.GetStream(), steps)); });
  const Status primary_status = WriteUpdates(primary(), primary_updates);
  ARROW_RETURN_NOT_OK(primary_status & secondary_status.get());
  return ConvertStatus(database_->FlushWAL(/*sync=*/true));
}

void Store::PrioritizeQueries(bool is_prioritized) {
  compaction_read_limiter_->SetBytesPerSecond(is_prioritized ? kYieldingBytesPerSecond
                                                             : kUnlimitedBytesPerSecond);
}

uint64_t Store::CountTableBytes() const {
  uint64_t bytes = 0;
  database_->GetAggregatedIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &bytes);
  return bytes;
}

}  // namespace buftree::rocksdb_flood
