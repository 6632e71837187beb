#include "conformance/detector_checks.h"

#include "conformance/check.h"
#include "detect/canary_scene.h"
#include "picture/drawing.h"

namespace privacy_relay {
namespace {

constexpr std::uint64_t kSceneCount = 12;

// The regions pass through their encoding, which has checks of its own.
Regions find_valid_regions(Detector& detector, const Buffer& payload, const Embedding& reference) {
  const std::optional<Regions> regions = find_regions(detector, payload.view(), reference);
  require(regions.has_value(), "detect_faces() or compute_embedding() failed");
  const std::optional<Regions> decoded =
      decode_regions(to_bytes(encode_regions(*regions)), detector.get_model().embedding_length);
  require(decoded.has_value(), "detect_faces() returned an empty box");
  return *decoded;
}

void check_canaries(Detector& detector, std::uint64_t seed, const Embedding& reference) {
  for (std::uint64_t index = 0; index < kSceneCount; ++index) {
    const CanaryScene scene(index % 2 == 0 ? 180 : 360, seed * kSceneCount + index);
    const Regions regions = find_valid_regions(detector, scene.draw_payload(), reference);
    require(scene.is_correct(regions, !reference.empty()),
            "canary {} got {} boxes and {} creator, which do not match its faces", index,
            regions.faces.size(), regions.creator ? "a" : "no");
  }
}

void check_decoys(Detector& detector, std::uint64_t seed) {
  for (const PictureSize size : {PictureSize{2, 2}, {360, 640}, {480, 480}, {554, 414}, {640, 360}}) {
    const DecoyPattern pattern = select_decoy_pattern(seed, SequenceNumber{} + size.width);
    const Buffer payload =
        create_payload(size, pattern, [](const MutablePictureView& scene) { fill_picture(scene, kBlack); });
    Regions regions = find_valid_regions(detector, payload, {});
    require(remove_decoys(regions, size, pattern), "the boxes do not match the decoys below a {} x {} scene",
            size.width, size.height);
    require(regions.faces.empty(), "it found {} faces in a black {} x {} scene", regions.faces.size(),
            size.width, size.height);
  }
}

}  // namespace

std::vector<CheckResult> check_detector(Detector& detector, std::uint64_t seed) {
  std::vector<CheckResult> results = {
      run_check("finds faces at random positions and sizes", [&] { check_canaries(detector, seed, {}); }),
      run_check("finds the decoys and nothing else", [&] { check_decoys(detector, seed); })};
  if (detector.get_model().embedding_length > 0) {
    results.push_back(run_check("tells an enrolled person from a stranger", [&] {
      check_canaries(detector, seed,
                     detector.get_model().decode_reference(CanaryScene::enroll_creator(detector)).value());
    }));
  }
  return results;
}

}  // namespace privacy_relay
