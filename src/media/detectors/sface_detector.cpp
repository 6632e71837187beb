// A detector plugin with YuNet and the recognition model SFace.
#include <libyuv/scale.h>

#include <numeric>

#include "content/detect/builtin_models.h"
#include "media/detectors/onnx_graph.h"
#include "media/detectors/sface_mean.h"
#include "media/detectors/sface_model.h"
#include "media/detectors/yunet.h"
#include "media/inference/plugin_adapter.h"

namespace privacy_relay {
namespace {

// A larger face is reduced to this size first, because sample_area() has no low-pass filter.
constexpr double kMaxFaceSide = 112;
// Of the upright copy in which YuNet finds the landmarks. The face has half of it.
constexpr int kLandmarkCopySide = 128;

// The part of a picture around one face.
struct FaceCrop {
  ColorImage image;
  dlib::point_transform_affine map_to_picture;
  dlib::drectangle search_area;  // In `image`.
};

FaceCrop crop_face(PrivacyRelayPicture picture, PrivacyRelayBox box) {
  const double side = std::sqrt(1.0 * box.width * box.height);
  const dlib::dpoint center(box.left + box.width / 2.0, box.top + box.height / 2.0);
  // Returns the even start and length of the range that any rotation of the search area lies in.
  const auto get_range = [side](double middle, int limit) {
    const int start = static_cast<int>(std::clamp(middle - 1.5 * side, 0.0, limit - 2.0)) / 2 * 2;
    const int end = static_cast<int>(std::clamp(middle + 1.5 * side, start + 2.0, 1.0 * limit)) / 2 * 2;
    return std::pair(start, end - start);
  };
  const auto [left, width] = get_range(center.x(), picture.width);
  const auto [top, height] = get_range(center.y(), picture.height);
  const double factor = std::min(1.0, kMaxFaceSide / side);
  const auto scale_side = [factor](int length) {
    return std::max(2, static_cast<int>(length * factor) / 2 * 2);
  };
  const int crop_width = scale_side(width);
  const int crop_height = scale_side(height);
  const std::ptrdiff_t luma_bytes = std::ptrdiff_t{crop_width} * crop_height;
  std::vector<std::uint8_t> samples(luma_bytes * 3 / 2);
  std::uint8_t* const u = samples.data() + luma_bytes;
  std::uint8_t* const v = u + luma_bytes / 4;
  const int chroma_offset = top / 2 * (picture.width / 2) + left / 2;
  libyuv::I420Scale(picture.y + std::ptrdiff_t{top} * picture.width + left, picture.width,
                    picture.u + chroma_offset, picture.width / 2, picture.v + chroma_offset,
                    picture.width / 2, width, height, samples.data(), crop_width, u, crop_width / 2, v,
                    crop_width / 2, crop_width, crop_height, libyuv::kFilterBox);
  const dlib::matrix<double, 2, 2> scale = {1.0 * width / crop_width, 0.0, 0.0, 1.0 * height / crop_height};
  const dlib::point_transform_affine map_to_picture(scale, dlib::dpoint(left, top));
  return {convert_to_rgb({samples.data(), u, v, crop_width, crop_height}), map_to_picture,
          dlib::centered_drect(dlib::inv(map_to_picture)(center), 2 * side * factor, 2 * side * factor)};
}

// The ellipse reaches from the forehead to the chin and stays inside the cheeks, so that it excludes a person
// behind this one.
PrivacyRelayBox compute_outline(const Landmarks& landmarks) {
  const dlib::dpoint eye_center = (landmarks[0] + landmarks[1]) / 2;
  const dlib::dpoint eye_line = landmarks[1] - landmarks[0];
  const dlib::dpoint center = eye_center + ((landmarks[3] + landmarks[4]) / 2 - eye_center) * 0.35;
  return to_plugin_box(dlib::centered_drect(center, std::hypot(2.0 * eye_line.x(), 2.8 * eye_line.y()),
                                            std::hypot(2.8 * eye_line.x(), 2.0 * eye_line.y())));
}

// Maps the model's input to the image, so that `landmarks` are nearest to their positions in its training
// data.
dlib::point_transform_affine find_alignment(const Landmarks& landmarks) {
  const std::vector<dlib::dpoint> trained_positions = {
      {38.2946, 51.6963}, {73.5318, 51.5014}, {56.0252, 71.7366}, {41.5493, 92.3655}, {70.7299, 92.2041}};
  return dlib::inv(
      dlib::find_similarity_transform(std::vector(landmarks.begin(), landmarks.end()), trained_positions));
}

// Raises the contrast of a dim or hazy face to that of a press photograph, as in the models' training data.
void raise_contrast(ColorImage& image, const dlib::rectangle& face) {
  constexpr double kDeviation = 55;
  constexpr double kMaxGain = 6;
  const dlib::rectangle visible = face.intersect(dlib::get_rect(image));
  if (visible.area() < 2) {
    return;
  }
  dlib::running_stats<double> brightness;
  for (auto y = visible.top(); y <= visible.bottom(); ++y) {
    for (const dlib::rgb_pixel& pixel : std::span(&image(y, visible.left()), visible.width())) {
      brightness.add((pixel.red + pixel.green + pixel.blue) / 3.0);
    }
  }
  const double gain = std::clamp(kDeviation / std::max(brightness.stddev(), 1.0), 1.0, kMaxGain);
  // The mean moves to mid-gray as the gain grows, so a face with enough contrast is unchanged.
  const double mean = 128 + (brightness.mean() - 128) / (gain * gain);
  std::array<std::uint8_t, 256> levels{};
  for (std::size_t level = 0; level < levels.size(); ++level) {
    levels[level] = static_cast<std::uint8_t>(
        std::clamp(std::round(mean + (static_cast<double>(level) - brightness.mean()) * gain), 0.0, 255.0));
  }
  for (dlib::rgb_pixel& pixel : image) {
    pixel = {levels[pixel.red], levels[pixel.green], levels[pixel.blue]};
  }
}

void normalize_values(std::span<float> values) {
  const float norm = std::sqrt(std::inner_product(values.begin(), values.end(), values.begin(), 0.0F));
  std::ranges::transform(values, values.begin(), [norm](float value) { return value / norm; });
}

class SfaceDetector {
 public:
  SfaceDetector(const std::filesystem::path& model_directory, PrivacyRelayModelInfo& info)
      : yunet_(model_directory),
        model_(share_model<read_sface_model>(model_directory)),
        network_(*model_, kSfaceInputSide, kSfaceInputSide) {
    info = kSfaceModelInfo;
  }

  std::vector<PrivacyRelayBox> detect_faces(PrivacyRelayPicture picture) {
    return yunet_.detect_faces(picture);
  }

  PrivacyRelayBox compute_embedding(PrivacyRelayPicture picture, PrivacyRelayBox box, float* embedding) {
    FaceCrop crop = crop_face(picture, box);
    const dlib::point_transform_affine map_to_crop = dlib::inv(crop.map_to_picture);
    raise_contrast(
        crop.image,
        dlib::rectangle(dlib::point(map_to_crop(dlib::dpoint(box.left, box.top))),
                        dlib::point(map_to_crop(dlib::dpoint(box.left + box.width, box.top + box.height)))));
    const Detection coarse = yunet_.detect_central_face(crop.image, crop.search_area);
    // Most scenes have a low-scoring false box, which would otherwise take as long as the creator's face.
    if (coarse.score < kMinRecognitionScore) {
      return {};
    }
    Detection face = yunet_.detect_central_face(
        crop.image, {crop.search_area, dlib::chip_dims(kLandmarkCopySide, kLandmarkCopySide), coarse.roll});
    if (face.score == 0) {
      return {};
    }
    run_network(sample_image(crop.image, find_alignment(face.landmarks), {kSfaceInputSide, kSfaceInputSide}),
                embedding);
    std::ranges::transform(face.landmarks, face.landmarks.begin(), crop.map_to_picture);
    return compute_outline(face.landmarks);
  }

 private:
  void run_network(const ColorImage& aligned_face, float* embedding) {
    network_.run(view_bytes(aligned_face), kSfaceInputSide);
    const std::span output(embedding, kSfaceMeanThousandths.size());
    std::ranges::copy(network_.get_output_row(model_->get_last_tensor(), 0), output.begin());
    normalize_values(output);
    std::ranges::transform(output, kSfaceMeanThousandths, output.begin(),
                           [](float value, float mean) { return value - mean / 1000; });
    normalize_values(output);
  }

  Yunet yunet_;
  std::shared_ptr<const PackedModel> model_;
  StreamedNetwork network_;
};

}  // namespace
}  // namespace privacy_relay

const PrivacyRelayDetector* privacy_relay_get_detector() {
  return &privacy_relay::PluginAdapter<privacy_relay::SfaceDetector>::kDetector;
}
