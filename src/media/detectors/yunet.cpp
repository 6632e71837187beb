#include "media/detectors/yunet.h"

#include <numbers>

namespace privacy_relay {
namespace {

// YuNet's usual threshold is 0.6 or more. Here a miss is a leak, and a false detection only covers some
// scenery. Small faces have the lowest scores and the smallest covers, so the threshold rises with the
// stride. journal/real-footage.md has the measurements of these constants.
constexpr std::array<std::pair<int, double>, 3> kMinScoreByStride = {{{8, 0.1}, {16, 0.2}, {32, 0.3}}};
// Narrower boxes with a low score are mostly texture, and would fill the list of faces in a crowd.
constexpr double kMinLowScoreWidth = 12;
// A box with a lower score that lies mostly inside a better one shows a part of that face.
constexpr double kMinNestedScore = 0.6;
constexpr double kMinReducedScore = 0.7;
constexpr double kMinUprightScore = 0.8;
constexpr double kMinSharedFraction = 0.05;
constexpr double kRollStep = std::numbers::pi / 6;
constexpr double kMaxOverlap = 0.3;
constexpr std::size_t kMaxNetworkCount = 24;

// Non-maximum suppression.
std::vector<PrivacyRelayBox> select_boxes(std::vector<Detection> detections) {
  std::ranges::stable_sort(detections, std::greater(), &Detection::score);
  std::vector<PrivacyRelayBox> boxes;
  while (!detections.empty()) {
    const dlib::drectangle best = detections.front().box;
    detections.erase(detections.begin());
    std::erase_if(detections, [&](const Detection& other) {
      const double shared_area = best.intersect(other.box).area();
      return shared_area > kMaxOverlap * (best.area() + other.box.area() - shared_area) ||
             (other.score < kMinNestedScore && shared_area > other.box.area() / 2);
    });
    boxes.push_back(to_plugin_box(best));
  }
  return boxes;
}

}  // namespace

// The model misses faces that fill the picture or are strongly tilted, so it also reads reduced, rotated
// copies.
std::vector<PrivacyRelayBox> Yunet::detect_faces(PrivacyRelayPicture picture) {
  constexpr int kReduction = 8;
  const ColorImage image = convert_to_rgb(picture);
  std::vector<Detection> detections = run_model(image);
  ColorImage reduced(std::max(2L, image.nr() / kReduction + 1), std::max(2L, image.nc() / kReduction + 1));
  dlib::resize_image(image, reduced);
  for (const double angle : {-kRollStep * 2, 0.0, kRollStep * 2}) {
    const dlib::drectangle bounds = dlib::get_rect(reduced);
    const double width = bounds.width() * std::cos(angle) + bounds.height() * std::abs(std::sin(angle));
    const double height = bounds.height() * std::cos(angle) + bounds.width() * std::abs(std::sin(angle));
    const dlib::chip_details area(dlib::centered_drect(bounds, width, height),
                                  dlib::chip_dims(std::lround(height), std::lround(width)), angle);
    const dlib::point_transform_affine map_to_reduced = dlib::inv(dlib::get_mapping_to_chip(area));
    for (const auto& [box, score, roll, landmarks] : run_model(sample_area(reduced, area))) {
      const double side = std::max(box.width(), box.height()) * kReduction;
      const dlib::drectangle face =
          dlib::centered_drect(map_to_reduced(dlib::dcenter(box)) * kReduction, side, side);
      // A copy also yields oversized boxes around upright faces, which would cover the creator.
      const auto is_same_face = [&](const Detection& other) {
        return other.score >= kMinUprightScore &&
               face.intersect(other.box).area() > kMinSharedFraction * face.area();
      };
      // The lower score gives precedence to the more accurate box from the full picture.
      if (score >= kMinReducedScore && std::ranges::none_of(detections, is_same_face)) {
        detections.push_back({face, score / 2});
      }
    }
  }
  return select_boxes(std::move(detections));
}

// YuNet's landmarks are accurate only for a nearly upright face, which also gets the highest score.
Detection Yunet::detect_central_face(const ColorImage& image, const dlib::drectangle& area) {
  constexpr int kSide = 64;
  Detection best;
  for (int step = -2; step <= 2; ++step) {
    const Detection face =
        detect_central_face(image, {area, dlib::chip_dims(kSide, kSide), step * kRollStep});
    best = face.score > best.score ? face : best;
  }
  return best;
}

Detection Yunet::detect_central_face(const ColorImage& image, const dlib::chip_details& area) {
  const ColorImage copy = sample_area(image, area);
  Detection best;
  for (const Detection& face : run_model(copy)) {
    const double offset = (dlib::dcenter(face.box) - dlib::dcenter(dlib::get_rect(copy))).length();
    if (face.score > best.score && offset < static_cast<double>(area.cols) / 8) {
      best = {.score = face.score, .roll = area.angle + face.roll};
      std::ranges::transform(face.landmarks, best.landmarks.begin(),
                             dlib::inv(dlib::get_mapping_to_chip(area)));
    }
  }
  return best;
}

Network& Yunet::get_network(const ColorImage& image) {
  const auto round_up = [](std::int64_t side) {
    constexpr int kMaxStride = kMinScoreByStride.back().first;
    return static_cast<int>(side + kMaxStride - 1) / kMaxStride * kMaxStride;
  };
  const std::pair size(round_up(image.nc()), round_up(image.nr()));
  if (networks_.size() == kMaxNetworkCount && !networks_.contains(size)) {
    networks_.clear();
  }
  return networks_.try_emplace(size, model_.layers, size.first, size.second).first->second;
}

std::vector<Detection> Yunet::run_model(const ColorImage& image) {
  Network& network = get_network(image);
  const Tensor& input = network.get_tensor(0);
  std::ranges::fill(input.get_values(), 0.0F);
  for (int y = 0; y < image.nr(); ++y) {
    float* value = input.get_channels(0, y).data();
    for (const dlib::rgb_pixel& pixel : std::span(&image(y, 0), image.nc())) {
      *value++ = pixel.blue;
      *value++ = pixel.green;
      *value++ = pixel.red;
    }
  }
  network.run();
  std::vector<Detection> detections;
  for (const auto& [stride, min_score] : kMinScoreByStride) {
    append_detections(network, stride, min_score, detections);
  }
  return detections;
}

// Each cell of the output predicts one face, in units of `stride` pixels relative to that cell.
void Yunet::append_detections(const Network& network, int stride, double min_score,
                              std::vector<Detection>& detections) const {
  const auto get_output = [&](const std::string& prefix) {
    return network.get_tensor(model_.tensor_indices.at(prefix + std::to_string(stride)));
  };
  const Tensor classes = get_output("cls_");
  const Tensor objects = get_output("obj_");
  const Tensor boxes = get_output("bbox_");
  const Tensor landmarks = get_output("kps_");
  for (int y = 0; y < classes.height; ++y) {
    for (int x = 0; x < classes.width; ++x) {
      const double score = 1 / std::sqrt((1 + std::exp(-classes.get_channels(x, y)[0])) *
                                         (1 + std::exp(-objects.get_channels(x, y)[0])));
      const std::span<float> box = boxes.get_channels(x, y);
      const double width = std::exp(box[2]) * static_cast<float>(stride);
      if (score >= (width < kMinLowScoreWidth ? kMinScoreByStride.back().second : min_score)) {
        const auto get_point = [&](std::span<float> offsets) {
          return (dlib::dpoint(x, y) + dlib::dpoint(offsets[0], offsets[1])) * stride;
        };
        Detection& face = detections.emplace_back();
        face.box = dlib::centered_drect(get_point(box), width, std::exp(box[3]) * static_cast<float>(stride));
        face.score = score;
        for (std::size_t index = 0; index < face.landmarks.size(); ++index) {
          face.landmarks[index] = get_point(landmarks.get_channels(x, y).subspan(2 * index));
        }
        const dlib::dpoint eye_line = face.landmarks[1] - face.landmarks[0];
        face.roll = std::atan2(eye_line.y(), eye_line.x());
      }
    }
  }
}

}  // namespace privacy_relay
