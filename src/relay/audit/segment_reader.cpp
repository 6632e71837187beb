#include "relay/audit/segment_reader.h"

#include <array>
#include <cstring>
#include <fstream>

#include "content/frame/frame.h"

namespace privacy_relay::audit {
namespace {

// Little-endian.
struct SegmentRecord {
  std::uint64_t unix_nanoseconds;
  std::uint64_t stream_id;
  std::uint64_t creator_id;
  std::uint64_t sequence;
  std::uint64_t face_version;
  std::array<char, 32> hashes;
  std::uint32_t delay_microseconds;
  std::uint16_t column_count;
  std::uint16_t row_count;
  std::uint8_t is_black;
  std::uint8_t black_reason;
  std::array<char, 42> worker_name;  // Truncated, or padded with zero bytes.
  std::uint32_t checksum;            // Of all earlier bytes.
};
static_assert(sizeof(SegmentRecord) == kSegmentRecordBytes);

Record convert_record(const SegmentRecord& stored) {
  Record record;
  record.set_unix_nanoseconds(stored.unix_nanoseconds);
  record.set_stream_id(stored.stream_id);
  record.set_creator_id(stored.creator_id);
  record.set_sequence(stored.sequence);
  record.set_delay_microseconds(stored.delay_microseconds);
  record.set_column_count(stored.column_count);
  record.set_row_count(stored.row_count);
  if (stored.is_black != 0) {
    record.set_black_reason(stored.black_reason);
  } else {
    record.set_face_version(stored.face_version);
    record.set_hashes(stored.hashes.data(), stored.hashes.size());
    record.set_worker_names(stored.worker_name.data(),
                            strnlen(stored.worker_name.data(), stored.worker_name.size()));
  }
  return record;
}

}  // namespace

std::uint64_t read_segment(const std::filesystem::path& path,
                           const std::function<void(const Record&)>& on_record) {
  std::ifstream segment(path, std::ios::binary);
  if (!segment) {
    throw std::runtime_error("cannot read the audit segment " + path.string());
  }
  std::uint64_t damaged_count = 0;
  for (SegmentRecord stored{}; segment.read(reinterpret_cast<char*>(&stored), sizeof(stored));) {
    if (stored.checksum ==
        compute_crc32({reinterpret_cast<const std::uint8_t*>(&stored), offsetof(SegmentRecord, checksum)})) {
      on_record(convert_record(stored));
    } else {
      ++damaged_count;
    }
  }
  return damaged_count;
}

}  // namespace privacy_relay::audit
