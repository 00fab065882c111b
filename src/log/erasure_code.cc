#include "log/erasure_code.h"

#include <algorithm>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include <isa-l/erasure_code.h>

#include "base/check.h"

namespace buftree {
namespace {

// The index of a fragment's id has the data count and the fragment index in its highest byte.
constexpr uint32_t kFragmentIndexShift = 24;
constexpr uint32_t kDataCountShift = 28;
constexpr size_t kTableBytesPerCoefficient = 32;

size_t GetFragmentBytes(size_t byte_count, size_t data_count) {
  return (byte_count + data_count - 1) / data_count;
}

// Returns the factors of the data fragments in a fragment. They are part of the stored format.
std::vector<uint8_t> GetCoefficients(uint32_t data_count, uint32_t fragment_index) {
  std::vector<uint8_t> matrix(size_t{kMaxFragmentCount} * data_count);
  gf_gen_cauchy1_matrix(matrix.data(), kMaxFragmentCount, static_cast<int>(data_count));
  return {std::from_range,
          std::span(matrix).subspan(size_t{fragment_index} * data_count, data_count)};
}

// Writes the sum of `sources`, each multiplied by its coefficient, to `output`.
void CombineFragments(std::span<uint8_t> coefficients, const std::vector<Bytes>& sources,
                      char* output) {
  const auto source_count = static_cast<int>(sources.size());
  std::vector<uint8_t> tables(kTableBytesPerCoefficient * sources.size());
  ec_init_tables(source_count, 1, coefficients.data(), tables.data());
  std::vector<uint8_t*> inputs;
  inputs.reserve(sources.size());
  for (const Bytes& source : sources) inputs.push_back(const_cast<uint8_t*>(source->data()));
  auto* destination = reinterpret_cast<uint8_t*>(output);
  ec_encode_data(static_cast<int>(sources.front()->size()), source_count, 1, tables.data(),
                 inputs.data(), &destination);
}

Bytes GetDataFragment(const Bytes& contents, size_t fragment_bytes, uint32_t fragment_index) {
  const std::string_view view = ViewBytes(contents);
  const size_t offset = std::min(view.size(), fragment_index * fragment_bytes);
  if (offset + fragment_bytes <= view.size()) {
    return arrow::SliceBuffer(contents, static_cast<int64_t>(offset),
                              static_cast<int64_t>(fragment_bytes));
  }
  std::string padded(fragment_bytes, '\0');
  std::ranges::copy(view.substr(offset), padded.begin());
  return MakeBytes(std::move(padded));
}

}  // namespace

Bytes EncodeFragment(const Bytes& contents, uint32_t data_count, uint32_t fragment_index) {
  const size_t fragment_bytes = GetFragmentBytes(contents->size(), data_count);
  if (fragment_index < data_count) return GetDataFragment(contents, fragment_bytes, fragment_index);
  std::vector<Bytes> sources(data_count);
  for (uint32_t index = 0; index < data_count; ++index) {
    sources[index] = GetDataFragment(contents, fragment_bytes, index);
  }
  std::vector<uint8_t> coefficients = GetCoefficients(data_count, fragment_index);
  std::string parity(fragment_bytes, '\0');
  CombineFragments(coefficients, sources, parity.data());
  return MakeBytes(std::move(parity));
}

Result<Bytes> DecodeFragments(const std::map<uint32_t, Bytes>& fragments, size_t byte_count) {
  const size_t data_count = fragments.size();
  const size_t fragment_bytes = GetFragmentBytes(byte_count, data_count);
  std::vector<uint8_t> matrix;
  std::vector<Bytes> sources;
  for (const auto& [index, fragment] : fragments) {
    if (std::cmp_not_equal(fragment->size(), fragment_bytes)) {
      return MakeCorruption("fragment ", index, " has ", fragment->size(), " bytes instead of ",
                            fragment_bytes);
    }
    matrix.append_range(GetCoefficients(data_count, index));
    sources.push_back(fragment);
  }
  std::vector<uint8_t> inverse(matrix.size());
  BUFTREE_CHECK(gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(data_count)) == 0);
  std::string contents(data_count * fragment_bytes, '\0');
  for (uint32_t index = 0; index < data_count; ++index) {
    CombineFragments(std::span(inverse).subspan(index * data_count, data_count), sources,
                     contents.data() + (index * fragment_bytes));
  }
  contents.resize(byte_count);
  return MakeBytes(std::move(contents));
}

SegmentId GetFragmentId(SegmentId id, uint32_t data_count, uint32_t fragment_index) {
  return {id.upload_id,
          id.index | (data_count << kDataCountShift) | (fragment_index << kFragmentIndexShift)};
}

SegmentId GetWholeSegmentId(SegmentId stored_id) {
  return {stored_id.upload_id, stored_id.index & ((1U << kFragmentIndexShift) - 1)};
}

}  // namespace buftree
