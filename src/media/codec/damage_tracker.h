#pragma once

#include <algorithm>
#include <cstdint>

namespace privacy_relay {

// Decides which decoded frames may depend on lost or invalid data. A detector misses a face that such data
// has distorted, although parts of it are still recognizable. Packets are indexed from 1, in decoding order.
class DamageTracker {
 public:
  void record_corrupt_packet(std::int64_t packet_index) {
    record_loss_before(packet_index);
    last_damaged_index_ = std::max(last_damaged_index_, packet_index);
  }

  // The packet itself is complete, so it ends the damage if it is a key frame.
  void record_loss_before(std::int64_t packet_index) {
    intact_end_index_ = std::min(intact_end_index_, packet_index);
    last_damaged_index_ = std::max(last_damaged_index_, packet_index - 1);
    intact_key_packet_count_ = 0;
    refreshed_index_ = INT64_MAX;
  }

  // Call it after recording the packet's damage. With intra refresh a key packet only starts a refresh, which
  // is complete at the next key packet.
  void add_key_packet(std::int64_t packet_index) {
    if (packet_index > last_damaged_index_ && ++intact_key_packet_count_ == 2) {
      refreshed_index_ = packet_index;
    }
  }

  // Call it in display order, in which the frames that refer to data before a key frame precede that frame.
  // Returns true if the frame is intact.
  [[nodiscard]] bool add_frame(std::int64_t packet_index, bool is_key) {
    if ((is_key && packet_index > last_damaged_index_) || packet_index >= refreshed_index_) {
      intact_end_index_ = INT64_MAX;
    }
    return packet_index < intact_end_index_;
  }

 private:
  std::int64_t intact_end_index_ = 0;  // The first packet whose frame may be damaged.
  std::int64_t last_damaged_index_ = 0;
  std::int64_t intact_key_packet_count_ = 0;
  std::int64_t refreshed_index_ = INT64_MAX;
};

}  // namespace privacy_relay
