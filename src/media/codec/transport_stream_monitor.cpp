#include "media/codec/transport_stream_monitor.h"

#include <utility>

extern "C" {
#include <libavutil/crc.h>
#include <libavutil/intreadwrite.h>
}

namespace privacy_relay {
namespace {

// See ITU-T H.222.0, 2.4.3.2 and 2.4.4.8.
constexpr std::int64_t kPacketBytes = 188;
constexpr std::uint8_t kSyncByte = 0x47;
constexpr std::uint8_t kCounterModulus = 16;
constexpr std::uint8_t kProgramMapTableId = 2;
constexpr std::size_t kProgramMapHeaderBytes = 12;
constexpr std::size_t kEntryHeaderBytes = 5;
constexpr std::size_t kChecksumBytes = 4;
// SRT's largest payload, of 1,456 bytes, holds this many packets.
constexpr std::int64_t kMaxPacketsPerDatagram = 7;

std::size_t read_length(const std::uint8_t& field) {
  return AV_RB16(&field) & 0xfffU;
}

// The adaptation field has a length, flags, and 6 bytes for a clock reference.
bool has_stuffing(ByteView packet) {
  constexpr std::uint8_t kClockFlag = 0x10;
  constexpr std::uint8_t kOtherFieldFlags = 0x0f;
  const int length = packet[4];
  return (packet[3] & 0x20U) != 0 &&
         (length == 0 || packet[5] == 0 ||
          ((packet[5] & kOtherFieldFlags) == 0 && length > ((packet[5] & kClockFlag) != 0 ? 7 : 1)));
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

void TransportStreamMonitor::add_bytes(std::int64_t position, ByteView bytes, int lost_datagram_count) {
  if (lost_datagram_count > 0) {
    gaps_.push_back({position, lost_datagram_count * kMaxPacketsPerDatagram});
  }
  // libav reads the start of a file twice.
  const std::int64_t known_byte_count = position_ + std::ssize(bytes_) - position;
  if (known_byte_count >= 0 && known_byte_count < std::ssize(bytes)) {
    bytes_.insert(bytes_.end(), bytes.begin() + known_byte_count, bytes.end());
  } else if (known_byte_count < 0) {
    bytes_.assign(bytes.begin(), bytes.end());
    position_ = position;
    max_lost_packet_count_ += kCounterModulus;
  }
}

void TransportStreamMonitor::scan_until(std::int64_t end_position, std::int64_t stride) {
  const std::int64_t end = std::min(std::ssize(bytes_), end_position - position_);
  std::int64_t offset = std::exchange(skipped_byte_count_, 0);
  while (offset + kPacketBytes <= end) {
    // A payload may hold the sync byte too, so the next packet must confirm a new alignment.
    const bool is_confirmed =
        is_aligned_ || offset + stride >= std::ssize(bytes_) || bytes_[offset + stride] == kSyncByte;
    is_aligned_ = bytes_[offset] == kSyncByte && is_confirmed;
    if (is_aligned_) {
      scan_packet(ByteView(bytes_).subspan(offset, kPacketBytes), position_ + offset);
    } else {
      max_lost_packet_count_ += kCounterModulus;
    }
    offset += is_aligned_ ? stride : 1;
  }
  skipped_byte_count_ = std::max<std::int64_t>(0, offset - std::ssize(bytes_));
  bytes_.erase(bytes_.begin(), bytes_.begin() + (offset - skipped_byte_count_));
  position_ += offset - skipped_byte_count_;
}

void TransportStreamMonitor::scan_packet(ByteView packet, std::int64_t position) {
  for (; !gaps_.empty() && gaps_.front().position < position + kPacketBytes; gaps_.pop_front()) {
    // A gap inside a packet has spliced two of them.
    max_lost_packet_count_ +=
        gaps_.front().position > position ? kCounterModulus : gaps_.front().max_packet_count;
  }
  check_continuity(packet, position);
  const ByteView section = find_program_map(packet);
  if (section.empty()) {
    return;
  }
  for (std::size_t offset = kProgramMapHeaderBytes + read_length(section[10]);
       offset + kEntryHeaderBytes <= section.size();
       offset += kEntryHeaderBytes + read_length(section[offset + 3])) {
    PidState& state = states_[AV_RB16(&section[offset + 1]) & 0x1fff];
    state.has_type_changed |=
        std::exchange(state.type, section[offset]).value_or(section[offset]) != section[offset];
  }
}

void TransportStreamMonitor::check_continuity(ByteView packet, std::int64_t position) {
  const bool has_payload = (packet[3] & 0x10U) != 0;
  const bool has_error = (packet[1] & 0x80U) != 0;
  const bool has_discontinuity = (packet[3] & 0x20U) != 0 && packet[4] > 0 && (packet[5] & 0x80U) != 0;
  // Only a packet with a payload is counted, but any may announce that the count restarts.
  if (!has_payload && !has_discontinuity) {
    return;
  }
  PidState& state = states_[AV_RB16(&packet[1]) & 0x1fff];
  const int counter = packet[3] % kCounterModulus;
  const std::optional<int> previous_counter = std::exchange(state.counter, counter);
  const std::int64_t max_lost_count =
      max_lost_packet_count_ - std::exchange(state.max_lost_packet_count, max_lost_packet_count_);
  const bool has_gap =
      previous_counter && (has_discontinuity ? max_lost_count > 0
                                             : max_lost_count >= kCounterModulus ||
                                                   counter != (*previous_counter + 1) % kCounterModulus);
  state.has_stuffing = has_payload && has_stuffing(packet);
  if (has_gap || has_error) {
    state.loss_position = position + (has_error ? kPacketBytes : 0);
  }
}

std::optional<std::int64_t> TransportStreamMonitor::find_last_loss(int pid) const {
  const auto state = states_.find(pid);
  return state != states_.end() ? state->second.loss_position : std::nullopt;
}

bool TransportStreamMonitor::is_frame_complete(int pid) const {
  const auto state = states_.find(pid);
  return state != states_.end() && state->second.has_stuffing;
}

bool TransportStreamMonitor::has_type_changed(int pid) const {
  const auto state = states_.find(pid);
  return state != states_.end() && state->second.has_type_changed;
}

}  // namespace privacy_relay
