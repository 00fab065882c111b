#include "tree/storage/granule_verifier.h"

#include <xxhash.h>

#include <atomic>
#include <functional>

#include "block/block.h"

namespace buftree::tree {
namespace {

Status VisitBlocks(std::string_view bytes, const std::function<Status(std::string_view)>& visit) {
  while (!bytes.empty()) {
    ARROW_ASSIGN_OR_RAISE(const size_t size, GetBlockSize(bytes));
    ARROW_RETURN_NOT_OK(visit(bytes.substr(0, size)));
    bytes.remove_prefix(size);
  }
  return Status::OK();
}

// A clipped extent's first and last granule may have keys outside its range.
bool MatchesIndex(const BlockDecoder& block, const ExtentIndex& index, size_t granule,
                  bool is_first_block) {
  if (block.GetEntryCount() == 0) return false;
  if (const Stamp first_stamp = index.granules[granule].first_stamp; first_stamp != kMaxStamp) {
    const Entry first = block.GetEntry(0);
    const std::string_view lower = index.GetLowerKey(granule);
    if (is_first_block ? !first.key.starts_with(lower) || first.stamp != first_stamp
                       : first.key < lower) {
      return false;
    }
  }
  for (size_t position = 0; position < block.GetEntryCount(); ++position) {
    const Stamp stamp = block.GetEntry(position).stamp;
    if (stamp < index.summary.min_stamp || stamp > index.summary.max_stamp) return false;
  }
  return granule + 1 == index.granules.size() ||
         block.GetKey(block.GetEntryCount() - 1) <= index.GetLowerKey(granule + 1);
}

Status CompareWithIndex(const Extent& extent, size_t granule, std::string_view bytes) {
  BlockDecoder decoder;
  return VisitBlocks(bytes, [&](std::string_view block) {
    ARROW_RETURN_NOT_OK(decoder.DecodeKeys(block));
    if (MatchesIndex(decoder, extent.index(), granule, block.data() == bytes.data())) {
      return Status::OK();
    }
    // Unlike any other error, a valid block of another write shows that the file is outdated. The
    // other granules prove nothing then: an earlier one with the same size, keys and stamps
    // matches.
    extent.file().FailChecksumMigration(extent.offset() + extent.index().GetBeginOffset(granule));
    return MakeCorruption("a block of the extent at offset ", extent.offset(),
                          " does not have the keys and stamps of its index");
  });
}

}  // namespace

Status VerifyGranule(const Extent& extent, size_t granule, std::string_view bytes) {
  const ExtentIndex& index = extent.index();
  if (index.granule_checksums == nullptr) {
    return VisitBlocks(
        bytes, [&](std::string_view block) { return VerifyBlock(block, index.write_number); });
  }
  if (extent.file().checksum_migration() == ChecksumMigration::kFailed) {
    return MakeCorruption("the data file may be older than the manifest");
  }
  const auto checksum = static_cast<uint32_t>(XXH3_64bits(bytes.data(), bytes.size())) | 1;
  std::atomic<uint32_t>& recorded_checksum = index.GetGranuleChecksums()[granule];
  if (recorded_checksum == 0) {
    ARROW_RETURN_NOT_OK(CompareWithIndex(extent, granule, bytes));
    recorded_checksum = checksum;
  }
  return recorded_checksum == checksum ? Status::OK() : MakeCorruption("granule checksum mismatch");
}

}  // namespace buftree::tree
