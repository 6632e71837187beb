// A worker's result for one picture. Encoded, it is little-endian:
//   u16 face_count | i16 creator_index, or -1 | face_count boxes | for a creator: its outline | f32 embedding
// A box is i16 left, top, width and height, in the pixels of the picture that the worker received.
#pragma once

#include "detect/detector.h"

namespace privacy_relay {

// Each recognition takes about as long as the detection, so only the largest faces can be the creator.
inline constexpr std::size_t kMaxRecognizedFaceCount = 2;

inline constexpr std::size_t kMaxRegionsBytes =
    4 + 8 * (kMaxFaceCount + 1) + 4 * PRIVACY_RELAY_MAX_EMBEDDING_LENGTH;

struct CreatorMatch {
  std::size_t face_index = 0;
  // The relay repeats the comparison with the reference face, so a worker cannot merely assert a match.
  FaceDescription description;
};

struct Regions {
  std::vector<Box> faces;  // With decoys and the creator.
  std::optional<CreatorMatch> creator;
  bool is_truncated = false;  // Set by decode_regions() for kMaxFaceCount faces, because there may be more.
};

// `payload` is a picture with a decoy band. `reference` is empty if the creator has no reference face.
// Returns nullopt if the detector fails.
[[nodiscard]] std::optional<Regions> find_regions(Detector& detector, ByteView payload,
                                                  const Embedding& reference);

[[nodiscard]] std::string encode_regions(const Regions& regions);

// Returns nullopt if `bytes` is malformed, a box is empty, or the creator's outline is not on its face.
[[nodiscard]] std::optional<Regions> decode_regions(ByteView bytes, std::size_t embedding_length);

// The area that is hidden for a detected face. It includes the hair and allows for the detector's error.
[[nodiscard]] inline Box get_head_box(const Box& face) {
  return add_margin(face, 0.4);
}

// Returns the index of a box that has about the position and size of `face` and whose head box contains it.
[[nodiscard]] std::optional<std::size_t> find_covering_face(const Regions& regions, const Box& face);

}  // namespace privacy_relay
