#pragma once

#include <cstdint>
#include <string_view>

namespace privacy_relay {

// The payload format of a stream. A cluster processes one format. The values equal wire::FrameFormat.
enum class FrameFormat : std::uint8_t {
  kSynthetic = 0,  // frame/frame.h
  kPicture = 1,    // frame/picture.h
};

[[nodiscard]] constexpr std::string_view get_name(FrameFormat format) {
  return format == FrameFormat::kPicture ? "pictures" : "synthetic frames";
}

}  // namespace privacy_relay
