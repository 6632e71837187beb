#include "foundation/security/record_buffer_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <thread>

namespace privacy_relay {
namespace {

void check_blocks() {
  void* read_buffer = OPENSSL_malloc(16'712);
  OPENSSL_free(read_buffer);
  void* other_memory = std::malloc(16'712);  // Without the cache, it takes the freed block.
  void* write_buffer = OPENSSL_malloc(17'500);
  void* second_buffer = OPENSSL_malloc(17'500);
  if (write_buffer != read_buffer || second_buffer == write_buffer ||
      malloc_usable_size(write_buffer) < 17'500) {
    std::abort();
  }
  std::free(other_memory);
  OPENSSL_free(write_buffer);
  OPENSSL_free(second_buffer);
}

// In a new process, where OpenSSL has not allocated yet. LeakSanitizer checks the exit of the thread.
TEST(RecordBufferCacheTest, ReusesOneBlockForBothDirections) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(
      {
        enable_record_buffer_cache();
        std::thread(check_blocks).join();
        std::exit(0);
      },
      testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace privacy_relay
