#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "foundation/base/prefetch.h"

namespace privacy_relay {

// The memory that a later operation will access. A stream's objects leave the CPU cache between its frames,
// and following their pointers would wait for one miss at a time. The list is made while they are in the
// cache, and prefetch() overlaps all the misses. See journal/cache-misses-and-wake-ups.md.
//
// The addresses are never dereferenced, so they may outlive their objects.
class WorkingSet {
 public:
  // Ranges beyond this number, and null addresses, are ignored.
  static constexpr std::size_t kMaxRangeCount = 23;

  void clear() { range_count_ = 0; }

  void add_range(const void* address, std::uint16_t byte_count) {
    if (address != nullptr && range_count_ < kMaxRangeCount) {
      addresses_[range_count_] = static_cast<const std::uint8_t*>(address);
      byte_counts_[range_count_++] = byte_count;
    }
  }

  template <typename Object>
  void add_object(const Object& object) {
    add_range(&object, sizeof(Object));
  }

  void prefetch() const {
    for (std::size_t index = 0; index < range_count_; ++index) {
      prefetch_bytes({addresses_[index], byte_counts_[index]});
    }
  }

 private:
  std::uint16_t range_count_ = 0;
  std::array<std::uint16_t, kMaxRangeCount> byte_counts_{};
  std::array<const std::uint8_t*, kMaxRangeCount> addresses_{};
};

}  // namespace privacy_relay
