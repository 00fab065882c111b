#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include <arrow/io/interfaces.h>

#include "base/status.h"

struct evp_md_ctx_st;

namespace buftree {

// Passes bytes on to another stream, and computes their SHA-256. Closing it has no effect.
class ChecksumStream final : public arrow::io::OutputStream {
 public:
  explicit ChecksumStream(std::shared_ptr<arrow::io::OutputStream> output);

  using OutputStream::Write;
  Status Write(const void* data, int64_t size) override;
  Result<int64_t> Tell() const override { return size_; }
  Status Close() override { return Status::OK(); }
  bool closed() const override { return false; }

  // Returns the checksum as sha256sum prints it. Nothing may be written afterwards.
  std::string FinishChecksum();

 private:
  std::shared_ptr<arrow::io::OutputStream> output_;
  std::shared_ptr<evp_md_ctx_st> digest_;
  int64_t size_ = 0;
};

Result<std::string> ComputeFileChecksum(const std::filesystem::path& path);

}  // namespace buftree
