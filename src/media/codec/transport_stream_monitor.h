#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "foundation/base/buffer.h"

namespace privacy_relay {

// Follows each PID of an MPEG-TS input: where it has lost packets, and whether the program map has given it
// another stream type, which libav ignores.
class TransportStreamMonitor {
 public:
  // `bytes` start at `position` of the input. `lost_datagram_count` datagrams of SRT are missing before them.
  void add_bytes(std::int64_t position, ByteView bytes, int lost_datagram_count);
  // Scans the packets that end at or before `end_position`. `stride` is 188, 192 or 204 bytes.
  void scan_until(std::int64_t end_position, std::int64_t stride);

  // Returns the position of the first packet of `pid` after its last loss.
  [[nodiscard]] std::optional<std::int64_t> find_last_loss(int pid) const;
  // True if the last packet of `pid` has stuffing, with which a muxer fills only the last packet of a frame.
  [[nodiscard]] bool is_frame_complete(int pid) const;
  [[nodiscard]] bool has_type_changed(int pid) const;

 private:
  struct Gap {
    std::int64_t position;
    std::int64_t max_packet_count;
  };

  struct PidState {
    std::optional<int> counter;
    std::int64_t max_lost_packet_count = 0;  // max_lost_packet_count_ at its last packet.
    std::optional<std::int64_t> loss_position;
    bool has_stuffing = false;
    std::optional<std::uint8_t> type;
    bool has_type_changed = false;
  };

  void scan_packet(ByteView packet, std::int64_t position);
  void check_continuity(ByteView packet, std::int64_t position);

  std::vector<std::uint8_t> bytes_;      // Not scanned yet.
  std::int64_t position_ = 0;            // Of bytes_.
  std::int64_t skipped_byte_count_ = 0;  // At the start of bytes_, between two packets.
  bool is_aligned_ = false;
  std::deque<Gap> gaps_;
  // An upper bound for all PIDs together. A PID's counter is conclusive while this grows by less than 16.
  std::int64_t max_lost_packet_count_ = 0;
  std::map<int, PidState> states_;
};

}  // namespace privacy_relay
