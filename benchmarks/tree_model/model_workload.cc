#include "tree_model/model_workload.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#include "base/check.h"

namespace buftree::tree_model {
namespace {

// A half is an eighth of the cluster's keys, so one of its merchants stands for 8 adjacent ranks.
constexpr double kRankCount = 1e6;
constexpr uint32_t kRanksPerMerchant = 8;
constexpr uint64_t kRecentDivisor = 20;
constexpr double kRangeRowCount = 100;
constexpr size_t kPaddingBytes = 4 * kMiB;
// The shard, the merchant and the index.
constexpr size_t kKeyPrefixBytes = 10;
// What the codec adds to a leaf record, to a buffered update and to a spilled query's key.
constexpr double kLeafOverheadBytes = -6;
constexpr double kUpdateOverheadBytes = 10;
constexpr double kQueryOverheadBytes = 2;

uint64_t ComputeHash(uint64_t value) { return SeededRandom(value).Generate(); }

template <typename Integer>
void AppendBigEndian(Integer value, std::string& output) {
  value = std::byteswap(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

std::string SortEntries(std::string_view packed) {
  std::vector<Entry> entries;
  for (const Entry entry : EntryRange(packed)) entries.push_back(entry);
  std::ranges::sort(entries, IsOrderedBefore);
  std::string sorted;
  sorted.reserve(packed.size());
  for (const Entry& entry : entries) AppendEntry(entry, sorted);
  return sorted;
}

}  // namespace

MixShares::MixShares(Mix mix)
    : inserts(mix == Mix::kSteady ? 0.2 : 0.7),
      deletes(mix == Mix::kSteady ? 0.2 : 0.05),
      overwrites(mix == Mix::kSteady ? 0.2 : 0),
      lookups(mix == Mix::kSteady ? 0.39 : 0.249),
      ranges(mix == Mix::kSteady ? 0.01 : 0.001) {}

ModelWorkload::ModelWorkload(const ModelOptions& options, double weight, uint64_t seed)
    : options_(options),
      shares_(options.mix),
      weight_(weight),
      load_count_(std::llround(weight * options.record_count / options.GetOperationScale())),
      random_(seed),
      padding_(random_.GenerateString(kPaddingBytes)) {
  const double scale = options.entry_scale;
  const double key_bytes = (scale * options.spilled_query_bytes) - kQueryOverheadBytes;
  const double put_bytes = (scale * options.leaf_record_bytes) - kLeafOverheadBytes;
  // A real put is larger in a run than in a leaf. Here tombstones carry that difference, so that
  // the updates of `steady`, two puts per tombstone, have their measured mean size.
  const double delete_bytes =
      (3 * ((scale * options.buffered_update_bytes) - kUpdateOverheadBytes)) - (2 * put_bytes);
  BUFTREE_CHECK(key_bytes > kKeyPrefixBytes && put_bytes > key_bytes);
  key_bytes_ = std::llround(key_bytes);
  put_value_bytes_ = std::llround(put_bytes - key_bytes);
  delete_value_bytes_ = std::llround(std::max(delete_bytes - key_bytes, 0.0));
}

double ModelWorkload::CountRecords() const {
  return static_cast<double>(end_index_ - delete_count_) * options_.GetTreesPerRange() *
         options_.GetOperationScale();
}

uint32_t ModelWorkload::GetMerchant(uint64_t index) const {
  const double fraction = static_cast<double>(ComputeHash(index + options_.seed) >> 11) * 0x1p-53;
  return static_cast<uint32_t>(std::pow(kRankCount, fraction)) / kRanksPerMerchant;
}

std::string_view ModelWorkload::GetPadding(uint64_t seed, size_t size) const {
  return std::string_view(padding_).substr(ComputeHash(seed) % (kPaddingBytes - size), size);
}

std::string ModelWorkload::MakeKey(uint32_t half, uint32_t merchant, uint64_t index) const {
  const uint64_t hash = ComputeHash(merchant);
  std::string key;
  key.reserve(key_bytes_);
  AppendBigEndian<uint16_t>((2 * (hash % (options_.shard_count / 2))) + half, key);
  AppendBigEndian<uint32_t>(hash >> 32, key);
  AppendBigEndian<uint32_t>(index, key);
  return key.append(GetPadding(index, key_bytes_ - kKeyPrefixBytes));
}

uint64_t ModelWorkload::ChooseIndex(double recent_probability) {
  const uint64_t count = end_index_ - begin_index_;
  const bool is_recent = random_.GenerateBool(recent_probability);
  return end_index_ - 1 - random_.GenerateBelow(is_recent ? count / kRecentDivisor : count);
}

uint32_t ModelWorkload::ChooseQueriedHalf() {
  return options_.queries_both_copies ? random_.GenerateBelow(options_.GetTreesPerRange()) : 0;
}

uint64_t ModelWorkload::ChooseDeletedIndex() {
  ++delete_count_;
  if (options_.mix == Mix::kSteady) return begin_index_++;
  // A prime stride visits each loaded record once, in scattered order.
  return delete_count_ * 2'654'435'761 % load_count_;
}

void ModelWorkload::AppendUpdates(uint64_t index, EntryKind kind, Stamp stamp,
                                  std::string& packed) {
  const size_t size = kind == EntryKind::kInsert ? put_value_bytes_ : delete_value_bytes_;
  const uint32_t merchant = GetMerchant(index);
  for (uint32_t half = 0; half < options_.GetTreesPerRange(); ++half) {
    AppendEntry({MakeKey(half, merchant, index), GetPadding(~stamp, size), stamp, kind}, packed);
  }
}

void ModelWorkload::AppendRange(Stamp stamp, std::string& packed) {
  const uint64_t index = ChooseIndex(0);
  const uint32_t merchant = GetMerchant(index);
  const double first_rank = std::max(1U, merchant * kRanksPerMerchant);
  const double probability =
      std::log((merchant + 1) * kRanksPerMerchant / first_rank) / std::log(kRankCount);
  const double width = kRangeRowCount / options_.entry_scale / probability;
  const auto end_index = static_cast<uint64_t>(std::min<double>(index + width, end_index_));
  const uint32_t half = ChooseQueriedHalf();
  const std::string upper = MakeKey(half, merchant, end_index).substr(0, kKeyPrefixBytes);
  AppendEntry({MakeKey(half, merchant, index), EncodeRangeValue({upper}), stamp, EntryKind::kRange},
              packed);
}

ModelBatch ModelWorkload::MakeLoadBatch(Stamp first_stamp) {
  std::string updates;
  const uint64_t count = kBatchOperationCount / options_.GetOperationScale();
  for (Stamp stamp = first_stamp; stamp < first_stamp + count && !IsLoaded(); ++stamp) {
    AppendUpdates(end_index_++, EntryKind::kInsert, stamp, updates);
  }
  return {.updates = SortEntries(updates)};
}

std::string ModelWorkload::MakeLookups(size_t count, Stamp stamp, SeededRandom& random) const {
  std::string packed;
  for (; count > 0; --count) {
    const uint64_t index = begin_index_ + random.GenerateBelow(end_index_ - begin_index_);
    AppendEntry({MakeKey(0, GetMerchant(index), index), {}, stamp, EntryKind::kLookup}, packed);
  }
  return packed;
}

ModelBatch ModelWorkload::MakeBatch(Stamp first_stamp) {
  ModelBatch batch;
  operation_remainder_ += weight_ * kBatchOperationCount / options_.GetOperationScale();
  for (Stamp stamp = first_stamp; operation_remainder_ >= 1; --operation_remainder_, ++stamp) {
    double choice = static_cast<double>(random_.Generate() >> 11) * 0x1p-53;
    const auto is_chosen = [&](double share) { return (choice -= share) < 0; };
    if (is_chosen(shares_.inserts)) {
      AppendUpdates(end_index_++, EntryKind::kInsert, stamp, batch.updates);
    } else if (is_chosen(shares_.deletes)) {
      AppendUpdates(ChooseDeletedIndex(), EntryKind::kDelete, stamp, batch.updates);
    } else if (is_chosen(shares_.overwrites)) {
      AppendUpdates(ChooseIndex(0.5), EntryKind::kInsert, stamp, batch.updates);
    } else if (is_chosen(shares_.lookups)) {
      const uint64_t index = ChooseIndex(0.5);
      AppendEntry(
          {MakeKey(ChooseQueriedHalf(), GetMerchant(index), index), {}, stamp, EntryKind::kLookup},
          batch.queries);
    } else {
      AppendRange(stamp, batch.queries);
    }
  }
  batch.updates = SortEntries(batch.updates);
  return batch;
}

}  // namespace buftree::tree_model
