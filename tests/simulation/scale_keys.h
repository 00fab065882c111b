#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "bench/record_stream.h"

namespace buftree {

// The keys of `bench flood`, encoded but without a table id: a merchant, a time and a transaction.
class ScaleKeys {
 public:
  // As in the benchmark, each client has its own, adjacent merchant ids, unless `shares_merchants`.
  ScaleKeys(uint64_t seed, uint32_t client_count, bool shares_merchants);

  // Merchants have Zipf frequencies, and the time advances with `record_index`.
  std::string MakeZipfKey(uint32_t client_id, uint64_t record_index) const;
  // Of one merchant, at an advancing time.
  std::string MakeHotKey(uint32_t client_id, uint64_t record_index) const;
  // Of one merchant of no client, at a uniformly random time.
  std::string MakeRangeBurstKey(uint64_t record_index) const;

 private:
  // By client.
  std::vector<std::unique_ptr<bench::RecordStream>> zipf_streams_;
  std::vector<std::unique_ptr<bench::RecordStream>> hot_streams_;
  std::unique_ptr<bench::RecordStream> burst_stream_;
};

}  // namespace buftree
