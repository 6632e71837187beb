// A patch describes an output by the bytes in which it differs from an input of the same size:
//   XXH3-128 of the output | regions, each: u32 offset | u32 byte_count | bytes
// Regions are not empty, lie inside the output, and are in increasing order without overlap.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "foundation/base/buffer.h"

namespace privacy_relay {

struct PatchRegion {
  std::uint32_t offset;
  std::uint32_t byte_count;
};
using PatchRegions = absl::InlinedVector<PatchRegion, 8>;

struct PatchedFrame {
  Buffer frame;
  Hash128 hash;          // Computed from `frame`.
  PatchRegions regions;  // All other bytes equal the input.
};

// Returns nullopt if the sizes differ, or if the patch would not be smaller than `output`.
[[nodiscard]] std::optional<Buffer> create_patch(ByteView input, ByteView output);

// Returns a new buffer. Returns nullopt if `patch` is malformed or the result does not have the patch's hash.
// The result is as untrusted as the patch.
[[nodiscard]] std::optional<PatchedFrame> apply_patch(ByteView input, ByteView patch);

}  // namespace privacy_relay
