#pragma once

#include "detect/decoy_band.h"

namespace privacy_relay {

// A picture with a known answer: a creator and a larger stranger, at random positions and sizes. A worker
// must recognize both, so its time is that of the most expensive picture of this size.
class CanaryScene {
 public:
  // Returns the creator's reference face, or "" if `detector` cannot recognize faces. Throws
  // std::runtime_error if the detector does not find that face.
  [[nodiscard]] static std::string enroll_creator(Detector& detector);

  // Requires detection_height >= 180.
  CanaryScene(int detection_height, std::uint64_t seed);

  [[nodiscard]] Buffer draw_payload() const;
  // True if `regions` covers every face. The creator must be identified if `has_reference`, and nobody
  // otherwise.
  [[nodiscard]] bool is_correct(Regions regions, bool has_reference) const;

 private:
  PictureSize size_;
  DecoyPattern pattern_;
  std::uint8_t background_luma_;
  Box creator_tile_;
  Box stranger_tile_;
};

}  // namespace privacy_relay
