#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

// The loops over a plane that AVX-512 has instructions for. Their callers also have an AVX2 form,
// which produces the same blocks. Every plane must belong to a PlaneMatrix, whose padding these
// functions read and overwrite. journal/cpu-codec.md has the measurements.

namespace buftree::avx512 {

bool IsSupported();

// Starts as IsSupported(). Only tests change it, while no block is being coded.
extern bool is_enabled;

// Moves the rows whose bit is set in `mask` to the front of `plane`.
void CompactPlane(std::span<const uint64_t> mask, uint8_t* plane);

// The inverse. REQUIRES: the first bit of `mask` is set, and `stored_count` bits in all.
void ExpandPlane(std::span<const uint64_t> mask, size_t stored_count, uint8_t* plane);

// Replaces each value by its element of `table`, which has 256.
void MapValues(const uint8_t* table, std::span<uint8_t> values);

// Writes the differences from `minimum`, and returns their end. REQUIRES: 1 <= bit_width < 8.
char* PackBits(std::span<const uint8_t> values, size_t bit_width, uint8_t minimum, char* output);

// The inverse.
void UnpackBits(const char* input, size_t bit_width, uint8_t minimum, std::span<uint8_t> values);

// These two unpack ranks, and store their elements of `symbols`, which has 64.
void UnpackSymbols(const char* input, size_t bit_width, const uint8_t* symbols,
                   std::span<uint8_t> values);
void UnpackTriples(std::string_view triples, const uint8_t* symbols, uint8_t* values);

}  // namespace buftree::avx512
