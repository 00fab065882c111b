#pragma once

#include <cstdint>

#include <arrow/type_fwd.h>
#include <parquet/column_writer.h>
#include <parquet/metadata.h>
#include <parquet/statistics.h>

namespace buftree {

// Omits both bounds if one is absent or too long, because readers take an absent bound beside a
// present one for an empty string, and then skip rows that match a filter.
void SetChunkStatistics(parquet::EncodedStatistics statistics,
                        parquet::ColumnChunkMetaDataBuilder& metadata);

// Whether WriteColumnChunk takes arrays of `type`.
bool CanWriteColumnChunk(const arrow::DataType& type);

// Encodes `arrays` as one column chunk, closes `pages`, and returns their size before compression.
// Unlike the Parquet library, it chooses the encoding after it has seen the values. Throws what
// that library throws. REQUIRES: `arrays` is not empty, and timestamp[s] fits milliseconds.
int64_t WriteColumnChunk(const arrow::ArrayDataVector& arrays, bool allows_deltas,
                         parquet::ColumnChunkMetaDataBuilder& metadata, parquet::PageWriter& pages);

}  // namespace buftree
