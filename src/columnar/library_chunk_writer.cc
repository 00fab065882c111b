#include "columnar/library_chunk_writer.h"

#include <map>
#include <utility>

#include <arrow/array.h>
#include <arrow/chunked_array.h>
#include <arrow/io/memory.h>
#include <parquet/arrow/writer.h>
#include <parquet/exception.h>
#include <parquet/size_statistics.h>
#include <parquet/statistics.h>

#include "base/bytes.h"
#include "columnar/chunk_writer.h"

namespace buftree {
namespace {

// The library leaves NaN out of the bounds of floats, and does not say whether it saw one.
bool HasReliableBounds(const parquet::ColumnDescriptor& column) {
  return column.physical_type() != parquet::Type::FLOAT &&
         column.physical_type() != parquet::Type::DOUBLE && !column.logical_type()->is_float16() &&
         column.sort_order() != parquet::SortOrder::UNKNOWN;
}

// REQUIRES: `source` describes a chunk of `file` without a dictionary.
void CopyChunk(const arrow::Buffer& file, const parquet::ColumnChunkMetaData& source,
               parquet::ColumnChunkMetaDataBuilder& target, arrow::io::OutputStream& output) {
  PARQUET_ASSIGN_OR_THROW(const int64_t offset, output.Tell());
  PARQUET_THROW_NOT_OK(
      output.Write(file.data() + source.data_page_offset(), source.total_compressed_size()));
  if (const auto statistics = source.encoded_statistics()) {
    if (!HasReliableBounds(*target.descr())) statistics->ClearMinMax();
    SetChunkStatistics(*statistics, target);
  }
  if (const auto sizes = source.size_statistics()) target.SetSizeStatistics(*sizes);
  std::map<parquet::Encoding::type, int32_t> page_counts;
  for (const auto& pages : source.encoding_stats()) page_counts[pages.encoding] += pages.count;
  target.Finish(source.num_values(), /*dictionary_page_offset=*/0, /*index_page_offset=*/-1, offset,
                source.total_compressed_size(), source.total_uncompressed_size(),
                /*has_dictionary=*/false, /*dictionary_fallback=*/false, {}, page_counts);
}

}  // namespace

// The library computes the levels of nested values only inside its file writer, so the chunks are
// taken from a file in memory.
int64_t WriteChunksWithLibrary(const std::shared_ptr<arrow::Field>& field,
                               const arrow::ArrayDataVector& arrays,
                               const std::shared_ptr<parquet::WriterProperties>& properties,
                               parquet::RowGroupMetaDataBuilder& row_group,
                               arrow::io::OutputStream& output) {
  arrow::ArrayVector pieces;
  for (const auto& array : arrays) pieces.push_back(arrow::MakeArray(array));
  const auto column = std::make_shared<arrow::ChunkedArray>(std::move(pieces));
  PARQUET_ASSIGN_OR_THROW(const auto stream, arrow::io::BufferOutputStream::Create());
  PARQUET_ASSIGN_OR_THROW(const auto writer, parquet::arrow::FileWriter::Open(
                                                 arrow::Schema({field}),
                                                 arrow::default_memory_pool(), stream, properties));
  PARQUET_THROW_NOT_OK(writer->NewRowGroup());
  PARQUET_THROW_NOT_OK(writer->WriteColumnChunk(column));
  PARQUET_THROW_NOT_OK(writer->Close());
  PARQUET_ASSIGN_OR_THROW(const Bytes file, stream->Finish());
  const auto source = writer->metadata()->RowGroup(0);
  for (int index = 0; index < source->num_columns(); ++index) {
    CopyChunk(*file, *source->ColumnChunk(index), *row_group.NextColumnChunk(), output);
  }
  return source->total_byte_size();
}

}  // namespace buftree
