#include "foundation/base/buffer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <new>
#include <vector>

namespace privacy_relay {
namespace {

constexpr std::size_t kMinCapacity = 128;
constexpr std::size_t kMaxPooledBytes = std::size_t{64} << 20U;

// Each power of two is divided into four size classes, so a block wastes at most 20% of its capacity.
constexpr std::uint32_t get_size_class(std::size_t size) {
  const std::size_t last_index = std::max(size, kMinCapacity) - 1;
  const auto shift = static_cast<std::uint32_t>(std::bit_width(last_index)) - 3;
  return shift * 4 + static_cast<std::uint32_t>((last_index >> shift) & 3U);
}

constexpr std::size_t get_capacity(std::uint32_t size_class) {
  return std::size_t{5 + size_class % 4} << (size_class / 4);
}

// Free blocks of one thread. Reuse is last in, first out, which keeps blocks in the CPU cache.
struct Pool {
  std::array<std::vector<void*>, 256> free_blocks;
  std::size_t pooled_bytes = 0;

  ~Pool() {
    for (const auto& blocks : free_blocks) {
      for (void* block : blocks) {
        ::operator delete(block);
      }
    }
  }
};

thread_local Pool pool;

}  // namespace

Buffer Buffer::allocate(std::size_t size) {
  const std::uint32_t size_class = get_size_class(size);
  auto& blocks = pool.free_blocks[size_class];
  void* memory = nullptr;
  if (blocks.empty()) {
    memory = ::operator new(sizeof(Block) + get_capacity(size_class));
  } else {
    memory = blocks.back();
    blocks.pop_back();
    pool.pooled_bytes -= get_capacity(size_class);
  }
  Buffer buffer;
  buffer.block_ = new (memory) Block{.reference_count = 1, .size_class = size_class};
  buffer.data_ = static_cast<std::uint8_t*>(memory) + sizeof(Block);
  buffer.size_ = size;
  return buffer;
}

Buffer Buffer::copy_from(ByteView bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data_);
  return buffer;
}

void Buffer::release_block(Block* block) {
  if (--block->reference_count > 0) {
    return;
  }
  const std::size_t capacity = get_capacity(block->size_class);
  if (pool.pooled_bytes + capacity > kMaxPooledBytes) {
    ::operator delete(block);
    return;
  }
  pool.pooled_bytes += capacity;
  pool.free_blocks[block->size_class].push_back(block);
}

}  // namespace privacy_relay
