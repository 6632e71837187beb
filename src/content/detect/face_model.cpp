#include "content/detect/face_model.h"

#include <cstring>
#include <functional>
#include <numeric>

#include "content/frame/frame.h"

namespace privacy_relay {

TransformVersion FaceModel::get_version() const {
  return TransformVersion{compute_hash(to_bytes(version_name + " regions/2")).low};
}

bool FaceModel::is_same_person(const Embedding& first, const Embedding& second) const {
  const auto square_difference = [](float left, float right) { return (left - right) * (left - right); };
  return embedding_length > 0 && first.size() == embedding_length && second.size() == embedding_length &&
         std::inner_product(first.begin(), first.end(), second.begin(), 0.0F, std::plus(),
                            square_difference) < match_distance * match_distance;
}

std::string FaceModel::encode_reference(const Embedding& embedding) const {
  const std::uint64_t version = compute_hash(to_bytes(version_name.substr(0, version_name.find('+')))).low;
  return std::string("EMB1")
      .append(reinterpret_cast<const char*>(&version), sizeof(version))
      .append(reinterpret_cast<const char*>(embedding.data()), embedding.size() * sizeof(float));
}

std::optional<Embedding> FaceModel::decode_reference(std::string_view reference) const {
  const std::string prefix = encode_reference({});
  const std::size_t value_bytes = embedding_length * sizeof(float);
  if (embedding_length == 0 || !reference.starts_with(prefix) ||
      reference.size() != prefix.size() + value_bytes) {
    return std::nullopt;
  }
  Embedding embedding(embedding_length);
  std::memcpy(embedding.data(), &reference[prefix.size()], value_bytes);
  return embedding;
}

}  // namespace privacy_relay
