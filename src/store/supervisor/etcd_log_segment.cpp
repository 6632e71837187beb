#include "store/supervisor/etcd_log_segment.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace privacy_relay::store_supervisor {
namespace {

using etcd_log::Record;

// A frame starts with a 64-bit field: the record's length in the low 56 bits and, if the record is padded
// to a multiple of 8 bytes, 0x80 plus the padding length in the high byte.
static_assert(std::endian::native == std::endian::little);
constexpr std::size_t kHeaderBytes = sizeof(std::uint64_t);
constexpr unsigned kLengthBits = 56;

std::uint32_t extend_checksum(std::uint32_t checksum, std::string& data) {
  return ~crc32_iscsi(reinterpret_cast<unsigned char*>(data.data()), static_cast<int>(data.size()),
                      ~checksum);
}

// Removes one frame from `bytes`. Returns nothing at the preallocated zeros or a torn frame.
std::optional<Record> consume_frame(std::string_view& bytes) {
  if (bytes.size() < kHeaderBytes) {
    return std::nullopt;
  }
  std::uint64_t header = 0;
  std::memcpy(&header, bytes.data(), kHeaderBytes);
  const std::uint64_t length = header & ((std::uint64_t{1} << kLengthBits) - 1);
  const std::uint64_t frame_length = kHeaderBytes + length + ((header >> kLengthBits) & 7U);
  Record record;
  if (length == 0 || frame_length > bytes.size() ||
      !record.ParseFromArray(bytes.data() + kHeaderBytes, static_cast<int>(length))) {
    return std::nullopt;
  }
  bytes.remove_prefix(frame_length);
  return record;
}

template <typename Message>
bool parse_known_fields(const Record& record, Message& target) {
  Message message;
  if (!message.ParseFromString(record.data()) || !message.unknown_fields().empty()) {
    return false;
  }
  target = std::move(message);
  return true;
}

// Returns false, and leaves `segment` unchanged, if the record has another format than etcd 3.4's. An unknown
// value of an enumeration is an unknown field.
bool apply_record(const Record& record, LogSegment& segment, LogPosition& last_snapshot) {
  if (!record.has_type() || !record.unknown_fields().empty()) {
    return false;
  }
  if (record.type() == Record::ENTRY) {
    etcd_log::Entry entry;
    if (!parse_known_fields(record, entry)) {
      return false;
    }
    // An entry replaces all earlier ones from its index on, so the last record is the end of the log.
    segment.last_entry = {entry.term(), entry.index()};
  } else if (record.type() == Record::SNAPSHOT) {
    etcd_log::Snapshot snapshot;
    if (!parse_known_fields(record, snapshot)) {
      return false;
    }
    last_snapshot = {snapshot.term(), snapshot.index()};
  } else if (record.type() == Record::HARD_STATE) {
    return parse_known_fields(record, segment.hard_state);
  } else if (record.type() == Record::METADATA) {
    return parse_known_fields(record, segment.metadata);
  }
  return true;
}

}  // namespace

LogSegment parse_log_segment(std::string_view bytes) {
  LogSegment segment;
  LogPosition last_snapshot;
  std::string_view remainder = bytes;
  while (std::optional<Record> record = consume_frame(remainder)) {
    const bool is_segment_start = record->type() == Record::CHECKSUM && segment.valid_byte_count == 0;
    if (!is_segment_start &&
        (!record->has_checksum() ||
         record->checksum() != extend_checksum(segment.checksum, *record->mutable_data()))) {
      break;
    }
    if (!apply_record(*record, segment, last_snapshot)) {
      segment.has_unknown_record = true;
      break;
    }
    if (last_snapshot.index <= segment.hard_state.commit_index()) {
      segment.committed_snapshot = std::max(segment.committed_snapshot, last_snapshot);
    }
    segment.checksum = record->checksum();
    segment.valid_byte_count = bytes.size() - remainder.size();
  }
  return segment;
}

std::string encode_log_record(Record::Type type, const google::protobuf::MessageLite& message,
                              std::uint32_t& checksum) {
  Record record;
  record.set_type(type);
  record.set_data(message.SerializeAsString());
  checksum = extend_checksum(checksum, *record.mutable_data());
  record.set_checksum(checksum);
  const std::string body = record.SerializeAsString();
  const std::uint64_t padding_length = (8 - body.size() % 8) % 8;
  const std::uint64_t header =
      body.size() | (padding_length == 0 ? 0 : (0x80U | padding_length) << kLengthBits);
  return std::string(reinterpret_cast<const char*>(&header), kHeaderBytes) + body +
         std::string(padding_length, '\0');
}

}  // namespace privacy_relay::store_supervisor
