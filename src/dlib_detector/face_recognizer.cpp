#include "dlib_detector/face_recognizer.h"

#include <dlib/dnn.h>
#include <dlib/image_processing/shape_predictor.h>
#include <libyuv/convert_argb.h>

#include "dlib_detector/luma_image.h"

// OpenBLAS's cblas.h conflicts with the declarations in dlib's headers.
extern "C" void openblas_set_num_threads(int thread_count);

namespace privacy_relay {
namespace {

constexpr int kChipSide = 150;
constexpr double kChipPadding = 0.25;

// The layers of dlib_face_recognition_resnet_model_v1.dat. Each is written from its output to its input.
template <int FilterCount, int Stride, typename Input>
using Convolution = dlib::affine<dlib::con<FilterCount, 3, 3, Stride, Stride, Input>>;
template <int FilterCount, int Stride, typename Input>
using Branch = Convolution<FilterCount, 1, dlib::relu<Convolution<FilterCount, Stride, dlib::tag1<Input>>>>;
template <int FilterCount, typename Input>
using Keep = dlib::relu<dlib::add_prev1<Branch<FilterCount, 1, Input>>>;
template <int FilterCount, typename Input>
using Halve = dlib::relu<
    dlib::add_prev2<dlib::avg_pool<2, 2, 2, 2, dlib::skip1<dlib::tag2<Branch<FilterCount, 2, Input>>>>>>;

using Stem = dlib::max_pool<
    3, 3, 2, 2, dlib::relu<dlib::affine<dlib::con<32, 7, 7, 2, 2, dlib::input_rgb_image_sized<kChipSide>>>>>;
using Stage32 = Keep<32, Keep<32, Keep<32, Stem>>>;
using Stage64 = Keep<64, Keep<64, Keep<64, Halve<64, Stage32>>>>;
using Stage128 = Keep<128, Keep<128, Halve<128, Stage64>>>;
using Stage256 = Halve<256, Keep<256, Keep<256, Halve<256, Stage128>>>>;
using Network = dlib::loss_metric<
    dlib::fc_no_bias<FaceRecognizer::kEmbeddingLength, dlib::avg_pool_everything<Stage256>>>;

// Landmarks 0 and 2 are the outer corners of the eyes, and 4 is the base of the nose. The ellipse reaches
// from the forehead to the chin and stays inside the cheeks, so that it excludes a person behind this one.
PrivacyRelayBox compute_outline(const dlib::full_object_detection& landmarks) {
  const dlib::dpoint eye_center = dlib::dpoint(landmarks.part(0) + landmarks.part(2)) / 2;
  const double eye_span = dlib::dpoint(landmarks.part(0) - landmarks.part(2)).length();
  const dlib::dpoint center = eye_center + (dlib::dpoint(landmarks.part(4)) - eye_center) * 0.5;
  const double width = 1.45 * eye_span;
  const double height = 2.0 * eye_span;
  const auto round = [](double value) { return static_cast<std::int32_t>(std::lround(value)); };
  return {round(center.x() - width / 2), round(center.y() - height / 2), round(width), round(height)};
}

}  // namespace

struct FaceRecognizer::Models {
  dlib::shape_predictor landmark_predictor;
  Network network;
};

FaceRecognizer::FaceRecognizer(const std::filesystem::path& model_directory)
    : models_(std::make_unique<Models>()) {
  // A worker runs one frame in each slot. More BLAS threads would compete with the other slots.
  openblas_set_num_threads(1);
  dlib::deserialize(model_directory / "shape_predictor_5_face_landmarks.dat") >> models_->landmark_predictor;
  dlib::deserialize(model_directory / "dlib_face_recognition_resnet_model_v1.dat") >> models_->network;
}

FaceRecognizer::~FaceRecognizer() = default;

PrivacyRelayBox FaceRecognizer::compute_embedding(PrivacyRelayPicture picture, PrivacyRelayBox box,
                                                  float* embedding) {
  const dlib::full_object_detection landmarks = models_->landmark_predictor(
      copy_luma_image(picture),
      dlib::rectangle(box.left, box.top, box.left + box.width - 1, box.top + box.height - 1));
  dlib::matrix<dlib::rgb_pixel> color_image(picture.height, picture.width);
  libyuv::H420ToRAW(picture.y, picture.width, picture.u, picture.width / 2, picture.v, picture.width / 2,
                    &color_image(0, 0).red, picture.width * 3, picture.width, picture.height);
  dlib::matrix<dlib::rgb_pixel> chip;
  dlib::extract_image_chip(color_image, dlib::get_face_chip_details(landmarks, kChipSide, kChipPadding),
                           chip);
  const dlib::matrix<float, 0, 1>& output = models_->network(chip);
  std::copy_n(output.begin(), kEmbeddingLength, embedding);
  return compute_outline(landmarks);
}

}  // namespace privacy_relay
