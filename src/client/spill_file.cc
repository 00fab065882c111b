#include "client/spill_file.h"

#include <fcntl.h>

#include <arrow/io/memory.h>
#include <arrow/ipc/api.h>
#include <xxhash.h>

#include "base/bytes.h"

namespace buftree {

Result<SpilledBlock> SpillFile::WriteBlock(const arrow::RecordBatch& rows) {
  if (!file_) {
    ARROW_ASSIGN_OR_RAISE(file_, AnonymousFile::Create(directory_));
    schema_ = rows.schema();
  }
  ARROW_ASSIGN_OR_RAISE(const Bytes message, arrow::ipc::SerializeRecordBatch(
                                                 rows, arrow::ipc::IpcWriteOptions::Defaults()));
  ARROW_RETURN_NOT_OK(file_->output->Write(message));
  const SpilledBlock block{size_, message->size(), XXH3_64bits(message->data(), message->size())};
  size_ += block.size;
  return block;
}

Result<std::shared_ptr<arrow::RecordBatch>> SpillFile::TakeBlock(const SpilledBlock& block) {
  ARROW_ASSIGN_OR_RAISE(const Bytes message, file_->input->ReadAt(block.offset, block.size));
  if (XXH3_64bits(message->data(), message->size()) != block.checksum) {
    return MakeCorruption("a temporary file in '", directory_.string(), "' fails its checksum");
  }
  // A file system without holes frees the space when the file is closed.
  fallocate(file_->output->file_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            block.offset, block.size);
  arrow::io::BufferReader reader(message);
  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.use_threads = false;
  return arrow::ipc::ReadRecordBatch(schema_, nullptr, options, &reader);
}

}  // namespace buftree
