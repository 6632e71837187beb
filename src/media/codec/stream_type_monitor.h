#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "media/codec/libav.h"

namespace privacy_relay {

// Finds where the program map of an MPEG-TS input gives a PID another stream type. libav ignores that, and
// would decode the new codec as the old one.
class StreamTypeMonitor {
 public:
  // Sees every byte that is read from `stream`, which must outlive this object.
  explicit StreamTypeMonitor(AVIOContext& stream);
  StreamTypeMonitor(const StreamTypeMonitor&) = delete;
  StreamTypeMonitor& operator=(const StreamTypeMonitor&) = delete;
  ~StreamTypeMonitor();

  // True if the type has changed before the read position of the stream.
  [[nodiscard]] bool has_changed(int pid) const;

 private:
  struct StreamType {
    std::uint8_t first_value = 0;
    std::optional<std::int64_t> change_position;
  };

  static int read_bytes(void* opaque, std::uint8_t* buffer, int size);
  void scan_bytes(std::span<const std::uint8_t> bytes);
  void scan_packet(std::span<const std::uint8_t> packet, std::int64_t position);

  AVIOContext& stream_;
  decltype(AVIOContext::read_packet) read_function_;
  std::vector<std::uint8_t> unscanned_bytes_;
  std::map<int, StreamType> types_;  // By PID.
};

}  // namespace privacy_relay
