#include "node/table_usage.h"

#include <cstdint>
#include <map>

#include "control/table_ranges.h"

namespace buftree {

void AddTableUsages(const BufferTree& tree, const RangeSet& ranges, wire::ProcessReport& report) {
  std::map<uint32_t, uint64_t> byte_counts;
  for (const KeyRange& range : ranges) {
    ForEachTable(range, [&](uint32_t table_id, const KeyRange& part) {
      byte_counts[table_id] += tree.EstimateBytes(part);
    });
  }
  for (const auto& [table_id, byte_count] : byte_counts) {
    wire::TableUsage& usage = *report.add_table_usages();
    usage.set_table_id(table_id);
    usage.set_queried_bytes(byte_count);
  }
}

}  // namespace buftree
