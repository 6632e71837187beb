#pragma once

#include <chrono>
#include <deque>
#include <span>

#include "content/detect/detector.h"

namespace privacy_relay::gateway {

// Decides which faces of one stream's pictures are worth an embedding. Times are the pictures' timestamps,
// and do not decrease.
class EmbeddingSchedule {
 public:
  using Timestamp = std::chrono::microseconds;

  // Call it first for each picture. `shown_faces` are those that the latest mask reveals.
  void start_picture(Timestamp timestamp, std::span<const Box> shown_faces);
  // False if `face` has not been shown lately and can wait for a later picture, which only keeps it hidden.
  [[nodiscard]] bool needs_embedding(const Box& face) const;
  // Call it last for each picture, with its candidates.
  void finish_picture(const FaceModel& model, std::span<const FaceDescription> candidates);

 private:
  struct Entry {
    Timestamp timestamp;
    Box face;
  };

  Timestamp timestamp_{};
  std::deque<Entry> shown_faces_;
  std::optional<Timestamp> survey_time_;  // Of the latest picture in which every face could get an embedding.
  bool has_similar_faces_ = false;
};

}  // namespace privacy_relay::gateway
