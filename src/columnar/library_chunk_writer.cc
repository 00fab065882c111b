#include "columnar/library_chunk_writer.h"

#include <map>
#include <utility>

#include <arrow/array.h>
#include <arrow/chunked_array.h>
#include <arrow/io/memory.h>
#include <arrow/type.h>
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

// The library derives a decimal's width from its precision.
std::shared_ptr<arrow::Field> WidenDecimals(const std::shared_ptr<arrow::Field>& field) {
  const arrow::DataType& type = *field->type();
  arrow::FieldVector children;
  for (const auto& child : type.fields()) children.push_back(WidenDecimals(child));
  switch (type.id()) {
    case arrow::Type::DECIMAL256: {
      const auto& decimal = static_cast<const arrow::DecimalType&>(type);
      return field->WithType(
          arrow::decimal256(GetStoredPrecision(decimal.precision()), decimal.scale()));
    }
    case arrow::Type::STRUCT:
      return field->WithType(arrow::struct_(children));
    case arrow::Type::LIST:
      return field->WithType(arrow::list(children.front()));
    case arrow::Type::LARGE_LIST:
      return field->WithType(arrow::large_list(children.front()));
    case arrow::Type::FIXED_SIZE_LIST:
      return field->WithType(arrow::fixed_size_list(
          children.front(), static_cast<const arrow::FixedSizeListType&>(type).list_size()));
    case arrow::Type::MAP:
      return field->WithType(std::make_shared<arrow::MapType>(
          children.front(), static_cast<const arrow::MapType&>(type).keys_sorted()));
    default:
      return field;
  }
}

// Shares the buffers of `array`, whose layout is that of `type`.
std::shared_ptr<arrow::ArrayData> ReplaceType(const arrow::ArrayData& array,
                                              const std::shared_ptr<arrow::DataType>& type) {
  std::shared_ptr<arrow::ArrayData> copy = array.Copy();
  copy->type = type;
  for (int index = 0; index < type->num_fields(); ++index) {
    copy->child_data[index] = ReplaceType(*array.child_data[index], type->field(index)->type());
  }
  return copy;
}

}  // namespace

int GetStoredPrecision(int precision) {
  // The most digits of 24 bytes.
  constexpr int kMediumPrecision = 57;
  if (precision <= arrow::Decimal128Type::kMaxPrecision) return precision;
  return precision <= kMediumPrecision ? kMediumPrecision : arrow::Decimal256Type::kMaxPrecision;
}

// The library computes the levels of nested values only inside its file writer, so the chunks are
// taken from a file in memory.
int64_t WriteChunksWithLibrary(const std::shared_ptr<arrow::Field>& field,
                               const arrow::ArrayDataVector& arrays,
                               const std::shared_ptr<parquet::WriterProperties>& properties,
                               parquet::RowGroupMetaDataBuilder& row_group,
                               arrow::io::OutputStream& output) {
  arrow::ArrayVector pieces;
  const std::shared_ptr<arrow::Field> stored_field = WidenDecimals(field);
  for (const auto& array : arrays) {
    pieces.push_back(arrow::MakeArray(ReplaceType(*array, stored_field->type())));
  }
  const auto column = std::make_shared<arrow::ChunkedArray>(std::move(pieces));
  PARQUET_ASSIGN_OR_THROW(const auto stream, arrow::io::BufferOutputStream::Create());
  PARQUET_ASSIGN_OR_THROW(const auto writer, parquet::arrow::FileWriter::Open(
                                                 arrow::Schema({stored_field}),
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
