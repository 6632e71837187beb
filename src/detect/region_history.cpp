#include "detect/region_history.h"

namespace privacy_relay {
namespace {

// At the most pictures that one event loop can mask, this takes several seconds.
constexpr std::size_t kPicturesPerGeneration = 16'384;

}  // namespace

std::vector<Box> RegionHistory::extend_boxes(StreamId stream, PictureSize size, std::vector<Box> boxes) {
  if (++picture_count_ % kPicturesPerGeneration == 0) {
    previous_generation_ = std::exchange(current_generation_, {});
  }
  current_generation_.insert(previous_generation_.extract(stream));
  std::deque<PictureBoxes>& pictures = current_generation_[stream];
  pictures.push_front({size, std::move(boxes)});
  std::vector<Box> held_boxes;
  for (const PictureBoxes& picture : pictures) {
    for (const Box& box : picture.boxes) {
      held_boxes.push_back(scale_box(box, picture.size, size));
    }
  }
  if (pictures.size() > kHeldPictureCount) {
    pictures.pop_back();
  }
  return held_boxes;
}

}  // namespace privacy_relay
