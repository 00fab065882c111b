// Prints the bytes per entry of blocks and their encoding and decoding times, for the flood's
// entries or for a data file. Every block is decoded and compared with its input.

#include <algorithm>
#include <print>
#include <span>
#include <string>
#include <vector>

#include <arrow/compute/initialize.h>
#include <CLI/CLI.hpp>

#include "base/check.h"
#include "block/block.h"
#include "record/block_samples.h"
#include "record/cpu_timer.h"

namespace buftree {
namespace {

using BlockEntries = std::vector<const char*>;

std::vector<BlockEntries> CutBlocks(std::string_view packed, size_t block_bytes) {
  std::vector<BlockEntries> blocks;
  size_t size = 0;
  for (const Entry entry : EntryRange(packed)) {
    if (blocks.empty() || size + GetPackedSize(entry) > block_bytes) {
      blocks.emplace_back();
      size = 0;
    }
    blocks.back().push_back(entry.key.data() - sizeof(EntryHeader));
    size += GetPackedSize(entry);
  }
  return blocks;
}

template <typename Visit>
void VisitBlocks(std::string_view encoded, Visit visit) {
  while (!encoded.empty()) {
    const size_t size = GetBlockSize(encoded).ValueOrDie();
    visit(encoded.substr(0, size));
    encoded.remove_prefix(size);
  }
}

void PrintMeasurement(std::string_view name, const SortedRuns& runs, size_t block_kib) {
  std::vector<std::vector<BlockEntries>> blocks_by_run;
  std::string packed;
  double entry_count = 0;
  for (const std::string& run : runs) {
    packed += run;
    for (const auto& block : blocks_by_run.emplace_back(CutBlocks(run, block_kib * kKiB))) {
      entry_count += block.size();
    }
  }
  std::string encoded;
  const double encoding_time = MeasureNanoseconds([&] {
    encoded.clear();
    for (const auto& blocks : blocks_by_run) {
      BlockEncoder encoder;
      for (const BlockEntries& block : blocks) encoder.EncodeBlock(block, encoded);
    }
  });
  BlockDecoder decoder;
  const double key_time = MeasureNanoseconds([&] {
    VisitBlocks(encoded, [&](auto block) { BUFTREE_CHECK(decoder.DecodeKeys(block).ok()); });
  });
  const double decoding_time = MeasureNanoseconds([&] {
    VisitBlocks(encoded, [&](auto block) { BUFTREE_CHECK(decoder.Decode(block).ok()); });
  });
  std::string decoded;
  VisitBlocks(encoded, [&](auto block) {
    BUFTREE_CHECK(decoder.Decode(block).ok());
    decoder.AppendEntries(decoded);
  });
  BUFTREE_CHECK(decoded == packed);
  std::println("| {} | {} | {:.1f} | {:.2f} | {:.1f} | {:.1f} | {:.1f} |", name, block_kib,
               packed.size() / entry_count, encoded.size() / entry_count,
               encoding_time / entry_count, decoding_time / entry_count, key_time / entry_count);
}

struct Options {
  uint64_t record_count = 256'000'000;
  uint32_t client_count = 1;
  std::vector<size_t> block_sizes = {16, 64, 256};
  std::string path;
  std::vector<std::string> key_names;
  std::string schema_json;
};

Status RunBenchmark(const Options& options) {
  ARROW_RETURN_NOT_OK(arrow::compute::Initialize());
  std::println(
      "| Entries | Block KiB | Packed bytes | Bytes | Encode ns | Decode ns | Keys only ns |\n"
      "|---|---|---|---|---|---|---|");
  const auto print_rows = [&](std::string_view name, const SortedRuns& runs) {
    for (const size_t block_kib : options.block_sizes) PrintMeasurement(name, runs, block_kib);
  };
  if (!options.path.empty()) {
    ARROW_ASSIGN_OR_RAISE(const SortedRuns runs,
                          ReadTableSample(options.path, options.key_names, options.schema_json));
    print_rows("leaves", runs);
    return Status::OK();
  }
  ARROW_ASSIGN_OR_RAISE(const FloodSamples samples,
                        GenerateFloodSamples(options.record_count, options.client_count));
  print_rows("log updates", samples.log_updates);
  print_rows("log lookups", samples.log_lookups);
  print_rows("run updates", samples.run_updates);
  print_rows("spilled lookups", samples.spilled_lookups);
  print_rows("leaves", samples.leaves);
  return Status::OK();
}

}  // namespace
}  // namespace buftree

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  buftree::Options options;
  CLI::App app("Measures the block encoding, per entry");
  app.add_option("--records", options.record_count, "Records in the flood's table")
      ->check(CLI::Range(uint64_t{1'000'000}, uint64_t{1} << 32));
  app.add_option("--clients", options.client_count, "Clients of the flood");
  app.add_option("--block-kib", options.block_sizes, "Packed block sizes")
      ->delimiter(',')
      ->check(CLI::Range(1, 2048));
  app.add_option("--file", options.path, "A data file to measure instead of the flood");
  app.add_option("--key", options.key_names, "The file's key columns")->delimiter(',');
  app.add_option("--schema", options.schema_json, "The file's schema as JSON; default: inferred");
  CLI11_PARSE(app, argc, argv);
  const buftree::Status status = buftree::RunBenchmark(options);
  if (!status.ok()) std::println(stderr, "{}", status.ToString());
  return status.ok() ? 0 : 1;
}
