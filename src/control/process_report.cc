#include "control/process_report.h"

#include <array>
#include <cstring>

#include <openssl/hmac.h>

#include "base/check.h"

namespace buftree {

uint64_t HashMachineId(uint64_t machine_id) {
  if (machine_id == 0) return 0;
  constexpr std::string_view kKey = "buftree machine id";
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  const unsigned char* result = HMAC(EVP_sha256(), kKey.data(), kKey.size(),
                                     reinterpret_cast<const unsigned char*>(&machine_id),
                                     sizeof machine_id, digest.data(), nullptr);
  BUFTREE_CHECK(result != nullptr);
  std::memcpy(&machine_id, digest.data(), sizeof machine_id);
  return machine_id;
}

wire::ProcessInfo DescribeProcess(const ProcessOptions& options, const Transport& transport) {
  wire::ProcessInfo process;
  process.set_id(options.id);
  process.set_host(options.host);
  process.set_keyed_machine_id(HashMachineId(options.machine_id));
  process.set_address(transport.GetAddress());
  process.set_pid(options.pid);
  process.set_data_directory(options.data_directory);
  process.set_memory_bytes(options.memory_bytes);
  process.set_version(BUFTREE_VERSION);
  return process;
}

void AddCounter(wire::ProcessReport& report, std::string_view name, uint64_t value) {
  wire::Counter* counter = report.add_counters();
  counter->set_name(name);
  counter->set_value(value);
}

void AddProcessCounters(wire::ProcessReport& report, const ProcessOptions& options,
                        const Transport& transport) {
  const ResourceUsage usage = options.measure_usage();
  AddCounter(report, "memory_bytes", usage.memory_bytes);
  AddCounter(report, "peak_memory_bytes", usage.peak_memory_bytes);
  AddCounter(report, "cpu_microseconds", usage.cpu_microseconds);
  const NetworkCounters network = transport.GetCounters();
  AddCounter(report, "sent_bytes", network.sent_bytes);
  AddCounter(report, "received_bytes", network.received_bytes);
  AddCounter(report, "connection_count", network.connection_count);
  AddCounter(report, "memory_budget_bytes", options.memory_bytes);
  for (const auto& [name, read] : options.counter_readers) AddCounter(report, name, read());
}

}  // namespace buftree
