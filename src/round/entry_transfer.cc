#include "round/entry_transfer.h"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <utility>

#include <lz4.h>

#include "base/work_counters.h"
#include "block/entry.h"
#include "net/transport.h"
#include "round/entry_differences.h"

namespace buftree {
namespace {

constexpr uint32_t kDifferencesBit = uint32_t{1} << 31;

uint32_t ReadHeader(const Bytes& payload) {
  uint32_t header = 0;
  ViewBytes(payload).copy(reinterpret_cast<char*>(&header), sizeof header);
  return header;
}

std::string_view GetHost(std::string_view address) { return address.substr(0, address.rfind(':')); }

}  // namespace

bool CompressesEntries(const ControlState& state, std::string_view own_address) {
  const std::string_view host = GetHost(own_address);
  const bool is_loopback = host.starts_with("127.") || host == "localhost" || host == "[::1]";
  return state.cluster.group_size() != 0 || !is_loopback;
}

bool IsSameMachine(std::string_view left_address, std::string_view right_address) {
  return GetHost(left_address) == GetHost(right_address);
}

Bytes EncodePayload(std::string packed, bool is_compressed) {
  CountWork(Work::kEncodedPayloads);
  if (!is_compressed || packed.empty()) return MakeBytes(std::move(packed));
  const auto packed_size = static_cast<int>(packed.size());
  const bool uses_differences = HasRepeatedSizes(packed);
  const uint32_t header = packed_size | (uses_differences ? kDifferencesBit : 0);
  const size_t capacity =
      uses_differences ? GetMaxDifferenceBytes(packed_size) : LZ4_compressBound(packed_size);
  std::string payload;
  payload.resize_and_overwrite(sizeof header + capacity, [&](char* data, size_t) {
    std::memcpy(data, &header, sizeof header);
    data += sizeof header;
    return sizeof header + (uses_differences
                                ? EncodeDifferences(packed, data)
                                : LZ4_compress_default(packed.data(), data, packed_size,
                                                       static_cast<int>(capacity)));
  });
  payload.shrink_to_fit();
  return MakeBytes(std::move(payload));
}

size_t GetPackedBytes(const Bytes& payload, bool is_compressed) {
  return is_compressed ? ReadHeader(payload) & ~kDifferencesBit : payload->size();
}

Result<Bytes> DecompressPayload(Bytes payload, bool is_compressed) {
  std::string_view input = ViewBytes(payload);
  if (!is_compressed || input.empty()) return payload;
  const size_t packed_size = GetPackedBytes(payload, true);
  input.remove_prefix(std::min(input.size(), sizeof(uint32_t)));
  if (packed_size > kMaxFrameBytes) {
    return MakeCorruption("a compressed payload claims ", packed_size, " bytes");
  }
  std::string packed;
  bool is_valid = false;
  packed.resize_and_overwrite(packed_size + kDifferencePaddingBytes, [&](char* data, size_t) {
    is_valid =
        (ReadHeader(payload) & kDifferencesBit) != 0
            ? DecodeDifferences(input, {data, packed_size})
            : std::cmp_equal(packed_size,
                             LZ4_decompress_safe(input.data(), data, static_cast<int>(input.size()),
                                                 static_cast<int>(packed_size)));
    return is_valid ? packed_size : 0;
  });
  if (!is_valid) return MakeCorruption("malformed compressed payload");
  return MakeBytes(std::move(packed));
}

Result<Bytes> DecodePayload(Bytes payload, bool is_compressed) {
  ARROW_ASSIGN_OR_RAISE(Bytes packed, DecompressPayload(std::move(payload), is_compressed));
  ARROW_RETURN_NOT_OK(ValidateEntries(ViewBytes(packed)));
  return packed;
}

}  // namespace buftree
