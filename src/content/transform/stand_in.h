// The built-in transform, defined by tests/reference/stand_in.py.
#pragma once

#include <array>
#include <cstdint>

#include "content/transform/plugin.h"

namespace privacy_relay {

// A tile that starts with kFaceMarker is a face, and its next kIdentityBytes are the identity.
inline constexpr std::array<std::uint8_t, 8> kFaceMarker = {0xff, 'F', 'A', 'C', 'E', 0x00, 0xff, 0x00};
inline constexpr std::size_t kIdentityBytes = 16;

[[nodiscard]] const PrivacyRelayPlugin& get_stand_in_plugin();

// The postcondition of the stand-in.
[[nodiscard]] bool check_stand_in_frame(PrivacyRelayReference reference, PrivacyRelayFrame input,
                                        const std::uint8_t* output_tiles);

}  // namespace privacy_relay
