#pragma once

#include <cstdint>
#include <string_view>

#include "content/transform/transform.h"
#include "foundation/base/buffer.h"

namespace privacy_relay {

struct KnownFrame {
  Buffer input;
  Buffer expected_output;
};

// Returns a frame of random tiles with its correct output. Given at least two tiles, it shows the creator
// and at least one stranger, so that a wrong reference face and a skipped face both change the output.
[[nodiscard]] KnownFrame create_known_frame(const Transform& transform, Dimensions dimensions,
                                            std::string_view reference, std::uint64_t seed);

}  // namespace privacy_relay
