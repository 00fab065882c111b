#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/scale_keys.h"
#include "simulation/simulated_cluster.h"

namespace buftree {

// How the flood's table gets its first records, before all clients send a batch at once.
enum class TableStart : uint8_t {
  kTogether,  // It gets none.
  kUneven,    // Client 0 sends a batch first. The others arrive while that is being placed.
  kTrickle,   // Small batches, one at a time, until it has half a mebibyte per node.
  kKeyOrder,  // A load in key order, one batch at a time.
};

// Where a burst goes.
enum class BurstTarget : uint8_t {
  kEmptyTable,
  kTinyTable,  // A new table with a few records, and so with one shard.
  kRange,      // One merchant of the flood's table.
};

// The clients of a scale run. They run inside the gateways' processes, which pay for building their
// segments. All counts and rates are as modelled unless stated otherwise. No gateway may be killed
// while they run.
class ScaleClients {
 public:
  static constexpr auto kFloodTable = "flood";
  static constexpr auto kBurstTable = "burst";

  struct Statistics {
    std::vector<Duration> acknowledgement_times;
    std::vector<Duration> result_times;
    uint64_t failed_call_count = 0;
    // Lookups whose row was wrong, or missing when their batch was complete.
    uint64_t mismatch_count = 0;
  };

  // Returns the packed size of one insert.
  static size_t GetRecordBytes();

  // Client i uses gateway i modulo `gateway_count`.
  ScaleClients(SimulatedCluster& cluster, uint32_t client_count, uint32_t gateway_count,
               ScaleKeys keys);

  // Runs the simulator until the table exists.
  void CreateTable(const std::string& name);
  // Has client 0 insert the next records of all clients, and runs the simulator until those are
  // saved.
  void InsertSerially(uint64_t record_count, uint64_t batch_size, bool is_in_key_order);
  // Has each client insert a batch, and runs the simulator until those are saved. They have the
  // records that lookups ask for. All but client 0 start once `may_others_start()` holds.
  void InsertFirstBatches(uint64_t batch_size, const std::function<bool()>& may_others_start);

  // Has each client insert as fast as the cluster admits, until StopLoad.
  void StartLoad(uint64_t batch_size);
  void StopLoad() { is_loading_ = false; }
  // Submits batches of 40% inserts, 20% deletes of absent keys and 40% lookups on a schedule,
  // whether or not earlier ones have been acknowledged. `hot_fraction` of the inserts append to one
  // merchant.
  void StartFlood(double operations_per_second, uint64_t batch_size, double hot_fraction);
  void StopFlood() { is_flooding_ = false; }
  // Prepares the table of `target`, and starts to insert one batch.
  void StartBurst(uint32_t gateway_id, uint64_t record_count, BurstTarget target);
  // Requests the status document once per `interval`, as a benchmark or a monitor does.
  void StartStatusPolling(Duration interval);

  // Returns what has happened since the previous call. Batches that are still waiting for their
  // acknowledgement count with their age.
  Statistics TakeStatistics();

 private:
  struct BatchShape {
    std::string table = kFloodTable;
    // Simulated counts.
    uint64_t insert_count = 0;
    uint64_t delete_count = 0;
    uint64_t lookup_count = 0;
    double hot_fraction = 0;
    // If set, it returns the key of an update's record index instead of the client's keys.
    std::function<std::string(uint64_t)> make_key;
    bool is_looked_up = false;
    size_t concurrent_segment_count = 1;

    uint64_t CountUpdates() const { return insert_count + delete_count; }
  };

  struct OpenBatch {
    Time start_time;
    uint64_t update_count = 0;
    // By lookup.
    std::vector<bool> has_row;
  };

  struct Client {
    uint32_t id = 0;
    SimulatedCluster::Process* process = nullptr;
    uint64_t next_record_index = 0;
    uint64_t stream_id = 0;
    std::map<uint64_t, OpenBatch> open_batches;
    std::map<Stamp, uint64_t> sequences_by_first_stamp;

    Gateway& gateway() const { return *process->gateway; }
    Runtime& runtime() const { return *process->runtime; }
  };

  static void SpawnInGateway(Client& client, std::function<Task<>()> start);
  void RunInGateway(Client& client, const std::function<Task<>()>& start);
  Time GetTime() const { return cluster_.simulator().GetTime(); }

  Task<> CreateTableInGateway(Client& client, std::string name);
  std::string MakeUpdatedKey(const BatchShape& shape, uint32_t client_id,
                             uint64_t record_index) const;
  Segment BuildNextSegment(const UploadInfo& upload, const BatchShape& shape, uint32_t client_id,
                           uint64_t first_record_index, uint64_t& op_index) const;
  Task<Result<uint64_t>> UploadBatch(Client& client, BatchShape shape);
  Task<> UploadUntilSaved(Client& client, BatchShape shape);
  Task<> RunLoad(Client& client, BatchShape shape);
  Task<> RunFlood(Client& client, BatchShape shape, Duration interval);
  Task<> SubmitFloodBatch(Client& client, BatchShape shape);
  Task<> ReadResults(Client& client);
  void CheckRows(Client& client, std::string_view packed);
  Task<> ConfirmResults(Client& client, std::vector<uint64_t> sequences);
  static Task<> PollStatus(Client& client, Duration interval);

  SimulatedCluster& cluster_;
  const ScaleKeys keys_;
  std::deque<Client> clients_;
  Client burst_client_;
  // The record indexes of each client that lookups ask for.
  bench::Interval looked_up_indexes_{};
  bool is_loading_ = false;
  bool is_flooding_ = false;
  // Of the flood's batches that have not been acknowledged.
  std::multiset<Time> pending_start_times_;
  Statistics statistics_;
};

}  // namespace buftree
