#include "app/conformance/detector_checks.h"

#include "app/conformance/check.h"
#include "content/detect/canary_scene.h"
#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

void check_canaries(Detector& detector, std::uint64_t seed, bool tests_recall, std::string_view reference) {
  const int failed_count = count_failed_canaries(detector, seed, tests_recall, reference);
  require(failed_count == 0, "the results of {} canaries do not match their faces", failed_count);
}

void check_decoys(Detector& detector, std::uint64_t seed) {
  for (const PictureSize size : {PictureSize{138, 414}, {360, 640}, {480, 480}, {554, 414}, {640, 360}}) {
    const DecoyPattern pattern =
        select_decoy_pattern(detector.get_model(), seed, SequenceNumber{} + size.width);
    const Buffer payload =
        create_payload(size, pattern, SearchMode::kUpright,
                       [](const MutablePictureView& scene) { fill_picture(scene, kBlack); });
    Regions regions = find_regions(detector, payload.view()).value_or(Regions{});
    require(remove_decoys(regions, size, pattern), "the boxes do not match the decoys below a {} x {} scene",
            size.width, size.height);
    require(regions.faces.empty(), "it found {} faces in a black {} x {} scene", regions.faces.size(),
            size.width, size.height);
  }
}

}  // namespace

std::vector<CheckResult> check_detector(Detector& detector, std::uint64_t seed, bool tests_recall) {
  std::vector<CheckResult> results = {
      run_check("finds faces at random positions and sizes",
                [&] { check_canaries(detector, seed, false, ""); }),
      run_check("finds the decoys and nothing else", [&] { check_decoys(detector, seed); })};
  if (detector.get_model().embedding_length > 0) {
    results.push_back(run_check("tells an enrolled person from a stranger", [&] {
      check_canaries(detector, seed, false, CanaryScene::enroll_creator(detector));
    }));
  }
  if (tests_recall) {
    results.push_back(run_check("finds small, tilted and profile faces",
                                [&] { check_canaries(detector, seed, true, ""); }));
  }
  return results;
}

}  // namespace privacy_relay
