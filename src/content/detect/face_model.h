#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay {

using Embedding = std::vector<float>;

// Embeddings are comparable only if their models have the same ID.
enum class RecognitionModelId : std::uint64_t {};

// What a detector's models are, and how their embeddings are compared. It needs no model file.
struct FaceModel {
  std::string version_name;
  std::size_t embedding_length = 0;  // 0 if it cannot recognize faces.
  float match_distance = 0;

  // The low 64 bits of the XXH3-128 of version_name + " regions/2". The suffix names the encoding of results.
  [[nodiscard]] TransformVersion get_version() const;
  // The same hash of version_name up to its first "+", so detectors can share a recognition model.
  [[nodiscard]] RecognitionModelId get_id() const;

  // True for SFace, where the mean direction of several embeddings has less noise than any of them. In other
  // models, a mean can be closer to every stranger.
  [[nodiscard]] bool compares_directions() const;

  // The distance of `face` from the person of the embeddings `enrolled`. It is infinite if that is empty, or
  // if a length is wrong or is 0. It is not finite if a value is not. If compares_directions(), each of
  // `enrolled` may join several views of embedding_length, as from Detector::enroll_face(). The nearest
  // counts.
  [[nodiscard]] float compute_distance(const Embedding& face, std::span<const Embedding> enrolled) const;

  // A person with `photograph_count` embeddings matches below this distance.
  [[nodiscard]] float get_match_distance(std::size_t photograph_count) const;

  // 1 for equal embeddings, and about 0 for those of unrelated people. For SFace it is their cosine.
  [[nodiscard]] float compute_similarity(float distance) const;

  // Returns the indices of two embeddings that are too far apart for photographs of one person.
  [[nodiscard]] std::optional<std::pair<std::size_t, std::size_t>> find_different_persons(
      std::span<const Embedding> embeddings) const;

  // Returns the model with `id`: this one or a built-in one. Otherwise nullptr.
  [[nodiscard]] const FaceModel* find_model(RecognitionModelId id) const;
};

// Requires at least one embedding, and equal lengths. The result has a norm of 1.
[[nodiscard]] Embedding compute_mean_direction(std::span<const Embedding> embeddings);

[[nodiscard]] const FaceModel& get_sface_model();
[[nodiscard]] const FaceModel& get_dlib_model();

}  // namespace privacy_relay
