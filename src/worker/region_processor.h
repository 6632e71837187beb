#pragma once

#include "content/detect/detector.h"
#include "foundation/config/config.h"
#include "worker/frame_processor.h"

namespace privacy_relay::worker {

// Returns a processor whose result for a picture is its encoded Regions. It loads the models once for each of
// `slot_count` concurrent calls. Throws std::runtime_error if that fails.
[[nodiscard]] std::shared_ptr<const FrameProcessor> create_region_processor(
    const PrivacyRelayDetector& plugin, const VideoConfig& config, std::size_t slot_count);

}  // namespace privacy_relay::worker
