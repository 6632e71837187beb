#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "foundation/base/types.h"

namespace privacy_relay {

// A reference-counted slice of a pooled memory block. Copies share the block.
// The count is not atomic: all copies of a Buffer must stay on one thread.
class Buffer {
 public:
  Buffer() = default;
  // The content is unspecified: it may be an earlier frame, so the caller must overwrite every byte.
  [[nodiscard]] static Buffer allocate(std::size_t size);
  [[nodiscard]] static Buffer copy_from(ByteView bytes);

  Buffer(const Buffer& other) : block_(other.block_), data_(other.data_), size_(other.size_) {
    if (block_ != nullptr) {
      ++block_->reference_count;
    }
  }
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer other) noexcept {
    swap(other);
    return *this;
  }
  ~Buffer() {
    if (block_ != nullptr) {
      release_block(block_);
    }
  }

  // Requires offset + size <= this->size().
  [[nodiscard]] Buffer slice(std::size_t offset, std::size_t size) const {
    Buffer result(*this);
    result.data_ += offset;
    result.size_ = size;
    return result;
  }
  [[nodiscard]] Buffer slice(std::size_t offset) const { return slice(offset, size_ - offset); }

  [[nodiscard]] const std::uint8_t* data() const { return data_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] ByteView view() const { return {data_, size_}; }
  // Writes are visible through every copy.
  [[nodiscard]] MutableByteView mutable_view() { return {data_, size_}; }
  // The memory that a copy or the destructor accesses.
  [[nodiscard]] const void* get_reference_count_address() const { return block_; }

 private:
  struct alignas(16) Block {
    std::uint32_t reference_count;
    std::uint32_t size_class;
  };

  static void release_block(Block* block);

  void swap(Buffer& other) noexcept {
    std::swap(block_, other.block_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  Block* block_ = nullptr;
  std::uint8_t* data_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace privacy_relay
