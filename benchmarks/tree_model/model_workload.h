#pragma once

#include <cstdint>
#include <string>

#include "block/entry.h"
#include "sim_runtime/random.h"
#include "tree_model/model_options.h"

namespace buftree::tree_model {

// The fractions of a mix's operations.
struct MixShares {
  explicit MixShares(Mix mix);

  double inserts;
  double deletes;
  double overwrites;
  double lookups;
  double ranges;
};

// Packed entries; the updates are in entry order.
struct ModelBatch {
  std::string updates;
  std::string queries;
};

// The flood's operations as one node receives them: the updates of two equal halves of its keys,
// and the queries of one. Entries are incompressible, and padded so that the production codec
// stores them in `entry_scale` times their measured sizes.
class ModelWorkload {
 public:
  // No batch uses more stamps.
  static constexpr Stamp kStampsPerBatch = Stamp{1} << 16;

  // The node has `weight` times the records and operations of `options`.
  ModelWorkload(const ModelOptions& options, double weight, uint64_t seed);

  bool IsLoaded() const { return end_index_ >= load_count_; }
  ModelBatch MakeLoadBatch(Stamp first_stamp);
  ModelBatch MakeBatch(Stamp first_stamp);
  // Returns packed uniform lookups. Does not change the other batches.
  std::string MakeLookups(size_t count, Stamp stamp, SeededRandom& random) const;

  // Returns the unscaled number of records in both halves.
  double CountRecords() const;

 private:
  // Returns a pseudorandom merchant, Zipf-distributed.
  uint32_t GetMerchant(uint64_t index) const;
  std::string MakeKey(uint32_t half, uint32_t merchant, uint64_t index) const;
  std::string_view GetPadding(uint64_t seed, size_t size) const;
  uint64_t ChooseIndex(double recent_probability);
  uint32_t ChooseQueriedHalf();
  uint64_t ChooseDeletedIndex();
  void AppendUpdates(uint64_t index, EntryKind kind, Stamp stamp, std::string& packed);
  void AppendRange(Stamp stamp, std::string& packed);

  const ModelOptions options_;
  const MixShares shares_;
  const double weight_;
  const uint64_t load_count_;
  SeededRandom random_;
  const std::string padding_;
  size_t key_bytes_;
  size_t put_value_bytes_;
  size_t delete_value_bytes_;
  // The records of each half are numbered in the order of their insertion.
  uint64_t begin_index_ = 0;
  uint64_t end_index_ = 0;
  uint64_t delete_count_ = 0;
  double operation_remainder_ = 0;
};

}  // namespace buftree::tree_model
