// A detector plugin with YuNet, which also finds small, tilted and profile faces, and dlib's recognition.
#include <dlib/image_transforms.h>

#include <numbers>

#include "media/detectors/yunet_model.h"
#include "media/inference/face_recognizer.h"
#include "media/inference/plugin_adapter.h"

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
// A box gets an outline only if its face has this score when it is upright and of a fixed size.
constexpr double kMinRecognitionScore = 0.75;
constexpr double kRollStep = std::numbers::pi / 6;
constexpr double kMaxOverlap = 0.3;
constexpr std::size_t kMaxNetworkCount = 24;

struct Detection {
  dlib::drectangle box;
  double score = 0;
  double roll = 0;  // Clockwise, in radians.
};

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

class YunetDetector {
 public:
  YunetDetector(const std::filesystem::path& model_directory, PrivacyRelayModelInfo& info)
      : model_(read_yunet_model(model_directory / "yunet_n_dynamic.onnx")), recognizer_(model_directory) {
    // Faces that were registered with the dlib detector stay valid.
    info = {"dlib-hog-resnet/1+yunet/1", kResnetEmbeddingLength, FaceRecognizer::kMatchDistance};
  }

  // The model misses faces that fill the picture or are strongly tilted, so it also reads reduced, rotated
  // copies.
  std::vector<PrivacyRelayBox> detect_faces(PrivacyRelayPicture picture) {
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
      for (const auto& [box, score, roll] : run_model(sample_area(reduced, area))) {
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

  PrivacyRelayBox compute_embedding(PrivacyRelayPicture picture, PrivacyRelayBox box, float* embedding) {
    const ColorImage image = convert_to_rgb(picture);
    const double side = std::sqrt(box.width * box.height);
    const dlib::dpoint center(box.left + box.width / 2.0, box.top + box.height / 2.0);
    const Detection face = detect_central_face(image, dlib::centered_drect(center, 2 * side, 2 * side));
    // YuNet's box includes the forehead, and the recognizer's does not.
    const dlib::dpoint offset = dlib::dpoint(-std::sin(face.roll), std::cos(face.roll)) * (0.08 * side);
    const PrivacyRelayBox outline = recognizer_.compute_embedding(
        image, dlib::centered_drect(center + offset, side, side), face.roll, embedding);
    return face.score >= kMinRecognitionScore ? outline : PrivacyRelayBox{};
  }

 private:
  // YuNet's landmarks are accurate only for a nearly upright face, which also gets the highest score.
  Detection detect_central_face(const ColorImage& image, const dlib::drectangle& area) {
    constexpr int kSide = 64;
    Detection best;
    for (int step = -2; step <= 2; ++step) {
      const double angle = step * kRollStep;
      const ColorImage rotated = sample_area(image, {area, dlib::chip_dims(kSide, kSide), angle});
      for (const auto& [box, score, roll] : run_model(rotated)) {
        if (score > best.score &&
            (dlib::dcenter(box) - dlib::dcenter(dlib::get_rect(rotated))).length() < kSide / 8.0) {
          best = {box, score, angle + roll};
        }
      }
    }
    return best;
  }

  Network& get_network(const ColorImage& image) {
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

  std::vector<Detection> run_model(const ColorImage& image) {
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
  void append_detections(const Network& network, int stride, double min_score,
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
          const std::span<float> eyes = landmarks.get_channels(x, y);
          const dlib::dpoint center = (dlib::dpoint(x, y) + dlib::dpoint(box[0], box[1])) * stride;
          detections.push_back(
              {dlib::centered_drect(center, width, std::exp(box[3]) * static_cast<float>(stride)), score,
               std::atan2(eyes[3] - eyes[1], eyes[2] - eyes[0])});
        }
      }
    }
  }

  YunetModel model_;
  FaceRecognizer recognizer_;
  std::map<std::pair<int, int>, Network> networks_;  // By input width and height.
};

}  // namespace
}  // namespace privacy_relay

const PrivacyRelayDetector* privacy_relay_get_detector() {
  return &privacy_relay::PluginAdapter<privacy_relay::YunetDetector>::kDetector;
}
