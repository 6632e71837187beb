#pragma once

#include <map>
#include <optional>
#include <span>

#include "media/codec/nal_units.h"

namespace privacy_relay {

// Finds the two gaps in H.264's frame numbers that libav accepts: a number that repeats after a reference
// frame, and one that advances after a non-reference frame. See ITU-T H.264, 7.4.3.
class FrameNumberChecker {
 public:
  // `extradata` has start codes, or is a configuration record.
  void add_extradata(ByteView extradata);
  // Returns true if a reference frame is missing before the packet.
  [[nodiscard]] bool add_packet(std::span<const NalUnit> units);
  // add_packet() or libav finds every loss of at most this many packets before the last added one.
  [[nodiscard]] int get_max_visible_loss_count() const { return max_visible_loss_count_; }

 private:
  struct SequenceParameters {
    bool has_color_plane_id = false;
    int frame_number_bits = 0;
    bool has_fields = false;
  };

  struct Picture {
    std::uint32_t frame_number = 0;
    bool is_reference = false;
    bool is_field = false;
  };

  void parse_sequence_parameters(const NalUnit& unit);
  [[nodiscard]] std::optional<Picture> parse_slice(const NalUnit& unit) const;

  std::map<std::uint8_t, SequenceParameters> sequences_;
  std::map<std::uint8_t, std::uint8_t> sequence_ids_;  // By the ID of a picture parameter set.
  std::optional<Picture> previous_picture_;
  int max_visible_loss_count_ = 0;
  // Against the standard, some encoders also count non-reference frames.
  bool counts_only_references_ = false;
};

}  // namespace privacy_relay
