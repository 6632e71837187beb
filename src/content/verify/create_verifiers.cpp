#include "content/verify/create_verifiers.h"

#include <fmt/format.h>

#include <stdexcept>

#include "content/detect/canary_scene.h"
#include "content/verify/checker_verifier.h"
#include "content/verify/region_verifier.h"
#include "content/verify/witness_verifier.h"

namespace privacy_relay::verify {
namespace {

// Also returns the name of the transform's version.
std::pair<std::unique_ptr<Verifier>, std::string> create_verifier(
    VerifierKind kind, const std::string& name, const VideoConfig& video,
    const std::shared_ptr<RegionHistory>& history) {
  if (kind == VerifierKind::kRegions) {
    Detector detector(Detector::load_plugin(name), video.model_directory);
    if (video.policy == MaskingPolicy::kStrangers && count_failed_canaries(detector, 1, true, "") > 0) {
      throw std::runtime_error(
          fmt::format("video.policy = \"strangers\" shows every face that the detector misses, and {:?} "
                      "misses small, tilted or "
                      "profile faces; set transforms = [\"sface\"] or video.policy = \"creator_only\"",
                      name));
    }
    return {std::make_unique<RegionVerifier>(detector, video, history), detector.get_model().version_name};
  }
  const Transform transform = Transform::load(name);
  if (kind == VerifierKind::kWitness) {
    return {std::make_unique<WitnessVerifier>(transform), std::string(transform.get_version_name())};
  }
  if (!transform.has_checker()) {
    throw std::runtime_error(
        fmt::format("transform \"{}\" has no checker, so it requires verifier = \"witness\"", name));
  }
  return {std::make_unique<CheckerVerifier>(transform), std::string(transform.get_version_name())};
}

}  // namespace

std::vector<std::unique_ptr<Verifier>> create_verifiers(VerifierKind kind,
                                                        const std::vector<std::string>& transform_names,
                                                        const VideoConfig& video) {
  std::vector<std::unique_ptr<Verifier>> verifiers;
  const auto history = std::make_shared<RegionHistory>();
  for (const std::string& name : transform_names) {
    auto [added, version_name] = create_verifier(kind, name, video, history);
    for (const auto& verifier : verifiers) {
      if (verifier->get_transform_version() == added->get_transform_version()) {
        throw std::runtime_error(fmt::format(
            "transform \"{}\" has the version \"{}\" of an earlier transform", name, version_name));
      }
    }
    verifiers.push_back(std::move(added));
  }
  return verifiers;
}

}  // namespace privacy_relay::verify
