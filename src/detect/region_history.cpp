#include "detect/region_history.h"

namespace privacy_relay {
namespace {

// At the most pictures that one event loop can mask, this takes several seconds.
constexpr std::size_t kPicturesPerGeneration = 16'384;
// For each stream. It exceeds kHeldPictureCount by the pictures of a long burst.
constexpr std::size_t kMaxPictureCount = 256;

}  // namespace

RegionHistory::Pictures& RegionHistory::get_pictures(StreamId stream) {
  current_generation_.insert(previous_generation_.extract(stream));
  return current_generation_[stream];
}

auto RegionHistory::find_held_pictures(StreamId stream, SequenceNumber sequence)
    -> std::pair<Pictures::iterator, Pictures::iterator> {
  Pictures& pictures = get_pictures(stream);
  const SequenceNumber first{to_integer(sequence) - std::min(to_integer(sequence), kHeldPictureCount)};
  return {pictures.lower_bound(first), pictures.upper_bound(sequence)};
}

void RegionHistory::expect_boxes(StreamId stream, SequenceNumber sequence) {
  if (++picture_count_ % kPicturesPerGeneration == 0) {
    previous_generation_ = std::exchange(current_generation_, {});
  }
  Pictures& pictures = get_pictures(stream);
  pictures.try_emplace(sequence);
  while (pictures.size() > kMaxPictureCount) {
    pictures.erase(pictures.begin());
  }
}

void RegionHistory::record_boxes(StreamId stream, SequenceNumber sequence, PictureSize size,
                                 std::vector<Box> boxes, std::vector<Box> strangers) {
  get_pictures(stream)[sequence] = {false, size, std::move(boxes), std::move(strangers)};
}

bool RegionHistory::has_pending_picture(StreamId stream, SequenceNumber sequence) {
  const auto [begin, end] = find_held_pictures(stream, sequence);
  return std::any_of(begin, end, [](const auto& entry) { return entry.second.is_pending; });
}

void RegionHistory::abandon_pending_pictures(StreamId stream, SequenceNumber sequence) {
  std::erase_if(get_pictures(stream),
                [sequence](const auto& entry) { return entry.first <= sequence && entry.second.is_pending; });
}

std::optional<std::vector<Box>> RegionHistory::list_held_boxes(StreamId stream, SequenceNumber sequence,
                                                               PictureSize size) {
  const auto [begin, end] = find_held_pictures(stream, sequence);
  if (std::distance(begin, end) != kHeldPictureCount + 1 || has_pending_picture(stream, sequence)) {
    return std::nullopt;
  }
  return collect_boxes(stream, sequence, size, &PictureBoxes::boxes);
}

std::vector<Box> RegionHistory::collect_boxes(StreamId stream, SequenceNumber sequence, PictureSize size,
                                              std::vector<Box> PictureBoxes::*member) {
  const auto [begin, end] = find_held_pictures(stream, sequence);
  std::vector<Box> held_boxes;
  for (auto entry = begin; entry != end; ++entry) {
    for (const Box& box : entry->second.*member) {
      held_boxes.push_back(scale_box(box, entry->second.size, size));
    }
  }
  return held_boxes;
}

std::vector<Box> RegionHistory::list_held_strangers(StreamId stream, SequenceNumber sequence,
                                                    PictureSize size) {
  return collect_boxes(stream, sequence, size, &PictureBoxes::strangers);
}

}  // namespace privacy_relay
