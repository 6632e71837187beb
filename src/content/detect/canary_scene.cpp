#include "content/detect/canary_scene.h"

#include "content/picture/drawing.h"
#include "content/transform/seeded_random.h"

namespace privacy_relay {
namespace {

constexpr Portrait kCreatorPortrait = Portrait::kFirst;
constexpr Portrait kStrangerPortrait = Portrait::kSecond;
// A detector's boxes have steps of about 20%, which the gap between the two ranges exceeds.
constexpr int kMinCreatorSide = 106;
constexpr int kMaxCreatorSide = 116;
constexpr int kMinStrangerSide = 146;
constexpr int kMaxStrangerSide = 320;  // A correct detector may split a larger face into parts.
// The faces of the recall test and the sides of their tiles. They lie in a row above the creator.
constexpr int kRecallRowHeight = 64;
constexpr std::array<std::pair<Portrait, int>, 3> kRecallTiles = {
    {{Portrait::kTilted, 58}, {kStrangerPortrait, 32}, {Portrait::kProfile, 58}}};

int draw_even_number(SeededRandom& random, int minimum, int maximum) {
  return minimum + 2 * static_cast<int>(random.generate_below((maximum - minimum) / 2 + 1));
}

Box draw_tile(SeededRandom& random, const Box& area, int min_side, int max_side) {
  const int side = draw_even_number(random, min_side, max_side);
  const int left = area.left + draw_even_number(random, 0, area.width - side);
  return {left, area.top + draw_even_number(random, 0, area.height - side), side, side};
}

}  // namespace

std::string CanaryScene::enroll_creator(Detector& detector) {
  const Buffer photograph = create_picture({.size = {240, 240}}, [](const MutablePictureView& picture) {
    fill_picture(picture, kGray);
    draw_portrait(kCreatorPortrait, picture, {40, 40, 160, 160});
  });
  const FaceModel& model = detector.get_model();
  return model.embedding_length > 0
             ? encode_reference(model, {detector.describe_only_face(photograph.view()).embedding})
             : "";
}

CanaryScene::CanaryScene(const FaceModel& model, int detection_height, std::uint64_t seed, bool tests_recall)
    : size_(limit_picture_size({3840, 2160}, detection_height)) {
  SeededRandom random(seed);
  pattern_ = select_decoy_pattern(model, random.generate(), SequenceNumber{});
  background_luma_ = static_cast<std::uint8_t>(draw_even_number(random, 40, 200));
  const int half_width = size_.width / 4 * 2;
  const int creator_left = random.generate_below(2) == 0 ? 0 : half_width;
  const Box creator_area{creator_left, kRecallRowHeight, half_width, size_.height - kRecallRowHeight};
  const Box stranger_area{half_width - creator_left, 0, half_width, size_.height};
  tiles_.emplace_back(kCreatorPortrait, draw_tile(random, creator_area, kMinCreatorSide, kMaxCreatorSide));
  tiles_.emplace_back(kStrangerPortrait, draw_tile(random, stranger_area, kMinStrangerSide,
                                                   std::min(half_width, kMaxStrangerSide)));
  Box area{creator_left, 0, 0, kRecallRowHeight};
  for (const auto& [portrait, side] : std::span(kRecallTiles).first(tests_recall ? kRecallTiles.size() : 0)) {
    area.left +=
        std::exchange(area.width, side * half_width / 300 * 2);  // The sides add up to less than 150.
    tiles_.emplace_back(portrait, draw_tile(random, area, side, side));
  }
}

Buffer CanaryScene::draw_payload(SearchMode mode) const {
  return create_payload(size_, pattern_, mode, [this](const MutablePictureView& scene) {
    fill_picture(scene, {background_luma_, kGray[1], kGray[2]});
    for (const auto& [portrait, tile] : tiles_) {
      draw_portrait(portrait, scene, tile);
    }
  });
}

bool CanaryScene::is_correct(Regions regions, ByteView payload, const FaceModel& model,
                             std::string_view reference) const {
  const auto is_covered = [&](const auto& tile) {
    return find_covering_face(regions, get_portrait_face(tile.second)).has_value();
  };
  if (!remove_decoys(regions, size_, pattern_) || !std::ranges::all_of(tiles_, is_covered)) {
    return false;
  }
  const std::optional<PersonMatch> creator =
      identify_creator(model, regions, reference, view_picture(payload));
  const Box expected = get_portrait_face(tiles_.front().second);
  if (creator) {
    return find_covering_face({.faces = {creator->face}}, expected).has_value();
  }
  // A correct detector may report a large false face, and the creator is then no candidate.
  const double creator_area = regions.faces[find_covering_face(regions, expected).value()].get_area();
  const auto is_larger = [&](const Box& face) { return face.get_area() > creator_area; };
  return reference.empty() || std::ranges::count_if(regions.faces, is_larger) >= int{kMaxCandidateCount};
}

int count_failed_canaries(Detector& detector, std::uint64_t seed, bool tests_recall,
                          std::string_view reference) {
  constexpr std::uint64_t kSceneCount = 12;
  const FaceModel& model = detector.get_model();
  int failed_count = 0;
  for (std::uint64_t index = 0; index < kSceneCount; ++index) {
    const CanaryScene scene(model, index % 2 == 0 ? 180 : 360, seed * kSceneCount + index, tests_recall);
    const Buffer payload =
        scene.draw_payload(tests_recall ? SearchMode::kAllOrientations : SearchMode::kUpright);
    // The regions pass through their encoding, which has checks of its own.
    const std::string result = encode_regions(find_regions(detector, payload.view()).value_or(Regions{}));
    const std::optional<Regions> regions = decode_regions(to_bytes(result), model.embedding_length);
    failed_count += regions && scene.is_correct(*regions, payload.view(), model, reference) ? 0 : 1;
  }
  return failed_count;
}

}  // namespace privacy_relay
