#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace buftree {

// The clients of a scale run. They run inside the gateways' processes, which pay for building their
// segments. Keys are a merchant (Zipf, s = 1), a time and a transaction. All counts and rates are
// as modelled unless stated otherwise. No gateway may be killed while they run.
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
  ScaleClients(SimulatedCluster& cluster, uint32_t client_count, uint32_t gateway_count);

  // Runs the simulator until the table exists.
  void CreateTable(const std::string& name);
  // Has all clients insert a batch at once, and runs the simulator until those are saved. They have
  // the records that lookups ask for.
  void InsertFirstBatches(uint64_t batch_size);

  // Has each client insert as fast as the cluster admits, until StopLoad.
  void StartLoad(uint64_t batch_size);
  void StopLoad() { is_loading_ = false; }
  // Submits batches of 40% inserts, 20% deletes of absent keys and 40% lookups on a schedule,
  // whether or not earlier ones have been acknowledged. `hot_fraction` of the inserts append to one
  // merchant.
  void StartFlood(double operations_per_second, uint64_t batch_size, double hot_fraction);
  // Inserts one batch into the burst's table.
  void StartBurst(uint32_t gateway_id, uint64_t record_count);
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
  std::deque<Client> clients_;
  Client burst_client_;
  uint64_t first_batch_record_count_ = 0;
  bool is_loading_ = false;
  // Of the flood's batches that have not been acknowledged.
  std::multiset<Time> pending_start_times_;
  Statistics statistics_;
};

}  // namespace buftree
