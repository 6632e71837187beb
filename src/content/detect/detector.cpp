#include "content/detect/detector.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <bit>
#include <cstdlib>

#include "content/detect/enrollment_error.h"
#include "content/detect/face_quality.h"
#include "content/detect/main_face.h"
#include "content/picture/drawing.h"
#include "foundation/base/component_path.h"

namespace privacy_relay {
namespace {

constexpr int kEnrollmentDetectionHeight = 360;
constexpr int kDistantFaceWidth = 22;

// OpenBLAS and OpenMP read these when they are loaded, and otherwise start a thread for each core. A detector
// has one core. It runs before main(), because setenv() is not thread-safe.
[[gnu::constructor]] void limit_numeric_library_threads() {
  for (const char* name : {"OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS"}) {
    setenv(name, "1", /*replace=*/0);  // NOLINT(concurrency-mt-unsafe)
  }
}

// dlib selects its vector instructions at compile time, so it is built twice.
std::string_view get_dlib_file_name() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) {
    return "dlib_detector_avx2.so";
  }
#endif
  return "dlib_detector.so";
}

std::string get_plugin_path(const std::string& name) {
  if (name == "dlib") {
    return get_component_path(get_dlib_file_name()).string();
  }
  if (name == "sface" || name == "yunet") {
    return get_component_path(name + "_detector.so").string();
  }
  // dlopen() would search the library path for a name without a slash.
  if (name.find('/') == std::string::npos) {
    throw std::runtime_error(fmt::format(
        R"({:?} cannot process pictures: expected "sface", "yunet", "dlib" or the path of a detector plugin)",
        name));
  }
  return name;
}

void mirror_picture(const PictureView& source, const MutablePictureView& destination) {
  for (std::size_t index = 0; index < source.planes.size(); ++index) {
    for (int y = 0; y < source.planes[index].height; ++y) {
      std::ranges::reverse_copy(source.planes[index].get_row(y),
                                destination.planes[index].get_row(y).begin());
    }
  }
}

PrivacyRelayPicture to_plugin_picture(ByteView picture) {
  const auto [y, u, v] = view_picture(picture).planes;
  return {y.data, u.data, v.data, y.width, y.height};
}

}  // namespace

const PrivacyRelayDetector& Detector::load_plugin(const std::string& name) {
  const std::string path = get_plugin_path(name);
  void* library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* symbol = library != nullptr ? dlsym(library, "privacy_relay_get_detector") : nullptr;
  if (symbol == nullptr) {
    throw std::runtime_error(fmt::format("cannot load the detector plugin: {}", dlerror()));
  }
  const PrivacyRelayDetector* plugin = reinterpret_cast<decltype(&privacy_relay_get_detector)>(symbol)();
  if (plugin == nullptr) {
    throw std::runtime_error(fmt::format("privacy_relay_get_detector() of {} returned NULL", path));
  }
  return *plugin;
}

Detector::Detector(const PrivacyRelayDetector& plugin, const std::filesystem::path& model_directory)
    : plugin_(&plugin), instance_(nullptr, plugin.destroy_instance), model_directory_(model_directory) {
  if (plugin.abi_version != PRIVACY_RELAY_DETECTOR_ABI_VERSION) {
    throw std::runtime_error(fmt::format("the detector plugin has abi_version {}, expected {}",
                                         plugin.abi_version, int{PRIVACY_RELAY_DETECTOR_ABI_VERSION}));
  }
  if (plugin.create_instance == nullptr || plugin.destroy_instance == nullptr ||
      plugin.detect_faces == nullptr) {
    throw std::runtime_error("the detector plugin lacks create_instance, destroy_instance or detect_faces");
  }
  PrivacyRelayModelInfo info{};
  std::array<char, 512> error{};
  instance_.reset(plugin.create_instance(model_directory.c_str(), &info, error.data(), error.size() - 1));
  if (!instance_) {
    throw std::runtime_error(
        fmt::format("the detector cannot load its models from video.model_directory {:?}: {}",
                    model_directory.string(), error.data()));
  }
  if (info.version == nullptr || info.embedding_length > PRIVACY_RELAY_MAX_EMBEDDING_LENGTH ||
      (info.embedding_length > 0 && plugin.compute_embedding == nullptr)) {
    throw std::runtime_error(fmt::format(
        "the detector lacks a version, or its embedding_length {} exceeds {} or lacks compute_embedding",
        info.embedding_length, int{PRIVACY_RELAY_MAX_EMBEDDING_LENGTH}));
  }
  model_ = {info.version, info.embedding_length, info.match_distance};
}

std::optional<std::vector<Box>> Detector::detect_faces(ByteView picture) {
  std::vector<PrivacyRelayBox> boxes(kMaxFaceCount);
  const std::int32_t face_count =
      plugin_->detect_faces(instance_.get(), to_plugin_picture(picture), boxes.data(), kMaxFaceCount);
  if (face_count < 0) {
    return std::nullopt;
  }
  std::vector<Box> faces(std::min<std::size_t>(face_count, kMaxFaceCount));
  std::ranges::transform(std::span(boxes).first(faces.size()), faces.begin(),
                         [](const PrivacyRelayBox& box) { return std::bit_cast<Box>(box); });
  std::ranges::stable_sort(faces, std::greater(), &Box::get_area);
  return faces;
}

std::optional<FaceDescription> Detector::describe_face(ByteView picture, const Box& face) {
  Embedding embedding(model_.embedding_length);
  PrivacyRelayBox outline{};
  if (!plugin_->compute_embedding(instance_.get(), to_plugin_picture(picture),
                                  std::bit_cast<PrivacyRelayBox>(face), embedding.data(), &outline)) {
    return std::nullopt;
  }
  return FaceDescription{face, std::bit_cast<Box>(outline), std::move(embedding)};
}

void Detector::require_recognition() const {
  if (model_.embedding_length == 0) {
    throw std::runtime_error(fmt::format(
        "the detector {} cannot recognize faces; set video.model_directory to its recognition model",
        model_.version_name));
  }
}

FaceDescription Detector::describe_only_face(ByteView picture) {
  require_recognition();
  const auto require_success = [this](auto result) {
    if (!result) {
      throw std::runtime_error(fmt::format("the detector {} failed on the photograph", model_.version_name));
    }
    return std::move(*result);
  };
  // Detectors split a face of many hundred pixels into parts, so large faces come from a reduced copy.
  const PictureView photograph = view_picture(picture);
  const PictureSize reduced_size = limit_picture_size(photograph.get_size(), kEnrollmentDetectionHeight);
  const Buffer reduced = create_picture({.size = reduced_size}, std::bind_front(scale_picture, photograph));
  std::vector<Box> boxes = require_success(detect_faces(reduced.view()));
  for (Box& box : boxes) {
    box = scale_box(box, reduced_size, photograph.get_size());
  }
  for (const Box& box : require_success(detect_faces(picture))) {
    const auto is_overlapped = [&](const Box& other) { return intersect_boxes(box, other).get_area() > 0; };
    if (std::ranges::none_of(boxes, is_overlapped)) {
      boxes.push_back(box);
    }
  }
  // A false box has no outline. A bystander counts only if the photograph could be meant to enroll them.
  const auto is_bystander = [&](const Box& box) { return 4 * box.get_area() < boxes.front().get_area(); };
  std::vector<FaceDescription> faces;
  for (const Box& box : boxes) {
    FaceDescription face = require_success(describe_face(picture, box));
    if (is_bystander(box) ? measure_face_quality(photograph, face.outline).is_at_least(kMinEnrollmentQuality)
                          : face.outline.get_area() > 0) {
      faces.push_back(std::move(face));
    }
  }
  if (faces.size() != 1 || is_bystander(faces.front().face)) {
    throw EnrollmentError(
        faces.size() > 1 ? "multiple_faces" : "no_face",
        fmt::format("the photograph shows {} faces, expected exactly 1 that is frontal, in the foreground "
                    "and at least 80 pixels wide",
                    faces.size()));
  }
  const FaceQuality quality = measure_face_quality(photograph, faces.front().outline);
  if (!quality.is_at_least(kMinEnrollmentQuality)) {
    throw EnrollmentError(quality.width < kMinEnrollmentQuality.width ? "face_too_small" : "blurred",
                          fmt::format("the face in the photograph is too small or blurred to tell from "
                                      "others: it has a width of {} pixels "
                                      "and a sharpness of {:.2f}, expected at least {} and {:.2f}",
                                      quality.width, quality.sharpness, kMinEnrollmentQuality.width,
                                      kMinEnrollmentQuality.sharpness));
  }
  return std::move(faces.front());
}

std::optional<Detector> Detector::create_enrollment_detector() const {
  if (!model_.version_name.starts_with("dlib-hog")) {
    return std::nullopt;
  }
  return Detector(load_plugin(get_component_path("enrollment_detector.so")), model_directory_);
}

Embedding Detector::enroll_face(ByteView picture) {
  FaceDescription face = describe_only_face(picture);
  require_main_face(*this, picture, face);
  if (!model_.compares_directions()) {
    return std::move(face.embedding);
  }
  const PictureView photograph = view_picture(picture);
  const PictureSize size = photograph.get_size();
  const auto reduce_side = [&](int side) {
    return std::max(2, side * kDistantFaceWidth / face.face.width & ~1);
  };
  Embedding views;
  for (const PictureSize copy_size : {size, {reduce_side(size.width), reduce_side(size.height)}}) {
    const Buffer copy = create_picture({.size = copy_size}, std::bind_front(scale_picture, photograph));
    const Buffer mirrored =
        create_picture({.size = copy_size}, std::bind_front(mirror_picture, view_picture(copy.view())));
    const Box box = scale_box(face.face, size, copy_size);
    // The mean with the mirror image has less noise.
    std::vector<Embedding> embeddings;
    for (const std::optional<FaceDescription>& description :
         {describe_face(copy.view(), box),
          describe_face(mirrored.view(),
                        {copy_size.width - box.get_right(), box.top, box.width, box.height})}) {
      if (description && description->outline.get_area() > 0) {
        embeddings.push_back(description->embedding);
      }
    }
    std::ranges::copy(embeddings.empty() ? face.embedding : compute_mean_direction(embeddings),
                      std::back_inserter(views));
  }
  return views;
}

}  // namespace privacy_relay
