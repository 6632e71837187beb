// A worker's payload as JPEG: "JPG1" | u32 SearchMode, little-endian | JPEG with the picture's own samples.
#pragma once

#include "content/detect/decoy_band.h"

namespace privacy_relay {

// `payload` is a result of create_payload().
[[nodiscard]] Buffer compress_payload(ByteView payload);

// Returns the payload as a picture, or nullopt if `bytes` is malformed.
[[nodiscard]] std::optional<Buffer> decompress_payload(ByteView bytes);

// An upper bound for camera footage, at 3 bits for each pixel.
[[nodiscard]] std::size_t estimate_compressed_bytes(int detection_height);

}  // namespace privacy_relay
