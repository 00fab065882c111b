#pragma once

#include <cstdint>
#include <string_view>

#include "control/calls.pb.h"
#include "control/process.h"
#include "net/transport.h"

namespace buftree {

// Returns the form of ReadMachineId that leaves the machine: machine-id(5) asks for a hash with the
// application's own key. 0 stays 0.
uint64_t HashMachineId(uint64_t machine_id);

wire::ProcessInfo DescribeProcess(const ProcessOptions& options, const Transport& transport);

void AddCounter(wire::ProcessReport& report, std::string_view name, uint64_t value);

// Adds the counters that every role has.
void AddProcessCounters(wire::ProcessReport& report, const ProcessOptions& options,
                        const Transport& transport);

}  // namespace buftree
