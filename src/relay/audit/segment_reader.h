// Reads the audit files of release 0.2.0: segments of 128-byte records, each with a CRC-32.
#pragma once

#include <filesystem>
#include <functional>

#include "relay/audit/audit.pb.h"

namespace privacy_relay::audit {

inline constexpr std::string_view kSegmentExtension = ".audit";
inline constexpr std::size_t kSegmentRecordBytes = 128;

// Visits every intact record, and returns the number of damaged ones. Throws std::runtime_error if the file
// cannot be read.
std::uint64_t read_segment(const std::filesystem::path& path,
                           const std::function<void(const Record&)>& on_record);

}  // namespace privacy_relay::audit
