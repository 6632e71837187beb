// A worker's result for one picture. Encoded, it is little-endian:
//   u16 face_count | u16 candidate_count | face_count boxes | for each candidate: box, outline, f32 embedding
// A box is i16 left, top, width and height, in the pixels of the picture that the worker received.
#pragma once

#include "content/detect/detector.h"
#include "content/detect/face_reference.h"
#include "content/picture/mask.h"
#include "content/picture/picture_view.h"

namespace privacy_relay {

// The most persons that one picture can show. Each embedding takes about as long as the detection, so only
// the largest faces can be the creator or a guest.
inline constexpr std::size_t kMaxShownCount = 4;
// In a worker's result.
inline constexpr std::size_t kMaxCandidateCount = 2;

inline constexpr std::size_t kMaxRegionsBytes =
    4 + 8 * kMaxFaceCount + kMaxCandidateCount * (16 + 4 * PRIVACY_RELAY_MAX_EMBEDDING_LENGTH);

struct Regions {
  std::vector<Box> faces;  // With decoys and candidates.
  std::vector<FaceDescription> candidates;
  bool is_truncated = false;  // Set by decode_regions() for kMaxFaceCount faces, because there may be more.
};

// `payload` is a picture with a decoy band. Returns nullopt if the detector fails. Its time does not depend
// on what the picture shows, so the capacity that admission measures holds when faces appear.
[[nodiscard]] std::optional<Regions> find_regions(Detector& detector, ByteView payload);

struct PersonMatch : FaceDescription, FaceMatch {
  float similarity = 1;  // FaceModel::compute_similarity() of `distance`.
};

struct Recognition {
  // For each registered person who has not expired, the only candidate that matches.
  std::vector<PersonMatch> matches;
  // The faces of all candidates, by resembles_anyone().
  std::vector<Box> similar_faces;
  std::vector<Box> dissimilar_faces;
};

// `model` computed the embeddings. Only a relay calls it, because workers have no reference.
[[nodiscard]] Recognition match_persons(const FaceModel& model, std::span<const FaceDescription> candidates,
                                        std::string_view reference,
                                        std::chrono::system_clock::time_point now);
[[nodiscard]] bool is_outline_on_face(const FaceDescription& candidate);
// False if the face in `scene` is too small or too blurred to tell people apart, or `outline` is implausible.
[[nodiscard]] bool is_face_identifiable(const FaceModel& model, const Box& outline, const PictureView& scene);
// The creator among match_persons(), if is_face_identifiable().
[[nodiscard]] std::optional<PersonMatch> identify_creator(const FaceModel& model, const Regions& regions,
                                                          std::string_view reference,
                                                          const PictureView& scene);

[[nodiscard]] std::string encode_regions(const Regions& regions);

// Returns nullopt if `bytes` is malformed, a box is empty, or a candidate's outline is not on one of the
// faces.
[[nodiscard]] std::optional<Regions> decode_regions(ByteView bytes, std::size_t embedding_length);

// Returns the index of a box that has about the position and size of `face` and whose head box contains it.
[[nodiscard]] std::optional<std::size_t> find_covering_face(const Regions& regions, const Box& face);

}  // namespace privacy_relay
