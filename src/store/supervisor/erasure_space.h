// The disk space that an erasure needs. etcd exits if it cannot extend its log, and before 3.4.35 also after
// a failed defragmentation.
#pragma once

#include <cstdint>

namespace privacy_relay::store_supervisor {

// The size at which etcd starts a new log segment.
inline constexpr std::uint64_t kLogSegmentBytes = 64'000'000;
// Every member appends the padding of each erasure, which can start two segments.
inline constexpr std::uint64_t kPaddingSpaceBytes = 2 * kLogSegmentBytes + kLogSegmentBytes / 4;

// The erasing member also writes a copy of the pages in use, and keeps the old database until it is
// overwritten.
[[nodiscard]] constexpr std::uint64_t get_erasure_space_bytes(std::uint64_t used_database_bytes) {
  return kPaddingSpaceBytes + used_database_bytes + used_database_bytes / 8;
}

}  // namespace privacy_relay::store_supervisor
