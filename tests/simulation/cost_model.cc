#include "simulation/cost_model.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "base/data_scale.h"
#include "net/rpc.pb.h"

namespace buftree {
namespace {

// All costs are nanoseconds. journal/scale-model.md has their sources.
constexpr double kCallbackCost = 1000;
// These three are paid at each end.
constexpr double kFrameCost = 30'000;
constexpr double kHeaderByteCost = 10;
constexpr double kPayloadByteCost = 2;

double GetUnitCost(Work work, double data_scale) {
  switch (work) {
    case Work::kBuiltBytes:
      return 6 * data_scale;
    case Work::kDecodedBytes:
      return 4 * data_scale;
    case Work::kRelayedBytes:
      return 1 * data_scale;
    case Work::kAppliedUpdateBytes:
    case Work::kAppliedQueryBytes:
      return 8 * data_scale;
    case Work::kAppliedParts:
    case Work::kEncodedPayloads:
      return 5000;
    case Work::kSearchedRanges:
      return 300;
    case Work::kAppliedCommands:
    case Work::kEditedShards:
      return 5000;
    case Work::kScannedShards:
      return 100;
    case Work::kScannedSegments:
      return 300;
    case Work::kStatusBytes:
      return 60;
    case Work::kAggregatedRows:
      return 10;
  }
  std::unreachable();
}

// Their payloads are control entries, snapshots or documents, which have their real size.
constexpr std::array<std::string_view, 5> kControlMethods = {
    "FollowLog", "GetStatus", "StoreBackup", "FetchBackup", "OfferBackup"};
constexpr size_t kMaxControlCallIds = 1 << 16;

constexpr double kUnchargedSpeed = 1000;
constexpr double kCoordinatorCoreCount = 3;

}  // namespace

// Each direction serves its requests in order of arrival, whatever their priorities.
class CostModel::CappedDiskRuntime final : public Runtime {
 public:
  CappedDiskRuntime(const CostModel& model, Runtime& runtime, const FileSystem& disk)
      : model_(model), runtime_(runtime), disk_(disk) {}

  Time GetTime() const override { return runtime_.GetTime(); }
  uint64_t GenerateRandom() override { return runtime_.GenerateRandom(); }
  void Post(Callback callback) override { runtime_.Post(std::move(callback)); }
  void Schedule(Duration delay, Callback callback) override {
    runtime_.Schedule(delay, std::move(callback));
  }
  void Crash(const Status& reason) override { runtime_.Crash(reason); }

  void RunBlocking(Callback work, Callback completion) override {
    const auto end_time = std::make_shared<Time>();
    runtime_.RunBlocking(
        [this, end_time, work = std::move(work)]() mutable {
          const IoCounters before = disk_.GetCounters();
          work();
          const IoCounters after = disk_.GetCounters();
          *end_time =
              std::max(QueueRequests(after.read_bytes - before.read_bytes,
                                     after.read_count - before.read_count, read_end_time_),
                       QueueRequests(after.written_bytes - before.written_bytes,
                                     after.write_count - before.write_count, write_end_time_));
        },
        [this, end_time, completion = std::move(completion)]() mutable {
          Schedule(std::max(*end_time - GetTime(), Duration::zero()), std::move(completion));
        });
  }

 private:
  // Returns the time at which the requests are complete.
  Time QueueRequests(uint64_t byte_count, uint64_t request_count, Time& queue_end_time) const {
    if (byte_count == 0 || !model_.is_charging_) return GetTime();
    // A request's padding to whole pages is no larger in the modelled cluster.
    const uint64_t padding_bytes = std::min(byte_count, request_count * kIoAlignment);
    const uint64_t modelled_bytes =
        ((byte_count - padding_bytes) * model_.options_.data_scale) + padding_bytes;
    queue_end_time = std::max(queue_end_time, GetTime()) +
                     Duration(1'000'000 * modelled_bytes / model_.options_.disk_bytes_per_second);
    return queue_end_time;
  }

  const CostModel& model_;
  Runtime& runtime_;
  const FileSystem& disk_;
  Time read_end_time_{};
  Time write_end_time_{};
};

class CostModel::MeteredTransport final : public Transport {
 public:
  MeteredTransport(CostModel& model, ProcessUsage& usage, std::unique_ptr<Transport> transport)
      : model_(model), usage_(usage), transport_(std::move(transport)) {}

  void SetHandlers(Handlers handlers) override {
    handlers.on_frame = [this, on_frame = std::move(handlers.on_frame)](const std::string& peer,
                                                                        Frame frame) {
      const wire::RpcEnvelope& envelope = ParseEnvelope(frame);
      if (!envelope.method().empty() && own_call_ids_.erase(envelope.call_id()) == 1) {
        own_opaque_name_ = peer;
      }
      if (!IsSelf(peer)) model_.ChargeFrame(frame, envelope.call_id());
      on_frame(peer, std::move(frame));
    };
    transport_->SetHandlers(std::move(handlers));
  }

  void Send(const std::string& peer, Frame frame) override {
    const wire::RpcEnvelope& envelope = ParseEnvelope(frame);
    if (!IsSelf(peer)) {
      ++usage_.sent_frame_count;
      if (!envelope.method().empty()) RecordCall(peer, envelope);
      model_.ChargeFrame(frame, envelope.call_id());
    } else if (own_opaque_name_.empty()) {
      own_call_ids_.insert(envelope.call_id());
    }
    transport_->Send(peer, std::move(frame));
  }

  const std::string& GetAddress() const override { return transport_->GetAddress(); }
  NetworkCounters GetCounters() const override { return transport_->GetCounters(); }

 private:
  bool IsSelf(const std::string& peer) const {
    return peer == GetAddress() || peer == own_opaque_name_;
  }

  // Returns an empty envelope for a frame that has none.
  const wire::RpcEnvelope& ParseEnvelope(const Frame& frame) {
    if (!envelope_.ParseFromString(frame.header)) envelope_.Clear();
    return envelope_;
  }

  void RecordCall(const std::string& peer, const wire::RpcEnvelope& envelope) {
    ++usage_.call_counts_by_method[envelope.method()];
    usage_.called_addresses.insert(peer);
    if (std::ranges::contains(kControlMethods, envelope.method())) {
      model_.RecordControlCall(envelope.call_id());
    }
  }

  CostModel& model_;
  ProcessUsage& usage_;
  const std::unique_ptr<Transport> transport_;
  wire::RpcEnvelope envelope_;
  // The name under which the process receives its own requests, and the calls that will reveal it.
  std::string own_opaque_name_;
  std::unordered_set<uint64_t> own_call_ids_;
};

CostModel::CostModel(Simulator& simulator, const CostModelOptions& options, uint32_t host_count)
    : simulator_(simulator),
      options_(options),
      coordinator_machine_(simulator, kCoordinatorCoreCount, kUnchargedSpeed) {
  data_scale_divisor = options.data_scale;
  // Earlier work of this thread is not that of a simulated process.
  thread_work_counts = {};
  const bool is_shared = options.shared_core_count > 0;
  for (uint32_t host = 0; host < (is_shared ? 1 : host_count); ++host) {
    host_machines_.emplace_back(
        simulator, is_shared ? options.shared_core_count : options.cores_per_host, kUnchargedSpeed);
  }
}

CostModel::~CostModel() { data_scale_divisor = 1; }

void CostModel::StartCharging() {
  is_charging_ = true;
  coordinator_machine_.SetSpeed(options_.speed);
  const double spread = options_.speed_spread - 1;
  for (size_t index = 0; index < host_machines_.size(); ++index) {
    // Hosts cycle through four speeds, so that clusters of all sizes have the same mean and
    // minimum.
    const double step = host_machines_.size() == 1 ? 0.5 : static_cast<double>(index % 4) / 3;
    host_machines_[index].SetSpeed(options_.speed * (1 + spread * step) / (1 + spread / 2));
  }
  for (size_t count = 0; count < options_.slow_host_count; ++count) {
    const size_t index = 1 + (count * options_.slow_host_stride);
    if (index >= host_machines_.size()) break;
    SlowHost(index, SeededRandom(options_.steal_seed + index));
  }
}

void CostModel::SlowHost(size_t index, SeededRandom random) {
  while (!slow_host_indexes_.insert(index).second) index = (index + 1) % host_machines_.size();
  SimulatedMachine& machine = host_machines_[index];
  const double speed = machine.speed();
  machine.SetSpeed(speed * options_.slow_host_speed);
  Time end_time = Time::max();
  if (const Duration mean = options_.slow_duration; mean > Duration::zero()) {
    const Duration duration = random.GenerateDuration(mean / 2, mean * 3 / 2);
    end_time = simulator_.GetTime() + duration;
    simulator_.Schedule(duration, [this, index, speed, seed = random.Generate()] {
      host_machines_[index].SetSpeed(speed);
      host_machines_[index].SetStopped(false);
      slow_host_indexes_.erase(index);
      SlowHost(seed % host_machines_.size(), SeededRandom(seed));
    });
  }
  if (options_.max_steal_duration > Duration::zero()) {
    StealCpuTime(machine, random, /*is_stopped=*/false, end_time);
  }
}

void CostModel::StealCpuTime(SimulatedMachine& machine, SeededRandom random, bool is_stopped,
                             Time end_time) {
  if (simulator_.GetTime() >= end_time) return;
  machine.SetStopped(is_stopped);
  const Duration duration(random.Generate() % options_.max_steal_duration.count());
  simulator_.Schedule(duration, [this, &machine, random, is_stopped, end_time] {
    StealCpuTime(machine, random, !is_stopped, end_time);
  });
}

void CostModel::SetExemptProcess(const std::string& process) {
  exempt_usage_ = process.empty() ? nullptr : &usage_by_process_.at(process);
}

SimulatedCpu CostModel::GetCpu(const std::string& process, std::optional<uint32_t> host) {
  const bool is_isolated =
      !host && (options_.shared_core_count == 0 || options_.isolates_coordinators);
  SimulatedMachine* machine = is_isolated
                                  ? &coordinator_machine_
                                  : &host_machines_[host.value_or(0) % host_machines_.size()];
  return {machine, [this, machine, &usage = usage_by_process_[process],
                    &cpu_nanoseconds = cpu_nanoseconds_by_process_[process]] {
            const double cost = TakeCost(usage);
            cpu_nanoseconds += cost / machine->speed();
            return cost;
          }};
}

uint64_t CostModel::GetCpuMicroseconds(const std::string& process) const {
  return static_cast<uint64_t>(cpu_nanoseconds_by_process_.at(process) / 1000);
}

std::unique_ptr<Transport> CostModel::MeterTransport(const std::string& process,
                                                     std::unique_ptr<Transport> transport) {
  return std::make_unique<MeteredTransport>(*this, usage_by_process_[process],
                                            std::move(transport));
}

Runtime& CostModel::CapDisk(const std::string& process, Runtime& runtime, const FileSystem& disk) {
  if (options_.disk_bytes_per_second == 0) return runtime;
  std::unique_ptr<Runtime>& capped_runtime = capped_runtimes_by_process_[process];
  capped_runtime = std::make_unique<CappedDiskRuntime>(*this, runtime, disk);
  return *capped_runtime;
}

std::map<std::string, ProcessUsage> CostModel::TakeUsage() {
  std::map<std::string, ProcessUsage> result;
  for (auto& [process, usage] : usage_by_process_) result[process] = std::exchange(usage, {});
  return result;
}

std::vector<Duration> CostModel::GetBusyTimes() {
  std::vector<Duration> times;
  times.reserve(host_machines_.size());
  for (SimulatedMachine& machine : host_machines_) times.push_back(machine.GetBusyTime());
  return times;
}

double CostModel::TakeCost(ProcessUsage& usage) {
  const WorkCounts counts = std::exchange(thread_work_counts, {});
  double cost = kCallbackCost + std::exchange(frame_nanoseconds_, 0);
  if (&usage == exempt_usage_) return 0;
  for (size_t index = 0; index < kWorkKindCount; ++index) {
    if (counts.at(index) == 0) continue;
    usage.work.at(index) += counts.at(index);
    cost += static_cast<double>(counts.at(index)) *
            GetUnitCost(static_cast<Work>(index), static_cast<double>(options_.data_scale));
  }
  usage.cpu_nanoseconds += cost;
  return cost;
}

void CostModel::ChargeFrame(const Frame& frame, uint64_t call_id) {
  size_t payload_bytes = CountFrameBytes(frame) - frame.header.size();
  if (payload_bytes > 0 && !control_call_ids_.contains(call_id) &&
      !older_control_call_ids_.contains(call_id)) {
    payload_bytes *= options_.data_scale;
  }
  frame_nanoseconds_ += kFrameCost + kHeaderByteCost * static_cast<double>(frame.header.size()) +
                        kPayloadByteCost * static_cast<double>(payload_bytes);
}

void CostModel::RecordControlCall(uint64_t call_id) {
  if (control_call_ids_.size() == kMaxControlCallIds) {
    older_control_call_ids_ = std::exchange(control_call_ids_, {});
  }
  control_call_ids_.insert(call_id);
}

}  // namespace buftree
