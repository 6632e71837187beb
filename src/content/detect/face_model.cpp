#include "content/detect/face_model.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numbers>
#include <numeric>

#include "content/detect/builtin_models.h"
#include "content/frame/frame.h"

namespace privacy_relay {
namespace {

// Further photographs help most where one alone would not match, so their limit exceeds the match distance.
constexpr float kMaxEnrollmentDistanceRatio = 1.22F;
// For very many photographs. A mean with less noise is also closer to relatives.
constexpr float kMaxDistanceReduction = 0.038F;

float compute_euclidean_distance(const Embedding& first, const Embedding& second) {
  const auto square_difference = [](float left, float right) { return (left - right) * (left - right); };
  return std::sqrt(
      std::inner_product(first.begin(), first.end(), second.begin(), 0.0F, std::plus(), square_difference));
}

// Each result has `length` values and a norm of 1.
std::vector<Embedding> split_views(const Embedding& enrolled, std::size_t length) {
  std::vector<Embedding> views;
  for (std::size_t start = 0; start + length <= enrolled.size(); start += length) {
    const Embedding view(&enrolled[start], enrolled.data() + start + length);
    views.push_back(compute_mean_direction({&view, 1}));
  }
  return views;
}

FaceModel to_face_model(const PrivacyRelayModelInfo& info) {
  return {info.version, info.embedding_length, info.match_distance};
}

}  // namespace

TransformVersion FaceModel::get_version() const {
  return TransformVersion{compute_hash(to_bytes(version_name + " regions/2")).low};
}

RecognitionModelId FaceModel::get_id() const {
  return RecognitionModelId{compute_hash(to_bytes(version_name.substr(0, version_name.find('+')))).low};
}

bool FaceModel::compares_directions() const {
  return get_id() == get_sface_model().get_id();
}

float FaceModel::get_match_distance(std::size_t photograph_count) const {
  return match_distance -
         (compares_directions() ? kMaxDistanceReduction * (1 - 1 / static_cast<float>(photograph_count)) : 0);
}

float FaceModel::compute_distance(const Embedding& face, std::span<const Embedding> enrolled) const {
  const auto has_length = [&](const Embedding& embedding) {
    return embedding.size() == (compares_directions() ? enrolled.front().size() : embedding_length);
  };
  float distance = std::numeric_limits<float>::infinity();
  if (embedding_length == 0 || enrolled.empty() || face.size() != embedding_length ||
      !std::ranges::all_of(enrolled, has_length) || enrolled.front().size() % embedding_length != 0) {
    return distance;
  }
  std::vector<Embedding> views(enrolled.begin(), enrolled.end());
  if (compares_directions()) {
    views = split_views(compute_mean_direction(enrolled), embedding_length);
  }
  for (const Embedding& view : views) {
    distance = std::min(distance, compute_euclidean_distance(face, view));
  }
  return distance;
}

float FaceModel::compute_similarity(float distance) const {
  const float unrelated_distance = compares_directions() ? std::numbers::sqrt2_v<float> : 2 * match_distance;
  return 1 - distance * distance / (unrelated_distance * unrelated_distance);
}

std::optional<std::pair<std::size_t, std::size_t>> FaceModel::find_different_persons(
    std::span<const Embedding> embeddings) const {
  const auto merge_views = [this](const Embedding& enrolled) {
    return compares_directions() ? compute_mean_direction(split_views(enrolled, embedding_length)) : enrolled;
  };
  for (std::size_t second = 1; second < embeddings.size(); ++second) {
    for (std::size_t first = 0; first < second; ++first) {
      if (compute_euclidean_distance(merge_views(embeddings[first]), merge_views(embeddings[second])) >
          kMaxEnrollmentDistanceRatio * match_distance) {
        return std::pair(first, second);
      }
    }
  }
  return std::nullopt;
}

const FaceModel* FaceModel::find_model(RecognitionModelId id) const {
  for (const FaceModel* model : {this, &get_sface_model(), &get_dlib_model()}) {
    if (model->get_id() == id) {
      return model;
    }
  }
  return nullptr;
}

Embedding compute_mean_direction(std::span<const Embedding> embeddings) {
  Embedding sum(embeddings.front().size());
  for (const Embedding& embedding : embeddings) {
    std::ranges::transform(sum, embedding, sum.begin(), std::plus());
  }
  const float norm = std::sqrt(std::inner_product(sum.begin(), sum.end(), sum.begin(), 0.0F));
  for (float& value : sum) {
    value /= norm;
  }
  return sum;
}

const FaceModel& get_sface_model() {
  static const FaceModel kModel = to_face_model(kSfaceModelInfo);
  return kModel;
}

const FaceModel& get_dlib_model() {
  static const FaceModel kModel = to_face_model(kDlibModelInfo);
  return kModel;
}

}  // namespace privacy_relay
