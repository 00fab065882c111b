// Prints the size and the coding times of the flood's entries in payloads, with LZ4 and with
// differences.

#include <print>
#include <string>
#include <vector>

#include <lz4.h>

#include "base/bytes.h"
#include "base/check.h"
#include "block/entry.h"
#include "record/block_samples.h"
#include "record/cpu_timer.h"
#include "round/entry_differences.h"

namespace buftree {
namespace {

std::vector<std::string> CutPayloads(const SortedRuns& runs, size_t payload_bytes) {
  std::vector<std::string> payloads(1);
  for (const std::string& run : runs) {
    for (const Entry entry : EntryRange(run)) {
      if (payloads.back().size() >= payload_bytes) payloads.emplace_back();
      AppendEntry(entry, payloads.back());
    }
  }
  return payloads;
}

double MeasurePassNanoseconds(size_t payload_count, const auto& handle_payload) {
  return MeasureNanoseconds([&] {
    for (size_t index = 0; index < payload_count; ++index) handle_payload(index);
  });
}

void PrintMeasurement(std::string_view name, const std::vector<std::string>& payloads,
                      bool uses_lz4) {
  std::string buffer(GetMaxDifferenceBytes(kMiB), '\0');
  const auto encode = [&](size_t index) -> size_t {
    const std::string& packed = payloads[index];
    return uses_lz4 ? LZ4_compress_default(packed.data(), buffer.data(),
                                           static_cast<int>(packed.size()), kMiB)
                    : EncodeDifferences(packed, buffer.data());
  };
  std::vector<std::string> encoded;
  const auto decode = [&](size_t index) {
    const std::string& input = encoded[index];
    return uses_lz4 ? LZ4_decompress_safe(input.data(), buffer.data(),
                                          static_cast<int>(input.size()), kMiB) > 0
                    : DecodeDifferences(input, {buffer.data(), payloads[index].size()});
  };
  double packed_bytes = 0;
  double encoded_bytes = 0;
  for (size_t index = 0; index < payloads.size(); ++index) {
    encoded_bytes += static_cast<double>(encoded.emplace_back(buffer.data(), encode(index)).size());
    packed_bytes += static_cast<double>(payloads[index].size());
    const bool is_decoded = decode(index);
    BUFTREE_CHECK(is_decoded && buffer.starts_with(payloads[index]));
  }
  std::println("{:20} {:12} size {:.3f}, encode {:.2f} ns/B, decode {:.2f} ns/B", name,
               uses_lz4 ? "LZ4" : "differences", encoded_bytes / packed_bytes,
               MeasurePassNanoseconds(payloads.size(), encode) / packed_bytes,
               MeasurePassNanoseconds(payloads.size(), decode) / packed_bytes);
}

}  // namespace
}  // namespace buftree

int main() {
  using buftree::CutPayloads;
  using buftree::kKiB;
  const buftree::FloodSamples samples = buftree::GenerateFloodSamples(32'000'000, 4).ValueOrDie();
  for (const bool uses_lz4 : {true, false}) {
    buftree::PrintMeasurement("updates, 128 KiB", CutPayloads(samples.log_updates, 128 * kKiB),
                              uses_lz4);
    buftree::PrintMeasurement("lookups, 32 KiB", CutPayloads(samples.log_lookups, 32 * kKiB),
                              uses_lz4);
    buftree::PrintMeasurement("records, 4 KiB", CutPayloads(samples.leaves, 4 * kKiB), uses_lz4);
  }
}
