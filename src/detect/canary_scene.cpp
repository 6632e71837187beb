#include "detect/canary_scene.h"

#include "detect/portraits.h"
#include "picture/drawing.h"
#include "transform/seeded_random.h"

namespace privacy_relay {
namespace {

constexpr Portrait kCreatorPortrait = Portrait::kFirst;
constexpr Portrait kStrangerPortrait = Portrait::kSecond;
// A detector's boxes have steps of about 20%, which the gap between the two ranges exceeds.
constexpr int kMinCreatorSide = 106;
constexpr int kMaxCreatorSide = 116;
constexpr int kMinStrangerSide = 146;

int draw_even_number(SeededRandom& random, int minimum, int maximum) {
  return minimum + 2 * static_cast<int>(random.generate_below((maximum - minimum) / 2 + 1));
}

Box draw_tile(SeededRandom& random, const Box& area, int min_side, int max_side) {
  const int side = draw_even_number(random, min_side, max_side);
  const int left = area.left + draw_even_number(random, 0, area.width - side);
  return {left, draw_even_number(random, 0, area.height - side), side, side};
}

}  // namespace

std::string CanaryScene::enroll_creator(Detector& detector) {
  const Buffer photograph = create_picture({.size = {240, 240}}, [](const MutablePictureView& picture) {
    fill_picture(picture, kGray);
    draw_portrait(kCreatorPortrait, picture, {40, 40, 160, 160});
  });
  return detector.get_model().embedding_length > 0 ? detector.enroll_face(photograph.view()) : "";
}

CanaryScene::CanaryScene(int detection_height, std::uint64_t seed)
    : size_(limit_picture_size({3840, 2160}, detection_height)) {
  SeededRandom random(seed);
  pattern_ = select_decoy_pattern(random.generate(), SequenceNumber{});
  background_luma_ = static_cast<std::uint8_t>(draw_even_number(random, 40, 200));
  const int half_width = size_.width / 4 * 2;
  const int creator_left = random.generate_below(2) == 0 ? 0 : half_width;
  creator_tile_ =
      draw_tile(random, {creator_left, 0, half_width, size_.height}, kMinCreatorSide, kMaxCreatorSide);
  stranger_tile_ = draw_tile(random, {half_width - creator_left, 0, half_width, size_.height},
                             kMinStrangerSide, half_width);
}

Buffer CanaryScene::draw_payload() const {
  return create_payload(size_, pattern_, [this](const MutablePictureView& scene) {
    fill_picture(scene, {background_luma_, kGray[1], kGray[2]});
    draw_portrait(kCreatorPortrait, scene, creator_tile_);
    draw_portrait(kStrangerPortrait, scene, stranger_tile_);
  });
}

bool CanaryScene::is_correct(Regions regions, bool has_reference) const {
  if (!remove_decoys(regions, size_, pattern_)) {
    return false;
  }
  const std::optional<std::size_t> creator_index =
      find_covering_face(regions, get_portrait_face(creator_tile_));
  return creator_index && find_covering_face(regions, get_portrait_face(stranger_tile_)) &&
         (has_reference ? regions.creator && regions.creator->face_index == *creator_index
                        : !regions.creator);
}

}  // namespace privacy_relay
