// Synthetic input frames and their expected outputs. The format is implemented here a second time, on
// purpose: this file uses nothing from src/content/frame, src/content/transform or src/content/verify, and it
// derives the expected output from what it planted instead of detecting faces.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "app/bench/creator_history.h"
#include "app/bench/scenario.h"
#include "foundation/base/buffer.h"

namespace privacy_relay::bench {

inline constexpr std::uint32_t kHeaderBytes = 12;
inline constexpr std::uint32_t kTileBytes = 256;
inline constexpr std::uint32_t kMaxTileCount = 16'384;

// The transforms whose output the generator can predict.
enum class KnownTransform : std::uint8_t { kStandIn, kOpaque };

// The frames of one stream. A frame is a pure function of the seed, its sequence number and the identities
// that it shows, so nothing is stored between publishing and checking it.
class FrameGenerator {
 public:
  FrameGenerator(const StreamGroup& group, std::uint64_t seed, CreatorId creator, KnownTransform transform);

  [[nodiscard]] Dimensions get_dimensions(std::uint64_t sequence) const {
    return sequence % keyframe_interval_ == 0 ? keyframe_dimensions_ : other_dimensions_;
  }

  // The frame shows `identities` and then strangers, as far as they fit.
  [[nodiscard]] Buffer create_input(std::uint64_t sequence, std::span<const Identity> identities) const;
  // Returns that frame as processed with a reference face of identity `reference`, or with none.
  [[nodiscard]] Buffer create_output(std::uint64_t sequence, std::span<const Identity> identities,
                                     const std::optional<Identity>& reference) const;

 private:
  // Writes the tiles, and calls `on_face(tile, identity)` after planting each face.
  template <typename FaceCallback>
  [[nodiscard]] Buffer create_tiles(std::uint64_t sequence, std::span<const Identity> identities,
                                    FaceCallback on_face) const;

  std::uint64_t seed_;
  KnownTransform transform_;
  std::uint32_t keyframe_interval_;
  std::uint32_t max_stranger_count_;
  Dimensions keyframe_dimensions_;
  Dimensions other_dimensions_;
};

}  // namespace privacy_relay::bench
