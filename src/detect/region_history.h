#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "picture/box.h"

namespace privacy_relay {

// The boxes that were hidden in each stream's latest pictures. A face that the detector loses for a moment
// stays hidden by them.
class RegionHistory {
 public:
  static constexpr std::size_t kHeldPictureCount = 10;

  // Records `boxes`, and returns them with those of the stream's previous kHeldPictureCount pictures, at
  // `size`.
  [[nodiscard]] std::vector<Box> extend_boxes(StreamId stream, PictureSize size, std::vector<Box> boxes);

 private:
  struct PictureBoxes {
    PictureSize size;
    std::vector<Box> boxes;
  };
  using Streams = absl::flat_hash_map<StreamId, std::deque<PictureBoxes>>;

  // A stream that has no picture during a whole generation is dropped.
  Streams current_generation_;
  Streams previous_generation_;
  std::size_t picture_count_ = 0;
};

}  // namespace privacy_relay
