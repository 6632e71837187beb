// What libav 5.1 lacks for photographs.
#pragma once

#include <optional>

#include "media/codec/libav.h"

namespace privacy_relay {

// Returns the EXIF orientation of `file`, if it is a PNG, WebP or TIFF file with one. libav handles JPEG.
[[nodiscard]] std::optional<DisplayMatrix> find_exif_orientation(AVCodecID codec, const AVPacket& file);

// True for HEIC and AVIF. It consumes nothing of `stream`, which must be at its start.
[[nodiscard]] bool is_heif(AVIOContext& stream);

// Returns the upright primary image. Throws std::runtime_error if it cannot be decoded.
[[nodiscard]] LibavFrame decode_heif(AVIOContext& stream);

}  // namespace privacy_relay
