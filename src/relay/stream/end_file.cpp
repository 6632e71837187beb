#include "relay/stream/end_file.h"

#include <spdlog/spdlog.h>

#include "foundation/base/read_file.h"
#include "foundation/base/types.h"
#include "foundation/base/write_file.h"

namespace privacy_relay::relay {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{4} << 20U;

}  // namespace

wire::StreamEnds EndFile::read_ends() const {
  wire::StreamEnds ends;
  try {
    if (std::filesystem::exists(path_) && !ends.ParseFromString(read_file(path_, kMaxFileBytes))) {
      throw std::runtime_error("it does not hold a StreamEnds message");
    }
    return ends;
  } catch (const std::exception& error) {
    spdlog::error("the stream ends in {} are ignored: {}", path_.string(), error.what());
    return {};
  }
}

bool EndFile::start_write(const wire::StreamEnds& ends) {
  if (write_.valid() && write_.wait_for(0s) != std::future_status::ready) {
    return false;
  }
  const auto write_ends = [path = path_, content = ends.SerializeAsString()] {
    try {
      std::filesystem::create_directories(path.parent_path());
      write_private_file(path, content);
    } catch (const std::exception& error) {
      spdlog::error("unconfirmed stream ends would not survive a restart: {}", error.what());
    }
  };
  try {
    write_ = std::async(std::launch::async, write_ends);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread to write {}: {}", path_.string(), error.what());
    return false;
  }
  return true;
}

}  // namespace privacy_relay::relay
