#pragma once

#include "content/detect/decoy_band.h"
#include "content/detect/portraits.h"

namespace privacy_relay {

// A picture with a known answer: a creator and a larger stranger, at random positions and sizes.
class CanaryScene {
 public:
  // Returns the creator's reference face, or "" if `detector` cannot recognize faces. Throws
  // std::runtime_error if the detector does not find that face.
  [[nodiscard]] static std::string enroll_creator(Detector& detector);

  // Requires detection_height >= 180. `tests_recall` adds a small, a tilted and a profile face.
  CanaryScene(const FaceModel& model, int detection_height, std::uint64_t seed, bool tests_recall);

  [[nodiscard]] Buffer draw_payload(SearchMode mode) const;
  // True if `regions` covers every face, and identifies the creator unless `reference` is empty. `payload` is
  // the result of draw_payload().
  [[nodiscard]] bool is_correct(Regions regions, ByteView payload, const FaceModel& model,
                                std::string_view reference) const;

 private:
  PictureSize size_;
  DecoyPattern pattern_;
  std::uint8_t background_luma_;
  std::vector<std::pair<Portrait, Box>> tiles_;  // The creator is first.
};

// Runs `detector` on a dozen canaries, and returns how many it fails. `reference` is "" or from
// enroll_creator().
[[nodiscard]] int count_failed_canaries(Detector& detector, std::uint64_t seed, bool tests_recall,
                                        std::string_view reference);

}  // namespace privacy_relay
