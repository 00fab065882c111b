#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// Byte and bit input and output for the parts of a block.

namespace buftree {

// Decoders may read this many bytes past the end of their input. In a block, that is the checksum.
constexpr size_t kInputPaddingBytes = 8;

template <typename T>
T LoadUnaligned(const void* source) {
  T value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

template <typename T>
void StoreUnaligned(void* destination, T value) {
  std::memcpy(destination, &value, sizeof value);
}

constexpr size_t DivideRoundingUp(size_t value, size_t divisor) {
  return (value + divisor - 1) / divisor;
}

inline void ResizeUninitialized(std::string& buffer, size_t size) {
  buffer.resize_and_overwrite(size, [size](char*, size_t) { return size; });
}

// Returns `count` elements of `storage`, which never shrinks. Their values are unspecified.
template <typename T>
std::span<T> TakeScratch(std::vector<T>& storage, size_t count) {
  if (storage.size() < count) [[unlikely]] {
    // Growing in place would double the capacity.
    std::vector<T>().swap(storage);
    storage.resize(count + (count / 8));
  }
  return std::span(storage).first(count);
}

// Seven bits per byte, lowest first. The high bit marks a continuation.
inline void AppendVarint(uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

// A read past the end returns zero or no bytes, and makes HasFailed true.
class ByteReader {
 public:
  ByteReader() = default;
  explicit ByteReader(std::string_view input) : input_(input) {}

  bool HasFailed() const { return has_failed_; }
  size_t GetRemainingSize() const { return input_.size(); }

  std::string_view ReadBytes(size_t size) {
    if (size > input_.size()) [[unlikely]] {
      has_failed_ = true;
      size = 0;
    }
    const std::string_view bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
  T Read() {
    const std::string_view bytes = ReadBytes(sizeof(T));
    return bytes.empty() ? T{} : LoadUnaligned<T>(bytes.data());
  }

  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (size_t shift = 0; shift < 64; shift += 7) {
      const uint64_t byte = Read<uint8_t>();
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    has_failed_ = true;
    return 0;
  }

 private:
  std::string_view input_;
  bool has_failed_ = false;
};

// Writes the lowest bit first, and overwrites up to 8 bytes after the end of its output.
class BitWriter {
 public:
  explicit BitWriter(char* output) : position_(output) {}

  // REQUIRES: bit_count <= 56, and `value` has at most that many bits.
  void WriteBits(uint64_t value, size_t bit_count) {
    pending_ |= value << pending_count_;
    pending_count_ += bit_count;
    StoreUnaligned(position_, pending_);
    position_ += pending_count_ / 8;
    pending_ >>= pending_count_ & ~size_t{7};
    pending_count_ %= 8;
  }

  char* GetEnd() const { return position_ + (pending_count_ != 0 ? 1 : 0); }

 private:
  char* position_;
  uint64_t pending_ = 0;
  size_t pending_count_ = 0;
};

// A read past the end returns unspecified bits, and makes IsAtEnd false.
class BitReader {
 public:
  // REQUIRES: kInputPaddingBytes after `input` are readable.
  explicit BitReader(std::string_view input) : input_(input) {}

  bool IsAtEnd() const { return DivideRoundingUp(position_, 8) == input_.size(); }

  // At least the lowest 56 bits of the result are the next ones.
  uint64_t PeekBits() const {
    return LoadUnaligned<uint64_t>(input_.data() + std::min(position_ / 8, input_.size())) >>
           (position_ % 8);
  }

  void SkipBits(size_t bit_count) { position_ += bit_count; }

  // REQUIRES: bit_count <= 32.
  uint32_t ReadBits(size_t bit_count) {
    const uint64_t value = PeekBits() & ((uint64_t{1} << bit_count) - 1);
    SkipBits(bit_count);
    return static_cast<uint32_t>(value);
  }

 private:
  std::string_view input_;
  size_t position_ = 0;
};

}  // namespace buftree
