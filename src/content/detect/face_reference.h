// The registered faces of one creator, and matching against them. Nothing here needs a model file.
#pragma once

#include <chrono>

#include "content/detect/face_model.h"

namespace privacy_relay {

inline constexpr std::size_t kMaxPhotographCount = 5;

struct RegisteredPerson {
  std::string guest_id;  // Empty for the creator.
  std::optional<std::chrono::sys_seconds> expiry;
  std::vector<Embedding> embeddings;  // One for each photograph.

  bool operator==(const RegisteredPerson&) const = default;
};

struct FaceReference {
  RecognitionModelId model_id{};
  std::vector<RegisteredPerson> persons;

  bool operator==(const FaceReference&) const = default;
};

// One photograph of only the creator is "EMB1" | u64 model_id | f32 values, little-endian, which every
// release reads. Anything else has the format of face_reference.proto.
[[nodiscard]] std::string encode_reference(const FaceReference& reference);
// For a creator without guests.
[[nodiscard]] std::string encode_reference(const FaceModel& model, std::vector<Embedding> embeddings);
// Returns nullopt if `bytes` is malformed, or a person has no embedding or more than kMaxPhotographCount.
[[nodiscard]] std::optional<FaceReference> decode_reference(std::string_view bytes);

struct FaceMatch {
  std::string guest_id;  // Empty for the creator.
  float distance = 0;
};

// Returns the nearest person of `reference` within the match distance, unless that person has expired at
// `now`. `model` computed `face`, and nobody matches unless it is the model of `reference`.
[[nodiscard]] std::optional<FaceMatch> match_face(const FaceModel& model, const Embedding& face,
                                                  const FaceReference& reference,
                                                  std::chrono::system_clock::time_point now);

// False if `face` is so far from every person of `reference` that no change of pose or light explains it.
[[nodiscard]] bool resembles_anyone(const FaceModel& model, const Embedding& face,
                                    const FaceReference& reference);

}  // namespace privacy_relay
