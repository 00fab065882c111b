#include "input/decompression.h"

#include <cstring>
#include <string_view>
#include <utility>

#include <arrow/buffer.h>
#include <arrow/util/compression.h>

#include "base/bytes.h"

namespace buftree {
namespace {

// Arrow's CompressedInputStream does not reset its decompressor after a stream that ends without
// output, which bzip2's then reports as an internal error.
class DecompressingStream final : public arrow::io::InputStream {
 public:
  DecompressingStream(std::shared_ptr<arrow::io::InputStream> source,
                      std::shared_ptr<arrow::util::Decompressor> decompressor)
      : source_(std::move(source)), decompressor_(std::move(decompressor)) {}

  Result<int64_t> Read(int64_t max_size, void* output) override {
    int64_t size = 0;
    while (size < max_size) {
      if (input_.empty()) {
        ARROW_ASSIGN_OR_RAISE(buffer_, source_->Read(64 * kKiB));
        input_ = ViewBytes(buffer_);
      }
      if (is_between_streams_) {
        if (input_.empty()) break;
        ARROW_RETURN_NOT_OK(decompressor_->Reset());
      }
      ARROW_ASSIGN_OR_RAISE(const auto step,
                            decompressor_->Decompress(
                                std::ssize(input_), reinterpret_cast<const uint8_t*>(input_.data()),
                                max_size - size, static_cast<uint8_t*>(output) + size));
      is_between_streams_ = decompressor_->IsFinished();
      if (step.bytes_read == 0 && step.bytes_written == 0 && !is_between_streams_) {
        return Status::Invalid("Truncated compressed stream");
      }
      input_.remove_prefix(step.bytes_read);
      size += step.bytes_written;
    }
    position_ += size;
    return size;
  }

  Result<Bytes> Read(int64_t max_size) override {
    ARROW_ASSIGN_OR_RAISE(auto output, arrow::AllocateResizableBuffer(max_size));
    ARROW_ASSIGN_OR_RAISE(const int64_t size, Read(max_size, output->mutable_data()));
    ARROW_RETURN_NOT_OK(output->Resize(size));
    return output;
  }

  Result<int64_t> Tell() const override { return position_; }
  Status Close() override { return source_->Close(); }
  bool closed() const override { return source_->closed(); }

 private:
  const std::shared_ptr<arrow::io::InputStream> source_;
  const std::shared_ptr<arrow::util::Decompressor> decompressor_;
  Bytes buffer_;
  // The part of buffer_ that is not yet decompressed.
  std::string_view input_;
  bool is_between_streams_ = true;
  int64_t position_ = 0;
};

Result<arrow::Compression::type> DetectCompression(arrow::io::RandomAccessFile& file) {
  constexpr int64_t kHeaderBytes = 8;
  for (int64_t offset = 0;;) {
    ARROW_ASSIGN_OR_RAISE(const Bytes header, file.ReadAt(offset, kHeaderBytes));
    const std::string_view magic = ViewBytes(header);
    if (magic.starts_with("\x1f\x8b")) return arrow::Compression::GZIP;
    if (magic.starts_with("\x28\xb5\x2f\xfd")) return arrow::Compression::ZSTD;
    if (magic.starts_with("\x04\x22\x4d\x18")) return arrow::Compression::LZ4_FRAME;
    // The second is the end of an empty stream.
    if (magic.starts_with("BZh") && (magic.ends_with("1AY&") || magic.ends_with("\x17rE8"))) {
      return arrow::Compression::BZ2;
    }
    // zstd and LZ4 have the same skippable frames, which pzstd starts with.
    if (magic.size() < kHeaderBytes || (magic[0] & 0xf0) != 0x50 ||
        magic.substr(1, 3) != "\x2a\x4d\x18") {
      return arrow::Compression::UNCOMPRESSED;
    }
    uint32_t frame_bytes = 0;
    std::memcpy(&frame_bytes, &magic[4], sizeof frame_bytes);
    offset += kHeaderBytes + frame_bytes;
  }
}

}  // namespace

Result<std::shared_ptr<arrow::io::InputStream>> OpenDecompressed(
    const std::shared_ptr<arrow::io::RandomAccessFile>& file) {
  ARROW_ASSIGN_OR_RAISE(const int64_t size, file->GetSize());
  ARROW_ASSIGN_OR_RAISE(auto stream, arrow::io::RandomAccessFile::GetStream(file, 0, size));
  ARROW_ASSIGN_OR_RAISE(const arrow::Compression::type type, DetectCompression(*file));
  if (type == arrow::Compression::UNCOMPRESSED) return stream;
  ARROW_ASSIGN_OR_RAISE(const auto codec, arrow::util::Codec::Create(type));
  ARROW_ASSIGN_OR_RAISE(auto decompressor, codec->MakeDecompressor());
  return std::make_shared<DecompressingStream>(std::move(stream), std::move(decompressor));
}

}  // namespace buftree
