#include "foundation/security/record_buffer_cache.h"

#include <malloc.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <utility>

namespace privacy_relay {
namespace {

// Every request from kMinBytes to kBlockBytes gets kBlockBytes, so reading and writing share one block.
constexpr std::size_t kMinBytes = std::size_t{16} << 10U;
constexpr std::size_t kBlockBytes = std::size_t{18} << 10U;

// These have no destructor, because OpenSSL frees memory after those have run.
thread_local void* cached_block = nullptr;
thread_local bool has_thread_exited = false;

struct ExitHandler {
  ~ExitHandler() {
    has_thread_exited = true;
    std::free(std::exchange(cached_block, nullptr));
  }
};

void* allocate_memory(std::size_t byte_count, const char* /*file*/, int /*line*/) {
  if (byte_count < kMinBytes || byte_count > kBlockBytes) {
    return byte_count == 0 ? nullptr : std::malloc(byte_count);
  }
  return cached_block != nullptr ? std::exchange(cached_block, nullptr) : std::malloc(kBlockBytes);
}

void free_memory(void* memory, const char* /*file*/, int /*line*/) {
  if (cached_block == nullptr && !has_thread_exited) {
    if (const std::size_t byte_count = malloc_usable_size(memory);
        byte_count >= kBlockBytes && byte_count < 2 * kBlockBytes) {
      thread_local const ExitHandler exit_handler;
      cached_block = memory;
      return;
    }
  }
  std::free(memory);
}

void* reallocate_memory(void* memory, std::size_t byte_count, const char* /*file*/, int /*line*/) {
  return std::realloc(memory, byte_count);
}

}  // namespace

void enable_record_buffer_cache() {
  CRYPTO_set_mem_functions(allocate_memory, reallocate_memory, free_memory);
}

}  // namespace privacy_relay
