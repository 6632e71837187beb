#include "gateway/withdrawal.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "gateway/media_server_config.h"

namespace privacy_relay::gateway {
namespace {

// The file's modification time is that of the withdrawal.
std::filesystem::path get_marker_path(const Config& config, CreatorId creator) {
  return get_media_directory(config) / fmt::format("{}.withdrawn", to_integer(creator));
}

}  // namespace

void withdraw_output(const Config& config, CreatorId creator) {
  if (const std::filesystem::path path = get_marker_path(config, creator); !std::ofstream(path)) {
    spdlog::error("cannot write {}, so HLS viewers can still fetch the earlier segments", path.string());
  }
}

void forget_withdrawal(const Config& config, CreatorId creator) {
  std::error_code error;
  std::filesystem::remove(get_marker_path(config, creator), error);
}

bool is_output_withdrawn(const Config& config, CreatorId creator) {
  std::error_code error;
  const auto time = std::filesystem::last_write_time(get_marker_path(config, creator), error);
  return !error && std::chrono::file_clock::now() < time + kWithdrawalDuration;
}

}  // namespace privacy_relay::gateway
