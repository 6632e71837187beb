#include "store/supervisor/etcd_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <stdexcept>
#include <vector>

#include "foundation/process/system_call.h"
#include "store/supervisor/etcd_log_segment.h"
#include "store/supervisor/file_shredder.h"

namespace privacy_relay::store_supervisor {
namespace {

// Newest first.
std::vector<std::filesystem::path> list_segments(const std::filesystem::path& etcd_directory) {
  std::vector<std::filesystem::path> paths;
  if (const auto log_directory = etcd_directory / "member" / "wal"; std::filesystem::exists(log_directory)) {
    for (const auto& entry : std::filesystem::directory_iterator(log_directory)) {
      if (entry.path().extension() == ".wal") {
        paths.push_back(entry.path());
      }
    }
  }
  std::ranges::sort(paths, std::greater{});
  return paths;
}

LogSegment read_segment(const std::filesystem::path& path) {
  std::string bytes(std::filesystem::file_size(path), '\0');
  if (!std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes))) {
    throw std::runtime_error("cannot read " + path.string());
  }
  LogSegment segment = parse_log_segment(bytes);
  // etcd gives a segment its name only after it has synced the metadata.
  if (segment.has_unknown_record || !segment.metadata.has_member_id()) {
    throw std::runtime_error(
        fmt::format("{} is not in the log format of etcd 3.4 at byte {}; it is left unchanged", path.string(),
                    segment.valid_byte_count));
  }
  return segment;
}

}  // namespace

std::optional<LogSummary> read_log_summary(const std::filesystem::path& etcd_directory) {
  LogSummary summary;
  for (const std::filesystem::path& path : list_segments(etcd_directory)) {
    const LogSegment segment = read_segment(path);
    summary.cluster_id = segment.metadata.cluster_id();
    summary.last_position = std::max(
        {summary.last_position, segment.committed_snapshot, segment.last_entry.value_or(LogPosition{})});
    summary.current_term =
        std::max({summary.current_term, segment.hard_state.term(), summary.last_position.term});
    if (segment.last_entry) {
      break;
    }
  }
  return summary.last_position.index == 0 ? std::nullopt : std::optional(summary);
}

void truncate_log(const std::filesystem::path& etcd_directory) {
  const std::filesystem::path path = list_segments(etcd_directory).at(0);
  const std::size_t valid_byte_count = read_segment(path).valid_byte_count;
  overwrite_file(path, static_cast<off_t>(valid_byte_count));
  std::filesystem::resize_file(path, valid_byte_count);
}

void commit_log_for_recovery(const std::filesystem::path& etcd_directory, std::uint64_t term) {
  const std::uint64_t index = read_log_summary(etcd_directory).value().last_position.index + 1;
  const std::filesystem::path path = list_segments(etcd_directory).front();
  LogSegment segment = read_segment(path);

  // etcd applies the promotion of a voter as a no-op.
  etcd_log::ConfigurationChange promotion;
  promotion.set_member_id(segment.metadata.member_id());
  promotion.set_context(fmt::format(R"({{"id":{},"isPromote":true}})", segment.metadata.member_id()));
  etcd_log::Entry entry;
  entry.set_type(etcd_log::Entry::CONFIGURATION_CHANGE);
  entry.set_term(term);
  entry.set_index(index);
  entry.set_data(promotion.SerializeAsString());
  etcd_log::HardState hard_state;
  hard_state.set_term(term);
  hard_state.set_commit_index(index);
  std::string records = encode_log_record(etcd_log::Record::ENTRY, entry, segment.checksum);
  records += encode_log_record(etcd_log::Record::HARD_STATE, hard_state, segment.checksum);

  truncate_log(etcd_directory);
  const FileDescriptor file = open_file(path, O_WRONLY | O_APPEND);
  if (write(file.get(), records.data(), records.size()) != std::ssize(records)) {
    throw std::runtime_error("cannot append to " + path.string());
  }
  check_system_call(fsync(file.get()), "fsync " + path.string());
}

}  // namespace privacy_relay::store_supervisor
