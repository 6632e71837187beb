#pragma once

#include "foundation/base/types.h"

namespace privacy_relay {

// Requests every cache line of `bytes` at once. A loop that computes between its loads, such as a cipher,
// would otherwise wait for a few lines at a time. See journal/frame-path-tuning.md.
inline void prefetch_bytes(ByteView bytes) {
  constexpr std::size_t kCacheLineBytes = 64;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(bytes.data() + offset);
  }
  if (!bytes.empty()) {
    __builtin_prefetch(bytes.data() + bytes.size() - 1);
  }
  // GCC otherwise treats a function that only prefetches as having no effect, and removes its calls.
  asm volatile("");
}

template <typename Object>
void prefetch_object(const Object& object) {
  prefetch_bytes({reinterpret_cast<const std::uint8_t*>(&object), sizeof(Object)});
}

}  // namespace privacy_relay
