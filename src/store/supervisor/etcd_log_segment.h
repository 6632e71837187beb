// One file of etcd's write-ahead log.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "store/supervisor/etcd_log.h"
#include "store/supervisor/etcd_log.pb.h"

namespace privacy_relay::store_supervisor {

// The state after the valid prefix of a segment.
struct LogSegment {
  etcd_log::Metadata metadata;
  etcd_log::HardState hard_state;
  std::optional<LogPosition> last_entry;
  // A snapshot counts only once a hard state commits it.
  LogPosition committed_snapshot;
  std::size_t valid_byte_count = 0;
  std::uint32_t checksum = 0;
  // The valid prefix is followed by an intact record whose type or fields etcd 3.4 does not write.
  bool has_unknown_record = false;
};

[[nodiscard]] LogSegment parse_log_segment(std::string_view bytes);

// Returns the framed record, and advances `checksum`.
[[nodiscard]] std::string encode_log_record(etcd_log::Record::Type type,
                                            const google::protobuf::MessageLite& message,
                                            std::uint32_t& checksum);

}  // namespace privacy_relay::store_supervisor
