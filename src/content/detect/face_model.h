#pragma once

#include <optional>
#include <string>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay {

using Embedding = std::vector<float>;

// What a detector's models are, and how their embeddings are stored and compared.
struct FaceModel {
  std::string version_name;
  std::size_t embedding_length = 0;  // 0 if it cannot recognize faces.
  float match_distance = 0;

  // The low 64 bits of the XXH3-128 of version_name + " regions/2". The suffix names the encoding of results.
  [[nodiscard]] TransformVersion get_version() const;

  // False if a length is not embedding_length or is 0, or if a value is not finite.
  [[nodiscard]] bool is_same_person(const Embedding& first, const Embedding& second) const;

  // A reference face is "EMB1" | u64 hash | f32 values, little-endian. The hash is that of version_name up to
  // its first "+", so detectors with the same recognition model share reference faces.
  [[nodiscard]] std::string encode_reference(const Embedding& embedding) const;
  // Returns nullopt unless `reference` holds an embedding of this model.
  [[nodiscard]] std::optional<Embedding> decode_reference(std::string_view reference) const;
};

}  // namespace privacy_relay
