#include "output/range_writer.h"

#include <arrow/util/byte_size.h>

#include "output/output_directory.h"

namespace buftree {

Status RangeWriter::RemoveTemporaryFiles() const {
  const std::string part_name = FormatPartName(range_index_, 0);
  const std::string prefix = "." + part_name.substr(0, part_name.rfind('-') + 1);
  return RemoveOutputFiles(directory_,
                           [&](const std::string& name) { return name.starts_with(prefix); });
}

Status RangeWriter::WriteRows(const arrow::RecordBatch& rows, const std::string& next_ticket) {
  ARROW_ASSIGN_OR_RAISE(const uint64_t byte_count, arrow::util::ReferencedBufferSize(rows));
  if (writer_ != nullptr && writer_->uncompressed_bytes() + byte_count > part_bytes_) {
    ARROW_RETURN_NOT_OK(LogParts(next_ticket_));
  }
  next_ticket_ = next_ticket;
  if (byte_count <= part_bytes_) return AddToPart(rows);
  ARROW_RETURN_NOT_OK(WriteSlices(rows));
  return LogParts(next_ticket);
}

Status RangeWriter::Finish() { return LogParts(""); }

Status RangeWriter::WriteSlices(const arrow::RecordBatch& rows) {
  ARROW_ASSIGN_OR_RAISE(const uint64_t byte_count, arrow::util::ReferencedBufferSize(rows));
  if (byte_count > part_bytes_ && rows.num_rows() > 1) {
    ARROW_RETURN_NOT_OK(WriteSlices(*rows.Slice(0, rows.num_rows() / 2)));
    return WriteSlices(*rows.Slice(rows.num_rows() / 2));
  }
  ARROW_RETURN_NOT_OK(AddToPart(rows));
  return CommitPart();
}

Status RangeWriter::AddToPart(const arrow::RecordBatch& rows) {
  if (writer_ == nullptr) {
    const size_t part_index = log_.parts().size() + unlogged_parts_.size();
    ARROW_ASSIGN_OR_RAISE(
        writer_, PartWriter::Create(directory_ / FormatPartName(range_index_, part_index), schema_,
                                    key_indices_));
  }
  return writer_->WriteRows(rows);
}

Status RangeWriter::CommitPart() {
  const std::unique_ptr<PartWriter> writer = std::move(writer_);
  ARROW_ASSIGN_OR_RAISE(const auto file, writer->Finish());
  ARROW_RETURN_NOT_OK(file->Commit());
  unlogged_parts_.push_back(writer->description());
  return Status::OK();
}

Status RangeWriter::LogParts(const std::string& ticket) {
  if (writer_ != nullptr) ARROW_RETURN_NOT_OK(CommitPart());
  return log_.Append(std::exchange(unlogged_parts_, {}), ticket);
}

}  // namespace buftree
