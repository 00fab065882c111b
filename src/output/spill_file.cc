#include "output/spill_file.h"

#include <fcntl.h>

#include <arrow/io/memory.h>
#include <arrow/ipc/api.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/bytes.h"

namespace buftree {

Result<SpilledBlock> SpillFile::WriteBlock(const arrow::RecordBatch& rows,
                                           std::string_view trailer) {
  if (!file_) {
    ARROW_ASSIGN_OR_RAISE(file_, AnonymousFile::Create(directory_));
    schema_ = rows.schema();
  }
  ARROW_ASSIGN_OR_RAISE(const auto stream, arrow::io::BufferOutputStream::Create(buffer_size_));
  ARROW_RETURN_NOT_OK(arrow::ipc::SerializeRecordBatch(
      rows, arrow::ipc::IpcWriteOptions::Defaults(), stream.get()));
  if (!trailer.empty()) ARROW_RETURN_NOT_OK(stream->Write(trailer));
  ARROW_ASSIGN_OR_RAISE(const Bytes message, stream->Finish());
  if (const Status status = file_->output->Write(message); !status.ok()) {
    return Status::IOError("cannot write a temporary file in '", directory_.string(),
                           "': ", status.ToString());
  }
  const SpilledBlock block{size_, message->size(), XXH3_64bits(message->data(), message->size()),
                           std::ssize(trailer)};
  buffer_size_ = block.size + block.size / 4;
  size_ += block.size;
  return block;
}

void SpillFile::PrefetchBlock(const SpilledBlock& block) const {
  posix_fadvise(file_->output->file_descriptor(), block.offset, block.size, POSIX_FADV_WILLNEED);
}

Result<std::shared_ptr<arrow::RecordBatch>> SpillFile::TakeBlock(const SpilledBlock& block,
                                                                 std::string* trailer) {
  ARROW_ASSIGN_OR_RAISE(const Bytes message, file_->input->ReadAt(block.offset, block.size));
  if (XXH3_64bits(message->data(), message->size()) != block.checksum) {
    return MakeCorruption("a temporary file in '", directory_.string(), "' fails its checksum");
  }
  if (trailer != nullptr) *trailer = ViewBytes(message).substr(block.size - block.trailer_size);
  // A file system without holes frees the space when the file is closed.
  fallocate(file_->output->file_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            block.offset, block.size);
  arrow::io::BufferReader reader(message);
  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.use_threads = false;
  return arrow::ipc::ReadRecordBatch(schema_, nullptr, options, &reader);
}

}  // namespace buftree
