#include "block/zstd_frames.h"

#include <zstd.h>

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "block/byte_stream.h"
#include "block/workspace.h"

namespace buftree {
namespace {

constexpr size_t kMinCompressedBytes = 128;
constexpr int kZstdLevel = 1;

struct Compressor {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(), ZSTD_freeCCtx};
};

struct Decompressor {
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

// Returns the frame's size, or 0 if it does not fit.
size_t CompressFrame(std::string_view input, std::span<const size_t> boundaries,
                     std::span<char> output) {
  static const Scratch<Compressor> scratch;
  ZSTD_CCtx* const context = scratch.Get().context.get();
  ZSTD_CCtx_reset(context, ZSTD_reset_session_only);
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, kZstdLevel);
  ZSTD_CCtx_setPledgedSrcSize(context, input.size());
  ZSTD_inBuffer source{input.data(), 0, 0};
  ZSTD_outBuffer destination{output.data(), output.size(), 0};
  const auto compress_until = [&](size_t end, ZSTD_EndDirective directive) {
    source.size = end;
    const size_t unwritten_size = ZSTD_compressStream2(context, &destination, &source, directive);
    BUFTREE_CHECK(ZSTD_isError(unwritten_size) == 0);
    return unwritten_size == 0 && source.pos == end;
  };
  const bool fits =
      std::ranges::all_of(boundaries,
                          [&](size_t end) { return compress_until(end, ZSTD_e_flush); }) &&
      compress_until(input.size(), ZSTD_e_end);
  return fits ? destination.pos : 0;
}

}  // namespace

void AppendCompressed(std::string_view input, std::span<const size_t> boundaries,
                      std::string& output) {
  const size_t offset = output.size();
  size_t size = 0;
  if (input.size() >= kMinCompressedBytes) {
    ResizeUninitialized(output, offset + ZSTD_compressBound(input.size()));
    size = CompressFrame(input, boundaries, std::span(output).subspan(offset));
  }
  const bool is_smaller = size != 0 && size < input.size();
  output.resize(offset + (is_smaller ? size : 0));
  if (!is_smaller) output += input;
}

Status Decompress(std::string_view stored, std::span<char> output) {
  if (stored.size() == output.size()) {
    std::ranges::copy(stored, output.begin());
    return Status::OK();
  }
  static const Scratch<Decompressor> scratch;
  ZSTD_DCtx* const context = scratch.Get().context.get();
  if (stored.size() > output.size() ||
      ZSTD_decompressDCtx(context, output.data(), output.size(), stored.data(), stored.size()) !=
          output.size()) {
    return MakeCorruption("block has an invalid Zstandard frame");
  }
  return Status::OK();
}

}  // namespace buftree
