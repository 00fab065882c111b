#include "output/checksum.h"

#include <array>
#include <utility>

#include <arrow/io/api.h>
#include <arrow/util/string.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "base/bytes.h"
#include "base/check.h"

namespace buftree {

ChecksumStream::ChecksumStream(std::shared_ptr<arrow::io::OutputStream> output)
    : output_(std::move(output)), digest_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  BUFTREE_CHECK(EVP_DigestInit(digest_.get(), EVP_sha256()) == 1);
}

Status ChecksumStream::Write(const void* data, int64_t size) {
  BUFTREE_CHECK(EVP_DigestUpdate(digest_.get(), data, size) == 1);
  size_ += size;
  return output_->Write(data, size);
}

std::string ChecksumStream::FinishChecksum() {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  BUFTREE_CHECK(EVP_DigestFinal(digest_.get(), digest.data(), nullptr) == 1);
  return arrow::internal::AsciiToLower(arrow::HexEncode(digest.data(), digest.size()));
}

Result<std::string> ComputeFileChecksum(const std::filesystem::path& path) {
  ARROW_ASSIGN_OR_RAISE(const auto file, arrow::io::ReadableFile::Open(path));
  ChecksumStream output(std::make_shared<arrow::io::MockOutputStream>());
  while (true) {
    ARROW_ASSIGN_OR_RAISE(const Bytes bytes, file->Read(kMiB));
    if (bytes->size() == 0) return output.FinishChecksum();
    ARROW_RETURN_NOT_OK(output.Write(bytes));
  }
}

}  // namespace buftree
