#pragma once

#include <filesystem>
#include <memory>

#include "content/detect/detector_plugin.h"
#include "content/detect/face_model.h"
#include "content/picture/box.h"

namespace privacy_relay {

// A picture with this many faces is obscured completely.
inline constexpr std::size_t kMaxFaceCount = 128;

struct FaceDescription {
  Box face;
  Box outline;
  Embedding embedding;
};

// One instance of a detector plugin. One thread at a time may use it. Every `picture` must be valid.
class Detector {
 public:
  // `name` is "sface", "yunet", "dlib" or the path of a shared library, which is never unloaded. Throws
  // std::runtime_error that names the cause.
  [[nodiscard]] static const PrivacyRelayDetector& load_plugin(const std::string& name);

  // Throws std::runtime_error if the plugin is invalid or cannot load its models.
  Detector(const PrivacyRelayDetector& plugin, const std::filesystem::path& model_directory);

  [[nodiscard]] const PrivacyRelayDetector& get_plugin() const { return *plugin_; }
  [[nodiscard]] const FaceModel& get_model() const { return model_; }

  // Returns at most kMaxFaceCount boxes, the largest first, or nullopt if the plugin fails.
  [[nodiscard]] std::optional<std::vector<Box>> detect_faces(ByteView picture);
  // Requires get_model().embedding_length > 0.
  [[nodiscard]] std::optional<FaceDescription> describe_face(ByteView picture, const Box& face);

  // Throws std::runtime_error if the model cannot recognize faces.
  void require_recognition() const;
  // Throws EnrollmentError unless `picture` has exactly one face, of at least kMinEnrollmentQuality, and
  // std::runtime_error if the model fails or cannot recognize faces.
  [[nodiscard]] FaceDescription describe_only_face(ByteView picture);
  // Returns the embedding of the person in `picture`. If FaceModel::compares_directions(), it joins two
  // views: of the face as it is, and at a distance. Throws as describe_only_face() and require_main_face()
  // do.
  [[nodiscard]] Embedding enroll_face(ByteView picture);
  // Returns a slow detector for the profiles and partial faces that "dlib" misses, or nullopt for any other
  // plugin. Throws as the constructor does.
  [[nodiscard]] std::optional<Detector> create_enrollment_detector() const;

 private:
  const PrivacyRelayDetector* plugin_;
  std::unique_ptr<void, void (*)(void*)> instance_;
  std::filesystem::path model_directory_;
  FaceModel model_;
};

}  // namespace privacy_relay
