#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "content/detect/frame_mask.h"
#include "foundation/base/types.h"

namespace privacy_relay {

// The boxes that were found in each stream's latest pictures. A face that the detector loses for a moment
// stays hidden by them.
class RegionHistory {
 public:
  static constexpr std::uint64_t kHeldPictureCount = 10;
  static constexpr std::uint64_t kMatchPictureCount = 30;

  // Marks the picture as pending, at most until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> expect_boxes(StreamId stream, SequenceNumber sequence);
  // The picture stays pending unless `is_confirmed`, which says that no face is missing.
  void record_mask(StreamId stream, SequenceNumber sequence, PictureSize size, const FrameMask& frame,
                   bool is_confirmed);
  // Records the faces of a result that awaits its quorum. They are held even if the picture then fails.
  void record_first_faces(StreamId stream, SequenceNumber sequence, PictureSize size, std::vector<Box> faces);

  // The remaining methods refer to the picture `sequence` and the kHeldPictureCount pictures before it.

  [[nodiscard]] bool has_pending_picture(StreamId stream, SequenceNumber sequence);
  // Returns the mask to apply: `frame`, which record_mask() has received, with the covers and strangers of
  // the earlier pictures. It never shows more than `frame`, and less while one of them is unknown or a face
  // may be dissolving into another.
  [[nodiscard]] Mask add_held_regions(StreamId stream, SequenceNumber sequence, PictureSize size,
                                      const FrameMask& frame);

 private:
  struct PictureBoxes {
    PictureSize size;
    std::vector<Box> covers;
    std::vector<Box> strangers;  // One of them may be the face of a person who is not in `shown_faces`.
    std::vector<ShownFace> shown_faces;
    std::vector<Box> dissimilar_faces;
    FaceVersion face_version{};
    bool has_all_covers = false;  // The picture was searched as `strangers` requires.
  };

  enum class State : std::uint8_t { kPending, kAbandoned, kConfirmed };
  struct Picture {
    State state = State::kPending;
    std::optional<PictureBoxes> boxes;
    bool has_quorum = false;  // `boxes` is from record_mask().
    std::weak_ptr<void> pending_token;
  };
  using Pictures = std::map<SequenceNumber, Picture>;
  using Streams = absl::flat_hash_map<StreamId, Pictures>;

  // Afterwards none is pending, so that no later picture waits for them.
  void abandon_pending_pictures(StreamId stream, SequenceNumber sequence);
  // Returns their boxes at `size`, or nullopt if those of any picture are unknown: it failed, or another
  // relay or an earlier stream had it.
  [[nodiscard]] std::optional<std::vector<Box>> list_held_boxes(StreamId stream, SequenceNumber sequence,
                                                                PictureSize size);
  // Returns the strangers of those that are known, at `size`, without earlier positions of `shown`, which is
  // one of `frame`.
  [[nodiscard]] std::vector<Box> list_held_strangers(StreamId stream, SequenceNumber sequence,
                                                     PictureSize size, const Mask& frame,
                                                     const ShownFace& shown);
  // False if the similarity of `shown` has fallen lately, or still rises where somebody else was. It reads
  // those of kMatchPictureCount pictures that have `face_version`.
  [[nodiscard]] bool is_match_steady(StreamId stream, SequenceNumber sequence, PictureSize size,
                                     FaceVersion face_version, const ShownFace& shown);
  // True if expect_boxes() has not had one of them, or one still awaits its boxes, so that a stranger may
  // have been found in it.
  [[nodiscard]] bool has_unknown_strangers(StreamId stream, SequenceNumber sequence);
  [[nodiscard]] Pictures& get_pictures(StreamId stream);
  [[nodiscard]] std::pair<Pictures::iterator, Pictures::iterator> find_held_pictures(StreamId stream,
                                                                                     SequenceNumber sequence);

  // A stream that has no picture during a whole generation is dropped.
  Streams current_generation_;
  Streams previous_generation_;
  std::size_t picture_count_ = 0;
};

}  // namespace privacy_relay
