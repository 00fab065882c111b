#pragma once

#include <cstdint>
#include <string_view>

#include "control/calls.pb.h"
#include "control/process.h"
#include "net/transport.h"

namespace buftree {

wire::ProcessInfo DescribeProcess(const ProcessOptions& options, const Transport& transport);

void AddCounter(wire::ProcessReport& report, std::string_view name, uint64_t value);

// Adds the counters that every role has.
void AddProcessCounters(wire::ProcessReport& report, const ProcessOptions& options,
                        const Transport& transport);

}  // namespace buftree
