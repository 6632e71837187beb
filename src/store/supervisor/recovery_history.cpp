#include "store/supervisor/recovery_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "foundation/base/read_file.h"
#include "foundation/base/write_file.h"
#include "foundation/process/system_call.h"

namespace privacy_relay::store_supervisor {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecoveriesFile = "recoveries";
constexpr const char* kLastWritePositionFile = "last-write-position";
constexpr std::size_t kMaxFileBytes = std::size_t{16} << 20U;

template <typename Value>
Value read_json_file(const fs::path& path, Value default_value) {
  try {
    return fs::exists(path) ? nlohmann::json::parse(read_file(path, kMaxFileBytes)).get<Value>()
                            : default_value;
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{} is damaged: {}", path.string(), error.what()));
  }
}

}  // namespace

bool is_excluded(LogPosition position, const std::vector<Recovery>& recoveries) {
  return std::ranges::any_of(recoveries, [&](const Recovery& recovery) {
    return position > recovery.branch_position && position.term < recovery.term;
  });
}

RecoveryHistory read_recovery_history(const fs::path& replica_path, LogPosition last_position) {
  return {.recoveries = read_json_file(replica_path / kRecoveriesFile, std::vector<Recovery>()),
          .last_write_position = read_json_file(replica_path / kLastWritePositionFile, last_position)};
}

void write_recoveries(const fs::path& replica_path, const std::vector<Recovery>& recoveries) {
  write_private_file(replica_path / kRecoveriesFile, nlohmann::json(recoveries).dump());
}

void pin_last_write_position(const fs::path& replica_path, LogPosition position) {
  write_private_file(replica_path / kLastWritePositionFile, nlohmann::json(position).dump());
}

void unpin_last_write_position(const fs::path& replica_path) {
  if (fs::remove(replica_path / kLastWritePositionFile)) {
    sync_directory(replica_path);
  }
}

}  // namespace privacy_relay::store_supervisor
