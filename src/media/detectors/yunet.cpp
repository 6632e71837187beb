#include "media/detectors/yunet.h"

#include <cstring>
#include <numbers>

#include "media/detectors/onnx_graph.h"

namespace privacy_relay {
namespace {

// YuNet's usual threshold is 0.6 or more. Here a miss is a leak, and a false detection only covers some
// scenery. Small faces have the lowest scores and the smallest covers, so the threshold rises with the
// stride. journal/real-footage.md has the measurements of these constants.
constexpr std::array<double, kYunetStrides.size()> kMinScoreByStride = {0.1, 0.2, 0.3};
// If a cell has a lower logit, its score is below all of those.
constexpr float kMinLogit = -4.6F;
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

void append_detection(const YunetCell& cell, const dlib::dpoint& position, std::size_t stride_index,
                      std::vector<Detection>& detections) {
  const double stride = kYunetStrides[stride_index];
  const double score = 1 / std::sqrt((1 + std::exp(-cell.class_logit)) * (1 + std::exp(-cell.object_logit)));
  const double width = std::exp(cell.log_size[0]) * stride;
  if (score < (width < kMinLowScoreWidth ? kMinScoreByStride.back() : kMinScoreByStride[stride_index])) {
    return;
  }
  const auto get_point = [&](const std::array<float, 2>& offsets) {
    return (position + dlib::dpoint(offsets[0], offsets[1])) * stride;
  };
  Detection& face = detections.emplace_back();
  face.box = dlib::centered_drect(get_point(cell.center), width, std::exp(cell.log_size[1]) * stride);
  face.score = score;
  std::ranges::transform(cell.landmarks, face.landmarks.begin(), get_point);
  const dlib::dpoint eye_line = face.landmarks[1] - face.landmarks[0];
  face.roll = std::atan2(eye_line.y(), eye_line.x());
}

}  // namespace

Yunet::Yunet(const std::filesystem::path& model_directory)
    : model_(share_model<read_yunet_model>(model_directory)) {}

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

StreamedNetwork& Yunet::get_network(const ColorImage& image) {
  const auto round_up = [](std::int64_t side) {
    constexpr int kMaxStride = kYunetStrides.back();
    return static_cast<int>(side + kMaxStride - 1) / kMaxStride * kMaxStride;
  };
  const std::pair size(round_up(image.nc()), round_up(image.nr()));
  if (networks_.size() == kMaxNetworkCount && !networks_.contains(size)) {
    networks_.clear();
  }
  return networks_.try_emplace(size, model_->network, size.first, size.second).first->second;
}

std::vector<Detection> Yunet::run_model(const ColorImage& image) {
  StreamedNetwork& network = get_network(image);
  network.run(view_bytes(image), static_cast<int>(image.nc()));
  std::vector<Detection> detections;
  for (std::size_t index = 0; index < kYunetStrides.size(); ++index) {
    const std::size_t tensor = model_->output_tensors[index];
    for (int y = 0; y < network.get_height(tensor); ++y) {
      const auto row = std::as_bytes(network.get_output_row(tensor, y));
      for (std::size_t x = 0; x < row.size() / sizeof(YunetCell); ++x) {
        YunetCell cell{};
        std::memcpy(&cell, &row[x * sizeof(cell)], sizeof(cell));
        if (std::min(cell.class_logit, cell.object_logit) > kMinLogit) {
          append_detection(cell, {static_cast<double>(x), 1.0 * y}, index, detections);
        }
      }
    }
  }
  return detections;
}

}  // namespace privacy_relay
