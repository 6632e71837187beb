// What a worker receives is a scene with a band of six slots below it. A secret subset of the slots holds
// portraits. A result counts only if it has exactly those, so it comes from a model that has read this
// picture.
#pragma once

#include <functional>

#include "content/detect/regions.h"
#include "content/picture/picture_view.h"

namespace privacy_relay {

// Bit i is set if slot i holds a portrait, as at least one does. Bit 7 is set if the portraits are small.
enum class DecoyPattern : std::uint8_t {};

// The patterns of this many consecutive frames of a stream differ, so that stale regions are always wrong.
inline constexpr std::uint64_t kDecoyPeriod = 61;

// The portraits are small if `model` is SFace's. Other detectors need find only large faces, and workers of
// commit 02fe6bb know only the band of large ones.
[[nodiscard]] DecoyPattern select_decoy_pattern(const FaceModel& model, std::uint64_t stream_secret,
                                                SequenceNumber sequence);
[[nodiscard]] bool is_valid_decoy_pattern(std::uint32_t bits);

// Returns the size above the band for an input of `input_size`. Its area depends only on `detection_height`,
// so a small input takes a worker as long as a large one.
[[nodiscard]] PictureSize get_canvas_size(PictureSize input_size, int detection_height);

// Returns the part of that canvas which holds the reduced input.
[[nodiscard]] Box get_scene_box(PictureSize input_size, int detection_height);

// What a worker searches for. A payload has it in its timestamp field, with 0x200 for small portraits. Only
// relays of commit 02fe6bb and the conformance test ask for candidates, with their embeddings.
enum class SearchMode : std::uint16_t {
  kUpright,
  kAllOrientations,
  kUprightWithoutCandidates,
  // A worker of commit 02fe6bb reads only the low byte, and must still search all orientations.
  kAllOrientationsWithoutCandidates = 0x101,
};

[[nodiscard]] constexpr SearchMode select_search_mode(bool may_show_scene) {
  return may_show_scene ? SearchMode::kAllOrientationsWithoutCandidates
                        : SearchMode::kUprightWithoutCandidates;
}

[[nodiscard]] SearchMode get_search_mode(ByteView payload);

// Returns a picture whose top left corner is the scene, of which `draw_scene` must write every sample.
[[nodiscard]] Buffer create_payload(PictureSize scene_size, DecoyPattern pattern, SearchMode mode,
                                    const std::function<void(const MutablePictureView&)>& draw_scene);

// Returns the part of `payload` that is above the band and the gap.
[[nodiscard]] PictureView view_scene(ByteView payload);

[[nodiscard]] bool is_in_decoy_band(const Box& face, ByteView payload);

// Removes the decoys and other boxes below the scene from `regions`. Returns false if one is missing or is a
// candidate, or if an empty slot has a face that does not start in the scene.
[[nodiscard]] bool remove_decoys(Regions& regions, PictureSize scene_size, DecoyPattern pattern);

}  // namespace privacy_relay
