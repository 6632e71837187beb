#include "media/codec/stream_type_monitor.h"

#include <algorithm>
#include <utility>

extern "C" {
#include <libavutil/crc.h>
#include <libavutil/intreadwrite.h>
}

namespace privacy_relay {
namespace {

// See ITU-T H.222.0, 2.4.3.2 and 2.4.4.8.
constexpr std::size_t kPacketBytes = 188;
constexpr std::uint8_t kSyncByte = 0x47;
constexpr std::uint8_t kProgramMapTableId = 2;
constexpr std::size_t kProgramMapHeaderBytes = 12;
constexpr std::size_t kEntryHeaderBytes = 5;
constexpr std::size_t kChecksumBytes = 4;

// By AVIOContext::opaque, which is the only context of a read.
std::map<void*, StreamTypeMonitor*> monitors;

std::size_t read_length(const std::uint8_t& field) {
  return AV_RB16(&field) & 0xfffU;
}

// Returns the section without its checksum, or nothing unless `packet` holds a whole, current program map.
std::span<const std::uint8_t> find_program_map(std::span<const std::uint8_t> packet) {
  const bool starts_payload = (packet[1] & 0x40U) != 0;
  const bool has_adaptation_field = (packet[3] & 0x20U) != 0;
  std::size_t offset = has_adaptation_field ? 5 + packet[4] : 4;
  offset += offset < packet.size() ? 1 + packet[offset] : 0;
  if (!starts_payload || offset + kProgramMapHeaderBytes > packet.size() ||
      packet[offset] != kProgramMapTableId || (packet[offset + 5] & 1U) == 0) {
    return {};
  }
  const std::size_t length = 3 + read_length(packet[offset + 1]);
  const bool is_valid = length >= kProgramMapHeaderBytes + kChecksumBytes &&
                        offset + length <= packet.size() &&
                        av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, &packet[offset], length) == 0;
  return packet.subspan(offset, is_valid ? length - kChecksumBytes : 0);
}

}  // namespace

StreamTypeMonitor::StreamTypeMonitor(AVIOContext& stream)
    : stream_(stream), read_function_(std::exchange(stream.read_packet, read_bytes)) {
  monitors[stream.opaque] = this;
}

StreamTypeMonitor::~StreamTypeMonitor() {
  stream_.read_packet = read_function_;
  monitors.erase(stream_.opaque);
}

bool StreamTypeMonitor::has_changed(int pid) const {
  const auto type = types_.find(pid);
  return type != types_.end() && type->second.change_position.value_or(INT64_MAX) < avio_tell(&stream_);
}

int StreamTypeMonitor::read_bytes(void* opaque, std::uint8_t* buffer, int size) {
  StreamTypeMonitor& monitor = *monitors.at(opaque);
  const int count = monitor.read_function_(opaque, buffer, size);
  monitor.scan_bytes({buffer, static_cast<std::size_t>(std::max(count, 0))});
  return count;
}

// The checksum identifies a program map at any offset, so losses and seeks need no synchronization.
void StreamTypeMonitor::scan_bytes(std::span<const std::uint8_t> bytes) {
  const std::int64_t position = stream_.pos - std::ssize(unscanned_bytes_);
  unscanned_bytes_.insert(unscanned_bytes_.end(), bytes.begin(), bytes.end());
  std::int64_t offset = 0;
  for (; offset + kPacketBytes <= unscanned_bytes_.size(); ++offset) {
    if (unscanned_bytes_[offset] == kSyncByte) {
      scan_packet(std::span(unscanned_bytes_).subspan(offset, kPacketBytes), position + offset);
    }
  }
  unscanned_bytes_.erase(unscanned_bytes_.begin(), unscanned_bytes_.begin() + offset);
}

void StreamTypeMonitor::scan_packet(std::span<const std::uint8_t> packet, std::int64_t position) {
  const std::span<const std::uint8_t> section = find_program_map(packet);
  if (section.empty()) {
    return;
  }
  for (std::size_t offset = kProgramMapHeaderBytes + read_length(section[10]);
       offset + kEntryHeaderBytes <= section.size();
       offset += kEntryHeaderBytes + read_length(section[offset + 3])) {
    const int pid = AV_RB16(&section[offset + 1]) & 0x1fff;
    StreamType& type = types_.try_emplace(pid, StreamType{section[offset]}).first->second;
    if (type.first_value != section[offset] && !type.change_position) {
      type.change_position = position;
    }
  }
}

}  // namespace privacy_relay
